package saves

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A program gives a save a deadline, is told that it failed, and saves something newer through the other
// site. Once the 4 s of its last echo are over, the first client must not revive the failed save, by a fresh
// echo or by sending it again, and so replace the confirmed one.
func TestK3ASaveWhoseCallerGaveUpDoesNotReplaceALaterOne(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	t.Run("the cut outlasts the client's own patience", func(t *testing.T) { kAbandonSaves(t, 10*time.Second) })
	t.Run("it heals after the last echo has run out", func(t *testing.T) { kAbandonSaves(t, 5500*time.Millisecond) })
}

func kAbandonSaves(t *testing.T, cutLasts time.Duration) {
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0", "--stores=2"), t.Context()
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)

	const files = 32 // so that the cut finds some saves on their way out
	var started, writers sync.WaitGroup
	started.Add(files)
	impatient, giveUp := context.WithCancel(ctx)
	defer giveUp()
	for i := range files {
		writers.Go(func() {
			save := func() error { return south.WriteFile(impatient, fmt.Sprint(i), []byte("earlier"), 0o644) }
			err := save()
			for started.Done(); err == nil; {
				err = save()
			}
			if !errors.Is(err, client.ErrUnknownOutcome) && !errors.Is(err, context.Canceled) {
				t.Errorf("a save that was given up gave %v", err)
			}
			if err := north.WriteFile(ctx, fmt.Sprint(i), []byte("later"), 0o644); err != nil {
				t.Errorf("a save at the lease holder gave %v", err)
			}
		})
	}
	started.Wait()
	g.Cut(gridtest.South, gridtest.North)
	cut := time.Now()
	time.Sleep(500 * time.Millisecond)
	giveUp()
	writers.Wait()
	if t.Failed() {
		return // the later saves were not all confirmed, so there is nothing to judge
	}
	t.Logf("every later save was confirmed %v after the cut", time.Since(cut).Round(time.Millisecond))
	time.Sleep(time.Until(cut.Add(cutLasts)))
	g.Heal()
	g.WaitHealthy()
	time.Sleep(3 * time.Second) // for what must not come

	undone := 0
	for i := range files {
		data, err := north.ReadFile(ctx, fmt.Sprint(i))
		if succeed(t, err); string(data) != "later" {
			undone++
		}
	}
	if undone > 0 {
		t.Errorf("%d of %d confirmed saves were replaced by earlier ones that had been reported as failed", undone, files)
	}
}

// The same on a mount: a job hangs in truncating its output as its site is cut off, is killed, and is run
// again at the other site.
func TestK3AKilledProgramsChangeDoesNotUndoALaterSave(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	t.Run("the cut outlasts the mount's own patience", func(t *testing.T) { kKillWriters(t, 10*time.Second) })
	t.Run("it heals after the last echo has run out", func(t *testing.T) { kKillWriters(t, 5500*time.Millisecond) })
}

