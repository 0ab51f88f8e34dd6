package replica

import (
	"time"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/cluster/roster"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// batchBytes bounds one Append, unless a single record is larger.
	batchBytes = 512 << 10
	// flightBytes bounds what a follower has been sent and has not synced.
	flightBytes = 8 << 20
)

// follower is the primary's view of another server.
type follower struct {
	seat  roster.Seat
	boot  uint64
	since time.Duration // when the primary met this process

	// From its Acks.
	last    *wire.Position // nil until it has answered
	whole   bool
	full    bool
	stalled bool
	synced  uint64
	asked   int64 // its clock in the last Ack
	lacks   bool  // it has turned out to lack committed records

	round    uint64
	matched  bool   // next is known to follow on from its journal
	next     uint64 // the first record that has not been sent
	told     uint64 // the last commit that it was sent
	flights  []flight
	inFlight int
	fetching bool
	restore  bool
	diverged bool

	revoked  bool  // it will answer no more reads in this epoch
	granted  int64 // the last ask that a read lease was based on
	leaseEnd time.Duration
	membership
}

// A flight is a batch that has been sent and not synced.
type flight struct {
	through uint64
	size    int
}

// meet forgets all that a restarted follower has said: its disk may be old.
func (f *follower) meet(now time.Duration, boot, last uint64) {
	if boot != f.boot {
		// The read lease is kept: the old process may be alive somewhere.
		*f = follower{seat: f.seat, boot: boot, since: now, round: f.round + 1, next: last + 1, leaseEnd: f.leaseEnd, membership: f.membership}
	}
}

func (p *primary) acked(now time.Duration, from roster.Seat, ack *wire.Ack) {
	f := p.peers[from]
	if ack.Epoch != p.epoch || f == nil || f.boot != p.voter.BootOf(from) || ack.Sent < f.asked {
		return
	}
	f.last, f.whole, f.full, f.asked = ack.Last, ack.Whole, ack.NearlyFull, ack.Sent
	f.stalled = ack.DiskStalled
	if ack.Malformed != 0 {
		p.recheck(ack.Malformed)
	}
	if ack.Revoked {
		f.revoked, f.leaseEnd = true, 0
	}
	if p.phase == comparing {
		p.review(now)
		return
	}
	f.synced = min(ack.Synced, p.lastSeq())
	for len(f.flights) > 0 && f.flights[0].through <= f.synced {
		f.inFlight -= f.flights[0].size
		f.flights = f.flights[1:]
	}
	switch {
	case ack.Round != f.round:
	case ack.Refused:
		p.rewind(f, ack)
		if !f.matched {
			p.sendTo(now, f, nil, true)
		}
	case !f.restore && !f.diverged:
		f.matched = true
	}
	if f.synced >= p.journal.Committed() {
		f.lacks = false
	}
	p.advanceCommit(now)
	p.streamTo(now, f)
	p.finishResigning(now)
}

// recheck stops the primary if a follower is right that one of its records is malformed: it
// could never be committed, and nor could any after it. If the follower is wrong, it falls
// behind and is dropped.
func (p *primary) recheck(seq uint64) {
	for _, record := range p.journal.Recent(seq, 1) {
		if record.Seq != seq || record.Epoch != p.epochAt(seq) || p.journal.Check(record) != nil {
			invariant.Panicf("record %d has changed since it was numbered", seq)
		}
	}
}

// rewind finds where a follower's journal leaves the primary's.
func (p *primary) rewind(f *follower, ack *wire.Ack) {
	common := CommonPrefix(p.journal.Epochs(), p.lastSeq(), ack.Epochs, ack.Last.GetSeq())
	f.round++
	f.next, f.flights, f.inFlight = common+1, nil, 0
	f.lacks = common < p.journal.Committed()
	f.diverged = common < ack.Committed
	f.restore = !f.diverged && f.next < p.journal.First()
	f.matched = !f.diverged && !f.restore
}

// stream sends every follower the records and the commit that it lacks.
func (p *primary) stream(now time.Duration) {
	for seat := range p.others().All() {
		p.streamTo(now, p.peers[seat])
	}
}

