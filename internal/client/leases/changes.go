package leases

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Under the scope Everything, each request takes one of three ways:
//
//   - The shadow answers it, while the lease holds and the primary keeps up.
//   - It is about something in the shadow, but needs a server, as a save or an open does. It
//     names the delegation, and follows the changes that it could notice.
//   - It does not name the delegation. If it meets the delegation all the same the server refuses it, and the
//     delegation is ended. So a mistake in choosing this way costs only time.

// maxAsks is how many directories one change can need: two parents, what is moved and what is replaced.
const maxAsks = 4

// An attempt is a change that a shadow may be able to answer.
type attempt struct {
	*trees
	user      *user
	session   Session
	lockEpoch uint64
	job       Job
	req       *wire.Request // as it would be written behind
	original  *wire.Request // as a server would get it instead
	asks      int
	leaseless time.Time // since when it has waited for the cache lease
}

// answer is for a change that namespace.CanTry. The lock epoch is from before the caller's locks were last checked.
func (t *trees) answer(session Session, lockEpoch uint64, job Job, req *wire.Request) step {
	a := &attempt{trees: t, user: t.userOf(req.Caller), session: session, lockEpoch: lockEpoch, job: job, req: req, original: req}
	if create := req.GetCreate(); create != nil {
		if create.Hold { // which cannot end until this creation has
			return a.forServer()
		}
		create = create.CloneVT()
		if create.Ino == 0 {
			create.Ino = session.NewIno()
		}
		if !session.Numbered(create.Ino) {
			return a.forServer()
		}
		a.req = &wire.Request{Caller: req.Caller, Op: &wire.Request_Create{Create: create}}
	}
	a.user.changed = [2]time.Time{t.now(), a.user.changed[0]}
	return a.try()
}

func (a *attempt) forServer() step { return a.order(a.original) }

// try finds the user's delegation, and the caller's right under it.
func (a *attempt) try() step {
	if err := a.losses.refuseChange(a.req); err != nil {
		return failWith(err)
	}
	d, first := a.user.delegation, a.req.Refs()[0]
	switch {
	case a.suspensions > 0:
		return a.forServer()
	case d == nil:
		return a.need(first)
	case d.state > active || d.session != a.session:
		return d.afterEnd(unlessFailed(a.try))
	}
	switch r := d.rightOf(a.req.Caller); {
	case d.state == asking, r != nil && r.claim == nil:
		return d.afterChange(a.try)
	case r != nil:
		return a.tryUnder(d, r)
	case d.has(first):
		d.ask(a.req.Caller, nil, nil)
		return d.afterChange(a.try)
	}
	return a.need(first)
}

// need is for a change that could be answered if a directory were delegated too.
func (a *attempt) need(dir *wire.Ref) step {
	if d := a.user.delegation; d != nil && d.joining[dir.GetIno()] {
		return d.afterChange(a.try)
	}
	wanted := a.req.Effects().Parts[0].Does(wire.WritesEntries) && a.asks < maxAsks && a.wantsDelegation(a.req.Caller, dir.GetIno())
	h := a.holds[dir.GetIno()]
	if !wanted || !a.user.mayAsk(a.now(), a.session, dir.GetIno()) || h != nil && a.userOf(h.caller) != a.user {
		return a.forServer()
	}
	a.asks++
	if h != nil { // it was taken before the choice was known, and no held directory is delegated
		return h.afterEnd(unlessFailed(a.try))
	}
	d := a.delegate(a.user, a.session, a.req.Caller)
	d.ask(a.req.Caller, []*wire.Ref{dir}, nil)
	return d.afterChange(a.try)
}

