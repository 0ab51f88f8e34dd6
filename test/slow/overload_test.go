package slow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/test/gridtest"
)

// docs/promises.md: "1% loss, a full link, busy processors: slower; no failover; reads go on".
// In these tests the narrow part is a rate or a wait that the test sets, so they fail on an idle machine too.

// oTally counts the calls of many goroutines, and keeps the first that failed.
type oTally struct {
	mu            sync.Mutex
	calls, failed int
	first         error
	longest       time.Duration
}

func (o *oTally) do(call func() error) {
	began := time.Now()
	err := call()
	took := time.Since(began)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.calls, o.longest = o.calls+1, max(o.longest, took)
	if err != nil {
		if o.failed++; o.first == nil {
			o.first = fmt.Errorf("after %v: %w", took.Round(100*time.Millisecond), err)
		}
	}
}

func (o *oTally) check(t *testing.T, what string) {
	t.Helper()
	if o.failed > 0 {
		t.Errorf("%d of %d %s failed; the first %v", o.failed, o.calls, what, o.first)
	} else {
		t.Logf("%d %s succeeded; the longest took %v", o.calls, what, o.longest.Round(time.Millisecond))
	}
}

// oEach calls do for each number below n, from so many goroutines.
func oEach(n, workers int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(workers)
	for i := range n {
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait()
}

// oWantNoNewMembership fails if a server has been dropped, or the lease has moved, since a time.
func oWantNoNewMembership(t *testing.T, g *gridtest.Grid, since time.Time) {
	t.Helper()
	for _, e := range g.Status().Events {
		if e.Time.After(since) {
			t.Errorf("after %v, with every node running and nothing cut: %s", e.Time.Sub(since).Round(100*time.Millisecond), e.Reason)
		}
	}
}

func oSitesOf(path string) string {
	sites := make([]byte, 64)
	n, err := unix.Getxattr(path, "user.twinfs.sites", sites)
	if err != nil {
		return err.Error()
	}
	return string(sites[:n])
}

// A burst of small files, on a link that has had the same rate since the grid began.
func TestO1ABurstOnAFullLinkStaysTwoSite(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for name, inline := range map[string]string{"control, nothing inline": "0", "default": "64KiB"} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t, "--mbit=24", "--set=inline_bytes="+inline)
			g.WaitHealthy()
			began, data := time.Now(), noise(64<<10)
			var saves oTally
			var alone atomic.Int64
			oEach(768, 512, func(i int) {
				path := filepath.Join(g.Mount(gridtest.North), fmt.Sprint(i))
				saves.do(func() error { return os.WriteFile(path, data, 0o644) })
				if oSitesOf(path) == gridtest.North {
					alone.Add(1)
				}
			})
			saves.check(t, "saves")
			if alone.Load() > 0 {
				t.Errorf("%d of %d closes succeeded with the file at one site", alone.Load(), saves.calls)
			}
			gridtest.NarrowLink(t, g, 0)
			oWantNoNewMembership(t, g, began)
		})
	}
}

// oFillDirectories makes the directories "0" to "7", with 1,000 small files each.
func oFillDirectories(t *testing.T, c *client.Client) {
	for d := range oDirs {
		succeed(t, c.Mkdir(t.Context(), fmt.Sprint(d), 0o755))
	}
	var saves oTally
	oEach(oDirs*oEntries, 256, func(i int) {
		saves.do(func() error { return c.WriteFile(t.Context(), fmt.Sprintf("%d/%d", i%oDirs, i), []byte("x"), 0o644) })
	})
	saves.check(t, "saves")
}

const oDirs, oEntries = 8, 1000

// A site returns over a narrow link. Nothing is cut, so promise 2 holds at its mounts, which ask the lease
// holder. One program there reads a file again and again, while others list directories.
func TestO2AnOpenSeesTheLastCloseAcrossAFullLink(t *testing.T) {
	gridtest.Long(t)
	for name, listers := range map[string]int{"control, no listings": 0, "beside listings": oDirs} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t)
			c, far := g.Client(gridtest.North), g.Mount(gridtest.South)
			oFillDirectories(t, c)
			succeed(t, c.WriteFile(t.Context(), "result", []byte("old"), 0o644))
			g.WaitHealthy()
			time.Sleep(2 * time.Second) // for destaging
			g.Kill(gridtest.South)
			g.WaitFor("single-site", inMode(status.SingleSite))
			oEach(400, 16, func(i int) { _ = c.WriteFile(t.Context(), fmt.Sprint("missed", i), noise(32<<10), 0o644) })
			succeed(t, c.WriteFile(t.Context(), "result", []byte("the last close"), 0o644))
			gridtest.NarrowLink(t, g, 2)
			g.Start(gridtest.South)
			old := 0
			look := func() error {
				info, err := os.Stat(filepath.Join(far, "result"))
				if err == nil && info.Size() != int64(len("the last close")) {
					old++
					err = fmt.Errorf("it has the size of the older generation (user.twinfs.stale=%s)", gridtest.StaleFlagOf(filepath.Join(far, "result")))
				}
				return err
			}
			gridtest.Eventually(t, "a current answer", look)
			time.Sleep(3 * time.Second) // until the mount has found its own site's servers again

			old = 0
			var listing sync.WaitGroup
			for d := range listers {
				listing.Go(func() { _, _ = os.ReadDir(filepath.Join(far, fmt.Sprint(d))) })
			}
			var looks oTally
			for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				looks.do(look)
			}
			gridtest.NarrowLink(t, g, 0)
			listing.Wait()
			looks.check(t, "looks at a closed file")
			if old > 0 {
				t.Errorf("%d of them showed the older generation, with the sites connected", old)
			}
		})
	}
}

