package mmap

import (
	"testing"
	"testing/synctest"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
)

type noFile struct{}

func (noFile) Mapped() File { return nil }

type dropper struct {
	Kernel
	drop func(ranges.Range)
}

func (d dropper) Drop(r ranges.Range) { d.drop(r) }

func TestX1680ADropDoesNotWaitForAReadThatWaitsForARecall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workers := wait.NewWorkers()
		t.Cleanup(workers.Stop)
		locked, recalled := ranges.Of(0, 4096), &mapLease{retired: true, begun: make(chan struct{}), over: make(chan struct{})}
		close(recalled.begun)
		dropped := make(chan ranges.Range, 2)
		p := New(nil, workers, nil).NewPages(noFile{}, dropper{drop: func(r ranges.Range) {
			if r.From < locked.To {
				<-t.Context().Done()
			}
			dropped <- r
		}})
		p.leases.current = recalled
		go func() {
			synctest.Wait() // the drop meets the locked page before its read is known
			_ = p.admit(t.Context(), locked)
		}()
		p.Drop(t.Context(), ranges.New(ranges.Of(0, 8192)))
		if got := <-dropped; got != ranges.Of(4096, 4096) {
			t.Errorf("it dropped %v", got)
		}
	})
}
