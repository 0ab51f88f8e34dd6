package replication

import (
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// The window bounds what is numbered but not committed, and so how far the
	// far journal can be behind.
	windowBytes   = 16 << 20
	windowRecords = 16384
)

// A phase is how far a primary is through its epoch.
//
//	            no in-sync journal          its first record         Retire, Switchover,
//	                 is newer                 is committed             or a bad disk
//	comparing ────────────────────▶ opening ────────────────▶ serving ─────────────▶ resigning
//
// From any phase it steps down if its lease ends, or it learns of a later epoch. A primary
// that is resigning steps down once the read leases are over.
type phase int

const (
	// comparing: it has restarted since it was last known to be level, so its disk may be old. It
	// writes nothing, and asks the in-sync followers where their journals end.
	comparing phase = iota
	// opening: it is committing the epoch's first record, and with it all before. It cannot tell
	// which of those an earlier primary committed, so until then it answers nothing as current.
	opening
	// serving: it takes changes, and grants read leases.
	serving
	// resigning: it takes no changes, and revokes the read leases. Once they are over it can
	// give back the write lease, and its successor need not wait for that to run out.
	resigning
)

// primary is a replica's state for one epoch as primary.
type primary struct {
	*Replica
	epoch uint64 // in which it was elected; it is primary in no other
	phase phase
	since time.Duration // when the phase began
	// leased means that it has had the write lease. Until then, the grants are still on their
	// way, and having none is no reason to step down.
	leased     bool
	successors membership.Set // if it is resigning, those who should stand first
	nextBeat   time.Duration  // when the read leases are next renewed
	reviewedAt time.Duration  // when it last ran, by which it notices that it has been frozen
	// listenUntil is when the followers have had time to answer since it was last frozen. Until
	// then it drops none, and does not step down, for their answers may be waiting to be read.
	listenUntil time.Duration
	faultSince  time.Duration // since when it has wanted to drop a follower, or zero
	setBackAt   time.Duration // see Availability

	first    uint64     // the sequence of the epoch's first record
	relayed  uint64     // the far site may have found every record up to this one to be committed
	window   []numbered // consecutive, oldest first
	bytes    int        // in the window
	drafting bool       // the next record is between Begin and Propose
	// draftedAt is when Begin was last called.
	draftedAt time.Duration

	// waitFor is the servers that must sync a record before it is committed, this one included.
	// It has all that the membership lists, or may come to list, and all that may hold a read lease.
	waitFor membership.Set
	peers   [membership.Witness]*follower // by ID; nil for its own
	// onlySite is an operator's order for the membership's OnlySite, until that is committed.
	onlySite  *wire.Sites
	storeless storeless
	// unrecordedSince is since when commits have been waiting for the stores, or zero.
	unrecordedSince   time.Duration
	unsavableSince    time.Duration // since when canHoldSave has said no, or zero
	nextKeepersReview time.Duration
	gait              gait // its own
	diskWatch
}

// numbered is a record of this epoch that is not committed.
type numbered struct {
	seq  uint64
	size int           // in bytes, which count against the window
	at   time.Duration // when it was numbered
}

func (r *Replica) becomePrimary(now time.Duration) {
	committed := r.Membership()
	if membership.ID(committed.Primary) != r.ID || !membership.InSync(committed).Has(r.ID) {
		invariant.Panicf("member %d is taking over under a membership that names %d, with %b in sync", r.ID, committed.Primary, committed.InSync)
	}
	r.candidacy.bid = nil
	r.ownGait.hear(0) // it is judged afresh
	if r.candidacy.forceUntil != 0 {
		r.endForce()
	}
	r.following = following{epoch: committed.Epoch, primary: r.ID}
	r.primary = &primary{Replica: r, epoch: committed.Epoch, since: now, reviewedAt: now, waitFor: membership.InSync(committed)}
	for member := range r.primary.others().All() {
		r.primary.peers[member] = &follower{member: member, next: r.lastSeq() + 1, since: now}
	}
	r.Log.Info("elected primary", "epoch", committed.Epoch)
	r.voter.Hold(now)
}

func (p *primary) others() membership.Set { return membership.Servers.Without(p.ID) }

