package test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A cut holds bytes back, and does not lose them. So the saves that a client sent into
// it reach the primary when it heals, long after their writers were told of failure.
func TestASaveThatWasGivenUpDoesNotOverwriteALaterOne(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0"), t.Context()
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)

	const files = 32 // so that the cut finds some saves on their way out
	var started, writers sync.WaitGroup
	started.Add(files)
	for i := range files {
		writers.Go(func() {
			save := func() error { return south.WriteFile(ctx, fmt.Sprint(i), []byte("earlier"), 0o644) }
			err := save()
			for started.Done(); err == nil; {
				err = save()
			}
			if !errors.Is(err, client.ErrUnknownOutcome) && !errors.Is(err, client.ErrReadOnly) {
				t.Errorf("a save at the site that is cut off gave %v", err)
			}
			if err := north.WriteFile(ctx, fmt.Sprint(i), []byte("later"), 0o644); err != nil {
				t.Errorf("a save at the lease holder gave %v", err)
			}
		})
	}
	started.Wait()
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	writers.Wait()
	g.Heal()
	g.WaitHealthy()
	for i := range files {
		if data, err := north.ReadFile(ctx, fmt.Sprint(i)); string(data) != "later" {
			t.Errorf("file %d holds %q (%v), and not its last confirmed save", i, data, err)
		}
	}
}
