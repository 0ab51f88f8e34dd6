package metaclient

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func (g *grid) say(batch *wire.Replies, servers ...int) {
	g.each(servers, func(s *scriptedServer) { s.stream.replies <- batch.CloneVT() })
}

// answerProvisionally starts a change, for which only a provisional reply comes.
func (g *grid) answerProvisionally(t *testing.T, r *Router, record *wire.Position) *Call {
	g.warmUp(t, r)
	g.set(func() { g.servers[north1].mute = true })
	call := r.Start(t.Context(), change("far"))
	g.say(&wire.Replies{Provisional: []*wire.Reply{{Id: call.id, OnceCommitted: record}}}, north1)
	return call
}

func TestAProvisionalReplyIsFinalOnceItsRecordIsCommitted(t *testing.T) {
	for name, c := range map[string]struct {
		committed *wire.Position
		final     bool
	}{
		"an earlier record": {&wire.Position{Epoch: 1, Seq: 6}, false},
		"the record":        {&wire.Position{Epoch: 1, Seq: 7}, true},
		"a later record":    {&wire.Position{Epoch: 1, Seq: 8}, true},
		"a later epoch":     {&wire.Position{Epoch: 2, Seq: 8}, false},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
				call := g.answerProvisionally(t, r, &wire.Position{Epoch: 1, Seq: 7})
				g.say(&wire.Replies{Committed: c.committed}, south1)
				if call.ended() != c.final {
					t.Errorf("the change has ended: %v", !c.final)
				}
			})
		})
	}
}

// Servers that are all restored from old disks number their records as they did before.
func TestACommitFromBeforeARestoreConfirmsNothing(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		all := []int{north1, north2, south1, south2}
		g.say(&wire.Replies{Committed: &wire.Position{Epoch: 1, Seq: 1000}}, south1)
		g.kill(all...)
		g.each(all, func(s *scriptedServer) { s.down = false })
		time.Sleep(time.Minute)
		if g.answerProvisionally(t, r, &wire.Position{Epoch: 1, Seq: 7}).ended() {
			t.Error("a change was confirmed before any server had committed it")
		}
	})
}

func TestP5AChangeWaitsForAsLongAsItsFileIsBeingCopied(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.set(func() { g.servers[north1].mute = true })
		call := r.Start(t.Context(), change("append"))
		for minutes := range 30 {
			time.Sleep(time.Minute)
			if call.ended() {
				t.Fatalf("it was given up after %d minutes: %v", minutes+1, call.err)
			}
			g.say(&wire.Replies{Provisional: []*wire.Reply{{Id: call.id, AwaitsCopy: true}}}, north1)
		}
		within(t, changeLimit, changeLimit+2*time.Second, func() { // once the news stops
			_, err := call.Wait(t.Context())
			wantKind(t, err, wire.Unknown)
		})
	})
}

func TestY34AChangeThatWaitsHoldsUpNoOther(t *testing.T) { wantNoneHeldUpBy(t, 1) }

func TestX3112ManyChangesThatWaitHoldUpNoOther(t *testing.T) {
	knownbug.Open(t, "X3112")
	wantNoneHeldUpBy(t, wire.MaxSetAside+1)
}

func wantNoneHeldUpBy(t *testing.T, slowChanges int) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.set(func() { g.servers[north1].mute = true })
		var slow []*Call
		for range slowChanges {
			slow = append(slow, r.Start(t.Context(), change("append")))
		}
		time.Sleep(time.Second)
		g.set(func() { g.servers[north1].mute = false })
		const atOnce = 256
		within(t, 0, time.Second, func() {
			for range wire.MaxOutcomes/atOnce + 1 {
				var last *Call
				for range atOnce {
					last = r.Start(t.Context(), change("other"))
				}
				if _, err := last.Wait(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
		})
		for _, waiting := range slow {
			g.say(&wire.Replies{Replies: []*wire.Reply{{Id: waiting.id}}}, north1)
			if _, err := waiting.Wait(t.Context()); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestOnlyAClientThatIsAwayFromThePrimaryAsksTheOtherSiteOfItsCommits(t *testing.T) {
	for lag, asks := range map[time.Duration]bool{200 * time.Microsecond: false, 9 * time.Millisecond: true} {
		scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
			g.stand(&wire.Availability{Role: wire.Availability_FOLLOWER}, north1)
			g.kill(south1)
			g.each([]int{south1}, func(s *scriptedServer) { s.down, s.lag, s.availability = false, lag, primary(2) })
			g.warmUp(t, r)
			if _, err := r.Do(t.Context(), change("one")); err != nil {
				t.Fatal(err)
			}
			r.dispatcher.withServers(func(s *serverSet) {
				if asked := s.conns[north1].out.watching || s.conns[north2].out.watching; asked != asks {
					t.Errorf("%v from a primary at the site that it prefers, it has asked: %v", lag, asked)
				}
			})
		})
	}
}
