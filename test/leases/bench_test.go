package leases

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// BenchmarkReplacingWhatAHundredMountsHaveCached publishes a small file by rename, from the
// primary's site, and overwrites one in place. It reports each in round trips.
func BenchmarkReplacingWhatAHundredMountsHaveCached(b *testing.B) {
	const rtt, mounts, trials = 9 * time.Millisecond, 100, 15
	g := gridtest.Start(b, "--rtt="+rtt.String(), fmt.Sprint("--centres=", mounts))
	readers := []string{g.Mount(gridtest.Centre)}
	for i := 2; i <= mounts; i++ {
		readers = append(readers, g.Mount(fmt.Sprint(gridtest.Centre, "-", i)))
	}
	w := grid{g, b, g.Mount(gridtest.North), g.Mount(gridtest.South)}
	ways := map[string]func(path string){
		"overwrite": func(path string) { w.save(path, "new") },
		"rename": func(path string) {
			w.save(path+".new", "new")
			w.must(os.Rename(path+".new", path))
		},
	}
	for name, replace := range ways {
		var took []time.Duration
		for trial := range trials {
			dir := fmt.Sprint("/", name, trial)
			w.must(os.Mkdir(w.north+dir, 0o755))
			w.save(w.north+dir+"/f", "old")
			for range 4 { // the directory settles, and then all have it under live leases
				time.Sleep(100 * time.Millisecond)
				w.allRead(readers, dir+"/f", "old")
			}
			began := time.Now()
			replace(w.north + dir + "/f")
			took = append(took, time.Since(began))
			w.allRead(readers, dir+"/f", "new")
		}
		slices.Sort(took)
		b.ReportMetric(float64(took[trials/2])/float64(rtt), name+"-p50")
		b.ReportMetric(float64(took[trials-1])/float64(rtt), name+"-max")
	}
	b.ReportMetric(g.Metric("northgate-meta1", "twinfs_recalls_total")/2/trials, "recalls")
}

func (g grid) allRead(mounts []string, path, want string) {
	var readers sync.WaitGroup
	for _, mount := range mounts {
		readers.Go(func() {
			if got, err := os.ReadFile(mount + path); err != nil || string(got) != want {
				g.Errorf("%s has %q, %v; want %q", mount+path, got, err, want)
			}
		})
	}
	readers.Wait()
}