// Eight listings at once, from a centre whose path is narrow. The replies are 1.5 MB in all, or 6 s at 2 Mbit/s.
func TestO3ListingsOnANarrowPathAreOnlySlow(t *testing.T) {
	gridtest.Long(t)
	for name, mbit := range map[string]float64{"control, 40 Mbit": 40, "2 Mbit": 2} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t, "--mounts=0", "--centres=1")
			oFillDirectories(t, g.Client(gridtest.North))
			var listings oTally
			g.WaitHealthy()
			time.Sleep(2 * time.Second) // for destaging, which crosses the same link
			gridtest.NarrowLink(t, g, mbit)
			sent := func() uint64 {
				return g.LinkBytes(gridtest.North, gridtest.Centre) + g.LinkBytes(gridtest.South, gridtest.Centre)
			}
			before := sent()
			oEach(oDirs, oDirs, func(d int) {
				listings.do(func() error {
					found, err := os.ReadDir(filepath.Join(g.Mount(gridtest.Centre), fmt.Sprint(d)))
					if err == nil && len(found) != oEntries {
						err = fmt.Errorf("it has %d entries", len(found))
					}
					return err
				})
			})
			t.Logf("the servers sent the centre %d kB", (sent()-before)/1000)
			listings.check(t, "listings")
			gridtest.NarrowLink(t, g, 0)
		})
	}
}

// oQueuedClient returns a client, each of whose connections first waits as it would in a busy
// server's queue: the kernel has accepted it, and the server comes to it after a while.
func oQueuedClient(t *testing.T, g *gridtest.Grid, wait func(role string) time.Duration) *client.Client {
	return clientInQueues(t, g, func(n config.Node) time.Duration { return wait(n.Role) })
}

