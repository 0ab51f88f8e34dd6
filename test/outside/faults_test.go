package outside

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

var (
	stretch  = flag.Int64("changes", 2000, "how many changes to wait for between the steps of a fault")
	eachSite = flag.Bool("each-site", false, "strike each site with each fault, and not the two in turn")
	wide     = flag.Bool("wide", false, "add mappings, the page cache, quotas and the trash to each fault's load")
)

var everywhere = []string{north, south}

func peer(site string) string { return map[string]string{north: south, south: north}[site] }

// TestThePromisesHoldForEveryKindOfClient strikes a site in mid-burst. Afterwards that
// site must have, alone, all that was confirmed. Each grid is busy, so they take turns.
func TestThePromisesHoldForEveryKindOfClient(t *testing.T) {
	gridtest.Long(t)
	for i, fault := range []struct {
		name    string
		inflict func(e *exam, site string)
	}{
		{"site-is-lost", siteIsLost},
		{"all-die-and-one-site-returns", allDie},
		{"site-is-rolled-back", siteIsRolledBack},
		{"site-is-cut-off", siteIsCutOff},
		{"link-is-cut-one-way", linkIsCutOneWay},
		{"stale-site-returns", staleSiteReturns},
		{"site-hangs", siteHangs},
		{"nodes-fail", nodesFail},
		{"clients-fail", clientsFail},
	} {
		for j, site := range everywhere {
			if i%2 != j && !*eachSite {
				continue
			}
			t.Run(fault.name+"/"+site, func(t *testing.T) {
				e := newExam(t)
				if *wide {
					e.widen()
				}
				e.start()
				e.work()
				fault.inflict(e, site)
				e.stop()
				e.awaitSafety()
				e.restoreTrash()
				e.Kill(peer(site), witness)
				e.readBack(site)
			})
		}
	}
}

// work waits for some more changes to be confirmed.
func (e *exam) work() {
	e.t.Helper()
	goal := e.changes.Load() + *stretch
	gridtest.Eventually(e.t, "changes to be confirmed", func() error {
		if short := goal - e.changes.Load(); short > 0 {
			return fmt.Errorf("%d more are needed", short)
		}
		return nil
	})
}

