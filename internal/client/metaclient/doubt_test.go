package metaclient

import (
	"errors"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// refusedAfter has the primary take a change without answering. After the fault, the requests
// that are made for the change meet the refusals in turn.
func refusedAfter(t *testing.T, g *grid, r *Router, fault func(), refusals ...error) error {
	g.warmUp(t, r)
	g.set(func() { g.servers[north1].mute = true })
	outcome := make(chan error)
	go func() {
		_, err := r.Do(t.Context(), change("a"))
		outcome <- err
	}()
	time.Sleep(time.Millisecond)
	g.set(func() { g.refusals = refusals })
	fault()
	return <-outcome
}

func TestX535ARefusedRetryMayHaveBeenSeenByFlaggedReaders(t *testing.T) {
	const long, brief = staleAfter + time.Second, staleAfter - time.Second
	for name, c := range map[string]struct {
		outage   time.Duration
		epoch    uint64
		refusals []error
		want     error
	}{
		"refused":                 {long, 2, []error{wire.Changed}, wire.Unknown},
		"put off, then refused":   {long, 2, []error{wire.Reserved, wire.Exists}, wire.Unknown},
		"put off, then made":      {long, 2, []error{wire.Reserved}, nil},
		"before any flagged read": {brief, 2, []error{wire.Changed}, wire.Changed},
		"with no record cut":      {long, 1, []error{wire.Changed}, wire.Changed},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
				err := refusedAfter(t, g, r, func() {
					g.kill(north1)
					g.stand(stale(1), north2, south1, south2)
					time.Sleep(c.outage)
					g.stand(primary(c.epoch), south1)
				}, c.refusals...)
				if !errors.Is(err, c.want) || c.want == wire.Unknown && errors.Is(err, c.refusals[len(c.refusals)-1]) {
					t.Fatalf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}

// This client's own reads are never flagged.
func TestX916ALongWaitForARefusalMayHaveHiddenFlaggedReads(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		wantKind(t, refusedAfter(t, g, r, func() {
			g.kill(north1)
			g.stand(&wire.Availability{Role: wire.Availability_FOLLOWER, Epoch: 1}, south1)
			time.Sleep(staleAfter + time.Second)
			g.stand(primary(2), south1)
		}, wire.Changed), wire.Unknown)
	})
}

func TestX535ASaveThatIsAmendedStaysInDoubt(t *testing.T) {
	save := &wire.Request{Session: 1, Op: &wire.Request_Save{Save: &wire.Save{}}}
	router, saver := Doubt{shown: true}, Doubt{}
	err := router.handOver(save, wire.NeedsCopy)
	wantKind(t, err, wire.NeedsCopy)
	saver.Note(err)
	wantKind(t, saver.Outcome(wire.Changed), wire.Unknown)
}

// The north is cut off with the first attempt in its journals, and goes on showing it. The writer sees only a failover,
// as if the north had died, and is given the refusal, which is true of the grid's history.
func TestX860ARetryIsRefusedAtTheSiteThatTookOverThoughItMayBeSeenAtTheOther(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		alone := primary(2)
		alone.Sites = 1 << 1
		wantKind(t, refusedAfter(t, g, r, func() {
			g.pause(north1, north2)
			g.stand(alone, south1)
		}, wire.Changed), wire.Changed)
	})
}

// The old primary is cut off for long enough to give flagged reads, but the writer's own find a current follower.
func TestX535ARefusedRetryMayHaveBeenSeenByReadersOfTheOldPrimary(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		wantKind(t, refusedAfter(t, g, r, func() {
			g.stand(stale(1), north1)
			time.Sleep(staleAfter + time.Second)
			g.stand(primary(2), south1)
		}, wire.Changed), wire.Unknown)
	})
}

func TestX916AFrozenClientCannotRuleOutFlaggedReads(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		time.Sleep(tick)
		d, started := r.dispatcher, time.Now()
		d.mu.Lock()
		defer d.mu.Unlock()
		woken := started.Add(staleAfter + time.Second)
		if d.servers.mayHaveFlagged(started, woken) {
			t.Error("time alone raises a doubt")
		}
		if d.servers.noteOutages(woken); !d.servers.mayHaveFlagged(started, woken) {
			t.Error("it takes its own ignorance for proof")
		}
	})
}

// As when a site's disks hang: it keeps the lease for a while, and is then soon replaced.
func TestX984ARefusalAfterALongWaitForALivePrimaryIsTrue(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		wantKind(t, refusedAfter(t, g, r, func() {
			g.set(func() { g.servers[north1].mute = false })
			time.Sleep(2 * staleAfter)
			g.kill(north1)
			g.stand(primary(2), south1)
		}, wire.Changed), wire.Changed)
	})
}

// A site's death is promised to cost only a pause.
func TestX1166ATrueRefusalOutlastsASlowFailoverFromADeadSite(t *testing.T) {
	knownbug.Open(t, "X1166")
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		wantKind(t, refusedAfter(t, g, r, func() {
			g.kill(north1)
			g.kill(north2)
			g.stand(stale(1), south1, south2)
			time.Sleep(staleAfter + time.Second/2)
			g.stand(primary(2), south1)
		}, wire.NotFound), wire.NotFound)
	})
}

func TestX1760ARefusalThatIsInDoubtCanBeTriedAgain(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		err := refusedAfter(t, g, r, func() {
			g.kill(north1)
			g.stand(stale(1), north2, south1, south2)
			time.Sleep(staleAfter + time.Second)
			g.stand(primary(2), south1)
		}, wire.OverQuota)
		wantKind(t, Refusal(err), wire.OverQuota)
		var saver Doubt
		saver.Note(err)
		wantKind(t, saver.Outcome(wire.OverQuota), wire.Unknown)
	})
}
