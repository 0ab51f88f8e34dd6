package partitions

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A failover comes between the reading and the removal, so nothing in a server's memory can be what keeps the files.
func TestX1102WhatIsRemovedAfterAStaleCopyCanBeRestored(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms", "--set=grace=2s")
	south, local := g.Mount(gridtest.South), t.TempDir()
	north := cutOffAfterChanges(t, g)
	if got := gridtest.Shell(t, south, "cp -r single run "+local+"; cat "+local+"/single"); got != "old" {
		t.Fatalf("the cut-off site read %q", got)
	}
	const everything = "find run single -type f | sort | xargs grep ."
	before := gridtest.Shell(t, north, everything)
	healUntilCurrent(t, g, south)
	g.Run("switchover", gridtest.South)
	gridtest.Shell(t, south, "rm -r single run")
	time.Sleep(6 * time.Second) // long enough for a file that is not kept to be freed

	if list := g.Run("trash", "list"); !strings.Contains(list, "/single\n") || !strings.Contains(list, "/run/dir/deep/added\n") {
		t.Errorf("the trash has:\n%s", list)
	}
	if quotas := g.Run("quota"); !strings.Contains(quotas, "in the safety net") {
		t.Errorf("the quotas are:\n%s", quotas)
	}
	gridtest.Shell(t, south, "cp -r .twinfs-versions/run@* "+local+"/kept && exit 1; grep new "+local+"/kept/changed") // it may not be whole
	said := gridtest.Shell(t, south, strings.ReplaceAll("unset TWINFS_CONFIG; $0 trash restore single; $0 trash restore run", "$0", gridtest.Binary(t)))
	if !strings.Contains(said, "may have had more files") {
		t.Errorf("the restoration said: %s", said)
	}
	gridtest.Shell(t, south, "for f in run/same run/sub/same; do test -e $f || cp "+local+"/$f $f; done") // the copy of these was right
	after := gridtest.Shell(t, north, everything)
	for line := range strings.FieldsSeq(before) {
		if !strings.Contains(after, line) {
			t.Errorf("%s is not among %s", line, after)
		}
	}
	g.Run("fsck")
}

func TestX1541WhatAnEditedStaleCopyIsWrittenOverCanBeRestored(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	north, south, local := g.Mount(gridtest.North), g.Mount(gridtest.South), t.TempDir()
	gridtest.Shell(t, north, "for f in copied moved; do echo old > $f; done")
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	gridtest.Shell(t, north, "for f in copied moved; do seq 100000 > $f; done")
	gridtest.Shell(t, south, fmt.Sprintf("for f in copied moved; do grep -x old $f > %[1]s/$f; echo edited >> %[1]s/$f; done", local))
	healUntilCurrent(t, g, south)
	gridtest.Shell(t, south, fmt.Sprintf("cp %[1]s/copied copied; cp %[1]s/moved temporary; mv temporary moved", local))

	for _, name := range []string{"copied", "moved"} {
		last := gridtest.Shell(t, south, "ls .twinfs-versions/"+name+"@* | tail -1")
		gridtest.Shell(t, south, "seq 100000 | cmp - "+last)
		if list := g.Run("versions", "list", "/"+name); !strings.Contains(list, strings.TrimPrefix(last, ".twinfs-versions")) {
			t.Errorf("%s is not in:\n%s", last, list)
		}
		g.Run("versions", "restore", south+"/"+last)
		if got := gridtest.Shell(t, north, fmt.Sprintf("seq 100000 | cmp - %[1]s; cat $(ls .twinfs-versions/%[1]s@* | tail -1)", name)); got != "old edited" {
			t.Errorf("what the restoration of %s replaced is kept as %q", name, got)
		}
	}
	g.Run("fsck")
}

func TestTheSafetyNetGivesWayToLiveFiles(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=1", "--rtt=1ms", "--set=grace=2s", "--set=store_capacity=64MiB")
	c, ctx, contents := g.Client(gridtest.North), t.Context(), bytes.Repeat([]byte("x"), 4<<20)
	inNet := func() (files int) {
		for _, err := range c.Trash(ctx, "/") {
			succeed(t, err)
			files++
		}
		return files
	}
	for i := range 10 {
		succeed(t, c.WriteFile(ctx, fmt.Sprint("/deleted", i), contents, 0o644))
		succeed(t, c.Recoverable().Remove(ctx, fmt.Sprint("/deleted", i)))
	}
	time.Sleep(3 * time.Second)
	if n := inNet(); n != 10 {
		t.Fatalf("with room to spare, the safety net has %d files", n)
	}
	for i := range 15 { // 60 MiB
		gridtest.Eventually(t, "room for a live file", func() error {
			err := c.WriteFile(ctx, fmt.Sprint("/live", i), contents, 0o644)
			if err != nil && !errors.Is(err, client.ErrNoSpace) {
				t.Fatal(err)
			}
			return err
		})
	}
	if n := inNet(); n > 1 {
		t.Errorf("the safety net still has %d files", n)
	}
	g.Run("fsck")
}

// The removal may be refused, or the later saves. But nobody has seen what would be lost.
func TestX3550WhatIsRemovedAfterAStaleCopyOutlastsAShortageOfRoom(t *testing.T) {
	gridtest.Long(t)
	removeAfterAStaleCopyAndFill(t, gridtest.South)
}

func TestX3790SoDoesWhatAnotherClientRemoves(t *testing.T) {
	gridtest.Long(t)
	removeAfterAStaleCopyAndFill(t, gridtest.North)
}

func removeAfterAStaleCopyAndFill(t *testing.T, removedAt string) {
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms", "--set=grace=2s", "--set=store_capacity=32MiB")
	north, south := g.Mount(gridtest.North), g.Mount(gridtest.South)
	gridtest.Shell(t, north, "echo old > result")
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	const newer = "seq 2000000" // 14 MiB
	gridtest.Shell(t, north, newer+" > result")
	gridtest.Shell(t, south, "grep -x old result")
	healUntilCurrent(t, g, south)
	gridtest.Shell(t, map[string]string{gridtest.North: north, gridtest.South: south}[removedAt], "rm result || true")
	gridtest.Shell(t, south, "for i in $(seq 40); do head -c 2M /dev/urandom > live$i || sleep 1; done")
	gridtest.Shell(t, north, "test -e result || TWINFS_CONFIG= "+gridtest.Binary(t)+" trash restore result; "+newer+" | cmp - result")
}

// The shell follows the link, and rm never sees it.
func TestX1662WhatIsRemovedBehindALinkThatChangedDuringACutCanBeRestored(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	north, south := g.Mount(gridtest.North), g.Mount(gridtest.South)
	gridtest.Shell(t, north, "for d in run1 run2; do mkdir $d; echo $d > $d/f; done; ln -s run1 latest")
	time.Sleep(35 * time.Second) // the net takes whatever changed in the 30 s before an absence
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	gridtest.Shell(t, north, "ln -sfn run2 latest")
	gridtest.Shell(t, south, "grep -x run1 latest/f")
	healUntilCurrent(t, g, south)
	gridtest.Shell(t, south, "cd latest && rm f")
	g.Run("trash", "restore", "/run2/f")
	gridtest.Shell(t, north, "grep -x run2 run2/f")
}