func (p *primary) streamTo(now time.Duration, f *follower) {
	if !p.waitFor.Has(f.seat) && !p.voter.Heard(now, f.seat) {
		// It may still hear us. It would then give up generations that its site
		// can serve, for ones whose contents are out of its reach.
		return
	}
	if !f.matched {
		if p.phase == opening && f.round == 0 && f.next == p.first {
			f.matched = true // most likely it is; if not, it will refuse
		} else {
			return
		}
	}
	for !f.fetching && f.next <= p.lastSeq() && f.inFlight < flightBytes {
		records := p.journal.Recent(f.next, batchBytes)
		if len(records) == 0 {
			f.fetching = true
			p.host.Fetch(f.seat, f.next, 4*batchBytes)
			break
		}
		p.sendTo(now, f, records, false)
	}
	if f.told < p.journal.Committed() && p.waitFor.Has(f.seat) {
		p.sendTo(now, f, nil, false) // its readers may be waiting to hear
	}
}

// Fetched ends a Host's Fetch. There are no records if the journal has been
// trimmed past them.
func (r *Replica) Fetched(now time.Duration, seat roster.Seat, from uint64, records []*wire.Record) {
	p := r.primary
	if p == nil || r.Err() != nil || !p.peers[seat].fetching {
		return
	}
	f := p.peers[seat]
	f.fetching = false
	switch n := len(records); {
	case !f.matched || from != f.next:
	case n == 0:
		f.matched, f.restore = false, true
		f.round++
	case records[n-1].Seq <= p.lastSeq() && records[n-1].Epoch == p.epochAt(records[n-1].Seq):
		// The check is for a fetch from an earlier epoch in office, with a cut since.
		p.sendTo(now, f, records, false)
	}
	p.streamTo(now, f)
}

// beat renews the read leases, and finds any gap that a lost message has left.
func (p *primary) beat(now time.Duration) {
	p.nextBeat = now + roster.Beat
	retain := p.journal.Committed()
	for seat := range p.others().All() {
		retain = min(retain, p.peers[seat].synced)
	}
	if retain > p.journal.Retained() {
		p.journal.Retain(retain)
	}
	for seat := range p.others().All() {
		if f := p.peers[seat]; f.boot != 0 {
			p.sendTo(now, f, nil, true)
		}
	}
}

func (p *primary) sendTo(now time.Duration, f *follower, records []*wire.Record, beat bool) {
	m := &wire.Append{
		Epoch: p.epoch, Round: f.round, Records: records, Beat: beat,
		Prev:   &wire.Position{Epoch: p.epochAt(f.next - 1), Seq: f.next - 1},
		Revoke: p.phase == resigning, Restore: f.restore, Diverged: f.diverged,
		LeftOut: !roster.InSync(p.Roster()).Has(f.seat),
	}
	if r := p.Roster(); r.Parted != 0 {
		m.SingleSiteIn = r.Version
	}
	if p.phase != comparing {
		m.Commit, m.Retain = p.journal.Committed(), p.journal.Retained()
		f.told = m.Commit
	}
	if beat && p.phase == serving && p.waitFor.Has(f.seat) && f.synced >= m.Commit {
		m.Level = true
		// One lease for each ask, or a silent follower's would never be known to end.
		// A laggard gets none, so that there is little left to wait out if it is dropped.
		staying := !f.leaving && !p.laggard.Has(f.seat)
		if end := p.voter.LeaseEnd(); now < end && f.asked > f.granted && staying && !f.revoked && roster.InSync(p.Roster()).Has(f.seat) {
			m.LeaseFrom, m.LeaseNanos = f.asked, int64(end-now)
			f.granted, f.leaseEnd = f.asked, max(f.leaseEnd, end)
		}
	}
	if n := len(records); n > 0 {
		if records[0].Seq != f.next {
			invariant.Panicf("sending record %d to a follower that is due %d", records[0].Seq, f.next)
		}
		size := 0
		for _, record := range records {
			size += len(record.Changes) + 32
		}
		f.next = records[n-1].Seq + 1
		f.flights = append(f.flights, flight{through: f.next - 1, size: size})
		f.inFlight += size
	}
	p.send(f.seat, &wire.PeerMessage{Append: m})
}
