package test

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

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/test/gridtest"
)

// docs/limits.md lets a mount that writes behind lose changes only if it "dies, or is cut off or frozen for
// over a second". This one is running and in reach throughout. A job on it closes 6 MB of small files
// at once on a path of 16 Mbit/s, and somebody at Northgate lists the directory.
func TestO10ANarrowPathLosesNothingThatWasWrittenBehind(t *testing.T) {
	knownbug.Open(t, "O10")
	gridtest.Long(t)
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

// docs/limits.md: only "a client that is cut off" for session_timeout loses its locks. This one is sending
// saves all the time, and its keep-alives wait behind them. The time-out is 6 s here, in place of 30.
func TestO11ABusyMountOnANarrowPathKeepsItsLock(t *testing.T) {
	knownbug.Open(t, "O11")
	gridtest.Long(t)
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
	grid, text := g.Config(), fileText(t, g.ConfigPath())
	relay := oRelay(t, func(transport.Crossing) {}, func(far io.Writer, near io.Reader) {
		for buffer := make([]byte, 8<<10); ; {
			n, err := near.Read(buffer)
			if err != nil {
				return
			}
			time.Sleep(time.Duration(float64(n) / rate * float64(time.Second)))
			if _, err := far.Write(buffer[:n]); err != nil {
				return
			}
		}
	})
	path := filepath.Join(g.Dir, "narrow.toml")
	succeed(t, os.WriteFile(path, []byte(strings.Replace(text, grid.Link, relay, 1)), 0o644))
	return g.AddMount(gridtest.North, append(flags, "--config", path, "--"+lab.PlaceFlag, gridtest.Centre)...)
}
