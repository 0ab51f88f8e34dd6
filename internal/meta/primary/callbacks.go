package primary

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file connects the table of leases to the clients' streams and to the sequencer.

// A leaseholder is a stream's place in one epoch's table.
type leaseholder struct {
	*leases.Holder
	table *leases.Table[*job]
	lease writeLease // no cache lease outlasts it
	seal  *auth.Seal
}

// HandleLease acts on a client's request about its leases. p is the server's present primary, or nil:
// a client may still give back what an earlier one granted.
//
// It runs on the goroutine that reads the stream, so a client's release of a
// callback takes effect before the change that it was made for.
func (c *Client) HandleLease(p *Primary, req *wire.LeaseRequest) {
	if p != nil && p.Epoch() == req.Epoch {
		c.joinLeases(p)
	}
	h := c.leaseholder.Load()
	if h == nil || h.table.Epoch != req.Epoch {
		return // the availability tells it that this epoch is over
	}
	if len(req.Unfinished) > 0 && (p == nil || !p.mayHaveLeases(c.Peer)) {
		req.Unfinished = nil
	}
	for _, want := range req.Wanted {
		if want.On != nil && !h.seal.CheckDependencies(c.Peer.Holder(), want.On) {
			want.On.AsOf = nil // which no table grants
		}
	}
	if p != nil {
		h.table.Vet(h.Holder, func() bool { return p.admitPeer(c.Peer) == nil })
	}
	h.table.Handle(h.lease.now(), h.lease.end(), h.Holder, req)
}

// mayHaveLeases reports whether a peer's answered work could be worth waiting for. A revoked credential can commit
// nothing. A token with scopes is given no lease, and must not pass for another client of its account.
func (p *Primary) mayHaveLeases(peer auth.Identity) bool {
	return peer.Scopes == nil && p.admitPeer(peer) == nil
}

func (c *Client) joinLeases(p *Primary) {
	if h := c.leaseholder.Load(); h == nil || h.table != p.leases {
		c.LeaveLeases()
		holder := p.leases.Join(c.Peer.Account(), c.Peer.Role == auth.RoleUser, c.Wake.Notify)
		c.leaseholder.Store(&leaseholder{holder, p.leases, p.lease, p.rules.Seal})
	}
}

// holder returns nil unless the client caches.
func (c *Client) holder() *leases.Holder {
	if h := c.leaseholder.Load(); h != nil {
		return h.Holder
	}
	return nil
}

// letGo is told of a change that has failed. If that was to give a hold or a delegation back, the client has no
// more to commit under it, and its other work must not be taken for a backlog.
func (c *Client) letGo(req *wire.Request) {
	switch h := c.leaseholder.Load(); {
	case h == nil:
	case req.GetEndHold().GetVacate():
		h.table.LetGo(h.Holder, req.GetEndHold().Dir.GetIno())
	case req.GetEndDelegation().GetVacate():
		h.table.LetGo(h.Holder, req.GetEndDelegation().Id)
	}
}

// LeaveLeases tells the table that the stream will say no more.
func (c *Client) LeaveLeases() {
	if h := c.leaseholder.Load(); h != nil {
		h.table.Leave(h.lease.now(), h.Holder) // its jobs may still need to know which it was
	}
}

// HasLeaseReply reports, without waiting for a lock, whether LeaseReply has anything to return.
func (c *Client) HasLeaseReply() bool {
	h := c.holder()
	return h != nil && h.HasMail()
}

// LeaseReply takes the grants and recalls that are to be sent, or returns nil.
func (c *Client) LeaseReply() *wire.LeaseReply {
	if h := c.leaseholder.Load(); h != nil {
		return h.table.Outbox(h.Holder)
	}
	return nil
}

// CacheLeases is the clients' leases of one epoch, which may outlast its primary.
type CacheLeases interface {
	// Close grants no more, and returns when the last will be over.
	Close(now time.Duration) time.Duration
}

// CacheLeases returns those of this epoch.
func (p *Primary) CacheLeases() CacheLeases { return p.leases }

// tickLeases tells the table the time. It may wait behind thousands of clients for the table's
// lock, so it has a goroutine of its own. A late tick only delays the changes that wait for silent holders.
func (p *Primary) tickLeases() {
	for wait.Sleep(p.ctx, membership.Tick) {
		p.leases.Tick(p.lease.now())
	}
}

