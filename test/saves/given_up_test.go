package saves

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/revocations"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A cut holds bytes back, and does not lose them. So the saves that a client sent into
// it reach the primary when it heals, long after their writers were told of failure.
func TestASaveThatWasGivenUpDoesNotOverwriteALaterOne(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	t.Run("in place", func(t *testing.T) { giveUpSaves(t, writeInPlace) })
	t.Run("by name", func(t *testing.T) {
		giveUpSaves(t, func(ctx context.Context, c *client.Client, name string, data []byte, perm fs.FileMode) error {
			return c.WriteFile(ctx, name, data, perm)
		})
	})
}

func giveUpSaves(t *testing.T, write func(context.Context, *client.Client, string, []byte, fs.FileMode) error) {
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0"), t.Context()
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)

	const files = 32 // so that the cut finds some saves on their way out
	var started, writers sync.WaitGroup
	started.Add(files)
	for i := range files {
		writers.Go(func() {
			save := func() error { return write(ctx, south, fmt.Sprint(i), []byte("earlier"), 0o644) }
			err := save()
			for started.Done(); err == nil; {
				err = save()
			}
			if !errors.Is(err, client.ErrUnknownOutcome) && !errors.Is(err, client.ErrReadOnly) {
				t.Errorf("a save at the site that is cut off gave %v", err)
			}
			if err := write(ctx, north, fmt.Sprint(i), []byte("later"), 0o644); err != nil {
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

// These saves queue for longer than an echo lasts, and would again if they were sent again.
func TestSavesThatQueueOnASlowLinkAreNotTakenForStragglers(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0", "--mbit=1.5"), t.Context()
	south := g.Client(gridtest.South)
	if err := south.WriteFile(ctx, "warm", []byte("x"), 0o644); err != nil {
		t.Fatal(err)
	}
	var writers sync.WaitGroup
	for i := range 48 {
		writers.Go(func() {
			if err := south.WriteFile(ctx, fmt.Sprint(i), noise(60<<10), 0o644); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
}

// The order waits in the socket of a server that hangs. When that wakes it has heard from
// nobody, and would seem to be the best that is left.
func TestAPromotionThatWasGivenUpDoesNotHappenLater(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0", "--rtt=2ms"), t.Context()
	g.Run("mkdir", "/shared")
	g.Kill(gridtest.North)
	g.WaitFor("single-site", inMode(status.SingleSite))
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	d := g.Dialer(gridtest.North)
	router := metaclient.New(metaclient.Options{Dialer: d})
	signed, err := revocations.Signed(d.Grid)
	succeed(t, err)
	var plan *status.Promotion
	gridtest.Eventually(t, "a plan", func() (err error) {
		plan, err = status.PlanPromotion(ctx, d.Grid, router, gridtest.North, gridtest.South)
		return err
	})
	g.Pause(plan.Server)
	_, err = plan.Force(ctx, router, signed)
	if router.Close(); err == nil {
		t.Fatal("a server that hangs was promoted")
	}

	g.Start(gridtest.South) // it was not lost after all
	g.WaitFor("two-site", inMode(status.TwoSite))
	if err := g.Client(gridtest.South).WriteFile(ctx, "confirmed", []byte("two-site"), 0o644); err != nil {
		t.Fatal(err)
	}
	g.Kill(gridtest.South)
	time.Sleep(2 * time.Second) // for the witness to miss it
	g.Resume(plan.Server)
	time.Sleep(5 * time.Second) // for a promotion that must not come
	g.Start(gridtest.South)
	g.WaitFor("a primary", func(r *status.Report) bool { return r.Mode != status.ReadOnly })
	if data, err := g.Client(gridtest.North).ReadFile(ctx, "confirmed"); string(data) != "two-site" {
		t.Errorf("a two-site save gives %q, %v", data, err)
	}
}
