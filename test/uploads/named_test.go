package uploads

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/test/gridtest"
)

func noise(seed byte, size int64) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // it never fails
	return data
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantFile(t *testing.T, c *client.Client, name string, want []byte) {
	t.Helper()
	got, err := c.ReadFile(t.Context(), name)
	if must(t, err); !bytes.Equal(got, want) {
		t.Fatalf("%s has %d bytes, which are not the %d that were saved", name, len(got), len(want))
	}
}

// receiptWaits counts the saves that have waited at the primary, with one outcome.
func receiptWaits(g *gridtest.Grid, outcome string) float64 {
	return g.Metric("northgate-meta1", fmt.Sprintf("twinfs_receipt_waits_total{outcome=%q}", outcome))
}

func TestAFarGoClientNamesABlobOfAnySize(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0")
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)
	for _, size := range []int64{200 << 10, 1 << 20, sizes.Middling + 1} {
		// On a busy machine any one save's receipts may be late.
		gridtest.Eventually(t, fmt.Sprintf("a save of %d bytes whose receipts come in time", size), func() error {
			data, before := noise(1, size), receiptWaits(g, "ok")
			must(t, south.WriteFile(t.Context(), "file", data, 0o644))
			if wantFile(t, north, "file", data); receiptWaits(g, "ok") == before {
				return errors.New("the primary had them from the client")
			}
			return nil
		})
	}
}

// Later changes may pass a save that waits for its receipts, so its caller must not be let go while it could still be made.
func TestASaveThatIsAbandonedAsItWaitsUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)
	stores := []string{"northgate-store1", "northgate-store2"}
	must(t, south.WriteFile(t.Context(), "file", noise(0, 200<<10), 0o644))
	for round, next := range []*client.Client{south, north, south, north, south, north} {
		g.Pause(stores...)
		impatient, leave := context.WithTimeout(t.Context(), time.Duration(20+10*round)*time.Millisecond)
		resumed := make(chan struct{})
		context.AfterFunc(impatient, func() { g.Resume(stores...); close(resumed) })
		err := south.WriteFile(impatient, "file", noise(1, 200<<10), 0o644)
		if leave(); err == nil {
			t.Fatal("the save did not wait for the stores")
		}
		newer := fmt.Append(nil, "round ", round)
		must(t, next.WriteFile(t.Context(), "file", newer, 0o644))
		<-resumed
		time.Sleep(300 * time.Millisecond) // for the primary to stop waiting
		wantFile(t, north, "file", newer)
	}
}
