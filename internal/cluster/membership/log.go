package membership

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// raftLog is a voter's durable state, seen as Raft's storage. Each entry holds a
// whole membership, so the log is compacted at every commit, and is small enough to
// send in a message. Entries are never changed, and may be shared.
type raftLog struct {
	term, vote uint64                  // Raft's; a voter votes once in a term
	base       *wire.MembershipEntry   // the last entry that is known to be committed, with the membership then in force
	tail       []*wire.MembershipEntry // those after it; a new leader's first has no membership
}

// foundingLog is what every voter of a new grid starts from.
func foundingLog() raftLog {
	return raftLog{term: 1, base: &wire.MembershipEntry{Term: 1, Index: 1, Membership: &wire.Membership{InSync: uint32(Servers)}}}
}

// logFrom checks a log that came from a disk or a peer.
func logFrom(saved *wire.MembershipLog) (raftLog, error) {
	l := raftLog{term: saved.Term, vote: saved.Vote, base: saved.Base, tail: slices.Clone(saved.Tail)}
	if l.base.GetMembership() == nil || l.base.Index == 0 || l.base.Term == 0 {
		return l, wire.Errorf(wire.Damaged, "the membership's log has no committed entry")
	}
	prev := l.base
	for _, e := range l.tail {
		if e.GetIndex() != prev.Index+1 || e.GetTerm() < prev.Term {
			return l, wire.Errorf(wire.Damaged, "the membership's log is out of order after entry %d", prev.Index)
		}
		prev = e
	}
	if prev.Term > l.term {
		return l, wire.Errorf(wire.Damaged, "the membership's log has an entry of term %d in term %d", prev.Term, l.term)
	}
	return l, nil
}

func (l *raftLog) message() *wire.MembershipLog {
	return &wire.MembershipLog{Term: l.term, Vote: l.vote, Base: l.base, Tail: slices.Clone(l.tail)}
}

// entry returns the entry at index, or nil.
func (l *raftLog) entry(index uint64) *wire.MembershipEntry {
	switch {
	case index == l.base.Index:
		return l.base
	case index < l.base.Index || index > l.lastIndex():
		return nil
	}
	return l.tail[index-l.base.Index-1]
}

func (l *raftLog) lastIndex() uint64 { return l.base.Index + uint64(len(l.tail)) }

// last returns the last entry's term and index, which compare as Raft compares logs.
func (l *raftLog) last() *wire.Position {
	return &wire.Position{Epoch: l.entry(l.lastIndex()).Term, Seq: l.lastIndex()}
}

// membershipAt returns the membership that is in force at an index of the log.
func (l *raftLog) membershipAt(index uint64) *wire.Membership {
	for l.entry(index).Membership == nil {
		index--
	}
	return l.entry(index).Membership
}

func (l *raftLog) latest() *wire.Membership { return l.membershipAt(l.lastIndex()) }

// commit compacts the log through the entry of the given term and index, and
// reports whether it had that entry still to commit.
func (l *raftLog) commit(term, index uint64) bool {
	if index <= l.base.Index || l.entry(index) == nil || l.entry(index).Term != term {
		return false
	}
	l.base, l.tail = &wire.MembershipEntry{Term: term, Index: index, Membership: l.membershipAt(index)}, l.tail[index-l.base.Index:]
	return true
}

// adopt takes over a peer's entries if they are more up to date, and its commit
// point if that is further on. It reports whether anything changed.
//
// This is safe at any time: by Raft's own argument for elections, a log that is
// more up to date has every committed entry that this one has. And it counts
// toward no commit, since it acknowledges nothing.
func (l *raftLog) adopt(peer raftLog) bool {
	if peer.last().Compare(l.last()) <= 0 {
		return l.commit(peer.base.Term, peer.base.Index)
	}
	peer.commit(l.base.Term, l.base.Index)
	l.base, l.tail = peer.base, peer.tail
	l.raiseTerm(peer.term)
	return true
}

func (l *raftLog) raiseTerm(term uint64) bool {
	if term <= l.term {
		return false
	}
	l.term, l.vote = term, raft.None
	return true
}

// record takes in what Raft wants saved, all but the commit point.
func (l *raftLog) record(rd raft.Ready) error {
	if !raft.IsEmptyHardState(rd.HardState) {
		if rd.GetTerm() < l.term || rd.GetTerm() == l.term && l.vote != raft.None && rd.GetVote() != l.vote {
			invariant.Panicf("a vote for %d in term %d follows one for %d in term %d", rd.GetVote(), rd.GetTerm(), l.vote, l.term)
		}
		l.term, l.vote = rd.GetTerm(), rd.GetVote()
	}
	if !raft.IsEmptySnap(rd.Snapshot) {
		at := rd.Snapshot.GetMetadata()
		l.base, l.tail = &wire.MembershipEntry{Term: at.GetTerm(), Index: at.GetIndex(), Membership: &wire.Membership{}}, nil
		if err := l.base.Membership.UnmarshalVT(rd.Snapshot.GetData()); err != nil {
			return fmt.Errorf("membership snapshot: %w", err)
		}
	}
	for _, e := range rd.Entries {
		entry := &wire.MembershipEntry{Term: e.GetTerm(), Index: e.GetIndex()}
		if len(e.GetData()) > 0 {
			entry.Membership = &wire.Membership{}
			if err := entry.Membership.UnmarshalVT(e.GetData()); err != nil {
				return fmt.Errorf("membership entry %d: %w", entry.Index, err)
			}
		}
		if entry.Index <= l.base.Index || entry.Index > l.lastIndex()+1 {
			invariant.Panicf("entry %d is out of place in a log that is committed through %d and ends at %d", entry.Index, l.base.Index, l.lastIndex())
		}
		l.tail = append(l.tail[:entry.Index-l.base.Index-1], entry)
	}
	return nil
}

// raftID returns the member's name in Raft, where zero means nobody.
func raftID(member ID) uint64 { return uint64(member) + 1 }

// allVoters is the group's membership. It never changes: a replacement machine
// takes over an ID, as if it were the old one with an empty disk.
func allVoters() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: []uint64{1, 2, 3, 4, 5}, AutoLeave: new(false)}
}

func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.base.Index)}, allVoters(), nil
}

func (l *raftLog) Entries(lo, hi, _ uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	for index := lo; index < hi; index++ {
		e := l.entry(index)
		if e == nil {
			return nil, raft.ErrUnavailable
		}
		data, err := e.Membership.MarshalVT()
		if err != nil {
			return nil, err
		}
		entries = append(entries, &raftpb.Entry{Term: new(e.Term), Index: new(e.Index), Data: data})
	}
	return entries, nil
}

func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.entry(index).Term, nil
}

func (l *raftLog) LastIndex() (uint64, error)  { return l.lastIndex(), nil }
func (l *raftLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	data, err := l.base.Membership.MarshalVT()
	at := &raftpb.SnapshotMetadata{ConfState: allVoters(), Term: new(l.base.Term), Index: new(l.base.Index)}
	return &raftpb.Snapshot{Data: data, Metadata: at}, err
}
