package leases

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// closeAmidSmallSavesL writes a small file, sets its mode and closes it, just as another machine
// begins to save many. The primary then lowers the size up to which a save goes inline.
func closeAmidSmallSavesL(g grid, fd int, crowded string) (returned bool) {
	small := make([]byte, 60<<10)
	_, err := syscall.Write(fd, small)
	g.must(errors.Join(err, syscall.Fchmod(fd, 0o444)))
	var stop atomic.Bool
	var crowd sync.WaitGroup
	for range 16 {
		crowd.Go(func() {
			for !stop.Load() {
				if f, err := os.CreateTemp(crowded, ""); err == nil {
					f.Write(small)
					f.Close()
				}
			}
		})
	}
	time.Sleep(90 * time.Millisecond)
	closed := make(chan error, 1)
	go func() { closed <- syscall.Close(fd) }()
	stop.Store(true)
	crowd.Wait()
	select {
	case err := <-closed:
		g.must(err)
		return true
	case <-time.After(30 * time.Second):
		return false
	}
}

// A job opens its summaries as it starts, fills the directory with results for some minutes, and
// then writes each summary, makes it read-only and closes it. There is no fault.
// Package files has the same story without the wait.
func TestL5AFileThatWasOpenForMinutesCanBeGivenAModeAndClosed(t *testing.T) {
	knownbug.Open(t, "L5")
	gridtest.Long(t)
	for name, openFor := range map[string]time.Duration{"control, open for seconds": 5 * time.Second, "open for minutes": 125 * time.Second} {
		t.Run(name, func(t *testing.T) {
			lab := gridtest.Start(t, "--stores=2", "--set", "inline_rate=4000000")
			g := grid{lab, t, lab.Mount(gridtest.North) + "/dir", lab.Mount(gridtest.South) + "/dir"}
			crowded := lab.Mount(gridtest.North) + "/crowded"
			g.must(errors.Join(os.Mkdir(g.south, 0o755), os.Mkdir(crowded, 0o755)))
			first, _ := g.openDeferred()
			g.must(first.Close())
			summaries := make([]int, 12)
			for i := range summaries {
				var err error
				summaries[i], err = syscall.Open(fmt.Sprint(g.south, "/summary", i), syscall.O_WRONLY|syscall.O_CREAT|syscall.O_CLOEXEC, 0o644)
				g.must(err)
			}
			var done atomic.Bool
			var job sync.WaitGroup
			job.Go(func() {
				for i := 0; !done.Load(); i++ {
					_ = os.WriteFile(fmt.Sprint(g.south, "/result", i), []byte("42"), 0o644)
					time.Sleep(100 * time.Millisecond)
				}
			})
			time.Sleep(openFor)

			for i, fd := range summaries {
				if t.Failed() {
					syscall.Close(fd)
				} else if returned := closeAmidSmallSavesL(g, fd, crowded); !returned {
					t.Errorf("on a healthy grid, the close of summary %d has not returned in 30 s", i)
					g.Kill(southMount) // which is the only way out
				} else {
					time.Sleep(2 * time.Second) // for the primary to allow large inline saves again
				}
			}
			done.Store(true)
			job.Wait()
		})
	}
}
