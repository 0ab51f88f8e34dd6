package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const recordBytes = 256 << 10

// Outage adds files to a grid that Load has just filled, as if they were saved while
// a site was away. They pass through the other site's journal, and so into its index
// of changed keys, and each lacks a copy. The first of them starts a new project.
// After a failure the grid is of no use.
func Outage(ctx context.Context, grid *config.Grid, files int, away string) error {
	absent := slices.Index(grid.Sites[:], away)
	if absent < 0 {
		return fmt.Errorf("there is no site %q", away)
	}
	site := 1 - absent
	return withDatabases(grid, func(dirs []string) error {
		l, err := metadb.Open(vfs.Default, dirs[2*site], metadb.Options{JournalBytes: grid.Tuning.JournalBytes})
		if err != nil {
			return err
		}
		o := &outage{database: l, journalBytes: grid.Tuning.JournalBytes}
		if err := errors.Join(o.run(ctx, files, wire.SiteSet(site)), l.Close()); err != nil {
			return err
		}
		return clone(dirs[2*site], dirs[2*site+1])
	})
}

// An outage fills projects side by side, and commits them one after another.
type outage struct {
	database     *metadb.DB
	journalBytes int64
	standIns     kv.Changes
	firstFile    int
	firstPlace   uint64
}

func (o *outage) run(ctx context.Context, files int, sites wire.Sites) error {
	var projects []*project
	err := o.commit(ctx, func(tx kv.Txn) (err error) {
		root := findRoot(tx, auth.NewSeal(make([]byte, 32)))
		if root == nil {
			return errors.New("nothing has been loaded yet")
		}
		o.firstFile = (int(root.Nlink) - 2) * projectFiles
		if o.firstPlace, err = catalog.LastPlace(tx); err == nil {
			projects, o.standIns, err = prepare(tx, o.firstFile, o.firstFile+files, sites)
		}
		return err
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	turn := make(chan struct{})
	close(turn)
	for _, p := range projects {
		mine, next := turn, make(chan struct{})
		turn = next
		group.Go(func() error { return o.add(ctx, p, mine, next) })
	}
	return group.Wait()
}

func (o *outage) add(ctx context.Context, p *project, turn <-chan struct{}, next chan<- struct{}) (err error) {
	view := o.database.View(metadb.Latest)
	defer func() { err = cmp.Or(err, view.Close()) }()
	base := kv.NewDraft(view)
	last, err := catalog.LastPlace(base)
	err = cmp.Or(err, o.standIns.Each(base.Put), catalog.SkipPlaces(base, o.firstPlace+uint64(p.first-o.firstFile)-last))
	if err != nil {
		return err
	}
	filled, err := p.fill(ctx, base)
	if err != nil {
		return err
	}
	keys := filled.Changes()
	select {
	case <-turn:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer close(next)
	return o.commit(ctx, func(tx kv.Txn) error {
		// The keys carry the project's own totals. Tx cannot see them, and replaces them.
		return cmp.Or(o.append(keys), catalog.AddTotals(tx, base, filled))
	})
}

// commit appends what change writes, and waits until the database has digested that.
func (o *outage) commit(ctx context.Context, change func(kv.Txn) error) error {
	view := o.database.View(metadb.Latest)
	tx := kv.NewDraft(view)
	if err := cmp.Or(change(tx), view.Close(), o.append(tx.Changes())); err != nil {
		return err
	}
	for ctx.Err() == nil {
		if err := o.database.View(metadb.Latest).Close(); err != nil {
			return err
		}
		if s := o.database.Stats(); s.UnappliedBytes < 32<<20 && s.JournalBytes < o.journalBytes+64<<20 {
			break
		}
		wait.Sleep(ctx, 10*time.Millisecond)
	}
	return ctx.Err()
}

func (o *outage) append(keys kv.Changes) error {
	var some kv.Changes
	flush := func() {
		epoch, last := o.database.Last()
		o.database.Append([]*wire.Record{{Epoch: epoch, Seq: last + 1, Changes: some}})
		o.database.Commit(last + 1)
		some = nil
	}
	defer flush()
	return keys.Each(func(key, value []byte) {
		if some = some.Append(key, value); len(some) >= recordBytes {
			flush()
		}
	})
}
