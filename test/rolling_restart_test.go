package test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Every server is stopped and started in turn, as the runbook says to for an
// upgrade, while programs at both sites write and read.
func TestARollingRestartFailsNoCall(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	restartEachServerUnderLoad(t, gridtest.Start(t))
}

// startLoad has programs write through each site's mount and read through the other's, until stop is called.
// Progress returns once each of them has got on.
func startLoad(t *testing.T, g *gridtest.Grid) (progress func(when string), stop func()) {
	const writers = 16
	mounts := [2]string{g.Mount(gridtest.North), g.Mount(gridtest.South)}

	var rounds [writers]atomic.Int64
	var slowest [writers]time.Duration
	var over atomic.Bool
	var load sync.WaitGroup
	for w := range writers {
		load.Go(func() {
			for i := 0; !over.Load(); i++ {
				began := time.Now()
				if err := saveAndReadBack(mounts[w%2], mounts[1-w%2], fmt.Sprintf("w%d-%d", w, i), sampleSizes[(w+i)%len(sampleSizes)]); err != nil {
					t.Error(err)
				}
				slowest[w] = max(slowest[w], time.Since(began))
				rounds[w].Add(1)
			}
		})
	}
	stop = sync.OnceFunc(func() {
		over.Store(true)
		load.Wait()
		t.Logf("the slowest round took %v", slices.Max(slowest[:]))
	})
	progress = func(when string) {
		var before [writers]int64
		for w := range rounds {
			before[w] = rounds[w].Load()
		}
		for w := range rounds {
			gridtest.Eventually(t, "writers to go on "+when, func() error {
				if rounds[w].Load() < before[w]+2 {
					return fmt.Errorf("writer %d has not", w)
				}
				return nil
			})
		}
	}
	return progress, stop
}

func restartEachServerUnderLoad(t *testing.T, g *gridtest.Grid) {
	progress, stop := startLoad(t, g)
	defer stop()
	for _, n := range g.Config().Nodes {
		primary := g.Status().Primary
		g.Terminate(n.Name)
		progress("without " + n.Name)
		g.Start(n.Name)
		awaitReady(t, n)
		g.WaitHealthy()
		if t.Failed() {
			t.Fatalf("a call failed around the restart of %s, with %s as primary", n.Name, primary)
		}
	}
	progress("at the end")
	stop()
	for _, e := range g.Status().Events {
		t.Log(e.Reason)
		if strings.Contains(e.Reason, "single-site") {
			t.Errorf("the promise was lowered: %s", e.Reason)
		}
	}
}

func awaitReady(t *testing.T, n config.Node) {
	gridtest.Eventually(t, n.Name+" to be ready", func() error {
		_, err := httpGet("http://" + n.Metrics + "/readyz")
		return err
	})
}

// saveAndReadBack makes a file through one mount, and checks it through another.
func saveAndReadBack(here, there, name string, size int) error {
	want, draft := contentsOf(name, size), filepath.Join(here, name+".tmp")
	if err := cmp.Or(os.WriteFile(draft, want, 0o644), os.Rename(draft, filepath.Join(here, name))); err != nil {
		return err
	}
	got, err := os.ReadFile(filepath.Join(there, name))
	if err == nil && !bytes.Equal(got, want) {
		err = fmt.Errorf("%s has the wrong contents", name)
	}
	return errors.Join(err, os.Remove(filepath.Join(there, name)))
}
