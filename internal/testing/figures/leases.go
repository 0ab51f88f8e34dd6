package figures

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func recalls(t *trial) {
	t.onGrid(func(g grid) {
		c := cachers{g, g.mount(near, 1), g.at[centre]}
		c.replace("overwrite", c.save)
		c.replace("rename", func(path, text string) {
			c.save(path+".new", text)
			t.check(os.Rename(c.writer+path+".new", c.writer+path))
		})
		c.besideBystander("no mount frozen", nil)
		c.besideBystander("one mount frozen", func() { g.do(lab.Pause, centre+"-mount") })
	}, "--mounts=1", flag("centres", t.scale(100)))
}

// cachers are mounts that cache what another writes.
type cachers struct {
	grid
	writer  string
	readers []string
}

func (c cachers) save(path, text string) { c.check(os.WriteFile(c.writer+path, []byte(text), 0o644)) }

// allRead fails unless every reader finds the text in each file.
func (c cachers) allRead(want string, paths ...string) {
	var group errgroup.Group
	for _, mount := range c.readers {
		for _, path := range paths {
			group.Go(func() error { return expect(mount+path, want) })
		}
	}
	c.check(group.Wait())
}

// cached makes files, each in a new directory, and has every reader cache them.
func (c cachers) cached(count int) (paths []string) {
	for range count {
		dir := fmt.Sprint("/", rand.Uint64())
		c.check(os.Mkdir(c.writer+dir, 0o755))
		c.save(dir+"/f", "old")
		paths = append(paths, dir+"/f")
	}
	for range 4 { // what has just changed is not cached, and a reader's lease may have lapsed
		c.sleep(100 * time.Millisecond)
		c.allRead("old", paths...)
	}
	return paths
}

func (c cachers) replace(way string, replace func(path, text string)) {
	primary := c.primary()
	before := c.metric(primary, "twinfs_recalls_total")
	var took []float64
	for range c.scale(10) {
		path := c.cached(1)[0]
		took = append(took, ms(timed(func() { replace(path, "new") })))
		c.allRead("new", path)
	}
	c.record(way, "p50, ms", spreadOf(took).median)
	c.record(way, "longest, ms", spreadOf(took).most)
	c.record(way, "recalls for each", (c.metric(primary, "twinfs_recalls_total")-before)/float64(len(took)))
}

// besideBystander overwrites two cached files, after a fault if there is one. Meanwhile a
// bystander saves other files through the same mount.
func (c cachers) besideBystander(which string, fault func()) {
	var bystander *bench.Result
	var group errgroup.Group
	group.Go(func() (err error) {
		mount := []string{c.writer}
		bystander, err = bench.Run(c.ctx, bench.Options{
			Workload: "save", On: mount, From: mount, Files: 800, Size: 4 << 10, Dirs: 1, Workers: 64, Rate: 200, Limit: time.Minute, Seed: rand.Uint64(),
		})
		return err
	})
	paths := c.cached(2)
	if fault != nil {
		fault()
	}
	first, second := timed(func() { c.save(paths[0], "new") }), timed(func() { c.save(paths[1], "new") })
	c.check(group.Wait())
	c.do(lab.Resume, centre+"-mount")
	if c.allRead("new", paths...); c.err != nil {
		return
	}
	c.record(which, "first overwrite, ms", ms(first))
	c.record(which, "next overwrite, ms", ms(second))
	c.record(which, "bystander's p99, ms", bystander.Latencies["save"].P99)
}

// measurePrimary watches the primary for a while, and then kills it.
func (g grid) measurePrimary(which string, watch time.Duration) {
	primary := g.primary()
	before, began := g.metric(primary, cpuSeconds), time.Now()
	g.sleep(watch)
	g.record(which, "primary's cores", (g.metric(primary, cpuSeconds)-before)/time.Since(began).Seconds())
	g.record(which, "primary's memory, GiB", g.metric(primary, residentBytes)/(1<<30))
	g.record(which, "clients with leases", g.metric(primary, "twinfs_lease_holders"))
	g.record(which, "callbacks, millions", g.metric(primary, "twinfs_callbacks")/1e6)
	epoch := g.epoch()
	for _, result := range g.failover("kill-primary") {
		g.record(which, "longest write when the primary is killed, s", result.Write[0])
		g.record(which, "calls that failed then", float64(len(result.Errors)))
	}
	g.record(which, "failovers that followed", g.epoch()-epoch)
}
