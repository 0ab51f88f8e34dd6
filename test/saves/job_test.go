package saves

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/test/gridtest"
)

var rate = flag.Int("rate", 8000, "how many saves fall due each second in BenchmarkAJobsStart and BenchmarkTheStores")

const jobWriters = 1024

// A job saves files through four mounts at a steady rate. Each writer has its own directory.
type job struct {
	mounts   []string
	contents []byte
	took     []time.Duration // from when each file fell due
}

func (j *job) dir(writer, mount int) string {
	return filepath.Join(j.mounts[mount%len(j.mounts)], fmt.Sprint("task-", writer))
}

// bytesOf returns from 256 bytes to 64 KiB, with as many files of each power of two.
func (j *job) bytesOf(file int) []byte {
	random := rand.New(rand.NewPCG(uint64(file), 0))
	least := 256 << random.IntN(8)
	return j.contents[random.IntN(len(j.contents)/2):][:least+random.IntN(least)]
}

func (j *job) run() error {
	var all errgroup.Group
	began := time.Now().Add(100 * time.Millisecond)
	for writer := range jobWriters {
		all.Go(func() (err error) {
			for file := writer; file < len(j.took) && err == nil; file += jobWriters {
				due := began.Add(time.Duration(file) * time.Second / time.Duration(*rate))
				time.Sleep(time.Until(due))
				err = os.WriteFile(filepath.Join(j.dir(writer, writer), fmt.Sprint(file)), j.bytesOf(file), 0o644)
				j.took[file] = time.Since(due)
			}
			return err
		})
	}
	return all.Wait()
}

// check reads one file in 31 at the other site.
func (j *job) check() error {
	var all errgroup.Group
	all.SetLimit(32)
	for file := 0; file < len(j.took); file += 31 {
		all.Go(func() error {
			got, err := os.ReadFile(filepath.Join(j.dir(file%jobWriters, file+1), fmt.Sprint(file)))
			if err == nil && !bytes.Equal(got, j.bytesOf(file)) {
				err = fmt.Errorf("file %d has other bytes", file)
			}
			return err
		})
	}
	return all.Wait()
}

// spentBy adds up the processor time of the processes whose names have a word.
func spentBy(g *gridtest.Grid, word string) (seconds float64) {
	for _, p := range g.State().Processes {
		if strings.Contains(p.Name, word) {
			seconds += g.Metric(p.Name, "process_cpu_seconds_total")
		}
	}
	return seconds
}

// BenchmarkAJobsStart reports p99 in each part of a job that begins on an idle grid, and the processor time
// that a save takes. Give it -benchtime 32000x, and 32 cores.
func BenchmarkAJobsStart(b *testing.B) {
	if b.N < 2**rate {
		return
	}
	gridtest.NeedFUSE(b)
	g := gridtest.Start(b, append([]string{"--mounts=2"}, strings.Fields(*flags)...)...)
	g.WaitHealthy()
	j := &job{contents: make([]byte, 1<<20), took: make([]time.Duration, b.N)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(j.contents) // it cannot fail
	for _, name := range []string{gridtest.North, gridtest.South, gridtest.North + "-2", gridtest.South + "-2"} {
		j.mounts = append(j.mounts, g.Mount(name))
	}
	var making errgroup.Group
	for writer := range jobWriters {
		making.Go(func() error { return os.Mkdir(j.dir(writer, writer), 0o755) })
	}
	if err := making.Wait(); err != nil {
		b.Fatal(err)
	}
	time.Sleep(8 * time.Second) // for every process to fall idle

	before := map[string]float64{"meta": spentBy(g, "meta"), "store": spentBy(g, "store"), "mount": spentBy(g, "mount")}
	if err := j.run(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(0, "ns/op")
	for word, seconds := range before {
		b.ReportMetric(1e6*(spentBy(g, word)-seconds)/float64(b.N), word+"-µs")
	}
	for name, part := range map[string][]time.Duration{"first-quarter": j.took[:*rate/4], "first-second": j.took[:*rate], "later": j.took[*rate:]} {
		b.ReportMetric(quantile(part, 0.99), name+"-p99-ms")
	}
	if err := j.check(); err != nil {
		b.Fatal(err)
	}
}

// quantile is in milliseconds.
func quantile(times []time.Duration, q float64) float64 {
	return slices.Sorted(slices.Values(times))[int(float64(len(times))*q)].Seconds() * 1e3
}