// review does all that time, or news from the voter, has made due.
func (p *primary) review(now time.Duration) {
	p.noticeFreeze(now)
	end := p.voter.LeaseEnd()
	p.leased = p.leased || now < end
	switch {
	case p.voter.Latest().Epoch != p.epoch:
		p.stepDown(now, "the membership has moved on")
		return
	case now >= end && now < min(p.listenUntil, end+membership.Lease):
		// It has no lease meanwhile, and acts on none. The voters renew it only if they have no later epoch.
	case now >= end && (p.leased || now-p.since > membership.Lease):
		p.stepDown(now, "a majority has not renewed the lease")
		return
	}
	for member := range p.others().All() {
		p.peers[member].meet(now, p.voter.BootOf(member), p.lastSeq(), p.relayed)
	}
	if p.phase == comparing {
		p.compare(now)
	}
	if p.primary != p || p.err != nil {
		return
	}
	p.watchDisks(now)
	p.reviewMembers(now)
	p.reviewSaves(now)
	p.advanceCommit(now)
	p.yieldIfStalled(now)
	p.yieldIfFull(now)
	p.yieldIfLimping(now)
	p.yieldIfStarved(now)
	p.yieldIfExcluded(now)
	if p.primary == p {
		p.yieldIfUnrecorded(now)
	}
	if p.primary != p {
		return
	}
	if now >= p.nextBeat {
		p.beat(now)
	}
	p.finishResigning(now)
}

// compare opens the epoch once it is clear that this journal has every commit.
// It steps down if that cannot be shown. A vouched server has them all, and one that is listed
// alone was forced, so that its journal is the grid's by an operator's word.
func (p *primary) compare(now time.Duration) {
	if !p.vouched && p.waitFor.Count() > 1 {
		// The candidate compared journals by gossip, but the old primary may have
		// committed since. These answers come from followers that are fenced.
		awaited := false
		newer, compared := p.compareJournals(p.waitFor, func(member membership.ID) *wire.JournalState {
			if f := p.peers[member]; f.lastAck != nil {
				return &wire.JournalState{Last: f.lastAck.Last, Whole: f.lastAck.Whole, Vouched: p.voter.Gossip(member).GetJournal().GetVouched()}
			}
			awaited = awaited || p.voter.Heard(now, member)
			return nil
		})
		late := now-p.since > membership.Lease
		if newer != "" || !compared && late || p.last().Compare(p.voter.HighWater()) < 0 {
			p.stepDown(now, "this journal cannot be shown to be the newest")
			return
		}
		if !compared || awaited && !late {
			return
		}
	}
	changes, err := p.host.OpenEpoch(p.Membership())
	if err != nil {
		p.err = err
		return
	}
	p.phase, p.since = opening, now
	var touched *wire.Touched // after a forced promotion, clients may have cached what is lost
	if ForcedSince(p.Membership(), p.last().GetEpoch()) == 0 {
		touched = &wire.Touched{Boot: p.Boot}
	}
	p.first = p.number(now, changes, touched)
	p.stream(now)
}

// ErrWindowFull means that the next record must wait for a commit.
var ErrWindowFull = errors.New("the journal's window is full")

// Begin reserves the next record of an epoch, and returns the sites that the
// saves in it must reach. It fails with ErrWindowFull or wire.WrongServer. If it
// succeeds, Propose must follow.
func (r *Replica) Begin(now time.Duration, epoch uint64) (wire.Sites, error) {
	p := r.primary
	switch {
	case p == nil || p.epoch != epoch || r.Err() != nil || !p.writable(now):
		return 0, wire.WrongServer
	case p.bytes >= windowBytes || len(p.window) >= windowRecords:
		return 0, ErrWindowFull
	}
	p.drafting, p.draftedAt = true, now
	return p.waitFor.Sites(), nil
}

// Propose numbers the record that Begin reserved, and starts to sync and send it.
// With no changes it numbers nothing, and returns zero. It fails with
// wire.WrongServer if the epoch has ended meanwhile.
func (r *Replica) Propose(now time.Duration, epoch uint64, changes []byte, touched ...uint64) (seq uint64, err error) {
	p := r.primary
	if p == nil || r.ServingEpoch() != epoch {
		return 0, wire.WrongServer
	}
	if !p.drafting {
		// Its saves were checked against sites that a joiner may since have added to.
		invariant.Panicf("a record was proposed that had not been reserved")
	}
	p.drafting = false
	if len(changes) == 0 {
		for member := range p.others().All() {
			p.peers[member].joinAt = min(p.peers[member].joinAt, p.lastSeq())
		}
		return 0, nil
	}
	seq = p.number(now, changes, &wire.Touched{Boot: r.Boot, Subjects: touched})
	p.stream(now)
	return seq, nil
}

