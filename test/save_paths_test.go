package test

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A save's path depends on its size, on where its mount is, and on which site that prefers.
func TestASiteIsKilledInEachPathOfASave(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for victim, survivor := range map[string]string{gridtest.North: gridtest.South, gridtest.South: gridtest.North} {
		t.Run(victim, func(t *testing.T) {
			t.Parallel()
			g := gridtest.Start(t, "--centres=2")
			var saved sync.Map
			var begun, writers sync.WaitGroup
			var killed atomic.Bool
			for _, mount := range []string{gridtest.North, gridtest.South, gridtest.Centre, gridtest.Centre + "-2"} {
				for _, size := range []int{4 << 10, 200 << 10, 300 << 10, 3 << 20} {
					dir, root, data := fmt.Sprint(mount, "-", size), g.Mount(mount)+"/", noise(size+4096)
					succeed(t, os.Mkdir(root+dir, 0o755))
					begun.Add(1)
					writers.Go(func() {
						begin := sync.OnceFunc(begun.Done)
						defer begin()
						for n := 0; !killed.Load(); n++ {
							name, contents := fmt.Sprint(dir, "/", n), data[n%4096:][:size]
							if err := os.WriteFile(root+name, contents, 0o644); err != nil {
								t.Error(err)
								return
							}
							if saved.Store(name, contents); n == 2 {
								begin()
							}
						}
					})
				}
			}
			begun.Wait()
			g.Kill(victim)
			killed.Store(true)
			writers.Wait()
			reader := g.Client(survivor)
			for name, want := range saved.Range {
				if got, err := reader.ReadFile(t.Context(), name.(string)); err != nil || !bytes.Equal(got, want.([]byte)) {
					t.Errorf("%s was saved, and now has %d bytes: %v", name, len(got), err)
				}
			}
		})
	}
}

// Each of two centres' mounts has enough writers to watch the directory's names. Each file is looked for at once through the other.
func TestASiteIsKilledWhileCentresFillOneDirectory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const filesBefore, filesAfter = 30, 10
	g := gridtest.Start(t, "--mounts=0", "--centres=2")
	roots := []string{g.Mount(gridtest.Centre) + "/", g.Mount(gridtest.Centre+"-2") + "/"}
	succeed(t, os.Mkdir(roots[0]+"results", 0o755))
	var saved sync.Map
	var begun, writers sync.WaitGroup
	var killed atomic.Bool
	for writer := range 16 {
		begun.Add(1)
		writers.Go(func() {
			begin := sync.OnceFunc(begun.Done)
			defer begin()
			for n, after := 0, 0; after < filesAfter; n++ {
				name := fmt.Sprint("results/", writer, "-", n)
				err := os.WriteFile(roots[writer%2]+name, []byte(name), 0o644)
				if err == nil {
					_, err = os.Stat(roots[1-writer%2] + name)
				}
				if err != nil {
					t.Error(err)
					return
				}
				if saved.Store(name, nil); killed.Load() {
					after++
				} else if n == filesBefore {
					begin()
				}
			}
		})
	}
	begun.Wait()
	g.Kill(gridtest.North)
	killed.Store(true)
	writers.Wait()
	reader := g.Client(gridtest.South)
	for name := range saved.Range {
		if got, err := reader.ReadFile(t.Context(), name.(string)); err != nil || string(got) != name {
			t.Errorf("%s was saved, and now has %q: %v", name, got, err)
		}
	}
}
