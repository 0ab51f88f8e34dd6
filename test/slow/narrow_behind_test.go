package slow

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/test/gridtest"
)

// docs/limits.md lets a mount that writes behind lose changes only if it "dies, or is cut off or frozen for
// over a second". This one is running and in reach throughout. A job on it closes 6 MB of small files
// at once on a path of 16 Mbit/s, and somebody at Northgate lists the directory.
func TestO10ANarrowPathLosesNothingThatWasWrittenBehind(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for name, looks := range map[string]bool{"control, nobody looks": false, "somebody lists the directory": true} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t)
			dir, near := filepath.Join(oNarrowMount(t, g, 16e6/8, "--write-behind"), "job"), filepath.Join(g.Mount(gridtest.North), "job")
			succeed(t, os.Mkdir(dir, 0o755))
			files := make([]*os.File, 100)
			for i := range files {
				var err error
				files[i], err = os.Create(filepath.Join(dir, fmt.Sprint(i)))
				succeed(t, err)
				_, err = files[i].Write(noise(60 << 10))
				succeed(t, err)
			}
			var closes oTally
			var closing sync.WaitGroup
			closed := make([]bool, len(files))
			for i, f := range files {
				closing.Go(func() {
					closes.do(func() error {
						err := f.Close()
						closed[i] = err == nil
						return err
					})
				})
			}
			time.Sleep(100 * time.Millisecond)
			succeed(t, os.Mkdir(filepath.Join(dir, "done"), 0o755))
			if looks {
				_, err := os.ReadDir(near)
				succeed(t, err)
			}
			closing.Wait()
			for i := range files {
				if info, err := os.Stat(filepath.Join(near, fmt.Sprint(i))); closed[i] && (err != nil || info.Size() != 60<<10) {
					t.Errorf("file %d was closed, and is not whole: %v", i, err)
				}
			}
			closes.check(t, "closes")
			d, err := os.Open(dir)
			if err == nil {
				err = errors.Join(d.Sync(), d.Close())
			}
			if err != nil {
				t.Errorf("the directory's fsync: %v", err)
			}
			if _, err := os.Stat(filepath.Join(near, "done")); err != nil {
				t.Errorf("a mkdir that succeeded was lost: %v", err)
			}
		})
	}
}

// On this path one small file takes two seconds to arrive, so the primary has no whole message for longer than a recall lasts.
func TestX163APathOnWhichOneSaveTakesSecondsLosesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	dir, near := filepath.Join(oNarrowMount(t, g, 30<<10, "--write-behind"), "job"), filepath.Join(g.Mount(gridtest.North), "job")
	succeed(t, os.Mkdir(dir, 0o755))
	files := make([]*os.File, 4)
	for i := range files {
		var err error
		files[i], err = os.Create(filepath.Join(dir, fmt.Sprint(i)))
		succeed(t, err)
		_, err = files[i].Write(noise(60 << 10))
		succeed(t, err)
	}
	var closes oTally
	var closing sync.WaitGroup
	for _, f := range files {
		closing.Go(func() { closes.do(f.Close) })
	}
	time.Sleep(100 * time.Millisecond)
	made := os.Mkdir(filepath.Join(dir, "done"), 0o755)
	_, listed := os.ReadDir(near)
	closing.Wait()
	succeed(t, errors.Join(made, listed))
	closes.check(t, "closes")
	if _, err := os.Stat(filepath.Join(near, "done")); err != nil {
		t.Errorf("a mkdir that succeeded was lost: %v", err)
	}
}

// A recall waits only so long, so what a mount has answered must not queue behind its saves, however many they are.
// The path carries four of these files a second.
func TestX162NothingIsWrittenBehindABacklog(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	dir, committed := filepath.Join(oNarrowMount(t, g, 240<<10, "--write-behind"), "job"), committedIn(t, g, "job")
	succeed(t, os.Mkdir(dir, 0o755))
	files := make([]*os.File, 24)
	for i := range files {
		var err error
		files[i], err = os.Create(filepath.Join(dir, fmt.Sprint(i)))
		succeed(t, err)
		_, err = files[i].Write(noise(60 << 10))
		succeed(t, err)
	}
	var closes oTally
	var closing sync.WaitGroup
	defer closing.Wait()
	for _, f := range files {
		closing.Go(func() { closes.do(f.Close) })
	}
	time.Sleep(100 * time.Millisecond)
	succeed(t, os.Mkdir(filepath.Join(dir, "done"), 0o755))

	saved := func() (n int) {
		for i := range files {
			if committed(fmt.Sprint(i)).GetSize() > 0 {
				n++
			}
		}
		return n
	}
	for goal, began := min(saved()+8, len(files)), time.Now(); saved() < goal; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the saves were not made")
		}
	}
	if committed("done") == nil {
		t.Error("a mkdir had returned, and eight saves later it was still not committed")
	}
	closing.Wait()
	closes.check(t, "closes")
}

