package meta

import (
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file connects the table of leases to the clients' streams and to the sequencer.

// A leaseholder is a stream's place in one epoch's table.
type leaseholder struct {
	table *leases.Table[*job]
	*leases.Holder
}

// paceLease makes a client wait if its account has lately given the table much to do.
func (s *server) paceLease(c *caller, req *wire.LeaseRequest) error {
	const (
		surrenderWork = 1 << 6  // it looks at every recall
		step          = 1 << 16 // which is within any burst
	)
	work := len(req.Released)
	for _, want := range req.Wanted {
		work += 1 + len(want.On.GetSubjects())
	}
	if req.Surrender {
		work += surrenderWork
	}
	for ; work > 0; work -= step {
		if err := s.limits.subjects.Wait(c.ctx, c.who, min(work, step)); err != nil {
			return err
		}
	}
	return nil
}

// handleLease runs on the goroutine that reads the stream, so a client's release of a
// callback takes effect before the change that it was made for.
func (s *server) handleLease(c *caller, req *wire.LeaseRequest) {
	if o := s.office.Load(); o != nil && o.epoch == req.Epoch {
		c.joinLeases(s.holder.Now(), o.leases)
	}
	h := c.leaseholder.Load()
	if h == nil || h.table.Epoch != req.Epoch {
		return // the standing tells it that this epoch is over
	}
	seal := s.holder.Dialer.Cred.Seal()
	for _, want := range req.Wanted {
		if want.On != nil && want.On.Seal != seal.Dependencies(c.peer.Holder(), want.On) {
			want.On.AsOf = nil // which no table grants
		}
	}
	var writeLeaseEnd time.Duration
	now, st := s.holder.Now(), s.standing.Load()
	if st.Role == wire.Standing_PRIMARY && st.Epoch == req.Epoch {
		writeLeaseEnd = st.Until
	}
	h.table.Handle(now, writeLeaseEnd, h.Holder, req)
}

func (c *caller) joinLeases(now time.Duration, table *leases.Table[*job]) {
	if h := c.leaseholder.Load(); h == nil || h.table != table {
		c.leaveLeases(now)
		c.leaseholder.Store(&leaseholder{table, table.Join(c.peer.Account(), c.peer.Role == auth.RoleUser, c.wake.Notify)})
	}
}

func (c *caller) leaveLeases(now time.Duration) {
	if h := c.leaseholder.Load(); h != nil {
		h.table.Leave(now, h.Holder) // its jobs may still need to know which it was
	}
}

func (c *caller) leaseReply() *wire.LeaseReply {
	if h := c.leaseholder.Load(); h != nil {
		return h.table.Outbox(h.Holder)
	}
	return nil
}

// endCacheLeases is for the replica, which must not hand over while a client has one.
func (s *server) endCacheLeases(now time.Duration) (end time.Duration) {
	if s.lastLeases == nil {
		return 0
	}
	return s.lastLeases.Close(now)
}

// jobCallbacks implements namespace.Callbacks for one run of a client's job.
type jobCallbacks struct {
	office *office
	job    *job
	record uint64
}

func (c *jobCallbacks) Admit(touched []wire.Subject) bool {
	j := c.job
	change := leases.Change[*job]{Job: j, Touched: touched, Record: c.record, By: j.from.number, Resumed: j.resumed}
	j.putAside = !c.office.leases.Admit(c.office.holder.Now(), change)
	return !j.putAside
}

func (c *jobCallbacks) MayHold(dir uint64) bool {
	h := c.job.from.leaseholder.Load()
	return h != nil && h.table == c.office.leases && h.table.MayHold(c.office.holder.Now(), h.Holder, dir, c.job.from.number)
}

func (c *jobCallbacks) Vacate(dir uint64) { c.office.leases.Vacate(dir) }

func (c *jobCallbacks) Bind(session uint64) {
	if h := c.job.from.leaseholder.Load(); h != nil && h.table == c.office.leases {
		h.table.Bind(c.office.holder.Now(), h.Holder, session, c.job.from.number)
	}
}

func (c *jobCallbacks) AdmitWrite(ino uint64, inTheWay []wire.RangeHolder, mapper bool) bool {
	admit := c.office.leases.AdmitWrite
	if mapper {
		admit = c.office.leases.AdmitMappersWrite
	}
	c.job.putAside = !admit(c.office.holder.Now(), c.job, ino, inTheWay)
	return !c.job.putAside
}

func (c *jobCallbacks) Waited() bool { return c.job.resumed }

func (c *jobCallbacks) EndRanges(ino, lease uint64) { c.office.leases.EndRanges(ino, lease) }

func (o *office) leaseFigures(sheet monitor.Sheet) {
	stats := o.leases.Stats()
	sheet.Gauge("twinfs_lease_holders", "Clients that have asked this primary for a cache lease.", float64(stats.Holders))
	sheet.Gauge("twinfs_callbacks", "Promises to tell a client before something that it has cached changes.", float64(stats.Callbacks))
	sheet.Gauge("twinfs_changes_awaiting_recall", "Changes that wait for a client to release a callback.", float64(stats.Waiting))
	sheet.Counter("twinfs_callbacks_granted_total", "Callbacks granted in this epoch.", float64(stats.Granted))
	sheet.Counter("twinfs_callbacks_refused_total", "Callbacks refused in this epoch, mostly on what was changing.", float64(stats.Refused))
	sheet.Counter("twinfs_recalls_total", "Callbacks recalled in this epoch.", float64(stats.Recalled))
	for account, late := range stats.Late {
		sheet.Counter("twinfs_recalls_late_total", "Recalls that a credential's clients did not answer in time.", float64(late), "account", account)
	}
}