// tryUnder runs the change on the shadow, and gives the answer if that may be done just now.
func (a *attempt) tryUnder(d *delegation, r *right) step {
	now := a.now()
	d.stamp = max(d.stamp+1, now.Add(d.skew).UnixNano()) // the times of inodes never go back
	switch trial := d.shadow.Try(r.who, d.stamp, a.req); {
	case trial.Verdict == namespace.NeedsDir:
		return a.need(trial.Dir)
	case trial.Verdict == namespace.Busy:
		return d.afterChange(a.try)
	case trial.Verdict == namespace.NeedsEntries:
		return d.afterFetch(a.req.Caller, trial.Dir, trial.From, a.try, a.forServer)
	case trial.Verdict != namespace.Answered:
		return a.forServer()
	case !d.hasRoom(now) || !a.hasRoom(answeredSize*int(d.answered()-d.sent)+a.req.SizeVT()):
		if len(d.ordered) == 0 {
			return a.forServer() // the backlog is of other changes
		}
		return d.afterCommit(d.committed+1, unlessFailed(a.try))
	case !a.isCurrent(d.lease, r): // the cache lease is being asked for, or has run out
		if a.leaseless.IsZero() {
			a.leaseless = now
		}
		if r.claim.Lost() || now.Sub(a.leaseless) > lateAfter {
			d.end()
			return a.forServer()
		}
		return step{on: d.lease, limit: time.Millisecond, resume: a.try}
	case trial.Reply.Failure != nil:
		return step{reply: trial.Reply, err: trial.Reply.Failure.Err()}
	default:
		return a.accept(d, trial)
	}
}

// accept makes a change in the shadow, and queues it for the primary.
func (a *attempt) accept(d *delegation, trial *namespace.Trial) step {
	c := &change{req: a.req.With(&wire.Delegated{Id: d.id, Follows: d.answered(), Behind: true, AnsweredAt: d.stamp}), answered: a.now(), job: a.job}
	c.req.Session, c.req.LockEpoch = d.session.ID(), a.lockEpoch
	c.req.Expect = nil // the shadow has checked it, and the delegation keeps it true
	parts, reply := a.req.Effects().Parts, trial.Reply
	dir, name := parts[0].Ref.Ino, parts[0].Name
	switch {
	case a.req.GetCreate() != nil:
		c.call = "create"
	case a.req.GetRemove() != nil:
		c.call, d.ahead.credit = "remove", min(d.ahead.credit+creditPerRemoval, maxCredit)
	case a.req.GetRename() != nil:
		c.call = "rename " + strings.ToValidUTF8(string(name), "?") + " to"
		c.in[1] = dir
		dir, name = parts[1].Ref.Ino, parts[1].Name
	default:
		c.call = "setattr"
		dir, name = d.shadow.Name(dir)
	}
	c.in[0], c.dir, c.name = dir, d.dirs[dir], name
	switch kind := reply.Attr.GetMode() & syscall.S_IFMT; {
	case reply.Created && kind == syscall.S_IFDIR:
		c.made = &delegatedDir{parent: c.dir, name: string(name)}
		d.dirs[reply.Attr.Ino] = c.made
	case reply.Created && kind == syscall.S_IFREG:
		reply.Grant, reply.Layout = d.session.Grant(), &wire.Layout{Sites: uint32(a.sites())}
		reply.Leased = &wire.LeasedRanges{Bounds: ranges.Set{ranges.All}.Bounds(), Appends: true, Now: d.stamp}
	}
	d.ordered, d.used = append(d.ordered, c), c.answered
	trial.Commit(d.answered())
	d.news.Notify()
	a.stats.Answered++
	d.askAhead()
	return step{reply: reply}
}

// afterOthers waits for what other users have been answered, if a request names an inode of theirs.
// The kernel shares inodes between users, so it may be one that no server has heard of.
func (t *trees) afterOthers(req *wire.Request, then func() step) step {
	u := t.userOf(req.Caller)
	for _, d := range t.delegations {
		if next := then; d.user != u && d.meets(req) {
			then = func() step { return d.afterCommit(d.answered(), d.despiteLoss(next)) }
		}
	}
	return then()
}

// order sends a change that a server is to decide after those that its user has been answered. A change to one of the
// delegation's inodes need not wait for their commits, since the server keeps it behind them. So a close costs one round trip.
func (t *trees) order(req *wire.Request) step {
	send := func() step { return step{send: req} }
	return t.afterOthers(req, func() step {
		if err := t.losses.refuseChange(req); err != nil {
			return failWith(err)
		}
		d := t.userOf(req.Caller).delegation
		if d == nil {
			return send()
		}
		follows := d.answered()
		if !d.meets(req) {
			return d.afterCommit(follows, unlessFailed(send))
		}
		return d.until(func() bool { return d.sent >= follows }, unlessFailed(func() step { return d.sendUnder(req, follows) }))
	})
}

