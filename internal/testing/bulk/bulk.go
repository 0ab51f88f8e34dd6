// Package bulk fills a stopped grid with a large, lifelike namespace, for
// benchmarks. It is far faster than saving files, since it skips the journal and
// the stores.
//
// The keys are real: the namespace's and the catalog's own rules make them, with a
// copy at each site for every file. The contents are not: no store has those copies.
// So a loaded file can be listed, opened, renamed, overwritten and removed, but a
// read of it fails, and fsck reports it as lost.
//
// Each project is made in memory by itself, and written straight into the database's
// tables. So all processors work, and memory does not grow with the number of files.
// See journal/045-namespace-generator.md.
package bulk

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// Root is the directory that holds all that is loaded.
	Root = "bulk"

	projectFiles = 100_000
	// shareProjects is how many projects fill one set of tables, at most.
	shareProjects = 8
)

// Load adds files to a small grid whose nodes are all on this machine, and stopped.
// Each of its stores must have held a copy at some time. NamesOf gives their paths.
func Load(ctx context.Context, grid *config.Grid, files int) error {
	return withDatabases(grid, func(dirs []string) error { return load(ctx, grid, dirs, files) })
}

// withDatabases gives use the databases' folders, by member, while no server can start.
func withDatabases(grid *config.Grid, use func(dirs []string) error) error {
	var dirs []string
	for _, node := range grid.Metas() {
		claim, err := config.ClaimDataDir(vfs.Default, node.Data, grid.ID, node.Name)
		if err != nil {
			return err
		}
		defer claim.Close()
		dirs = append(dirs, filepath.Join(node.Data, meta.DatabaseDir))
	}
	return use(dirs)
}

func load(ctx context.Context, grid *config.Grid, dirs []string, files int) error {
	base, head, err := readNewest(dirs)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(grid.Dir, "bulk")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	builder, err := metadb.NewBuilder(vfs.Default, scratch)
	if err != nil {
		return err
	}
	if err = generate(ctx, base, files, builder); err == nil {
		err = builder.Finish(head, everything(base))
	}
	err = errors.Join(err, builder.Close())
	for i := 0; i < len(dirs) && err == nil; i++ {
		err = clone(scratch, dirs[i])
	}
	return err
}

// readNewest returns the state of the database that reaches furthest.
func readNewest(dirs []string) (state *kv.Memory, head *wire.StateHead, err error) {
	var newest *wire.Position
	for _, dir := range dirs {
		l, err := metadb.OpenReadOnly(vfs.Default, dir)
		if err != nil {
			return nil, nil, err
		}
		view := l.View(metadb.Latest)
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

// generate gives the builder most of the new keys, and adds the rest to base.
func generate(ctx context.Context, base *kv.Memory, files int, builder *metadb.Builder) error {
	tx := kv.NewDraft(base)
	projects, standIns, err := prepare(tx, 0, files, wire.BothSites)
	if err := errors.Join(err, base.Apply(tx.Changes())); err != nil {
		return err
	}
	stage := base.Clone()
	if err := stage.Apply(standIns); err != nil {
		return err
	}
	workers := runtime.GOMAXPROCS(0)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	var shares []*share
	for some := range slices.Chunk(projects, min(shareProjects, 1+len(projects)/workers)) {
		s := &share{builder: builder, base: stage.Clone(), lanes: map[string]*metadb.Run{}}
		shares = append(shares, s)
		group.Go(func() error {
			for _, p := range some {
				filled, err := p.fill(ctx, s.base)
				if err != nil {
					return errors.Join(err, s.close())
				}
				filled.Each(s.add) // in order of key, as a table needs
			}
			return s.close()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return applyRest(base, shares)
}
