package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

func newTrial(t *testing.T) trial {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--rtt=2ms")
	return trial{t, t.Context(), g.Client(gridtest.North).Dir, g.Client(gridtest.South).Dir}
}

func TestW13APathThatEndsInASlashNamesOnlyADirectory(test *testing.T) {
	t := newTrial(test)
	ctx, d := t.ctx, t.near
	t.write("a", "first")
	t.write("b", "second")
	t.must(d.Mkdir(ctx, "dir/", 0o755), d.Symlink(ctx, "dir", "link"))
	t.fails(d.Rename(ctx, "a", "b/"), syscall.ENOTDIR)
	t.fails(d.Rename(ctx, "a", "free/"), syscall.ENOTDIR)
	t.fails(d.Rename(ctx, "a/", "b"), syscall.ENOTDIR)
	t.fails(d.Remove(ctx, "a/"), syscall.ENOTDIR)
	t.fails(d.Remove(ctx, "link/"), syscall.ENOTDIR)
	t.fails(d.RemoveAll(ctx, "a/"), syscall.ENOTDIR)
	t.fails(d.RemoveVersion(ctx, "a/", client.Version{}), syscall.ENOTDIR)
	t.fails(d.Link(ctx, "a", "free/"), syscall.ENOENT)
	t.fails(d.Symlink(ctx, "a", "b/"), syscall.EEXIST)
	t.holds("a", "first")
	t.holds("b", "second")
	t.must(d.Rename(ctx, "dir/", "moved/"), d.Remove(ctx, "moved/"))
}

func TestW14ASnapshotsFileCanBeSynced(test *testing.T) {
	t := newTrial(test)
	ctx, d := t.ctx, t.near
	t.must(d.Mkdir(ctx, "p", 0o755), d.SetTrash(ctx, "p", time.Hour), d.WriteFile(ctx, "p/f", bytes.Repeat([]byte{1}, 1<<20), 0o644))
	t.must(d.CreateSnapshot(ctx, "p", "monday", 0))
	f, err := d.Open(ctx, "p/"+client.SnapshotsDir+"/monday/f")
	t.must(err)
	t.must(f.Sync(), f.Close())
}

// The deadlines grow until they have fallen in every stage of the call.
func TestX3029AnOpenThatMayHaveEmptiedAFileSaysSo(test *testing.T) {
	t := newTrial(test)
	for _, create := range []int{0, os.O_CREATE} {
		err := context.DeadlineExceeded
		for patience := 100 * time.Microsecond; errors.Is(err, context.DeadlineExceeded); patience += patience / 4 {
			name := fmt.Sprint(create, "-within-", patience)
			t.write(name, "old")
			ctx, cancel := context.WithTimeout(t.ctx, patience)
			var f *client.File
			if f, err = t.near.OpenFile(ctx, name, os.O_WRONLY|os.O_TRUNC|os.O_APPEND|create, 0o644); err == nil {
				_ = f.Close() // its time may be up
			}
			if cancel(); err != nil && !errors.Is(err, client.ErrUnknownOutcome) {
				t.must(t.near.Chmod(t.ctx, name, 0o644)) // which is committed after it
				t.holds(name, "old")
			}
		}
		t.must(err)
	}
}