// A file that was made under a hold, and its mode, go ahead of the bytes if those have to queue.
func TestX162DeferredWorkGoesAheadOfABacklog(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	dir, committed := filepath.Join(oNarrowMount(t, g, 240<<10), "job"), committedIn(t, g, "job")
	succeed(t, os.Mkdir(dir, 0o755))
	files := make([]*os.File, 24)
	for i := range files {
		var err error
		files[i], err = os.Create(filepath.Join(dir, fmt.Sprint(i)))
		succeed(t, err)
		_, err = files[i].Write(noise(60 << 10))
		succeed(t, errors.Join(err, files[i].Chmod(0o600)))
	}
	count := func() (saved, private int) {
		for i := range files {
			attr := committed(fmt.Sprint(i))
			if attr.GetSize() > 0 {
				saved++
			}
			if attr.GetMode()&0o777 == 0o600 {
				private++
			}
		}
		return saved, private
	}
	before, _ := count()
	var closes oTally
	var closing sync.WaitGroup
	for _, f := range files {
		closing.Go(func() { closes.do(f.Close) })
	}
	for saved, began := 0, time.Now(); saved < min(before+12, len(files)) && time.Since(began) < time.Minute; saved, _ = count() {
		time.Sleep(20 * time.Millisecond)
	}
	if saved, private := count(); private < len(files) {
		t.Errorf("%d files had been made and given a mode. After %d saves, that was committed for %d", len(files), saved, private)
	}
	closing.Wait()
	closes.check(t, "closes")
	if saved, private := count(); saved < len(files) || private < len(files) {
		t.Errorf("in the end %d files have their bytes, and %d their mode", saved, private)
	}
}

// committedIn returns a way to see what is committed in a directory, which recalls nothing. It gives nil for a name that is not.
func committedIn(t *testing.T, g *gridtest.Grid, dir string) func(name string) *wire.Attr {
	dialer, err := transport.NewDialer(g.Config(), g.Config().Credential(config.Admin), gridtest.North)
	succeed(t, err)
	observer := metaclient.New(metaclient.Options{Dialer: dialer})
	t.Cleanup(func() { observer.Close() })
	return func(name string) *wire.Attr {
		lookup := &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}, Names: [][]byte{[]byte(dir), []byte(name)}}
		reply, err := observer.Do(t.Context(), &wire.Request{IgnoreHolds: true, Op: &wire.Request_Lookup{Lookup: lookup}})
		if errors.Is(err, wire.NotFound) {
			return nil
		}
		succeed(t, err)
		return reply.Attr
	}
}

// docs/limits.md: only "a client that is cut off" for session_timeout loses its locks. This one is sending
// saves all the time, and its keep-alives wait behind them. The time-out is 6 s here, in place of 30.
func TestO11ABusyMountOnANarrowPathKeepsItsLock(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for name, count := range map[string]int{"control, 2 files": 2, "150 files": 150} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t, "--set=session_timeout=6s")
			mount := oNarrowMount(t, g, 4e6/8)
			lock, err := os.Create(filepath.Join(mount, "lock"))
			succeed(t, err)
			defer lock.Close()
			succeed(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
			rival, err := os.OpenFile(filepath.Join(g.Mount(gridtest.North), "lock"), os.O_RDWR, 0)
			succeed(t, err)
			defer rival.Close()
			files := make([]*os.File, count)
			for i := range files {
				files[i], err = os.Create(filepath.Join(mount, fmt.Sprint(i)))
				succeed(t, err)
				_, err = files[i].Write(noise(60 << 10))
				succeed(t, err)
			}
			var closes oTally
			var closing sync.WaitGroup
			for _, f := range files {
				closing.Go(func() { closes.do(f.Close) })
			}
			for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(200 * time.Millisecond) {
				if unix.Flock(int(rival.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
					t.Errorf("after %v another mount was given the lock too", time.Since(began).Round(100*time.Millisecond))
					break
				}
			}
			closing.Wait()
			closes.check(t, "closes")
		})
	}
}

// oNarrowMount starts a mount at a centre, each of whose connections can send so many bytes a second.
// The link between the sites is not touched.
func oNarrowMount(t *testing.T, g *gridtest.Grid, rate float64, flags ...string) string {
	return pacedMount(t, g, func() float64 { return rate }, flags...)
}

// pacedMount is oNarrowMount for a path whose rate changes.
func pacedMount(t *testing.T, g *gridtest.Grid, rate func() float64, flags ...string) string {
	return mountPacedInPieces(t, g, 8<<10, rate, flags...)
}

// mountPacedInPieces is pacedMount for a path that delivers at most so many bytes at once.
func mountPacedInPieces(t *testing.T, g *gridtest.Grid, piece int, rate func() float64, flags ...string) string {
	grid, text := g.Config(), gridtest.FileText(t, g.ConfigPath())
	relay := gridtest.InterceptLink(t, func(transport.Crossing) {}, func(far io.Writer, near io.Reader) {
		for buffer := make([]byte, piece); ; {
			n, err := near.Read(buffer)
			if err != nil {
				return
			}
			time.Sleep(time.Duration(float64(n) / rate() * float64(time.Second)))
			if _, err := far.Write(buffer[:n]); err != nil {
				return
			}
		}
	})
	path := filepath.Join(g.Dir, "narrow.toml")
	succeed(t, os.WriteFile(path, []byte(strings.Replace(text, grid.Link, relay, 1)), 0o644))
	return g.AddMount(gridtest.North, append(flags, "--config", path, "--"+lab.PlaceFlag, gridtest.Centre)...)
}
