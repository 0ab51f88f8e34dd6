package gridsim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// frozenDir is a project in sideDir, where every client can read it.
const frozenDir = "frozen"

// A frozenFile is what a snapshot must show.
type frozenFile struct {
	snapshot, name string
	data           []byte
}

func (f frozenFile) path() string { return path.Join(frozenDir, wire.SnapshotsDir, f.snapshot, f.name) }

// prepareSnapshots comes before any fault. Where the seed keeps versions, the whole load runs under a schedule of a few seconds.
func (r *run) prepareSnapshots(ctx context.Context) (err error) {
	if r.world.KeepVersions != 0 {
		err = r.library.ScheduleSnapshots(ctx, checkDir, client.SnapshotRule{Every: 3 * time.Second, Keep: 10 * time.Second})
	}
	top := path.Join(sideDir, frozenDir)
	return errors.Join(err, r.library.Mkdir(ctx, top, 0o755), r.library.LimitProject(ctx, top, client.Limits{Files: new(int64(1000))}))
}

// freeze takes snapshots of files that it then overwrites, removes and restores.
func (r *run) freeze(ctx context.Context) {
	top := path.Join(sideDir, frozenDir)
	var kept []frozenFile
	// A call that fails may have any outcome, so its file is not used again.
	for i, name := 0, "f"; wait.Sleep(ctx, rand.N(6*time.Second)); i++ {
		f := frozenFile{fmt.Sprint(i), name, bytes.Repeat(randomBytes(8), 1+rand.IntN(oneOf(10, 20_000)))}
		live := path.Join(top, name)
		if r.overwrite(ctx, live, f.data) != nil || r.library.CreateSnapshot(ctx, top, f.snapshot, 0) != nil {
			name = fmt.Sprint("f", i)
			continue
		}
		if kept = append(kept, f); rand.IntN(3) == 0 && (r.library.Remove(ctx, live) != nil || !r.thaw(ctx, oneOf(kept...), name)) {
			name = fmt.Sprint("f", i)
		}
		r.checkFrozen(ctx, oneOf(kept...))
		if at := rand.IntN(8); at < len(kept) {
			r.deleteFrozen(ctx, kept[at])
			kept = slices.Delete(kept, at, at+1)
		}
	}
}

// thaw restores the file that is in use, and reports whether that may go on being used.
func (r *run) thaw(ctx context.Context, f frozenFile, inUse string) bool {
	if f.name != inUse {
		return true
	}
	live, staleBefore := path.Join(sideDir, frozenDir, f.name), r.library.StaleAnswers()
	if _, err := r.library.RestoreSnapshot(ctx, live, f.snapshot); err != nil {
		return false
	}
	if data, err := r.library.ReadFile(ctx, live); err == nil && !bytes.Equal(data, f.data) && r.library.StaleAnswers() == staleBefore {
		r.trace.failf("%s was restored with other bytes", f.path())
	}
	return true
}

// checkFrozen allows any read to fail, but none to give other bytes, even at a site that is cut off.
func (r *run) checkFrozen(ctx context.Context, f frozenFile) {
	staleBefore := r.library.StaleAnswers()
	if _, err := r.library.Stat(ctx, path.Join(sideDir, f.path())); errors.Is(err, fs.ErrNotExist) && r.library.StaleAnswers() == staleBefore {
		r.trace.failf("%s has been lost: %v", f.path(), err)
	}
	c := oneOf(r.clients...)
	if got, err := c.Get(f.path()); err == nil && !bytes.Equal(got.Data, f.data) {
		r.trace.failf("%s read %d bytes from %s, which are not the %d that it was taken with", c.Name, len(got.Data), f.path(), len(f.data))
	}
}

// deleteFrozen has a client open a snapshot's file just before its deletion, which no cache may then hide.
func (r *run) deleteFrozen(ctx context.Context, f frozenFile) {
	c := oneOf(r.clients...)
	opensUnflagged := func() bool {
		file, err := c.Files.Open(f.path(), os.O_RDONLY)
		if err != nil {
			return false
		}
		defer file.Close()
		stale, err := file.Stale()
		return err == nil && !stale
	}
	opensUnflagged()
	if r.library.DeleteSnapshot(ctx, path.Join(sideDir, frozenDir), f.snapshot) == nil && opensUnflagged() {
		r.trace.failf("%s opened %s with no flag, after its snapshot had been deleted", c.Name, f.path())
	}
}

// useSnapshots is for a wanderer with the Go client.
func useSnapshots(ctx context.Context, c *client.Client, name string) {
	snapshot := oneOf("a", "b", "c")
	oneOf(
		func() { _ = c.CreateSnapshot(ctx, wanderDir, snapshot, 0) },
		func() { _ = c.CreateSnapshot(ctx, name, snapshot, 0) },
		func() { _ = c.DeleteSnapshot(ctx, oneOf(wanderDir, name), snapshot) },
		func() { _, _ = c.Freeze(ctx, name), c.ThawKeeping(ctx, name, oneOf(0, 5*time.Second)) },
		func() { _, _ = c.RestoreSnapshot(ctx, oneOf(wanderDir, name), snapshot) },
		func() {
			c.DiffSnapshots(ctx, wanderDir, snapshot, "")(func(client.Difference, error) bool { return true })
		},
	)()
}
