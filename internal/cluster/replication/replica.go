// Package replication is the protocol that keeps the four journals the same.
//
// The primary numbers records and streams them to the followers. A record is
// committed once every server that the primary waits for has synced it. The
// primary stops waiting for a server only through the membership, so every in-sync
// server has every commit, and can be promoted or answer reads by itself. At a site
// that is alone, a commit also waits until the witness has saved its number.
//
// A Replica does no I/O and reads no clock. Messages and the time come in, and it
// acts through a Journal and a Host, neither of which may call back into it.
//
// A server is always in one of three roles:
//
//	             a majority is free to elect,          the voters commit
//	              and it has every commit                  its bid
//	follower ───────────────────────────────▶ candidate ─────────────▶ primary
//	   ▲ ◀─────────── another wins ──────────────┘                        │
//	   └────────── its lease ends, it resigns, or it learns of a later epoch
//
// To follow a failover, read candidate.go (who bids, and when), primary.go (the phases
// of an epoch) and members.go (who is dropped, and who may rejoin). Records go out in
// stream.go, and are taken in by follow.go. neighbour.go is for a site with no primary in reach.
// record.go has the stores remember the membership. disks.go, limp.go and starve.go find the servers that are slow.
//
// Invariants:
//   - The primary waits for a joiner from before it proposes the join, and for a
//     leaver until the drop is committed and its read lease is over.
//   - No epoch commits, and no commit leaves out a server that was listed, before the stores have recorded that.
//   - A read lease ends no later than the write lease above it.
//   - A server that has restarted may have an old disk. It becomes primary only
//     if its journal is the newest among the in-sync servers that it can reach,
//     and those are all of them, or include one that has not restarted.
//   - Unless three servers are vouched for, nobody is elected before the witness is heard.
//   - A follower refuses older epochs, and cuts only records that conflict.
//   - A journal with commits that the primary lacks is never cut or overwritten. It is
//     set aside if an operator has given it up, and until then it stops the grid.
//   - A malformed record stops only the server that made it. Followers drop it, and say so.
//
// Why it is built this way:
//   - journal/007-promotion.md
//   - journal/038-journal-crosses-twice.md
//   - journal/042-hung-metadata-disks.md
//   - journal/047-forced-single-site-mode.md
//   - journal/135-the-stores-remember.md
package replication

