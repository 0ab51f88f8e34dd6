package commands

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/test/gridtest"
)

// "A file shows only when it is whole": a copy that succeeds has contents that its source had.
func TestT14ACopyOfAFileThatIsRewrittenMeanwhileFailsOrIsWhole(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--mbit=400")
	c := g.Client(gridtest.North)
	const size = 128 << 20
	before, after := bytes.Repeat([]byte("1"), size), []byte("a short new version")
	for _, name := range []string{"control", "rewritten"} {
		source := filepath.Join(t.TempDir(), name)
		succeed(t, os.WriteFile(source, before, 0o644))
		job, outcome := treecopy.New(c, treecopy.Options{NoPreserve: treecopy.Owner | treecopy.Group}), make(chan error, 1)
		go func() { outcome <- job.Sync(t.Context(), source, treecopy.Scheme+"/"+name) }()
		if name == "rewritten" {
			gridtest.Eventually(t, "the copy to begin", func() error {
				if job.Totals().Bytes == 0 {
					return os.ErrNotExist
				}
				return nil
			})
			succeed(t, os.WriteFile(source, after, 0o644))
		}
		if err := <-outcome; err != nil {
			continue
		}
		got, err := c.ReadFile(t.Context(), "/"+name)
		if succeed(t, err); !bytes.Equal(got, before) && !bytes.Equal(got, after) {
			t.Errorf("%s: the sync succeeded with a copy of %d bytes; its source had %d, and then %d", name, len(got), len(before), len(after))
		}
	}
}

func TestT15ASyncThatSucceedsLeavesNothingOut(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	source := t.TempDir()
	dirs := []string{".control", ".twinfs-unfinished-notes"}
	for _, dir := range dirs {
		succeed(t, os.Mkdir(filepath.Join(source, dir), 0o755))
		succeed(t, os.WriteFile(filepath.Join(source, dir, "f"), []byte("data"), 0o644))
	}
	if _, err := g.Try("sync", "--no-preserve=owner,group", source, "twinfs:/copy"); err != nil {
		return
	}
	for _, dir := range dirs {
		if _, err := g.Try("cat", "/copy/"+dir+"/f"); err != nil {
			t.Errorf("the sync succeeded, but: %v", err)
		}
	}
}

func TestX51ATimeThatCannotBeKeptIsNotTurnedIntoAnother(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	far := time.Date(2400, 1, 1, 0, 0, 0, 0, time.UTC)
	gridtest.PutText(t, c, "/f", "")
	succeed(t, c.Chtimes(t.Context(), "/f", far, far))
	if info, err := c.Stat(t.Context(), "/f"); err != nil || info.ModTime().Year() != 2262 {
		t.Errorf("the file is %v, %v; want the last time that can be kept", info, err)
	}
	source := filepath.Join(t.TempDir(), "f")
	succeed(t, os.WriteFile(source, nil, 0o644))
	succeed(t, syscall.UtimesNano(source, []syscall.Timespec{{Sec: far.Unix()}, {Sec: far.Unix()}}))
	if info, err := os.Stat(source); err == nil && info.ModTime().Equal(far) { // not every file system can
		wantRefusal(t, g, "dated", "cp", source, "twinfs:/copy")
	}
}
