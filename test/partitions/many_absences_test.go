package partitions

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Promise 5: a flagged answer has every change that was confirmed while its server was in sync. A server
// keeps one checkpoint for each absence of a catch-up, and drops the second oldest when it has 17. A
// look-up that goes back through them must not step over the gap.
func TestK1AFlaggedReadUndoesNoSaveMadeInSyncHoweverOftenItsSiteWasAway(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for _, absences := range []int{3, 18} {
		t.Run(fmt.Sprint(absences, " absences"), func(t *testing.T) { kFlapDuringACatchUp(t, absences) })
	}
}

func kFlapDuringACatchUp(t *testing.T, absences int) {
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0", "--stores=2"), t.Context()
	north := g.Client(gridtest.North)
	away := func(meanwhile func()) {
		g.Cut(gridtest.North, gridtest.South)
		g.WaitFor("one site", inMode(status.SingleSite))
		meanwhile()
		g.Heal()
		g.WaitFor("both sites, with every server in sync", (*status.Report).Healthy)
	}
	// Neither goes inline, so the stores keep both while the site is behind.
	first, confirmed, missed := noise(100<<10), noise(120<<10), noise(48<<20)
	succeed(t, north.WriteFile(ctx, "f", first, 0o644))
	g.Run("lab", "link", "--mbit=8")

	away(func() { succeed(t, north.WriteFile(ctx, "owed", missed, 0o644)) }) // so that the catch-up lasts
	succeed(t, writeInPlace(ctx, north, "f", confirmed, 0o644))
	if info, err := north.Stat(ctx, "f"); err != nil || len(info.Sites()) != 2 {
		t.Fatalf("the save was meant to reach both sites: %+v, %v", info, err)
	}
	away(func() { succeed(t, writeInPlace(ctx, north, "f", missed, 0o644)) })
	for i := 2; i < absences; i++ {
		away(func() { succeed(t, north.Mkdir(ctx, fmt.Sprint("d", i), 0o755)) })
	}

	g.Cut(gridtest.North, gridtest.South)
	g.WaitFor("one site", inMode(status.SingleSite))
	got, err := g.Client(gridtest.South).ReadFile(ctx, "f")
	switch {
	case err != nil && absences > 16:
		t.Logf("the read failed, which is no wrong answer: %v", err)
	case bytes.Equal(got, first):
		t.Errorf("the site shows the file as it was before a save that was confirmed at both sites")
	case !bytes.Equal(got, confirmed) && !bytes.Equal(got, missed):
		t.Errorf("the site shows %d bytes (%v)", len(got), err)
	}
}

func TestX1096AFileThatWasEditedAndThenReplacedInAnAbsenceCanBeRead(t *testing.T) {
	knownbug.Open(t, "X1096")
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--stores=2"), t.Context()
	north := g.Client(gridtest.North)
	succeed(t, north.WriteFile(ctx, "f", []byte("old contents"), 0o644))
	g.Cut(gridtest.North, gridtest.South)
	g.WaitFor("one site", inMode(status.SingleSite))
	succeed(t, os.Truncate(g.Mount(gridtest.North)+"/f", 3))
	succeed(t, north.WriteFile(ctx, "f", noise(30<<20), 0o644))
	g.Run("lab", "link", "--mbit=5")
	g.Heal()
	g.WaitFor("both sites, with every server in sync", (*status.Report).Healthy)
	g.Cut(gridtest.North, gridtest.South)
	g.WaitFor("one site", inMode(status.SingleSite))
	_, err := g.Client(gridtest.South).ReadFile(ctx, "f")
	succeed(t, err)
}

func TestX1601AFlaggedOpenPutsNoOlderGenerationInAnothersPages(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--stores=2"), t.Context()
	north, path := g.Client(gridtest.North), g.Mount(gridtest.South)+"/f"
	older, missed := noise(100<<10), noise(48<<20)
	succeed(t, north.WriteFile(ctx, "f", older, 0o644))
	g.Run("lab", "link", "--mbit=8")
	g.Cut(gridtest.North, gridtest.South)
	g.WaitFor("one site", inMode(status.SingleSite))
	succeed(t, writeInPlace(ctx, north, "f", missed, 0o644))
	g.Heal()
	g.WaitFor("both sites, with every server in sync", (*status.Report).Healthy)
	awaitFlag := func(want string) {
		gridtest.Eventually(t, "the mount's flag to be "+want, func() error {
			flag := make([]byte, 1)
			if _, err := unix.Getxattr(g.Mount(gridtest.South), "user.twinfs.stale", flag); string(flag) != want {
				return fmt.Errorf("it is %q, %v", flag, err)
			}
			return nil
		})
	}
	awaitFlag("0")
	current := gridtest.OpenUntilTheEnd(t, path, os.O_RDONLY)
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.North, gridtest.South)
	awaitFlag("1")

	flagged, got := gridtest.OpenUntilTheEnd(t, path, os.O_RDONLY), make([]byte, 4096)
	if _, err := flagged.ReadAt(got, 0); !bytes.Equal(got, older[:len(got)]) {
		t.Fatalf("the flagged open does not read the generation that its site has: %v", err)
	}
	out := gridtest.OpenUntilTheEnd(t, t.TempDir()+"/out", os.O_WRONLY|os.O_CREATE)
	_, _ = unix.Sendfile(int(out.Fd()), int(flagged.Fd()), nil, len(got)) // which may fill the pages, or fail
	if _, err := current.ReadAt(got, 0); err == nil && !bytes.Equal(got, missed[:len(got)]) {
		t.Error("the open from before the cut read an older generation")
	}
}
