// Package bulk fills a stopped grid with a large, lifelike namespace, for
// benchmarks. It is far faster than saving files, since it skips the journal and
// the stores.
//
// The keys are real: the namespace's and the catalog's own rules make them, with a
// copy at each site for every file. The contents are not: no store has those copies.
// So a loaded file can be listed, opened, renamed, overwritten and removed, but a
// read of it fails, and fsck reports it as lost.
//
// Each project is made in memory by itself, and written out in order of key. The
// runs are then merged, so memory does not grow with the number of files.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/config"
	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/ledger"
	"github.com/twinfs/twinfs/internal/meta"
	"github.com/twinfs/twinfs/internal/wire"
)

const (
	// Root is the directory that holds all that is loaded.
	Root = "bulk"

	projectFiles = 100_000
	maxWorkers   = 16
)

// A Plan says what to load. The same plan always gives the same names.
type Plan struct {
	Files  int
	Sample int // about how many of their paths to return, evenly spread
}

// Load adds files to a small grid whose nodes are all on this machine, and stopped.
// Each of its stores must have held a copy at some time.
func Load(ctx context.Context, grid *config.Grid, plan Plan) (sample []string, err error) {
	var dirs []string
	for _, node := range grid.Metas() {
		claim, err := config.ClaimDataDir(node.Data, grid.ID, node.Name)
		if err != nil {
			return nil, err
		}
		defer claim.Close()
		dirs = append(dirs, filepath.Join(node.Data, meta.LedgerDir))
	}
	base, head, err := readNewest(dirs)
	if err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp(grid.Dir, "bulk")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	runs, sample, err := generate(ctx, base, plan, scratch)
	if err != nil {
		return nil, err
	}
	m, err := openRuns(runs)
	if err != nil {
		return nil, err
	}
	defer m.close()
	if err := ledger.Seed(ctx, vfs.Default, dirs[0], head, m.next); err != nil {
		return nil, err
	}
	for _, dir := range dirs[1:] {
		if err := errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(dirs[0]))); err != nil {
			return nil, err
		}
	}
	return sample, nil
}

// readNewest returns the state of the ledger that reaches furthest.
func readNewest(dirs []string) (state *kv.Memory, head *wire.StateHead, err error) {
	var newest *wire.Position
	for _, dir := range dirs {
		l, err := ledger.OpenReadOnly(vfs.Default, dir)
		if err != nil {
			return nil, nil, err
		}
		view := l.View(ledger.Latest)
		if view.Position().Compare(newest) > 0 {
			newest, state, head = view.Position(), &kv.Memory{}, &wire.StateHead{Seq: view.Seq(), Epochs: l.Epochs()}
			err = state.Apply(everything(view))
		}
		if err := errors.Join(err, view.Close(), l.Close()); err != nil {
			return nil, nil, err
		}
	}
	if state == nil {
		return nil, nil, errors.New("the grid has never run; start it once")
	}
	return state, head, nil
}

func everything(r kv.Reader) (keys kv.Changes) {
	r.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		keys = keys.Append(key, value)
		return true
	})
	return keys
}

// generate writes the base as the first run, and a run for each project.
func generate(ctx context.Context, base *kv.Memory, plan Plan, dir string) (runs, sample []string, err error) {
	projects, stage, err := prepare(base, plan)
	if err != nil {
		return nil, nil, err
	}
	for i := range 1 + len(projects) {
		runs = append(runs, filepath.Join(dir, fmt.Sprint(i)))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkers))
	group.Go(func() error { return os.WriteFile(runs[0], everything(base), 0o600) })
	for i, p := range projects {
		own := stage.Clone()
		group.Go(func() error {
			keys, err := p.fill(ctx, own)
			if err != nil {
				return err
			}
			return os.WriteFile(runs[1+i], keys, 0o600)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	for _, p := range projects {
		sample = append(sample, p.sample...)
	}
	return runs, slices.Clip(sample), nil
}
