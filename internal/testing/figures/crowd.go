package figures

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/crowd"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// A crowded grid has half of the processors, and the crowd has the rest. That is too little for the
// crowd to refill its caches promptly, so the savers have a share of their own. Otherwise their times would be the crowd's.
type crowded struct {
	grid
	clients int
	calls   string // the file in which the crowd records them
}

func cachingCrowd(t *trial) {
	const processes, kills = 4, 10 // one process has too few descriptors for 10,000 clients
	t.onGrid(func(g grid) {
		each, savers := g.scale(2250), g.scale(1000)
		c := crowded{g, processes*each + savers, filepath.Join(g.dir, "calls.json")}
		for _, p := range g.processes() {
			c.confine(p.Name)
		}
		command := func(processors string, flags ...string) []string {
			return slices.Concat([]string{"taskset", "-c", processors},
				g.benchCommand("crowd", "--caching=1000", "--centres=30", flag("users", g.scale(40_000)), flag("record", c.calls), "--for=1h"), flags)
		}
		saving := command(c.processors(4, 5), flag("clients", savers), flag("saving", savers))
		reading := command(c.processors(5, 8), flag("clients", each))
		g.exec(command(c.processors(4, 8), "--clients=0", "--for=1ms")...) // makes the users and directories

		began, epoch := time.Now(), g.epoch()
		defer g.inBackground(append(slices.Repeat([][]string{reading}, processes), saving)...)()
		c.settle("the crowd arrives", began, epoch)
		c.watch("steady")
		for n := range kills {
			primary := g.primary()
			began, epoch = time.Now(), g.epoch()
			g.do(lab.Kill, primary)
			g.sleep(5 * time.Second)
			g.do(lab.Start, primary)
			c.confine(primary)
			c.settle(fmt.Sprint("kill ", n+1), began, epoch+1)
		}
		c.watch("steady again")
	}, "--mounts=1")
}

// processors lists those that this process may use, from one eighth of them to another.
func (c crowded) processors(from, to int) string {
	var allowed unix.CPUSet
	c.check(unix.SchedGetaffinity(0, &allowed))
	var all []string
	for cpu := 0; len(all) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			all = append(all, fmt.Sprint(cpu))
		}
	}
	return strings.Join(all[len(all)*from/8:(len(all)*to+7)/8], ",")
}

func (c crowded) confine(process string) {
	c.exec("taskset", "-apc", c.processors(0, 4), fmt.Sprint(c.process(process).PID))
}

// since sums up the calls that have ended since a time.
func (c crowded) since(began time.Time) (reads, saves crowd.Calls) {
	text, err := os.ReadFile(c.calls)
	if !os.IsNotExist(err) {
		c.check(err)
	}
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var second crowd.Second
		if c.decode(line, &second); second.End.After(began) {
			reads.Add(second.Reads)
			saves.Add(second.Saves)
		}
	}
	return reads, saves
}

// settle waits until every server is in sync and the clients read at nearly their full rate, and records how the calls fared.
func (c crowded) settle(which string, began time.Time, expectedEpoch float64) {
	const patience, calm, nearlyFull = 45 * time.Second, 2 * time.Second, 4.5 // reads a second, of 5
	for settled := false; c.err == nil && !settled && time.Since(began) < patience; {
		c.sleep(time.Second)
		if reads, _ := c.since(time.Now().Add(-calm)); float64(reads.Count) >= nearlyFull*calm.Seconds()*float64(c.clients) {
			report := c.status()
			settled = report.Healthy()
		}
	}
	reads, saves := c.since(began)
	c.record(which, "settled after, s (45 at most)", time.Since(began).Seconds())
	c.record(which, "further failovers", c.epoch()-expectedEpoch)
	c.record(which, "longest save, s", saves.Longest)
	c.record(which, "longest read, s", reads.Longest)
	c.record(which, "calls that failed", float64(reads.Failed+saves.Failed))
	if why := cmp.Or(saves.Error, reads.Error); why != "" {
		fmt.Fprintln(c.Progress, "  one failed with:", why)
	}
}

func (c crowded) watch(which string) {
	primary := c.primary()
	before, began := c.metric(primary, cpuSeconds), time.Now()
	c.sleep(10 * time.Second)
	reads, saves := c.since(began)
	c.record(which, "primary's cores", (c.metric(primary, cpuSeconds)-before)/time.Since(began).Seconds())
	c.record(which, "primary's memory, GiB", c.metric(primary, residentBytes)/(1<<30))
	c.record(which, "clients with leases", c.metric(primary, "twinfs_lease_holders"))
	c.record(which, "callbacks, millions", c.metric(primary, "twinfs_callbacks")/1e6)
	c.record(which, "voter's longest pause, s", c.metric(primary, "twinfs_voter_pause_max_seconds"))
	c.record(which, "saves a second", float64(saves.Count)/time.Since(began).Seconds())
	c.record(which, "longest save, s", saves.Longest)
	c.record(which, "calls that failed", float64(reads.Failed+saves.Failed))
}