// awaitSafety waits for what a script would: two sites, and no single-site files.
func (e *exam) awaitSafety() {
	e.t.Helper()
	gridtest.Eventually(e.t, "every file to be at both sites", func() error {
		if s := e.status(); s.Mode != "two-site" || s.SingleSiteFiles > 0 {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
}

// strike begins a fault, in which only the excused may give errors.
func (e *exam) strike(name string, excused ...string) {
	e.faults++
	e.enter(&spell{name: name, excused: excused})
}

// alone waits until a site holds the lease alone, and checks how it marks its saves.
func (e *exam) alone(site string, cutOff ...string) {
	e.t.Helper()
	gridtest.Eventually(e.t, site+" to go on alone", func() error {
		if s := e.status("--site", site); s.Mode != "single-site" || s.LeaseSite != site {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
	e.enter(&spell{name: site + " is alone", mark: site, excused: cutOff, refusing: cutOff})
	e.work()
	if s := e.status("--site", site); s.SingleSiteFiles == 0 {
		e.violation("the status counts no single-site files: %+v", s)
	}
}

// rejoin mends a fault, and works on until the grid is two-site again.
func (e *exam) rejoin(mend func(), excused ...string) {
	e.t.Helper()
	e.enter(&spell{name: "mending", excused: excused})
	mend()
	gridtest.Eventually(e.t, "two sites", func() error {
		if s := e.status(); s.Mode != "two-site" {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
	e.work()
}

// flood replaces the load with nothing but new files, as fast as they will go.
func (e *exam) flood() {
	e.stop()
	e.tell(burst, burst, burst)
	e.work()
	began, before := time.Now(), e.changes.Load()
	e.work()
	e.t.Logf("%.0f files a second", float64(e.changes.Load()-before)/time.Since(began).Seconds())
}

func siteIsLost(e *exam, site string) {
	e.flood()
	e.strike(site + " is killed and wiped")
	e.Kill(site)
	e.Wipe(site)
	e.alone(peer(site))
	e.stop()
	e.readBack(peer(site))
	e.start()
	e.rejoin(func() { e.Start(site) })
}

func allDie(e *exam, site string) {
	clients := func(site string) []string { return []string{site + "-mount", site + "-mount2", site + "-gateway"} }
	e.flood()
	e.strike("every process is killed", everywhere...)
	e.stopping.Store(true)
	e.Kill(append(append(clients(north), clients(south)...), north, south, witness)...)
	e.stop()
	e.Start(site)
	e.Start(clients(site)...)
	e.readBack(site)
	e.Start(peer(site), witness)
	e.Start(clients(peer(site))...)
}

func siteIsRolledBack(e *exam, site string) {
	e.strike(site + " is killed and backed up")
	e.Kill(site)
	disks, err := filepath.Glob(e.Disk(site + "-*"))
	backup := e.t.TempDir()
	for _, disk := range disks {
		err = errors.Join(err, os.CopyFS(filepath.Join(backup, filepath.Base(disk)), os.DirFS(disk)))
	}
	e.alone(peer(site))
	e.rejoin(func() { e.Start(site) })
	e.stop()
	e.awaitSafety()
	e.enter(&spell{name: "calm again", mark: bothSites})
	e.start()
	e.work()

	e.strike(site + " is put back from the backup")
	e.Kill(site)
	for _, disk := range disks {
		err = errors.Join(err, os.RemoveAll(disk), os.Rename(filepath.Join(backup, filepath.Base(disk)), disk))
	}
	if err != nil {
		e.t.Fatal(err)
	}
	e.rejoin(func() { e.Start(site) })
}

func siteIsCutOff(e *exam, site string) {
	e.strike(site+" is cut off", site)
	e.Cut(site, peer(site))
	e.Cut(site, witness)
	e.alone(peer(site), site)
	e.rejoin(e.Heal, site)
}

func linkIsCutOneWay(e *exam, site string) {
	e.strike(site+" is not heard", everywhere...)
	e.Run("lab", "cut", site, peer(site), "--one-way")
	var holder string
	gridtest.Eventually(e.t, "one site to go on", func() error {
		for _, holder = range everywhere {
			if s := e.status("--site", holder); s.Mode == "single-site" && s.LeaseSite == holder {
				return nil
			}
		}
		return errors.New("neither says that it does")
	})
	e.alone(holder, peer(holder))
	e.rejoin(e.Heal, peer(holder))
}

// staleSiteReturns gives a site that has missed saves the witness, and so a majority.
func staleSiteReturns(e *exam, site string) {
	e.strike(site + " is killed")
	e.Kill(site)
	e.alone(peer(site))
	e.strike(peer(site)+" is killed too", everywhere...)
	e.Kill(peer(site))
	e.Start(site)
	e.enter(&spell{name: "only the stale site is up", excused: everywhere, refusing: everywhere})
	gridtest.Eventually(e.t, "a refusal", func() error {
		if err := os.Mkdir(e.Mount(site)+"/refused", 0o755); !errors.Is(err, syscall.EROFS) {
			return fmt.Errorf("mkdir gave %v", err)
		}
		return nil
	})
	e.rejoin(func() { e.Start(peer(site)) }, everywhere...)
}

func siteHangs(e *exam, site string) {
	e.strike(site + " hangs")
	e.Pause(site)
	e.alone(peer(site))
	e.rejoin(func() { e.Resume(site) })
}

func nodesFail(e *exam, site string) {
	for _, node := range []string{site + "-meta1", site + "-store1", witness} {
		e.faults++
		e.enter(&spell{name: node + " is wiped", mark: bothSites})
		e.Wipe(node)
		e.work()
		e.Start(node)
	}
}

// clientsFail strikes clients that hold leases and have answered creates by themselves.
func clientsFail(e *exam, site string) {
	mount, gateway := site+"-mount", site+"-gateway"
	e.strike(mount+" hangs", mount)
	e.Pause(mount)
	time.Sleep(3 * time.Second) // longer than its leases
	e.Resume(mount)
	e.work()

	e.strike(mount+" and "+gateway+" are killed", mount, gateway)
	e.stopping.Store(true)
	e.Kill(mount, gateway)
	e.stop()
	e.Start(mount, gateway)
	e.enter(&spell{name: "calm again", mark: bothSites})
	e.start()
	e.work()
}