// sendUnder sends a change that meets the delegation, once the given number of answered changes have been sent.
func (d *delegation) sendUnder(req *wire.Request, follows uint64) step {
	ino := req.Refs()[0].GetIno()
	altersInode := req.GetSave() != nil || req.GetSetAttr() != nil // and shows the result in its reply
	named := d.state <= draining && d.lost == nil && (altersInode && d.shadow.BeginChange(ino) || req.GetTakeRanges() != nil)
	if !named {
		d.inTheWay = d.inTheWay || d.state == active
		return d.afterEnd(unlessFailed(func() step { return step{send: req} }))
	}
	// The inode may have been changed again during the wait. A directory's mode bears on any change within it.
	last, isFile := d.shadow.LastChange(ino)
	if !isFile {
		last = d.answered()
	}
	if follows = max(follows, last); follows <= d.committed {
		follows = 0 // which holds even if the delegation has ended
	}
	return step{send: req.With(&wire.Delegated{Id: d.id, Follows: follows}), outcome: func(reply *wire.Reply, err error) step {
		if altersInode {
			d.noteAltered(req, reply, err)
		}
		if errors.Is(err, wire.Unknown) || reply.GetVacate() {
			d.end()
		}
		if errors.Is(err, wire.OutOfOrder) {
			return d.afterCommit(follows, unlessFailed(func() step { return d.trees.order(req) }))
		}
		return step{reply: reply, err: err}
	}}
}

// noteAltered brings the shadow up to date with a change that a server has made to one inode.
func (d *delegation) noteAltered(req *wire.Request, reply *wire.Reply, err error) {
	ino := req.Refs()[0].Ino
	var attr *wire.Attr
	if err == nil {
		attr = reply.Attr
	}
	d.shadow.EndChange(ino, attr)
	if req.GetSave() != nil && err == nil {
		delete(d.deferred, d.passed[ino])
		delete(d.passed, ino)
	}
	d.stamp, d.used = max(d.stamp, attr.GetCtime()), d.trees.now()
	d.announce()
}

// letPass reports whether a change to a file's attributes may go ahead of the save of its bytes. If so, the delegation
// does not end until others can see those bytes too, as they would after a strict mount's change.
func (t *trees) letPass(caller *wire.Caller, file *wire.Ref, save Work) bool {
	d := t.userOf(caller).delegation
	if d == nil || d.state != active || !d.has(file) {
		return false
	}
	delete(d.deferred, d.passed[file.Ino])
	d.passed[file.Ino], d.deferred[save] = save, deferral{Work: save}
	return true
}

// beforeLock sends a request for a lock or an unlock once its user's changes are made.
func (t *trees) beforeLock(req *wire.Request) step {
	d := t.userOf(req.Caller).delegation
	return t.afterOthers(req, func() step {
		if d == nil {
			return step{send: req}
		}
		return d.afterCommit(d.answered(), unlessFailed(func() step { return step{send: req.With(&wire.Delegated{Id: d.id})} }))
	})
}

// makeWay is for a request that a delegation was in the way of.
func (t *trees) makeWay(req *wire.Request, recall *wire.EndDelegation) step {
	i := slices.IndexFunc(t.delegations, func(d *delegation) bool { return d.id == recall.Id })
	if i < 0 {
		return step{send: &wire.Request{Caller: req.Caller, Op: &wire.Request_EndDelegation{EndDelegation: recall}}}
	}
	d := t.delegations[i]
	if d.user != t.userOf(req.Caller) {
		d.user.noteRefusal(t.now(), recall.Dir) // the primary cannot tell that two are at work there
		return d.afterEnd(d.despiteLoss(goOn))
	}
	// The shadow may only have been lacking what the request names.
	endUnlessMet := func() step {
		if d.meets(req) {
			return goOn()
		}
		d.inTheWay = d.inTheWay || d.state == active
		return d.afterEnd(d.despiteLoss(goOn))
	}
	return d.afterJoining(recall.Dir, func() step {
		if recall.Name != nil && d.has(&wire.Ref{Ino: recall.Dir}) && !d.meets(req) {
			return d.afterFetch(req.Caller, d.shadow.Ref(recall.Dir), recall.Name, endUnlessMet, endUnlessMet)
		}
		return endUnlessMet()
	})
}

func (d *delegation) afterJoining(dir uint64, then func() step) step {
	return d.until(func() bool { return !d.joining[dir] }, unlessFailed(then))
}
