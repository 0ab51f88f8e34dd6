package replication

import (
	"time"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// batchBytes bounds one Append, unless a single record is larger.
	batchBytes = 512 << 10
	// flightBytes bounds what a follower has been sent and has not synced.
	flightBytes = 8 << 20
)

// A progress says how the primary is bringing a follower's journal up to date.
//
//	           accepts an Append                  the next record has been trimmed
//	probing ─────────────────────▶ replicating ─────────────────────────────────▶ needsSnapshot
//	   ▲
//	   └── any state, when the follower restarts
//
// In any state, a refusal describes the follower's journal, and rewind then chooses between
// replicating, needsSnapshot and diverged.
type progress int

const (
	// probing: next is a guess. The follower is sent only beats, which it accepts or refuses.
	probing progress = iota
	// replicating: next follows on from its journal, so records go out without waiting for Acks.
	replicating
	// needsSnapshot: the records that it lacks are gone. Beats tell it to fetch the state.
	needsSnapshot
	// diverged: it has commits that the primary lacks. Beats tell it so, and it is sent no
	// record, since none of its own may be overwritten.
	diverged
)

// follower is the primary's view of another server, for one epoch.
type follower struct {
	member membership.ID
	boot   uint64        // the process that all the rest is about
	since  time.Duration // when the primary met that process

	// lastAck is the newest that it has sent, or nil. It says where its journal ends, how its
	// disk is, and what its clock read, from which its next read lease is timed.
	lastAck *wire.Ack
	// synced is how far its disk is known to hold the primary's records. Commits rest on it.
	synced uint64
	// relayed is what the far site may have found to be committed on the word of this server's last
	// process. Until it has that, it is not level, though the primary knows of no such commit.
	relayed uint64
	// lacks means that it has turned out to lack committed records, and has yet to get them.
	// If it is listed as in sync, then its disk has gone back in time.
	lacks bool

	progress progress
	// round rises whenever next is set afresh. Acks echo it, so that the refusals of batches
	// which were already on their way do not each cause another rewind.
	round    uint64
	next     uint64   // the first record that has not been sent
	told     uint64   // the last commit that it was sent
	flights  []flight // oldest first
	inFlight int      // their bytes
	fetching bool     // the host is reading its next records from the disk

	revoked bool  // it has promised to answer no more reads in this epoch
	granted int64 // the Sent of the last Ack that a read lease was based on
	// leaseEnd is when its read lease is sure to be over, by the primary's clock. Until then it
	// may answer reads as current, so no record may be committed without it.
	leaseEnd time.Duration
	setBack  bool // this process began without records that every server once had

	gait gait
	syncState
}

// A flight is a batch that has been sent and not synced.
type flight struct {
	through uint64 // its last record
	size    int    // in bytes
}

// meet forgets all that a restarted follower has said: its disk may be old.
func (f *follower) meet(now time.Duration, boot, last, relayed uint64) {
	if boot != f.boot {
		// The read lease is kept: the old process may be alive somewhere.
		*f = follower{member: f.member, boot: boot, since: now, round: f.round + 1, next: last + 1, relayed: relayed, leaseEnd: f.leaseEnd, syncState: f.syncState}
	}
}

