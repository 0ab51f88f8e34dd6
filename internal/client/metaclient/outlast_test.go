package metaclient

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAChangeInDoubtOutlastsAnOutageOnlyWhileItIsWanted(t *testing.T) {
	for name, wanted := range map[string]bool{"wanted": true, "given up": false} {
		t.Run(name, func(t *testing.T) {
			scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
				g.warmUp(t, r)
				g.set(func() { g.servers[north1].mute = true }) // it makes the change, and does not answer
				var keep atomic.Bool
				keep.Store(true)
				outcome := make(chan error, 1)
				go func() {
					_, err := r.Do(WithOutlast(t.Context(), func(error) bool { return keep.Load() }), change("a"))
					outcome <- err
				}()
				time.Sleep(time.Millisecond)
				g.kill(north1)
				g.stand(stale(1), north2, south1, south2)
				time.Sleep(2 * time.Minute)
				_, err := r.Do(t.Context(), change("refused"))
				wantKind(t, err, wire.ReadOnly)
				if len(outcome) > 0 {
					t.Fatalf("it ended with %v", <-outcome)
				}

				if keep.Store(wanted); !wanted {
					wantKind(t, <-outcome, wire.Unknown)
				}
				g.stand(primary(2), south1)
				if wanted {
					if err := <-outcome; err != nil {
						t.Fatal(err)
					}
				}
				time.Sleep(time.Minute)
				if _, err := r.Do(t.Context(), change("b")); err != nil {
					t.Fatal(err)
				}
				g.wantApplied(t, "a", "b")
			})
		})
	}
}
