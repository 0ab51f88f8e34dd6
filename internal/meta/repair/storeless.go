package repair

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// storelessAfter is how long all of a site's stores must be dead before saves go on without it. Saves wait meanwhile.
const storelessAfter = 30 * time.Second

// Storeless returns the site in sync whose stores have all been dead for storelessAfter, if the
// other could take saves alone. A store whose disk is full or slow is not dead, but one whose disk
// has hung for all that time is. So is one that is draining, since it takes no save.
func (r *Repairer) Storeless() wire.Sites { return r.clusterState.Load().storeless }

// findStoreless goes on from an earlier primary's finding, if that is recorded. The lease must leave a storeless
// site before the site can be dropped, and the new primary's own count would double the wait. The finding
// also stands if the site was let back in only because the other had lost a metadata server.
func (r *Repairer) findStoreless(sc *clusterState, now time.Duration, recorded wire.Sites) wire.Sites {
	var dead, alive wire.Sites
	for _, s := range sc.stores {
		h, _ := r.heartbeats.last(s)
		lastSign, needed := max(h.heard, h.rebuilt), downAfter
		if s.Draining {
			lastSign = min(lastSign, sc.served[s.Site])
		}
		if !recorded.Has(s.Site) {
			lastSign, needed = max(lastSign, sc.since[s.Site]), storelessAfter
		}
		if s.State == catalog.Up && !s.Draining || s.State != catalog.Removed && now-lastSign < needed {
			alive |= wire.SiteSet(s.Site)
		} else {
			dead |= wire.SiteSet(s.Site)
		}
	}
	return sc.droppable(dead &^ alive)
}

// droppable returns the site if the other one could take saves alone, and otherwise zero.
func (sc *clusterState) droppable(site wire.Sites) wire.Sites {
	if sc.sites != wire.BothSites || !(wire.BothSites &^ site).CoveredBy(sc.usable) {
		return 0
	}
	return site
}

// awaitsDrop reports whether a site has no store in service, and is to be dropped unless one returns.
func (sc *clusterState) awaitsDrop() bool {
	for site := range 2 {
		if sc.serving.At(site) == 0 && sc.droppable(wire.SiteSet(site)) != 0 {
			return true
		}
	}
	return false
}

// recordStoreless commits the finding in the background, since the watcher never waits for a commit.
func (r *Repairer) recordStoreless(ctx context.Context, site wire.Sites) {
	if r.recordingStoreless.Swap(true) {
		return
	}
	r.tasks.Go(func() {
		defer r.recordingStoreless.Store(false)
		r.note(ctx, "recording that a site has no stores", r.contain(func() error {
			return r.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error { return catalog.MarkStoreless(tx, site) })
		}))
	})
}