// jobCallbacks implements namespace.Callbacks for one run of a client's job.
type jobCallbacks struct {
	leases    *leases.Table[*job]
	overtaken *overtaken
	clock     func() time.Duration
	read      time.Duration // from that, or zero
	job       *job
	state     kv.Reader
	record    uint64
	ends      leases.Ending
}

// now is one time for all of a change's claims, which follow its rules at once.
func (c *jobCallbacks) now() time.Duration {
	if c.read == 0 {
		c.read = c.clock()
	}
	return c.read
}

func (c *jobCallbacks) Admit(touched []wire.Subject) error {
	j := c.job
	if err := j.wait.Refusal(); err != nil {
		return err
	}
	change := leases.Change[*job]{Job: j, Touched: touched, Record: c.record, By: j.from.Number, Resumed: j.resumed, Ends: c.ends, Wait: &j.wait}
	if !j.waitUnless(c.leases.Admit(c.now(), change), forRecall) {
		return wire.Recalling
	}
	return nil
}

func (c *jobCallbacks) AdmitTargets(targets []namespace.Target) bool {
	j := c.job
	if j.takesRangesOf != 0 && !j.delegated { // it changes nothing, but would have to be recalled
		return !c.overtaken.holdsOff(c.now(), j, []namespace.Target{{Ino: j.takesRangesOf}})
	}
	if earlier := j.from.followed.before(j.arrival); len(earlier) > 0 {
		targets = slices.Concat(targets, namespace.Followed(c.state, earlier))
	}
	admitted := c.overtaken.admit(c.now(), j, targets)
	if admitted {
		j.from.followed.noted(j.arrival)
	}
	return admitted
}

func (c *jobCallbacks) MayHold(dir uint64) bool {
	h := c.job.from.leaseholder.Load()
	return h != nil && h.table == c.leases && h.table.MayHold(c.now(), h.Holder, dir, c.job.from.Number)
}

func (c *jobCallbacks) MayDelegate(dir uint64) bool {
	h := c.job.from.leaseholder.Load()
	return h != nil && h.table == c.leases && h.table.MayDelegate(c.now(), h.Holder, dir, c.job.from.Number)
}

func (c *jobCallbacks) Vacate(dir uint64) { c.leases.Vacate(dir) }

func (c *jobCallbacks) Recall(l namespace.RecalledLease) { c.ends = leases.Ending(l) }

func (c *jobCallbacks) Bind(session uint64) {
	if h := c.job.from.leaseholder.Load(); h != nil && h.table == c.leases {
		h.table.Bind(c.now(), h.Holder, session, c.job.from.Number)
	}
}

func (c *jobCallbacks) AdmitWrite(ino uint64, inTheWay []wire.RangeHolder, mapper bool) bool {
	admit := c.leases.AdmitWrite
	if mapper {
		admit = c.leases.AdmitMappersWrite
	}
	return c.job.waitUnless(admit(c.now(), c.job, &c.job.wait, ino, inTheWay), forRecall)
}

func (c *jobCallbacks) EndRanges(ino, lease uint64) { c.leases.EndRanges(ino, lease) }

func (c *jobCallbacks) YieldRanges(ino, lease, recall uint64) {
	c.leases.YieldRanges(ino, lease, recall)
}

var _ namespace.Watches = (*jobCallbacks)(nil)

func (c *jobCallbacks) WatchesEndedBy(touched []wire.Subject, req *wire.Request) []wire.Subject {
	return c.leases.WatchesEndedBy(c.now(), c.job.from.holder(), touched, req)
}

func (c *jobCallbacks) Watch(dir uint64) bool {
	h := c.job.from.leaseholder.Load()
	return h != nil && h.table == c.leases && h.table.Watch(c.now(), h.Holder, dir, c.job.from.Number)
}

func (c *jobCallbacks) WatchNames(dir uint64) bool {
	h := c.job.from.leaseholder.Load()
	return h != nil && h.table == c.leases && h.table.WatchNames(c.now(), h.Holder, dir, c.job.resumed)
}

func (c *jobCallbacks) GrantHold(dir uint64, asOf *wire.Position) bool {
	h := c.job.from.leaseholder.Load()
	return h != nil && h.table == c.leases && h.table.GrantHold(c.now(), h.Holder, dir, asOf)
}