func (p *primary) number(now time.Duration, changes []byte, touched *wire.Touched) uint64 {
	seq := p.lastSeq() + 1
	p.journal.Append([]*wire.Record{{Epoch: p.epoch, Seq: seq, Changes: changes, Touched: touched}})
	p.window = append(p.window, numbered{seq: seq, size: len(changes), at: now})
	p.bytes += len(changes)
	return seq
}

// advanceCommit commits what every awaited server has synced. As in Raft, an earlier epoch's
// records are committed only along with one of this epoch: until the followers have that, a
// rival's journal could still count as newer, and replace them.
func (p *primary) advanceCommit(now time.Duration) {
	defer p.relay()
	commit := p.journal.Synced()
	for member := range p.waitFor.Without(p.ID).All() {
		commit = min(commit, p.peers[member].synced)
	}
	if p.phase == comparing || commit < p.first || commit <= p.journal.Committed() {
		return
	}
	// This is what lets any listed server be promoted, or answer reads, without asking another.
	if listed := membership.InSync(p.Membership()); listed&^p.waitFor != 0 {
		invariant.Panicf("committing record %d with the servers %b, though %b are listed as in sync", commit, p.waitFor, listed)
	}
	p.voter.RaiseHighWater(&wire.Position{Epoch: p.epoch, Seq: commit})
	if p.alone() {
		// Both disks may be put back from backups, and only the witness could then tell.
		saved := p.voter.Witnessed(now)
		commit = min(commit, saved.GetSeq())
		if saved.GetEpoch() != p.epoch || commit < p.first || commit <= p.journal.Committed() {
			return
		}
	}
	if !p.epochRecorded() {
		return
	}
	p.journal.Commit(commit)
	for len(p.window) > 0 && p.window[0].seq <= commit {
		p.bytes -= p.window[0].size
		p.window = p.window[1:]
	}
	if p.bytes < 0 || len(p.window) == 0 && p.bytes != 0 {
		invariant.Panicf("a window of %d records counts %d bytes", len(p.window), p.bytes)
	}
	if p.phase == opening {
		p.phase, p.since, p.vouched = serving, now, true
		p.Log.Info("serving as primary", "epoch", p.epoch, "seq", commit)
		p.beat(now) // the read leases
	}
	p.stream(now)
}

// alone reports whether the membership lists only this site.
func (p *primary) alone() bool { return membership.InSync(p.Membership()).Sites() != wire.BothSites }

// waited returns how long the record after seq has waited to be committed.
func (p *primary) waited(now time.Duration, seq uint64) time.Duration {
	if len(p.window) == 0 || seq >= p.window[len(p.window)-1].seq {
		return 0
	}
	return now - p.window[max(seq+1, p.window[0].seq)-p.window[0].seq].at
}

// resign starts an orderly end to the epoch.
func (p *primary) resign(now time.Duration, successors membership.Set) {
	switch p.phase {
	case comparing, opening:
		p.stepDown(now, "it was asked to")
	case serving:
		p.phase, p.since, p.successors = resigning, now, successors
		p.beat(now)
		p.finishResigning(now)
	}
}

func (p *primary) finishResigning(now time.Duration) {
	if p.primary == p && p.phase == resigning && !p.readLeased(now) {
		p.stepDown(now, "it has handed over")
	}
}

// readLeased reports whether any follower may still be answering reads, or any client
// using its cache. It is for a primary that is stepping down.
func (p *primary) readLeased(now time.Duration) bool {
	cachesEnd := time.Duration(0)
	if p.EndCacheLeases != nil {
		cachesEnd = p.EndCacheLeases(now)
	}
	for member := range p.others().All() {
		if now < p.peers[member].leaseEnd {
			return true
		}
	}
	return now < cachesEnd
}

// stepDown gives the write lease back only if no read lease is left under it. Otherwise a
// successor could commit while a follower still answered from this epoch.
func (p *primary) stepDown(now time.Duration, why string) {
	p.Log.Info("no longer primary", "epoch", p.epoch, "why", why)
	p.primary = nil
	p.candidacy.vacantSince = 0
	if p.readLeased(now) {
		p.voter.Lapse()
	} else {
		p.voter.Release(now, p.successors)
	}
}
