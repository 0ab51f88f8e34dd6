package slow

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The stops are of about a lease, so the server is sometimes slow and sometimes silent. Its three peers are sound.
func TestX3555APrimaryThatKeepsStoppingHoldsUpNoRead(t *testing.T) {
	knownbug.Open(t, "X3555")
	gridtest.Long(t)
	t.Parallel()
	for _, stopped := range []time.Duration{1200 * time.Millisecond, 1500 * time.Millisecond, 1800 * time.Millisecond} {
		t.Run(stopped.String(), func(t *testing.T) {
			t.Parallel()
			g := gridtest.Start(t, "--mounts=0", "--stores=2")
			g.WaitHealthy()
			pid := gridtest.ProcessOf(g, g.Status().Primary).PID
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			var busy sync.WaitGroup
			var reads, saves oTally
			for _, site := range []string{gridtest.North, gridtest.South} {
				reader, writer := g.Client(site), g.Client(site)
				save := func() error { return writer.WriteFile(t.Context(), site, []byte("x"), 0o644) }
				succeed(t, save())
				busy.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
						saves.do(save)
					}
				})
				busy.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
						reads.do(func() error { _, err := reader.ReadFile(t.Context(), site); return err })
					}
					if n := reader.StaleAnswers(); n > 0 {
						t.Errorf("%d answers at %s were flagged", n, site)
					}
				})
			}
			oStutter(ctx, pid, stopped, 100*time.Millisecond)
			busy.Wait()
			saves.check(t, "saves")
			if reads.check(t, "reads"); reads.longest > 3*time.Second {
				t.Errorf("a read took %v", reads.longest)
			}
		})
	}
}
