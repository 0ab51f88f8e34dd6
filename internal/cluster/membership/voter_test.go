package membership

import (
	"log/slog"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Package sim tests the voters together. These tests are of one voter's rules.

func agree(Set) bool { return true }

func TestWhomARestartedVoterMustHear(t *testing.T) {
	const n1, n2, s1, s2, w = 1, 2, 4, 8, 16
	for _, c := range []struct {
		name               string
		me                 ID
		committed, pending Set // in sync
		told, blank        Set
		want               bool
	}{
		{"three others", 0, Servers, 0, n2 | s1 | w, 0, true},
		{"three others, one of them empty", 0, Servers, 0, n2 | s1 | w, n2, false},
		{"all four, though empty", 0, Servers, 0, n2 | s1 | s2 | w, n2 | s1 | s2 | w, true},
		{"the witness hears one site of two", Witness, Servers, 0, n1 | n2, 0, false},
		{"the witness hears the sole site", Witness, n1 | n2, 0, n1 | n2, 0, true},
		{"the witness hears the stale site", Witness, n1 | n2, 0, s1 | s2, 0, false},
		{"a rejoin is under way", Witness, n1 | n2, Servers, n1 | n2, 0, false},
		{"going single-site is not known to be committed", Witness, Servers, n1 | n2, n1 | n2, 0, false},
		{"the sole site has one empty disk", 0, n1 | n2, 0, n2 | w, n2, true},
		{"the sole site hears an empty witness", 0, n1 | n2, 0, n2 | w, w, false},
		{"an empty witness hears the sole site", Witness, n1 | n2, 0, n1 | n2, w, false},
		{"an empty witness hears the other site too", Witness, n1 | n2, 0, n1 | n2 | s1, w, true},
		{"the sole site and the witness have two", 0, n1 | n2, 0, n2 | w, n2 | w, false},
	} {
		v := &Voter{Config: Config{ID: c.me}, log: foundingLog()}
		v.log.base.Membership.InSync = uint32(c.committed)
		if c.pending != 0 {
			v.log.tail = []*wire.MembershipEntry{{Term: 1, Index: 2, Membership: &wire.Membership{InSync: uint32(c.pending)}}}
		}
		if got := v.enough(c.told, c.blank, c.blank, agree); got != c.want {
			t.Errorf("%s: enough is %v", c.name, got)
		}
	}
}

func TestX681AVoterThatIsRecoveringVouchesOnlyAtASoleSite(t *testing.T) {
	const n1, n2, s1, s2, w = 1, 2, 4, 8, 16
	for _, c := range []struct {
		name                     string
		me                       ID
		inSync, told, recovering Set
		want                     bool
	}{
		{"a server at the other site", 0, Servers, n2 | s1 | w, s1, false},
		{"the witness", 0, Servers, s1 | s2 | w, w, false},
		{"all four others", 0, Servers, n2 | s1 | s2 | w, n2 | s1 | s2 | w, true},
		{"the rest of a sole site", 0, n1 | n2, n2 | w, n2 | w, true},
		{"a returning site's neighbour", 2, n1 | n2, n1 | s2 | w, s2, true},
		{"a returning site's witness", 2, n1 | n2, n1 | s2 | w, w, false},
	} {
		v := &Voter{Config: Config{ID: c.me}, log: foundingLog()}
		v.log.base.Membership.InSync = uint32(c.inSync)
		if got := v.enough(c.told, c.recovering, 0, agree); got != c.want {
			t.Errorf("%s: enough is %v", c.name, got)
		}
	}
}

func TestAnAnswerDoesNotCountOnceItsGiverHasRestarted(t *testing.T) {
	v := &Voter{log: foundingLog(), proposal: &proposal{membership: &wire.Membership{InSync: uint32(Servers)}}}
	v.peers[1].boot, v.peers[2].boot = 11, 12
	if !v.tally(1, &wire.Gossip{Boots: []uint64{10, 11, 12, 0, 0}}) {
		t.Fatal("the first answer did not count")
	}
	if v.tally(2, &wire.Gossip{Boots: []uint64{10, 99, 12, 0, 0}}) {
		t.Error("a majority was made with the answer of a process that may have forgotten it")
	}
}

// A restore takes its epoch from the clock, in milliseconds. The witness may be all that is left to tell of later ones.
func TestX421TheWitnessIsHeardInAGridThatWasRestored(t *testing.T) {
	restored := uint64(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli())
	logAt := func(epoch uint64) *wire.MembershipLog {
		term := epoch << 20
		return &wire.MembershipLog{Term: term, Base: &wire.MembershipEntry{Term: term, Index: term, Membership: &wire.Membership{Version: term, Epoch: epoch}}}
	}
	for epoch, want := range map[uint64]bool{restored + 1: true, 1 << 43: false} {
		v, err := New(Config{Boot: 1, Saved: logAt(restored), Log: slog.New(slog.DiscardHandler)}, nowhere{}, time.Second)
		if err != nil {
			t.Fatal(err)
		}
		g := &wire.Gossip{Echo: int64(time.Second), Boots: make([]uint64, Voters), History: &wire.History{Epoch: epoch}}
		v.Step(time.Second, &wire.PeerMessage{From: uint32(Witness), Boot: 5, ToBoot: 1, Gossip: g})
		if heard := v.Heard(time.Second, Witness); heard != want {
			t.Errorf("a witness in epoch %d: heard is %v", epoch, heard)
		}
	}
}

// The voters that are promoting have never heard of the restore, but one that is away has.
func TestX954APromotionOutranksARestoreThatTheVotersHaveForgotten(t *testing.T) {
	restored := uint64(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli())
	v, err := New(Config{Boot: 1, Log: slog.New(slog.DiscardHandler)}, nowhere{}, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	if v.Force(restored + 1000); v.log.term <= TermOf(restored) {
		t.Errorf("its term is %d, and the restore's %d", v.log.term, TermOf(restored))
	}
}

type nowhere struct{}

func (nowhere) Send(ID, *wire.PeerMessage)         {}
func (nowhere) SaveMembership(*wire.MembershipLog) {}

func FuzzGossip(f *testing.F) {
	log := foundingLog()
	seed, _ := (&wire.Gossip{Sent: 5, Echo: 5, Boots: []uint64{1, 2, 3, 4, 5}, Term: 1, Log: log.message()}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		g := &wire.Gossip{}
		if g.UnmarshalVT(data) != nil {
			return
		}
		v, _ := New(Config{Boot: 1, Log: slog.New(slog.DiscardHandler)}, nowhere{}, time.Second)
		for from := range uint32(Voters + 1) {
			v.Step(time.Second, &wire.PeerMessage{From: from, Boot: uint64(from + 1), ToBoot: 1, Gossip: g})
		}
		v.Tick(2 * time.Second)
	})
}
