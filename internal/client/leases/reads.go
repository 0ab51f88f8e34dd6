package leases

import (
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// route answers a read from a shadow, or sends it once the changes that it could notice are committed.
// It fails with ReadOnly if those cannot be made just now.
func (t *trees) route(req *wire.Request) step {
	return t.afterOthers(req, func() step {
		d, ref := t.userOf(req.Caller).delegation, req.Refs()[0]
		if d == nil || ref == nil || ref.Snapshot != 0 {
			return step{send: req}
		}
		if req.GetOpen() != nil && d.state == active {
			d.opening(req.Caller, ref)
		}
		return d.afterJoining(ref.Ino, func() step {
			if !d.has(ref) {
				return step{send: req}
			}
			return d.tryRead(req)
		})
	})
}

func (d *delegation) tryRead(req *wire.Request) step {
	forServer := func() step { return d.sendRead(req, false) }
	r := d.rightOf(req.Caller)
	if r == nil && d.state == active {
		d.ask(req.Caller, nil, nil) // for the next time
	}
	if !d.trees.isCurrent(d.lease, r) {
		return forServer()
	}
	switch trial := d.shadow.Try(r.who, d.stamp, req); {
	case trial.Verdict == namespace.NeedsEntries:
		return d.afterFetch(req.Caller, trial.Dir, trial.From, func() step { return d.tryRead(req) }, forServer)
	case trial.Verdict != namespace.Answered:
		return d.sendRead(req, trial.Verdict == namespace.NeedsDir && len(req.GetLookup().GetNames()) == 1)
	case req.GetOpen() != nil:
		if trial.Reply.Grant = d.grantFor(req.Refs()[0].Ino); trial.Reply.Grant == nil {
			return forServer()
		}
		fallthrough
	default:
		return step{reply: trial.Reply}
	}
}

// sendRead is for a read that meets the delegation. One that leaves it is a look-up of a
// directory outside. The way there cannot change without a recall, so the answer may be cached.
func (d *delegation) sendRead(req *wire.Request, leaves bool) step {
	last, isFile := d.shadow.LastChange(req.Refs()[0].Ino)
	if !isFile && !leaves {
		last = d.answered()
	}
	return d.afterCommit(last, d.despiteLoss(func() step { return step{send: req.With(&wire.Delegated{Id: d.id}), uncached: !leaves} }))
}

// grantFor returns the grant for an open that the shadow has allowed, or nil if a server had better answer.
// For a file the server would say where the contents are, so it is spared only if it would have to wait.
func (d *delegation) grantFor(ino uint64) *wire.Grant {
	last, isFile := d.shadow.LastChange(ino)
	switch {
	case !isFile:
		return d.dirs[ino].grant
	case last > d.committed && d.session.Numbered(ino):
		return d.session.Grant()
	}
	return nil
}
