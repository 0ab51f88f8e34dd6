package gridsim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/testing/gridsim/kernel"
)

const (
	versionsDir = "versions"
	// rewrites is few enough that every one is kept, however quickly they come.
	rewrites = 15
)

// keepVersions turns versions on where the seed wants them: under the whole load, and in a
// folder where they outlast the run.
func (r *run) keepVersions(ctx context.Context) error {
	if r.world.KeepVersions == 0 {
		return nil
	}
	return errors.Join(
		r.library.KeepVersions(ctx, checkDir, r.world.KeepVersions), r.library.KeepVersions(ctx, wanderDir, r.world.KeepVersions),
		r.library.Mkdir(ctx, versionsDir, 0o755), r.library.KeepVersions(ctx, versionsDir, 1000*time.Hour))
}

// rewrite overwrites files in place, and restores them. A version must read as something that its file
// may have held, and whatever was saved and then replaced must be among the versions.
func (r *run) rewrite(ctx context.Context) {
	for name := versionsDir + "/f"; r.world.KeepVersions != 0 && ctx.Err() == nil; name += "f" {
		var tried, saved [][]byte
		for i := 0; i < rewrites && wait.Sleep(ctx, rand.N(4*time.Second)); i++ {
			data := bytes.Repeat(randomBytes(8), 1+rand.IntN(oneOf(10, 20_000)))
			tried = append(tried, data)
			if err := r.overwrite(ctx, name, data); err == nil {
				saved = append(saved, data)
			}
			r.checkVersions(ctx, name, tried, saved)
		}
	}
}

func (r *run) overwrite(ctx context.Context, name string, data []byte) error {
	f, err := r.library.Create(ctx, name)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

// checkVersions judges only answers that are current. Reads may fail, as any can in a fault.
func (r *run) checkVersions(ctx context.Context, name string, tried, saved [][]byte) {
	staleBefore := r.library.StaleAnswers()
	// The present is read first, so that a late save can only move it among the versions.
	present, err := r.library.ReadFile(ctx, name)
	if err != nil {
		return
	}
	versions, err := r.library.EarlierVersions(ctx, name)
	if err != nil {
		return
	}
	found := [][]byte{present}
	for _, v := range versions {
		labelled := path.Join(versionsDir, v.Label)
		f, err := r.library.OpenEarlier(ctx, labelled)
		if err != nil {
			return
		}
		data, err := io.ReadAll(f)
		if f.Close(); err != nil {
			return
		}
		if found = append(found, data); !hasBytes(tried, data) {
			r.trace.failf("%s has %d bytes that its file never held", labelled, len(data))
		}
	}
	for i, data := range saved {
		if !hasBytes(found, data) && r.library.StaleAnswers() == staleBefore {
			r.trace.failf("save %d of %s is not among its %d versions", i, name, len(versions))
		}
	}
	if len(versions) > 0 && rand.IntN(4) == 0 {
		r.library.RestoreEarlier(ctx, path.Join(versionsDir, oneOf(versions...).Label))
	}
}

func hasBytes(all [][]byte, data []byte) bool {
	return slices.ContainsFunc(all, func(other []byte) bool { return bytes.Equal(other, data) })
}

func recently() time.Time { return time.Now().Add(-rand.N(15 * time.Second)) }

// useVersions is for a wanderer with the Go client.
func useVersions(ctx context.Context, c *client.Client, name string) {
	oneOf(
		func() { c.Rollback(ctx, oneOf(name, wanderDir), recently(), client.RollbackOptions{}) },
		func() { c.KeepVersions(ctx, wanderDir, oneOf(0, 10*time.Second, time.Hour, time.Hour)) },
		func() { c.DiscardVersions(ctx, name) },
		func() {
			if versions, _ := c.EarlierIn(ctx, path.Dir(name)); len(versions) > 0 {
				c.RestoreEarlier(ctx, path.Join(path.Dir(name), oneOf(versions...).Label))
			}
		},
	)()
}

// browsePast is for a wanderer on a mount.
func browsePast(t *kernel.Thread, name string) {
	at := path.Join(path.Dir(name), history.DirName, oneOf("", "@"+recently().Format(time.RFC3339Nano)))
	dir, err := t.Open(at, os.O_RDONLY, 0)
	if err != nil {
		return
	}
	defer dir.Close(t)
	if names, _ := dir.ReadDir(t); len(names) > 0 {
		if f, err := t.Open(path.Join(at, oneOf(names...)), oneOf(os.O_RDONLY, os.O_RDONLY, os.O_RDWR), 0); err == nil {
			f.ReadAt(t, make([]byte, 100), 0)
			f.Close(t)
		}
	}
}