func kKillWriters(t *testing.T, cutLasts time.Duration) {
	t.Parallel()
	g, ctx := gridtest.Start(t, "--stores=2"), t.Context()
	north := g.Client(gridtest.North)
	const files = 16
	var jobs []*exec.Cmd
	for i := range files {
		succeed(t, north.WriteFile(ctx, fmt.Sprint(i), []byte("first"), 0o644))
	}
	for i := range files {
		job := exec.Command("sh", "-c", `while :; do true >"$0"; done`, filepath.Join(g.Mount(gridtest.South), fmt.Sprint(i)))
		succeed(t, job.Start())
		jobs = append(jobs, job)
	}
	time.Sleep(time.Second)
	g.Cut(gridtest.South, gridtest.North)
	cut := time.Now()
	time.Sleep(500 * time.Millisecond)
	for _, job := range jobs {
		succeed(t, job.Process.Kill())
	}
	for _, job := range jobs {
		_ = job.Wait() // it was killed
	}
	t.Logf("every job had ended %v after the cut", time.Since(cut).Round(time.Millisecond))
	var again sync.WaitGroup
	for i := range files {
		again.Go(func() {
			if err := os.WriteFile(filepath.Join(g.Mount(gridtest.North), fmt.Sprint(i)), []byte("later"), 0o644); err != nil {
				t.Errorf("a save at the lease holder gave %v", err)
			}
		})
	}
	again.Wait()
	if t.Failed() {
		return // the later saves were not all confirmed, so there is nothing to judge
	}
	t.Logf("every later save was confirmed %v after the cut", time.Since(cut).Round(time.Millisecond))
	time.Sleep(time.Until(cut.Add(cutLasts)))
	g.Heal()
	g.WaitHealthy()
	time.Sleep(3 * time.Second) // for what must not come

	var undone []string
	for i := range files {
		data, err := north.ReadFile(ctx, fmt.Sprint(i))
		if succeed(t, err); string(data) != "later" {
			undone = append(undone, string(data))
		}
	}
	if len(undone) > 0 {
		t.Errorf("%d of %d confirmed saves were undone by programs that had ended before they began: the files hold %q", len(undone), files, undone)
	}
}

// leaveASaveOnItsWay has a save held up on its path for two seconds, and calls leave once it is there. As soon as the
// save has returned, a later one is made from elsewhere. That must be what the file holds in the end.
func leaveASaveOnItsWay(t *testing.T, leave func(*client.Client, context.CancelFunc)) {
	g, ctx := gridtest.Start(t, "--mounts=0", "--stores=2"), t.Context()
	var armed atomic.Bool
	held, delivered := make(chan struct{}), make(chan struct{})
	d := g.Dialer(gridtest.North)
	d.Place, d.Grid.Link = gridtest.Centre, gridtest.InterceptLink(t, func(transport.Crossing) {}, func(far io.Writer, near io.Reader) {
		for buffer := make([]byte, 64<<10); ; {
			n, err := near.Read(buffer)
			holds := n > 8<<10 && armed.CompareAndSwap(true, false) // only the save is so long
			if holds {
				close(held)
				time.Sleep(2 * time.Second)
			}
			_, _ = far.Write(buffer[:n])
			if holds {
				time.Sleep(200 * time.Millisecond) // so that nothing catches up with it
				close(delivered)
			}
			if err != nil {
				return
			}
		}
	})
	slow, err := client.Dial(transport.WithDialer(ctx, d), g.ConfigPath(), client.Options{})
	succeed(t, err)
	defer slow.Close()
	for range 20 { // until TLS no longer splits it
		succeed(t, slow.WriteFile(ctx, "f", noise(12<<10), 0o644))
	}
	near := g.Client(gridtest.North)
	impatient, giveUp := context.WithCancel(ctx)
	defer giveUp()
	ended := make(chan error, 1)
	armed.Store(true)
	go func() { ended <- slow.WriteFile(impatient, "f", noise(12<<10), 0o644) }()
	select {
	case <-held:
		go leave(slow, giveUp)
		t.Logf("the earlier save gave %v", <-ended)
	case err := <-ended:
		t.Logf("the save was not caught on its way, and gave %v", err)
		return
	}
	succeed(t, near.WriteFile(ctx, "f", []byte("later"), 0o644))
	<-delivered
	if data, err := near.ReadFile(ctx, "f"); string(data) != "later" {
		t.Errorf("a confirmed save was undone by one whose caller had gone before it began: the file has %d bytes (%v)", len(data), err)
	}
}

// No withdrawal can overtake such a save, so its caller is kept until it can no longer begin.
func TestX380ASaveOnItsWayDoesNotOutliveItsCaller(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	leaveASaveOnItsWay(t, func(_ *client.Client, giveUp context.CancelFunc) { giveUp() })
}

// Closing the client stands in for killing it, after which nobody can keep the caller.
func TestX381ASaveOnItsWayDoesNotOutliveItsClient(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	leaveASaveOnItsWay(t, func(c *client.Client, _ context.CancelFunc) { c.Close() })
}
