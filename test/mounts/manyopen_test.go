package mounts

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A client has many files open, as a shared mount can for one of its users. It may refuse to open
// more. But a file that it has opened must stay readable until it is closed.
func TestN7AnOpenFileIsKeptHoweverManyOthersAreOpen(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const workers = 512
	for _, count := range []int{1024, 1<<18 + 1024} {
		t.Run(fmt.Sprint("open=", count), func(t *testing.T) {
			g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms", "--set=grace=2s")
			c, ctx, began := g.Client(gridtest.North), t.Context(), time.Now()
			files := make([][]*client.File, workers)
			var group errgroup.Group
			var opened atomic.Int64
			for w := range workers {
				group.Go(func() error {
					for i := range count / workers {
						f, err := c.OpenFile(ctx, fmt.Sprint(w, "-", i), os.O_CREATE|os.O_EXCL|os.O_RDONLY, 0o644)
						if err != nil {
							return err
						}
						files[w] = append(files[w], f)
						opened.Add(1)
					}
					return nil
				})
			}
			refusal := group.Wait()
			t.Logf("%d files were opened in %v; the first refusal: %v", opened.Load(), time.Since(began).Round(time.Second), refusal)

			data := bytes.Repeat([]byte("contents"), 1<<17)
			other := g.Client(gridtest.North)
			succeed(t, other.WriteFile(ctx, "input", data, 0o644))
			input, err := c.Open(ctx, "input")
			if err != nil && count > 1024 {
				t.Log("a clear refusal loses nothing:", err)
				return
			}
			succeed(t, err)
			succeed(t, other.Remove(ctx, "input"))
			time.Sleep(30 * time.Second)
			if got, err := io.ReadAll(input); err != nil || !bytes.Equal(got, data) {
				t.Errorf("a file that is open has been freed: %d bytes, %v", len(got), err)
			}
		})
	}
}
