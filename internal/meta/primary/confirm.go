package primary

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/repair"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Every answer that confirms contents passes mayConfirm, or else waits in copyFirst. Neither
// knows any kind of request: the rules say what a change vouches for.
// See journal/331-one-gate-for-confirmations.md.

const (
	// filesAtOnce is how many of one change's files are copied together.
	filesAtOnce = 32
	// copyPatience is how long a committed change outlasts attempts that make nothing. It is
	// longer than the grid takes to drop a site whose stores have all died.
	copyPatience = wire.StorelessWait
	// attemptCharge is the most patience that one attempt uses up: a longer one was making progress.
	attemptCharge = 6 * time.Second
	attemptPause  = time.Second
)

// mayConfirm reports whether a change that has succeeded can be answered at once, given the sites in sync.
func (c *change) mayConfirm(now wire.Sites) bool {
	return c.vouched.Safe(now) && !c.vouched.MarksAreBehind(now) && !c.asksStores()
}

// asksStores reports whether the change vouches for copies that no store has just answered for.
func (c *change) asksStores() bool {
	return c.save.GetAskStores() || c.concernsPast() && (len(c.vouched.Files) > 0 || c.vouched.Project != 0)
}

func (c *change) concernsPast() bool {
	return c.GetSnapshotRestore() != nil || c.GetSnapshotChange() != nil || c.GetTrashChange() != nil || c.GetVersionChange() != nil ||
		c.GetSave().GetRestores()
}

// whileCopying returns the context for the copies that a change waits for. A restore or a snapshot loses
// nothing by giving one file up, and has others to go on to.
func (c *change) whileCopying() (context.Context, context.CancelFunc) {
	ctx, cancel := c.primary.during(c.From.Ctx)
	if c.concernsPast() {
		ctx = repair.WithoutAwaitingStores(ctx)
	}
	return ctx, cancel
}

// copyFirst answers a committed change once what it vouches for is where the mode requires.
func (c *change) copyFirst() {
	p, reply, ranWith := c.primary, c.reply, c.sites
	ctx, cancel := c.whileCopying()
	defer cancel()
	p.spawn(func() { c.tellOfCopy(ctx, p.repairer.Fetched) })
	var err error
	var sites wire.Sites
	var hasRoom bool // for a snapshot's copies, which only the first attempt adds up
	for patience := copyPatience; ; ranWith |= sites {
		sites = p.lease.sites()
		reply.Narrow(ranWith, sites)
		began := time.Now()
		err = c.makeSafe(ctx, sites, &hasRoom)
		if sites != p.lease.sites() {
			if err = ctx.Err(); err == nil {
				continue
			}
		}
		patience -= min(time.Since(began)+attemptPause, attemptCharge)
		if !mayPass(err) || patience <= 0 || !wait.Sleep(ctx, attemptPause) {
			break
		}
	}
	switch {
	case err == nil:
		if reply.Layout != nil && len(c.vouched.Files) > 0 {
			reply.Layout.Sites |= uint32(sites)
		}
		c.answer(reply)
	case p.lease.holds():
		short := wire.Errorf(wire.Unknown, "the change was made, but its contents are short of a copy so far: %v", err)
		c.answer(&wire.Reply{Failure: wire.FailureOf(short), Restored: reply.Restored, More: reply.More}) // so that a restore can go on
	default:
		c.TurnAway(wire.Deposed)
	}
}

// mayPass reports whether a copy has failed for a reason that a store's return or a change of mode would end.
func mayPass(err error) bool {
	kind := wire.KindOf(err)
	return err != nil && kind != wire.NoSpace && kind != wire.Damaged && kind != wire.Internal
}

func (c *change) makeSafe(ctx context.Context, sites wire.Sites, hasRoom *bool) error {
	p, v := c.primary, &c.vouched
	if v.MarksAreBehind(sites) {
		if err := p.own.Update(ctx, v.NoteAltered); err != nil {
			return err
		}
	}
	if v.Project != 0 {
		if err := p.repairer.AskAllStores(ctx); err != nil {
			return err
		}
	}
	if v.Project != 0 && sites != wire.BothSites && !*hasRoom {
		if err := p.repairer.CheckRoom(ctx, v.SnapshotFiles); err != nil {
			return err
		}
		*hasRoom = true
	}
	files, ctx := errgroup.WithContext(ctx)
	files.SetLimit(filesAtOnce)
	for _, ino := range v.Files {
		files.Go(func() error {
			if c.asksStores() {
				if err := p.repairer.AskStores(ctx, ino); err != nil {
					return err
				}
			}
			return p.repairer.Expedite(ctx, ino)
		})
	}
	if v.Project != 0 {
		expedite := func(ino uint64) {
			files.Go(func() error { return p.repairer.ExpediteVersion(ctx, ino, repair.AllVersions) })
		}
		var err error
		if sites == wire.BothSites {
			err = p.repairer.EachSingleSite(ctx, v.InSnapshot, expedite)
		} else { // no queue has the files from before the outage
			err = p.repairer.EachListed(ctx, v.SnapshotFiles, expedite)
		}
		files.Go(func() error { return err })
	}
	return files.Wait()
}