// acked takes in an Ack. One from another epoch or process says nothing of this journal, and
// one that has been overtaken could only set the primary's knowledge back.
func (p *primary) acked(now time.Duration, from membership.ID, ack *wire.Ack) {
	f := p.peers[from]
	if ack.Epoch != p.epoch || f == nil || f.boot != p.voter.BootOf(from) || ack.Sent < f.lastAck.GetSent() {
		return
	}
	f.lastAck = ack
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
		p.rewind(now, f, ack)
		if f.progress != replicating {
			p.sendTo(now, f, nil, true)
		}
	case f.progress == probing:
		f.progress = replicating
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
func (p *primary) rewind(now time.Duration, f *follower, ack *wire.Ack) {
	common := CommonPrefix(p.journal.Epochs(), p.lastSeq(), ack.Epochs, ack.Last.GetSeq())
	f.round++
	f.next, f.flights, f.inFlight = common+1, nil, 0
	f.lacks = common < p.journal.Committed()
	if ack.Whole && common < p.journal.Retained() && !f.setBack {
		f.setBack, p.setBackAt = true, now
	}
	switch {
	case common < ack.Committed:
		f.progress = diverged
	case f.next < p.journal.First():
		f.progress = needsSnapshot
	default:
		f.progress = replicating
	}
}

// stream sends every follower the records and the commit that it lacks.
func (p *primary) stream(now time.Duration) {
	for member := range p.others().All() {
		p.streamTo(now, p.peers[member])
	}
}

func (p *primary) streamTo(now time.Duration, f *follower) {
	if !p.waitFor.Has(f.member) && !p.voter.Heard(now, f.member) {
		// It may still hear us. It would then give up generations that its site
		// can serve, for ones whose contents are out of its reach.
		return
	}
	if f.progress == probing && p.phase == opening && f.round == 0 && f.next == p.first {
		f.progress = replicating // most likely the guess is right; if not, it will refuse
	}
	if f.progress != replicating {
		return
	}
	for !f.fetching && f.next <= p.lastSeq() && f.inFlight < flightBytes {
		records := p.journal.Recent(f.next, batchBytes)
		if len(records) == 0 {
			f.fetching = true
			p.host.Fetch(f.member, f.next, 4*batchBytes)
			break
		}
		p.sendTo(now, f, records, false)
	}
	if f.told < p.journal.Committed() && p.waitFor.Has(f.member) {
		p.sendTo(now, f, nil, false) // its readers may be waiting to hear
	}
}

// Fetched ends a Host's Fetch. There are no records if the journal has been
// trimmed past them.
func (r *Replica) Fetched(now time.Duration, member membership.ID, from uint64, records []*wire.Record) {
	p := r.primary
	if p == nil || r.Err() != nil || !p.peers[member].fetching {
		return
	}
	f := p.peers[member]
	f.fetching = false
	switch n := len(records); {
	case f.progress != replicating || from != f.next:
	case n == 0:
		f.progress = needsSnapshot
		f.round++
	case records[n-1].Seq <= p.lastSeq() && records[n-1].Epoch == p.epochAt(records[n-1].Seq):
		// The check is for a fetch from an earlier epoch as primary, with a cut since.
		p.sendTo(now, f, records, false)
	}
	p.streamTo(now, f)
}

// beat renews the read leases, and finds any gap that a lost message has left.
func (p *primary) beat(now time.Duration) {
	p.nextBeat = now + membership.Beat
	retain := p.journal.Committed()
	for member := range p.others().All() {
		retain = min(retain, p.peers[member].synced)
	}
	if retain > p.journal.Retained() {
		p.journal.Retain(retain)
	}
	for member := range p.others().All() {
		if f := p.peers[member]; f.boot != 0 {
			p.sendTo(now, f, nil, true)
		}
	}
}

// sendTo sends a follower one Append, with or without records.
func (p *primary) sendTo(now time.Duration, f *follower, records []*wire.Record, beat bool) {
	m := &wire.Append{
		Epoch: p.epoch, Round: f.round, Records: records, Beat: beat,
		Prev:   &wire.Position{Epoch: p.epochAt(f.next - 1), Seq: f.next - 1},
		Revoke: p.phase == resigning, Restore: f.progress == needsSnapshot, Diverged: f.progress == diverged,
		LeftOut: !membership.InSync(p.Membership()).Has(f.member),
		Limp:    p.gaitOf(f.member).limp,
	}
	if r := p.Membership(); r.Parted != 0 {
		m.SingleSiteIn = r.Version
	}
	if p.phase != comparing {
		m.Commit, m.Retain = p.journal.Committed(), p.journal.Retained()
		f.told = m.Commit
	}
	if beat && p.phase == serving && p.waitFor.Has(f.member) && f.synced >= max(m.Commit, f.relayed) {
		m.Level = true
		if p.mayGrantReadLease(now, f) {
			// It is timed from the Ack, which was sent before now, so it ends before the write lease.
			end := p.voter.LeaseEnd()
			m.LeaseFrom, m.LeaseNanos = f.lastAck.GetSent(), int64(end-now)
			f.granted, f.leaseEnd = m.LeaseFrom, max(f.leaseEnd, end)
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
	p.send(f.member, &wire.PeerMessage{Append: m})
}

// mayGrantReadLease is for a follower that has every commit, and that commits wait for.
func (p *primary) mayGrantReadLease(now time.Duration, f *follower) bool {
	switch {
	case now >= p.voter.LeaseEnd():
		return false // a successor may be committing without it
	case !membership.InSync(p.Membership()).Has(f.member) || f.transition == leaving || f.revoked:
		return false // its last lease must run out, so that commits can stop waiting for it
	case p.isStuck(now):
		return false // its readers would wait for a commit, where a flagged answer need not
	case p.laggard.Has(f.member) || p.sparedAsFull(now, f.member):
		return false // so that there is little left to wait out if it is dropped
	}
	// One lease for each Ack, or a silent follower's would never be known to end.
	return f.lastAck.GetSent() > f.granted
}
