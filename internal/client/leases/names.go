package leases

import (
	"iter"
	"maps"
	"math"
	"time"

	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client that is alone in filling a directory may lease its new names. It can then answer a plain create itself,
// and commit the file together with its first save. Servers refuse other clients whatever could notice, until the lease
// has ended. They do not refuse this client, so each of its own requests first commits the new files that it could notice.

const (
	holdIdle     = 5 * time.Second // a hold that is not used for this long is ended
	holdAskEvery = 2 * time.Second // after one has been refused or ended, under the same primary
	maxFilling   = 4096            // directories that are tracked at once
)

// names is the leases of the scope NewNames, and the client's new files.
type names struct {
	*table
	newFiles
	holds   map[uint64]*hold // by directory
	filling map[uint64]*filling
	sweepAt time.Time // when filling may next be searched for what is idle
}

// A filling is a directory in which this client has lately made files.
type filling struct {
	used, nextAsk time.Time
	epoch         uint64 // of the primary that nextAsk spares. A new one's holds were ended by no other client
}

// A hold is a lease of the scope NewNames, on one directory and for one caller.
type hold struct {
	*lease
	takenNames
	names   *names
	epoch   uint64        // in which it was asked for
	advance cache.Advance // until the creation that asks for the hold has its outcome
	// examples are the attributes that servers have given to new files. So the rules for
	// owners, modes and default ACLs need no copy here.
	examples map[permissions]*wire.Attr
}

type permissions struct{ mode, umask uint32 }

func (h *hold) limits() (idle, flush time.Duration) { return holdIdle, math.MaxInt64 }

func (h *hold) outgrown() bool { return false } // take forgets instead

func (h *hold) vacate() *wire.Request {
	return &wire.Request{Caller: h.caller, Op: &wire.Request_EndHold{EndHold: &wire.EndHold{Dir: h.dir, Vacate: true}}}
}

func (h *hold) ended() {
	n := h.names
	n.uncoverAll(h)
	delete(n.holds, h.dir.GetIno())
	n.filling[h.dir.GetIno()] = &filling{used: h.used, nextAsk: n.now().Add(holdAskEvery), epoch: h.epoch}
}

// answersFor reports whether the hold may be used just now, for a caller. A nil hold may not.
func (h *hold) answersFor(caller *wire.Caller) bool {
	return h != nil && !h.session.Ended() && h.names.isCurrent(h.lease, h.rightOf(caller))
}

// changing is told of each change as it is queued, so that no hold shows a name that it gives as free.
func (n *names) changing(req *wire.Request) {
	if len(n.holds) == 0 {
		return
	}
	for _, p := range req.Effects().Parts {
		if h := n.holds[p.Ref.GetIno()]; h != nil && p.Does(wire.GivesName) {
			h.take(p.Name)
		}
	}
}

// consider is for a creation that a server is to make. It returns the hold that may learn from the outcome, if any, and
// whether the creation is to ask for that hold. Pending are the changes in flight, beside which none may be queued meanwhile.
func (n *names) consider(session Session, caller *wire.Caller, create *wire.Create, pending iter.Seq[*wire.Request]) (h *hold, asks bool) {
	dir := create.Dir.GetIno()
	if h := n.holds[dir]; h != nil {
		// A server may make the file before it gives the hold, and so before a change to the directory that the hold knows nothing of.
		if h.used = n.now(); h.state == asking {
			return nil, false
		}
		return h, false
	}
	if !n.isWorthAsking(session, dir) {
		return nil, false
	}
	h = &hold{names: n, epoch: n.cache.Epoch(), takenNames: newTakenNames(create.Dir), examples: map[permissions]*wire.Attr{}}
	h.complete, h.advance = true, n.cache.Expect(wire.HoldSubjects(dir))
	h.lease, n.holds[dir] = n.begin(h, session, caller), h
	h.errands++ // the creation
	for req := range pending {
		n.changing(req)
	}
	for name := range n.byName[dir] { // some of which have yet to be queued
		h.take([]byte(name))
	}
	return h, true
}

// isWorthAsking notes that a file is being made in a directory. A hold costs others a recall, so one file in another's directory is no reason for it.
func (n *names) isWorthAsking(session Session, dir uint64) bool {
	now := n.now()
	isIdle := func(_ uint64, f *filling) bool { return now.Sub(f.used) > holdIdle }
	if now.After(n.sweepAt) {
		n.sweepAt = now.Add(holdIdle / 4)
		maps.DeleteFunc(n.filling, isIdle)
	}
	f := n.filling[dir]
	switch {
	case len(n.holds) >= maxFilling, f == nil && len(n.filling) >= maxFilling:
		return false
	case f == nil:
		n.filling[dir] = &filling{used: now}
		return session.Numbered(dir)
	}
	f.used = now
	return !now.Before(f.nextAsk) || f.epoch != n.cache.Epoch()
}

// created takes the outcome of a creation for which consider returned a hold.
func (n *names) created(h *hold, asked bool, caller *wire.Caller, create *wire.Create, reply *wire.Reply, err error) {
	if asked {
		var granted *wire.Dependencies
		if err == nil && reply.HoldGranted {
			granted = reply.Dependencies
		}
		h.advance.Settle(granted, func() { n.answered(h, reply, err) })
	}
	// A change to the directory's mode or ACL since the hold began would have ended it.
	if err == nil && h.state == active && h.caller.EqualVT(caller) {
		h.examples[permissions{create.Mode, create.Umask}] = reply.Attr
		n.cover(n.byIno[create.Ino], h)
	}
}

// answered takes the outcome of the creation that asked for a hold.
func (n *names) answered(h *hold, reply *wire.Reply, err error) {
	h.errands--
	h.news.Notify()
	if err != nil || reply.Dependencies == nil {
		h.end()
		return
	}
	if h.complete && reply.More {
		h.complete, h.listing = false, new(listing)
	}
	for _, name := range reply.Names {
		h.take(name)
	}
	n.grant(h.lease, h.rights[0], reply.Dependencies)
}

// search reports whether a look-up is of a name that a hold shows to be free. If not, it
// may return a hold that is to be told if a server finds the name free.
func (n *names) search(req *wire.Request) (free bool, tell *hold) {
	op := req.GetLookup()
	h := n.holds[op.GetDir().GetIno()]
	if len(op.GetNames()) != 1 || !h.answersFor(req.Caller) {
		return false, nil
	}
	if op.Dir.Snapshot != 0 || wire.IsSnapshotsDir(op.Names[0]) { // a hold knows only the names that are listed now
		return false, nil
	}
	return h.isFree(op.Names[0]), h
}

// noteMiss is for a name that a server has found free during the hold.
func (h *hold) noteMiss(name []byte) {
	if h.missed = string(name); h.state == active {
		h.listMore(h.names.table, h.caller)
	}
}
