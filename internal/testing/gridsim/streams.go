package gridsim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faults"
)

// streamFiles keeps saving a file that passes the thresholds of package sizes. It must be saved unless a
// fault excuses that, and must then have its bytes for any client that gets a current answer. So must a copy that the stores have made.
func (r *run) streamFiles(ctx context.Context) {
	clients := slices.Clone(r.clients)
	if r.centre != nil {
		clients = append(clients, r.centre, r.centre)
	}
	// A client repeats a large upload only once it has timed several.
	writers := oneOf(clients, []*adapter.Client{oneOf(clients...)})
	for round := 0; ctx.Err() == nil; round++ {
		name, writer, began := fmt.Sprint("stream-", round), oneOf(writers...), time.Now()
		data := make([]byte, 256<<10+rand.IntN(oneOf(256<<10, 2<<20)))
		_, _ = rand.NewChaCha8([32]byte{byte(round)}).Read(data) // it never fails
		if err := writeInPieces(ctx, writer, name, data); err != nil {
			excuses := func(e faults.Episode) bool {
				return e.Refusals || e.NoSpace || slices.Contains(e.Killed, writer.Name) || slices.Contains(e.Hung, writer.Name)
			}
			r.suspect(began, excuses, "%s could not save %s, of %d bytes: %v", writer.Name, name, len(data), err)
			data = nil
		}
		names := []string{name}
		by := oneOf(clients...)
		copier, ok := by.Objects.(adapter.Copier)
		if by.Kind == adapter.KindMount {
			copier, ok = rangeCopier{by.Syscalls}, true
		}
		if ok && data != nil {
			if onStores, stale, err := copier.Copy(name, name+"-copy"); err == nil && !stale {
				r.trace.printf("the stores copied %d bytes of %s for %s", onStores, name, by.Name)
				names = append(names, name+"-copy", name+"-copy")
			}
		}
		for range 2 {
			reader, name := oneOf(clients...), oneOf(names...)
			if got, err := reader.Get(name); err == nil && !got.Stale && data != nil && !bytes.Equal(got.Data, data) {
				r.trace.failf("%s read %d bytes from %s, which are not the %d that were saved", reader.Name, len(got.Data), name, len(data))
			}
			wait.Sleep(ctx, rand.N(4*time.Second))
		}
		_, _ = writer.Remove(name), writer.Remove(name+"-copy") // only to spare the simulator's memory
	}
}

// writeInPieces is sometimes slow, so that faults meet uploads that are under way.
func writeInPieces(ctx context.Context, c *adapter.Client, name string, data []byte) error {
	f, err := c.Files.Open(name, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	gap := oneOf(0, 0, 20*time.Millisecond, 400*time.Millisecond)
	for at, n := 0, 0; at < len(data) && err == nil; at += n {
		n, err = f.WriteAt(data[at:min(at+1+rand.IntN(300<<10), len(data))], int64(at))
		wait.Sleep(ctx, gap)
	}
	return errors.Join(err, f.Close())
}
