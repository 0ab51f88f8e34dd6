// Package caching tests what mounts keep, and let the kernel keep, by counting requests.
package caching

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

const (
	centre = "centre"

	// afterALapse is how many questions may go to servers because a mount's lease has run out, as it may while a test reads
	// metrics. In each test, one kind of question that was not cached would cost at least 50.
	afterALapse = 5

	kernelCalls = "twinfs_mount_calls_total"
	misses      = "twinfs_mount_metadata_misses_total"
	prefetched  = "twinfs_content_cache_prefetched_bytes_total"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start returns a grid with a mount at a centre.
func start(t *testing.T) *gridtest.Grid {
	gridtest.Long(t)
	t.Parallel()
	return gridtest.Start(t, "--rtt=1ms", "--stores=2", "--centres=1")
}

// rise returns how much a metric of the centre's mount rises while a function runs.
func rise(g *gridtest.Grid, metric string, do func()) float64 {
	before := g.Metric(centre+"-mount", metric)
	do()
	return g.Metric(centre+"-mount", metric) - before
}

// eventuallyAtMost repeats a function until it raises a metric by no more than a limit.
func eventuallyAtMost(t *testing.T, g *gridtest.Grid, metric string, limit float64, do func()) {
	t.Helper()
	gridtest.Eventually(t, "a round that is cached", func() error {
		if rose := rise(g, metric, do); rose > limit {
			return fmt.Errorf("%s rose by %v, and the limit is %v", metric, rose, limit)
		}
		return nil
	})
}

// contentsOf returns the bytes of a file that fill makes.
func contentsOf(path, version string, size int) string {
	return strings.Repeat(filepath.Base(path)+version, size)[:size]
}

// fill writes so many files in each of so many subdirectories.
func fill(t *testing.T, top, version string, dirs, files, size int) {
	var writers errgroup.Group
	writers.SetLimit(64)
	for i := range dirs * files {
		path := fmt.Sprintf("%s/d%d/f%06d", top, i%dirs, i)
		if i < dirs {
			must(t, os.MkdirAll(filepath.Dir(path), 0o755))
		}
		writers.Go(func() error { return os.WriteFile(path, []byte(contentsOf(path, version, size)), 0o644) })
	}
	must(t, writers.Wait())
}

// check reads a tree that fill has made.
func check(t *testing.T, top, version string, files, size int) {
	t.Helper()
	must(t, filepath.WalkDir(top, func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			files--
			err = checkFile(path, version, size)
		}
		return err
	}))
	if files != 0 {
		t.Fatalf("%d files are missing from %s", files, top)
	}
}

func checkFile(path, version string, size int) error {
	data, err := os.ReadFile(path)
	if err == nil && string(data) != contentsOf(path, version, size) {
		return fmt.Errorf("%s has %d bytes that begin %.20q, and not version %q", path, len(data), data, version)
	}
	return err
}
