package oracle

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/test/gridtest"
)

// grace is short, so that what the grid wrongly takes for rubbish is gone by the end.
const grace = 4 * time.Second

// The runbook's procedures are followed under the widest load, and struck part way.
// Afterwards each site must have, alone, all that the procedure promises to keep.
func TestThePromisesHoldThroughAnOperatorsWork(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for i, procedure := range []struct {
		name   string
		follow func(c *checker, site string)
	}{{"drain", drainStores}, {"replace", replaceMachines}, {"promote", promoteAndSalvage}, {"restore", backUpAndRestore}} {
		for j, site := range everywhere {
			if i%2 != j && !*eachSite {
				continue
			}
			t.Run(procedure.name+"/"+site, func(t *testing.T) {
				shareTheMachine(t)
				c := newChecker(t, "--stores=4", "--set=grace="+grace.String())
				c.widen()
				c.start()
				c.work()
				procedure.follow(c, site)
				c.stop()
				time.Sleep(2 * grace)
				c.awaitSafety()
				c.restoreTrash()
				c.Run("fsck", "--verify")
				c.Kill(peer(site), witness)
				c.readBack(site)
				c.Start(peer(site), witness)
				c.awaitSafety()
				c.Kill(site, witness)
				c.readBack(peer(site))
			})
		}
	}
}

// strike begins a step of a procedure, in which only the excused may give errors.
func (c *checker) strike(name string, excused ...string) {
	c.faults++
	c.enter(&period{name: name, excused: excused})
}

// alone waits until a site holds the lease alone, and checks how it marks its saves.
func (c *checker) alone(site string) {
	c.t.Helper()
	gridtest.Eventually(c.t, site+" to go on alone", func() error {
		if s := c.status("--site", site); s.Mode != "single-site" || s.LeaseSite != site {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
	c.enter(&period{name: site + " is alone", mark: site})
	c.work()
	c.expectSingleSiteFiles(site)
}

// rejoin brings a site back, and works on until the grid is two-site again.
func (c *checker) rejoin(mend func()) {
	c.t.Helper()
	c.enter(&period{name: "mending"})
	mend()
	gridtest.Eventually(c.t, "two sites", func() error {
		if s := c.status(); s.Mode != "two-site" {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
	c.work()
}

func (c *checker) freeAddress() string {
	var reserved ports.Set
	c.t.Cleanup(reserved.Release)
	address, err := reserved.Any()
	c.must(err)
	return address
}

// insist repeats a command that is refused until the grid is ready for it.
func (c *checker) insist(args ...string) {
	c.t.Helper()
	gridtest.Eventually(c.t, "twinfs "+args[0], func() error { _, err := c.Try(args...); return err })
}

// drainStores empties two of a site's stores at once, through a failover and a restart of one.
func drainStores(c *checker, site string) {
	old, primary := []string{site + "-store1", site + "-store2"}, c.status().Primary
	c.strike(site + "'s stores are drained")
	for _, store := range old {
		c.Run("node", "drain", store, "--wait=false")
	}
	c.strike(primary + " and a draining store are killed")
	c.Kill(primary, old[0])
	c.work()
	c.Start(primary, old[0])
	for _, store := range old {
		c.Run("node", "drain", store)
		c.Kill(store)
		c.Run("node", "remove", store)
		c.must(os.RemoveAll(c.Disk(store)))
	}
	c.work()
}

// replaceMachines moves the witness and a working server, and then all of a dead site.
func replaceMachines(c *checker, site string) {
	replace := func(nodes ...string) {
		for _, node := range nodes {
			c.Run("node", "replace", node, "--address", c.freeAddress(), "--data", c.Disk(node+"-new"))
		}
		c.Start(nodes...)
	}
	c.stop()
	c.runScenarios(rewrite, remap, undelete) // a new voter waits 10 s, in which bursts would pile up files
	for _, node := range []string{witness, peer(site) + "-meta1"} {
		c.strike(node + " is replaced")
		c.Kill(node)
		replace(node)
		c.WaitHealthy()
	}
	c.strike(site + " is replaced")
	c.Kill(site)
	c.alone(peer(site))
	c.rejoin(func() {
		replace(site+"-meta1", site+"-meta2", site+"-store1", site+"-store2", site+"-store3", site+"-store4")
	})
}

// promoteAndSalvage gives up a history in which the clients, which go on running, took part.
func promoteAndSalvage(c *checker, site string) {
	c.stop()
	shared, sharedTrash := c.facts, c.trashed
	c.facts, c.trashed = map[string][]version{}, map[string]version{}
	c.strike(site + " is killed")
	c.Kill(site)
	c.start()
	c.alone(peer(site))
	c.strike(peer(site)+" is killed too, and given up", everywhere...)
	c.stopping.Store(true)
	c.Kill(peer(site))
	c.Start(site)
	c.stop()
	givenUp := c.facts
	c.facts, c.trashed = shared, sharedTrash
	c.insist("promote", site, "--lose", peer(site))
	c.start()
	c.alone(site)
	c.rejoin(func() { c.Start(peer(site)) })
	c.stop()
	time.Sleep(2 * grace)
	c.awaitSafety()
	c.Run("salvage", "twinfs:/salvaged")
	for path, possible := range givenUp {
		c.facts["salvaged/"+path] = possible
	}
	c.Run("node", "release", north)
	c.Run("node", "release", south)
}

// backUpAndRestore loses all the metadata. What was left alone since the backup must be back.
func backUpAndRestore(c *checker, site string) {
	c.mu.Lock()
	before, trashed := maps.Clone(c.facts), maps.Clone(c.trashed)
	c.mu.Unlock()
	backup := filepath.Join(c.t.TempDir(), "backup")
	c.Run("backup", backup)
	c.work()
	c.stop()
	time.Sleep(2 * grace)
	maps.DeleteFunc(before, func(path string, possible []version) bool {
		return !slices.Equal(possible, c.facts[path]) || slices.Contains(possible, version{})
	})
	c.facts, c.trashed = before, trashed

	c.strike("all the metadata is lost")
	metas := []string{north + "-meta1", north + "-meta2", south + "-meta1", south + "-meta2"}
	mounts := []string{north + "-mount", north + "-mount2", south + "-mount", south + "-mount2"}
	stopped := time.Now()
	c.Kill(slices.Concat(metas, mounts, []string{witness})...)
	c.Wipe(metas...)
	c.Run("restore", backup, site+"-meta2")
	c.outage = &outage{stopped: stopped, started: time.Now(), restarted: mounts, wrote: map[string]time.Time{}}
	c.rejoin(func() { c.Start(north, south, witness); c.Start(mounts...); c.start() })
	c.stop()
	c.removeLost()
	c.Run("node", "release", north)
	c.Run("node", "release", south)
}

// removeLost removes what fsck calls lost. The read-back will miss any that should not be.
func (c *checker) removeLost() {
	var report struct{ Findings []struct{ Kind, Path string } }
	output, _ := c.Try("fsck", "--json", "--limit=10000")
	c.must(json.Unmarshal([]byte(output), &report))
	for _, finding := range report.Findings {
		if finding.Kind == "lost" {
			c.Run("rm", finding.Path)
		}
	}
}
