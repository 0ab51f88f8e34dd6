package outside

import (
	"encoding/json"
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
		follow func(e *exam, site string)
	}{{"drain", drainStores}, {"replace", replaceMachines}, {"promote", promoteAndSalvage}, {"restore", backUpAndRestore}} {
		for j, site := range everywhere {
			if i%2 != j && !*eachSite {
				continue
			}
			t.Run(procedure.name+"/"+site, func(t *testing.T) {
				shareTheMachine(t)
				e := newExam(t, "--stores=4", "--set=grace="+grace.String())
				e.widen()
				e.start()
				e.work()
				procedure.follow(e, site)
				e.stop()
				time.Sleep(2 * grace)
				e.awaitSafety()
				e.restoreTrash()
				e.Run("fsck", "--verify")
				e.Kill(peer(site), witness)
				e.readBack(site)
				e.Start(peer(site), witness)
				e.awaitSafety()
				e.Kill(site, witness)
				e.readBack(peer(site))
			})
		}
	}
}

func (e *exam) freeAddress() string {
	var reserved ports.Set
	e.t.Cleanup(reserved.Release)
	address, err := reserved.Any()
	e.must(err)
	return address
}

// insist repeats a command that is refused until the grid is ready for it.
func (e *exam) insist(args ...string) {
	e.t.Helper()
	gridtest.Eventually(e.t, "twinfs "+args[0], func() error { _, err := e.Try(args...); return err })
}

// drainStores empties two of a site's stores at once, through a failover and a restart of one.
func drainStores(e *exam, site string) {
	old, primary := []string{site + "-store1", site + "-store2"}, e.status().Primary
	e.strike(site + "'s stores are drained")
	for _, store := range old {
		e.Run("node", "drain", store, "--wait=false")
	}
	e.strike(primary + " and a draining store are killed")
	e.Kill(primary, old[0])
	e.work()
	e.Start(primary, old[0])
	for _, store := range old {
		e.Run("node", "drain", store)
		e.Kill(store)
		e.Run("node", "remove", store)
		e.must(os.RemoveAll(e.Disk(store)))
	}
	e.work()
}

// replaceMachines moves the witness and a working server, and then all of a dead site.
func replaceMachines(e *exam, site string) {
	replace := func(nodes ...string) {
		for _, node := range nodes {
			e.Run("node", "replace", node, "--address", e.freeAddress(), "--data", e.Disk(node+"-new"))
		}
		e.Start(nodes...)
	}
	e.stop()
	e.tell(rewrite, remap, undelete) // a new voter waits 10 s, in which bursts would pile up files
	for _, node := range []string{witness, peer(site) + "-meta1"} {
		e.strike(node + " is replaced")
		e.Kill(node)
		replace(node)
		e.WaitHealthy()
	}
	e.strike(site + " is replaced")
	e.Kill(site)
	e.alone(peer(site))
	e.rejoin(func() {
		replace(site+"-meta1", site+"-meta2", site+"-store1", site+"-store2", site+"-store3", site+"-store4")
	})
}

// promoteAndSalvage gives up a history in which the clients, which go on running, took part.
func promoteAndSalvage(e *exam, site string) {
	e.stop()
	shared, sharedTrash := e.facts, e.trashed
	e.facts, e.trashed = map[string][]version{}, map[string]version{}
	e.strike(site + " is killed")
	e.Kill(site)
	e.start()
	e.alone(peer(site))
	e.strike(peer(site)+" is killed too, and given up", everywhere...)
	e.stopping.Store(true)
	e.Kill(peer(site))
	e.Start(site)
	e.stop()
	givenUp := e.facts
	e.facts, e.trashed = shared, sharedTrash
	e.insist("promote", site, "--lose", peer(site))
	e.start()
	e.alone(site)
	e.rejoin(func() { e.Start(peer(site)) })
	e.stop()
	time.Sleep(2 * grace)
	e.awaitSafety()
	e.Run("salvage", "twinfs:/salvaged")
	for path, possible := range givenUp {
		e.facts["salvaged/"+path] = possible
	}
	e.Run("node", "release", peer(site))
}

// backUpAndRestore loses all the metadata. What was left alone since the backup must be back.
func backUpAndRestore(e *exam, site string) {
	e.mu.Lock()
	before, trashed := maps.Clone(e.facts), maps.Clone(e.trashed)
	e.mu.Unlock()
	backup := filepath.Join(e.t.TempDir(), "backup")
	e.Run("backup", backup)
	e.work()
	e.stop()
	time.Sleep(2 * grace)
	maps.DeleteFunc(before, func(path string, possible []version) bool {
		return !slices.Equal(possible, e.facts[path]) || slices.Contains(possible, version{})
	})
	e.facts, e.trashed = before, trashed

	e.strike("all the metadata is lost")
	metas := []string{north + "-meta1", north + "-meta2", south + "-meta1", south + "-meta2"}
	mounts := []string{north + "-mount", north + "-mount2", south + "-mount", south + "-mount2"}
	e.Kill(slices.Concat(metas, mounts, []string{witness})...)
	e.Wipe(metas...)
	e.Run("restore", backup, site+"-meta2")
	e.rejoin(func() { e.Start(north, south, witness); e.Start(mounts...); e.start() })
	e.stop()
	e.removeLost()
	e.Run("node", "release", north)
	e.Run("node", "release", south)
}

// removeLost removes what fsck calls lost. The read-back will miss any that should not be.
func (e *exam) removeLost() {
	var report struct{ Findings []struct{ Kind, Path string } }
	output, _ := e.Try("fsck", "--json", "--limit=10000")
	e.must(json.Unmarshal([]byte(output), &report))
	for _, finding := range report.Findings {
		if finding.Kind == "lost" {
			e.Run("rm", finding.Path)
		}
	}
}
