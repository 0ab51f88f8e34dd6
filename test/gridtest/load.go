package gridtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// StartLoad has programs write through each site's mount and read through the other's, until stop is called.
// Progress returns once each of them has got on.
func StartLoad(t *testing.T, g *Grid) (progress func(when string), stop func()) {
	const writers = 16
	mounts := [2]string{g.Mount(North), g.Mount(South)}

	var rounds [writers]atomic.Int64
	var slowest [writers]time.Duration
	var over atomic.Bool
	var load sync.WaitGroup
	for w := range writers {
		load.Go(func() {
			for i := 0; !over.Load(); i++ {
				began := time.Now()
				if err := saveAndReadBack(mounts[w%2], mounts[1-w%2], fmt.Sprintf("w%d-%d", w, i), SampleSizes[(w+i)%len(SampleSizes)]); err != nil {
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
			Eventually(t, "writers to go on "+when, func() error {
				if rounds[w].Load() < before[w]+2 {
					return fmt.Errorf("writer %d has not", w)
				}
				return nil
			})
		}
	}
	return progress, stop
}

// saveAndReadBack makes a file through one mount, and checks it through another.
func saveAndReadBack(here, there, name string, size int) error {
	want, draft := ContentsOf(name, size), filepath.Join(here, name+".tmp")
	if err := cmp.Or(os.WriteFile(draft, want, 0o644), os.Rename(draft, filepath.Join(here, name))); err != nil {
		return err
	}
	got, err := os.ReadFile(filepath.Join(there, name))
	if err == nil && !bytes.Equal(got, want) {
		err = fmt.Errorf("%s has the wrong contents", name)
	}
	return errors.Join(err, os.Remove(filepath.Join(there, name)))
}

// Churn saves, reads, renames and removes files at a site until stop is called,
// and fails the test if any call fails.
func (g *CopyGrid) Churn(site string) (stop func()) {
	c, dir := g.Client(site), fmt.Sprintf("churn-%x", Noise(4))
	g.Must(c.Mkdir(g.Ctx, dir, 0o755))
	until, cancel := context.WithCancel(g.Ctx)
	var writers errgroup.Group
	for w := range 8 {
		writers.Go(func() (err error) {
			for i := 0; err == nil && until.Err() == nil; i++ {
				draft, name, data := fmt.Sprint(dir, "/draft", w), fmt.Sprint(dir, "/", w, "-", i%8), Noise(1+i%3*2000)
				if err := errors.Join(c.WriteFile(g.Ctx, draft, data, 0o644), c.Rename(g.Ctx, draft, name)); err != nil {
					return err
				}
				var got []byte
				if got, err = c.ReadFile(g.Ctx, name); err == nil && !slices.Equal(got, data) {
					err = fmt.Errorf("%s has the wrong bytes", name)
				}
			}
			return err
		})
	}
	g.T.Cleanup(func() { _ = writers.Wait() })
	return func() {
		g.T.Helper()
		cancel()
		g.Must(writers.Wait())
		g.Must(c.RemoveAll(g.Ctx, dir))
	}
}