func clientInQueues(t *testing.T, g *gridtest.Grid, wait func(config.Node) time.Duration) *client.Client {
	d := g.Dialer(gridtest.North)
	queue := func(to transport.Crossing) {
		node := slices.IndexFunc(d.Grid.Nodes, func(n config.Node) bool { return n.Address == to.Address })
		time.Sleep(wait(d.Grid.Nodes[node]))
	}
	d.Place, d.Grid.Link = gridtest.Centre, gridtest.InterceptLink(t, queue, func(far io.Writer, near io.Reader) { _, _ = io.Copy(far, near) })
	c, err := client.Dial(transport.WithDialer(t.Context(), d), g.ConfigPath(), client.Options{})
	if err != nil {
		t.Fatalf("dialling: %v", err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// A server's handshake limiter keeps a client waiting for up to 3 s by design, and then has it dial again.
func TestO4ANewClientWaitsForBusyMetadataServers(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--mounts=0")
	succeed(t, g.Client(gridtest.North).WriteFile(t.Context(), "closed", []byte("x"), 0o644))
	began := time.Now()
	crowdedFor := func(d time.Duration) func(string) time.Duration {
		until := time.Now().Add(d)
		return func(role string) time.Duration {
			if role != config.RoleMeta {
				return 0
			}
			return time.Until(until)
		}
	}
	for name, d := range map[string]time.Duration{"control, a read after 2.8 s": 2800 * time.Millisecond, "a read after 6 s": 6 * time.Second} {
		t.Run(name, func(t *testing.T) {
			_, err := oQueuedClient(t, g, crowdedFor(d)).ReadFile(t.Context(), "closed")
			succeed(t, err)
		})
	}
	t.Run("a change after 6 s", func(t *testing.T) {
		succeed(t, oQueuedClient(t, g, crowdedFor(6*time.Second)).Mkdir(t.Context(), "/new", 0o755))
	})
	oWantNoNewMembership(t, g, began)
}

// For 25 s the stores are too busy to come to new connections. They serve those that they have, and the
// primary hears them every second and lists them as up.
func TestO5AStoreThatIsListedAsUpIsWaitedFor(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	data := noise(1 << 20)
	succeed(t, g.Client(gridtest.North).WriteFile(t.Context(), "closed", data, 0o644))
	for name, d := range map[string]time.Duration{"control, 2 s": 2 * time.Second, "25 s": 25 * time.Second} {
		t.Run(name, func(t *testing.T) {
			until := time.Now().Add(d)
			c := oQueuedClient(t, g, func(role string) time.Duration {
				if role != config.RoleStore {
					return 0
				}
				return time.Until(until)
			})
			var read, save oTally
			var both sync.WaitGroup
			both.Go(func() { read.do(func() error { _, err := c.ReadFile(t.Context(), "closed"); return err }) })
			both.Go(func() { save.do(func() error { return c.WriteFile(t.Context(), "new", data, 0o644) }) })
			both.Wait()
			read.check(t, "reads")
			save.check(t, "saves")
			if !g.Status().Healthy() {
				t.Error("the grid is not healthy, so this shows nothing")
			}
		})
	}
}

// A large read needs a connection of its own. The store answers every ping on the one that it has, and so is never silent.
func TestX191AReadWaitsForASecondConnectionToABusyStore(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	writer := g.Client(gridtest.North)
	succeed(t, writer.WriteFile(t.Context(), "large", noise(4<<20), 0o644))
	const smallFiles = 32 // enough that each of the site's stores has one
	for i := range smallFiles {
		succeed(t, writer.WriteFile(t.Context(), fmt.Sprint(i), noise(20<<10), 0o644))
	}
	for _, node := range g.Config().Stores() {
		if node.Site == gridtest.South {
			g.Kill(node.Name)
		}
	}
	var busyUntil atomic.Int64
	c := clientInQueues(t, g, func(n config.Node) time.Duration {
		if n.Role != config.RoleStore || n.Site == gridtest.South {
			return 0
		}
		return time.Until(time.Unix(busyUntil.Load(), 0))
	})
	for i := range smallFiles {
		_, err := c.ReadFile(t.Context(), fmt.Sprint(i))
		succeed(t, err)
	}
	busyUntil.Store(time.Now().Add(25 * time.Second).Unix())
	_, err := c.ReadFile(t.Context(), "large")
	succeed(t, err)
}

// oStutter stops a process for so long, lets it run briefly, and so on until ctx ends.
func oStutter(ctx context.Context, pid int, stopped, running time.Duration) {
	for ctx.Err() == nil {
		_ = unix.Kill(pid, unix.SIGSTOP)
		time.Sleep(stopped)
		_ = unix.Kill(pid, unix.SIGCONT)
		time.Sleep(running)
	}
}

// docs/promises.md treats a process as hung only if it gets no processor for 1.6 s.
func TestO6ServersThatWaitForAProcessorKeepTheLease(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for name, stopped := range map[string]time.Duration{"control, waits of 0.2 s": 200 * time.Millisecond, "waits of 0.9 s": 900 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t)
			g.WaitHealthy()
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			var stutterers sync.WaitGroup
			const running = 100 * time.Millisecond
			for i, node := range g.Config().Metas() {
				pid := gridtest.ProcessOf(g, node.Name).PID
				stutterers.Go(func() {
					time.Sleep(time.Duration(i) * (stopped + running) / 4) // they take turns
					oStutter(ctx, pid, stopped, running)
				})
			}
			var saves oTally
			for i := 0; ctx.Err() == nil; i++ {
				saves.do(func() error { return os.Mkdir(filepath.Join(g.Mount(gridtest.North), fmt.Sprint(i)), 0o755) })
				time.Sleep(100 * time.Millisecond)
			}
			stutterers.Wait()
			saves.check(t, "changes")
			oWantNoNewMembership(t, g, began)
		})
	}
}

// Four ranks keep updating their parts of a file of 200 extents. Someone at a centre reads it with
// the Go client, as `twinfs cat` and `twinfs cp` do.
func TestO7AFileThatKeepsChangingCanBeOpened(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--mounts=2", "--centres=1", "--rtt=20ms")
	path := filepath.Join(g.Mount(gridtest.North), "results")
	const blocks, block = 200, 64 << 10
	f, err := os.Create(path)
	succeed(t, err)
	for i := range blocks {
		_, err := f.WriteAt(noise(4096), int64(i*block))
		succeed(t, err)
	}
	succeed(t, f.Close())
	d := g.Dialer(gridtest.North)
	d.Place = gridtest.Centre
	reader, err := client.Dial(transport.WithDialer(t.Context(), d), g.ConfigPath(), client.Options{})
	succeed(t, err)
	defer reader.Close()
	read := func() error { _, err := reader.ReadFile(t.Context(), "results"); return err }
	succeed(t, read()) // the control

	var stop atomic.Bool
	var writers errgroup.Group
	for i, mount := range []string{gridtest.North, "northgate-2", gridtest.South, "southmere-2"} {
		writers.Go(func() error {
			f, err := os.OpenFile(filepath.Join(g.Mount(mount), "results"), os.O_WRONLY, 0)
			for err == nil && !stop.Load() {
				_, err = f.WriteAt([]byte(time.Now().String()), int64(i*block))
				err = errors.Join(err, f.Sync())
			}
			return errors.Join(err, f.Close())
		})
	}
	time.Sleep(time.Second)
	var reads oTally
	for range 5 {
		reads.do(read)
	}
	stop.Store(true)
	succeed(t, writers.Wait())
	reads.check(t, "reads")
}