import (
	"log/slog"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Journal is a server's records, as metadb.DB keeps them.
type Journal interface {
	Last() (epoch, seq uint64)
	Synced() uint64
	Committed() uint64
	First() uint64
	Epochs() []*wire.Position
	// Check returns why a record is unfit to be appended.
	Check(*wire.Record) error
	Append([]*wire.Record)
	Commit(seq uint64)
	Cut(after uint64) error
	Recent(from uint64, maxBytes int) []*wire.Record
	Retain(seq uint64)
	Retained() uint64
	Whole() bool
	SetWhole() error
	NearlyFull() bool
	// DiskStalled says that the disk is keeping something waiting, records or not.
	DiskStalled() bool
	// Checkpointed returns the last record of each state that was kept before a catch-up.
	Checkpointed() []uint64
}

// A Host does the rest of a replica's I/O.
type Host interface {
	membership.Host
	// Fetch reads records from the disk in the background, and passes them to Fetched.
	Fetch(follower membership.ID, from uint64, maxBytes int)
	// Restore imports a server's state in the background, then calls Restored.
	Restore(from membership.ID)
	// CopyNeighbour is Restore from the site's other server, with no primary's word for what was missed.
	CopyNeighbour()
	// OpenEpoch returns the changes in a new primary's first record.
	OpenEpoch(*wire.Membership) ([]byte, error)
	// HasStore reports whether a save could put its contents at a site.
	HasStore(site int) bool
	// Serving returns the machines with a store that is up and not draining, if that is known yet.
	Serving() (machines wire.Spread, known bool)
	// Storeless returns the site whose stores have all been dead for a long while, if the
	// other could take saves alone, and otherwise zero. Full or slow stores are not dead.
	Storeless() wire.Sites
	// Stores returns those that could be keepers. It returns none if that is not known.
	Stores() []Store
	// WallTime dates events for people. Nothing depends on it.
	WallTime() time.Time
}

// Config is what a replica starts from.
type Config struct {
	ID    membership.ID
	Boot  uint64                    // random, not zero, and new at each start
	Saved *wire.MembershipLog       // what the voter's disk holds: nil if it is empty
	Names [membership.Voters]string // by ID
	Log   *slog.Logger
	// Past and Stores are as in membership.Config.
	Past   func() membership.Past
	Stores membership.Stores
	// OneMachine, if set, returns the sites whose two servers share a machine, and so cannot go on alone.
	OneMachine func() wire.Sites
	// EndCacheLeases, if set, stops the host from granting its clients any more under the
	// write lease, and returns when those that they still have will be over.
	EndCacheLeases func(now time.Duration) time.Duration
	// Overloaded, if set, reports whether the server has lately had more work than its processors could do.
	Overloaded func() bool
	// Withheld, if set, tells what the server's machine has lately kept from it.
	Withheld Gauge
	// Flagged, if set, reports whether the server has given a flagged answer since the last call.
	Flagged func() bool
	// OutOfRoom, if set, reports whether a server says that its disk is full. It does so even if it cannot run.
	OutOfRoom func(membership.ID) bool
	// Backup is as in a wire.JournalState.
	Backup *wire.Position
}

// ErrDiverged stops a replica whose commits the grid has given up, by a forced
// promotion. Its host should set the journal aside and start with an empty one.
var ErrDiverged = wire.Errorf(wire.Damaged, "this server has changes that the primary's history lacks")

// A Replica is one metadata server's part in the protocol. Its methods take the
// time as a membership.Voter's do, and are for one caller at a time.
type Replica struct {
	Config
	voter   *membership.Voter
	journal Journal
	host    Host
	err     error // what has stopped it for good

	// vouched means that this process has been level with a primary. From then on,
	// for as long as the membership lists it, it has every commit.
	vouched bool
	misled  hearsay

	inTouch     time.Duration // when it started, or last heard a majority with a server in sync
	adriftSince time.Duration // when it started, or last was primary or could elect one
	offering    bool          // its gossip describes its commits, for the neighbour to fetch
	nextOffer   time.Duration // when it may next send the neighbour its uncommitted records
	tail        *wire.Tail    // the neighbour's, until this journal is ready for them

	following following // its state under the last primary that it heard
	candidacy candidacy // its bid to be the next
	primary   *primary  // nil unless it is one
	recorder  recorder  // of the last membership that it made
	ownGait   ownGait
}

// New returns a replica that follows nobody yet.
func New(c Config, journal Journal, host Host, now time.Duration) (*Replica, error) {
	r := &Replica{Config: c, journal: journal, host: host, inTouch: now, adriftSince: now, ownGait: ownGait{ticked: now}}
	var err error
	r.voter, err = membership.New(membership.Config{
		ID: c.ID, Boot: c.Boot, Saved: c.Saved, Journal: r.journalState, Past: c.Past, Stores: c.Stores, Log: c.Log,
	}, host, now)
	return r, err
}

// Err returns what stopped the replica for good, if anything has.
func (r *Replica) Err() error {
	if r.err != nil {
		return r.err
	}
	return r.voter.Err()
}

// Membership returns the newest membership that this server knows to be committed.
func (r *Replica) Membership() *wire.Membership { return r.voter.Committed() }

// Recovering reports whether the server has yet to catch up with the membership.
func (r *Replica) Recovering() bool { return r.voter.Recovering() }

// Hears returns what a voter last said, or nil if it has fallen silent. Of this server it tells only the journal.
func (r *Replica) Hears(now time.Duration, member membership.ID) *wire.Gossip {
	switch {
	case member == r.ID:
		return &wire.Gossip{Journal: r.journalState()}
	case r.voter.Heard(now, member):
		return r.voter.Gossip(member)
	}
	return nil
}

// InConflict reports whether two histories have met, and await an operator's choice.
func (r *Replica) InConflict() bool { return r.voter.Conflict() != nil }

// Tick tells the replica the time. It is due every membership.Tick.
func (r *Replica) Tick(now time.Duration) {
	if r.Err() == nil {
		r.ownGait.tick(now, r.overloaded())
		r.misled.tick(now, r.Flagged != nil && r.Flagged())
		if r.primary != nil {
			r.primary.watchGaits(now)
		}
		r.voter.Tick(now)
		r.noteTouch(now)
		r.review(now)
	}
}

// Step takes in a message from a peer.
func (r *Replica) Step(now time.Duration, m *wire.PeerMessage) {
	from := membership.ID(m.From)
	switch {
	case r.Err() != nil:
	case m.Gossip != nil:
		r.misled.hear(now, m.Gossip.Journal)
		r.voter.Step(now, m)
		r.review(now)
	case m.From >= uint32(membership.Witness) || m.ToBoot != r.Boot || m.Boot != r.voter.BootOf(from):
		// It is from or for a process that has gone.
	case m.Tail != nil && from == r.ID.Neighbour():
		r.tail = m.Tail
	case r.voter.Recovering():
		// This one may not answer yet.
	case r.InConflict():
		// No journal may be cut or added to until an operator has chosen.
	case m.Append != nil:
		r.follow(now, from, m.Append)
	case m.Ack != nil && r.primary != nil:
		r.primary.acked(now, from, m.Ack)
	case m.Ack != nil && from == r.ID.Neighbour():
		r.takeNeighboursAck(m.Boot, m.Ack)
	case m.Relay != nil:
		r.takeRelay(from, m.Relay)
	}
}

// Synced tells the replica that more of its journal is on disk.
func (r *Replica) Synced(now time.Duration) {
	switch {
	case r.Err() != nil:
	case r.primary != nil:
		r.primary.advanceCommit(now)
	default:
		r.ackProgress(now)
		r.commitAtFarSite()
	}
}

// Saved ends a Host's SaveMembership.
func (r *Replica) Saved(now time.Duration, err error) {
	if r.Err() == nil {
		r.voter.Saved(now, err)
		r.review(now)
	}
}

// review acts on the passing of time and on what the voter has learned.
func (r *Replica) review(now time.Duration) {
	if r.Err() != nil {
		return
	}
	r.reviewNeighbour(now)
	r.reviewRecord(now)
	if r.primary == nil {
		r.reviewUnrecorded(now)
		r.considerBidding(now)
	}
	if r.primary != nil {
		r.primary.review(now)
	}
}

func (r *Replica) send(to membership.ID, m *wire.PeerMessage) {
	if r.Err() == nil {
		m.From, m.Boot, m.ToBoot = uint32(r.ID), r.Boot, r.voter.BootOf(to)
		r.host.Send(to, m)
	}
}

func (r *Replica) last() *wire.Position {
	epoch, seq := r.journal.Last()
	return &wire.Position{Epoch: epoch, Seq: seq}
}

func (r *Replica) lastCommit() *wire.Position {
	seq := r.journal.Committed()
	return &wire.Position{Epoch: r.epochAt(seq), Seq: seq}
}

func (r *Replica) lastSeq() uint64 {
	_, seq := r.journal.Last()
	return seq
}

// epochAt returns the epoch of a record that the journal has, or has had.
func (r *Replica) epochAt(seq uint64) uint64 {
	if epoch, last := r.journal.Last(); seq == last {
		return epoch
	}
	return epochAt(r.journal.Epochs(), seq)
}

func (r *Replica) setWhole() {
	if !r.journal.Whole() && r.err == nil {
		r.err = r.journal.SetWhole()
	}
}

// maxEvents is how many changes a membership remembers.
const maxEvents = 16

// amend returns the membership that follows from, changed by change.
func (r *Replica) amend(from *wire.Membership, reason string, change func(*wire.Membership)) *wire.Membership {
	next := from.CloneVT()
	next.Version++
	change(next)
	next.Events = append(next.Events, &wire.Event{Time: r.host.WallTime().UnixNano(), Epoch: next.Epoch, Reason: reason})
	next.Events = next.Events[max(0, len(next.Events)-maxEvents):]
	r.Log.Info("proposing a membership", "version", next.Version, "epoch", next.Epoch, "reason", reason)
	return next
}
