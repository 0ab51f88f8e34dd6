package check

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// Fault is a way to break a healthy grid that it must survive. Its steps also
// wait for what the grid must do about it.
type Fault struct {
	Name   string
	allows Allowance
	steps  func(*nemesis)
}

var (
	aPause     = Allowance{}
	singleSite = Allowance{SingleSite: true}
	refusals   = Allowance{SingleSite: true, Refusals: true}
	anOutage   = Allowance{SingleSite: true, Refusals: true, NoReads: true}
	// Anything is what is allowed when nothing is known of the faults.
	Anything = Allowance{SingleSite: true, Refusals: true, NoReads: true, NoSpace: true, OldDisks: true}
)

// Faults lists them all. A store that loses copies leaves those files at one
// site for a while, so it too allows the mark.
var Faults = []Fault{
	{"none", aPause, func(n *nemesis) { n.outlastLeases(); n.noFailover() }},
	{"store-dies", aPause, func(n *nemesis) { n.do(lab.Kill, n.anyStore()); n.goesOn(status.TwoSite) }},
	{"store-hangs", aPause, func(n *nemesis) { n.do(lab.Pause, n.anyStore()); n.goesOn(status.TwoSite) }},
	{"store-fills", aPause, storeFills},
	{"store-rots", singleSite, storeRots},
	{"store-loses-disk", singleSite, func(n *nemesis) { n.loseDisk(n.anyStore()); n.linger() }},
	{"store-disk-breaks", singleSite, storeDiskBreaks},
	{"store-disk-fills", aPause, func(n *nemesis) { store := n.anyStore(); n.fillDisk(0, store); n.goesOnWithout(store) }},
	{"store-disk-swapped", singleSite, func(n *nemesis) { n.swapAndBack(n.anyStore()) }},
	{"site-fills", Allowance{NoSpace: true}, siteFills},
	{"meta-dies", aPause, func(n *nemesis) { n.do(lab.Kill, n.anyMeta()); n.goesOn(status.TwoSite) }},
	{"meta-hangs", aPause, func(n *nemesis) { n.do(lab.Pause, n.anyMeta()); n.goesOn(status.TwoSite) }},
	{"meta-stutters", aPause, metaStutters},
	{"mount-hangs", aPause, mountHangs},
	{"mount-dies", aPause, mountDies},
	{"voter-loses-disk", Allowance{OldDisks: true}, func(n *nemesis) { n.loseDisk(n.pick(n.anyMeta(), n.anyMeta(), witness)); n.linger() }},
	{"voter-disk-breaks", aPause, func(n *nemesis) { voter := n.anyVoter(); n.breakDisk(n.anyDiskFault(), voter); n.goesOnWithout(voter) }},
	{"voter-disk-fills", aPause, voterDiskFills},
	{"voter-disk-rots", Allowance{OldDisks: true}, voterDiskRots},
	{"voter-disk-swapped", Allowance{OldDisks: true}, func(n *nemesis) { n.swapAndBack(n.anyVoter()) }},
	{"metadata-fills", Allowance{SingleSite: true, NoSpace: true}, metadataFills},
	{"site-disks-fail", singleSite, siteDisksFail},
	{"witness-then-meta", aPause, witnessThenMeta},
	{"witness-path-cut", aPause, func(n *nemesis) { n.cut(n.anySite(), witness); n.outlastLeases(); n.noFailover() }},
	{"switchover", aPause, switchover},
	{"bad-link", aPause, badLink},
	{"site-dies", singleSite, func(n *nemesis) { n.siteDown(n.anySite(), lab.Kill) }},
	{"site-hangs", singleSite, func(n *nemesis) { n.siteDown(n.anySite(), lab.Pause) }},
	{"site-loses-disks", Allowance{SingleSite: true, OldDisks: true}, siteLosesDisks},
	{"site-loses-stores", anOutage, siteLosesStores},
	{"link-cut", refusals, func(n *nemesis) { n.cut(n.home, n.away); n.split("") }},
	{"link-cut-one-way", refusals, func(n *nemesis) { from := n.anySite(); n.cutOneWay(from, n.other(from)); n.split("") }},
	{"holder-cut-off", refusals, func(n *nemesis) { n.cut(n.home, witness); n.cut(n.home, n.away); n.split(n.away) }},
	{"short-cuts", anOutage, shortCuts},
	{"long-cut", refusals, longCut},
	{"storm", anOutage, storm},
	{"disk-storm", Allowance{SingleSite: true, Refusals: true, NoReads: true, NoSpace: true}, diskStorm},
	{"link-flaps", anOutage, linkFlaps},
	{"cut-in-failover", anOutage, cutInFailover},
	{"site-and-witness", refusals, siteAndWitness},
	{"sole-site-loses-meta", refusals, soleSiteLosesMeta},
	{"sole-site-loses-store", anOutage, soleSiteLosesStore},
	{"sole-site-restarts", anOutage, soleSiteRestarts},
	{"stale-site-returns", anOutage, staleSiteReturns},
	{"old-witness", Anything, oldWitness},
	{"holder-dies-in-catch-up", anOutage, holderDiesInCatchUp},
	{"everything-dies", anOutage, func(n *nemesis) { n.do(lab.Kill, n.home, n.away, witness); n.linger() }},
}

func (n *nemesis) outlastLeases() {
	n.wait(3*time.Second, 4*time.Second)
	n.goesOn(status.TwoSite)
}

func noRoom(t *config.Tuning) { t.StoreCapacity = 1 }

func storeFills(n *nemesis) {
	store := n.anyStore()
	n.restartWith(noRoom, store)
	n.goesOn(status.TwoSite)
	n.restart(store)
}

func siteFills(n *nemesis) {
	stores := n.nodes(config.RoleStore, n.anySite())
	n.restartWith(noRoom, stores...)
	n.awaitCalls("ENOSPC", func(c *Call) bool { return c.Errno == "ENOSPC" }, n.home, n.away)
	n.awaitCalls("removals", func(c *Call) bool { return c.Op == Unmake && c.confirmed() }, n.home)
	n.restart(stores...)
}

// storeRots lets readers meet the damage, and then has a fast scrub find the rest.
func storeRots(n *nemesis) {
	store, _ := n.grid.Node(n.anyStore())
	n.step("flip bytes at "+store.Name, func() error {
		for _, folder := range []string{"packs", "blobs"} {
			filepath.WalkDir(filepath.Join(store.Data, folder), func(path string, _ fs.DirEntry, _ error) error {
				n.flipBytes(path)
				return nil
			})
		}
		return nil
	})
	n.goesOn(status.TwoSite)
	n.restartWith(func(t *config.Tuning) { t.ScrubRate, t.ScrubRest = 1<<30, 500*time.Millisecond }, store.Name)
	n.outlastLeases()
	n.awaitHealth()
	n.restart(store.Name)
}

// flipBytes ignores errors: the store may delete the file at any time. It does
// not draw on the seed, since the number of files differs from run to run.
func (n *nemesis) flipBytes(path string) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer f.Close()
	const stride = 300_007
	var b [1]byte
	for at := n.recorder.now() % stride; ; at += stride {
		if _, err := f.ReadAt(b[:], at); err != nil {
			return
		}
		f.WriteAt([]byte{^b[0]}, at)
	}
}

// metaStutters wakes a server about when the others are giving it up.
func metaStutters(n *nemesis) {
	meta := n.anyMeta()
	for range 2 {
		n.do(lab.Pause, meta)
		n.midFailover()
		n.do(lab.Resume, meta)
		n.wait(0, time.Second)
	}
}

// mountHangs outlasts a mount's leases, at times with a failover that it misses.
func mountHangs(n *nemesis) {
	mount := n.anySite() + "-mount"
	if n.err != nil || n.lab.Do(n.ctx, lab.Pause, mount) != nil {
		return // the grid has no mounts
	}
	defer n.lab.Do(context.WithoutCancel(n.ctx), lab.Resume, mount) // or its workers would never end
	if n.chance(0.5) {
		n.do(lab.Kill, n.primary)
	}
	n.wait(time.Second, 5*time.Second)
}

// mountDies kills a mount with saves in flight and locks held, at times in a failover.
func mountDies(n *nemesis) {
	site := n.anySite()
	i := slices.IndexFunc(n.fronts, func(f *Front) bool { return f.name == site+"-mount" })
	if i < 0 {
		return // the grid has no mounts
	}
	mount := n.fronts[i]
	n.episode.Killed = mount.name
	if n.chance(0.5) {
		n.do(lab.Kill, n.primary)
		n.linger()
	}
	n.do(lab.Kill, mount.name)
	n.awaitSaves(n.home, n.away)
	n.linger()
	mount.calls.Lock()
	defer mount.calls.Unlock()
	n.do(lab.Start, mount.name)
	mount.lives.Add(1)
}

// siteLosesStores leaves a site only its metadata servers, and has an operator step in.
func siteLosesStores(n *nemesis) {
	site := n.anySite()
	n.do(n.killOrPause(), n.nodes(config.RoleStore, site)...)
	n.awaitStatus("word that saves fail", func(r *status.Report) bool {
		return r.Mode == status.TwoSite && strings.HasPrefix(r.Summary, "Saves fail")
	})
	n.step("mode single-site "+n.other(site), func() error {
		_, err := status.Confine(n.ctx, n.grid, n.router, n.other(site))
		return err
	})
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
	n.step("mode two-site", func() error {
		_, err := status.Unconfine(n.ctx, n.grid, n.router)
		return err
	})
}

func witnessThenMeta(n *nemesis) {
	n.do(n.killOrPause(), witness)
	n.goesOn(status.TwoSite)
	n.do(n.killOrPause(), n.anyMeta())
	n.goesOn(status.TwoSite)
}

func switchover(n *nemesis) {
	for range 1 + n.random.IntN(3) {
		n.step("switchover "+n.away, func() error {
			_, err := status.Switchover(n.ctx, n.grid, n.router, n.away)
			return err
		})
		n.awaitHealth()
		n.wait(0, time.Second)
	}
}

func badLink(n *nemesis) {
	bad := n.link
	bad.LossPercent, bad.Mbit = 1, 100
	n.setLink(bad)
	n.outlastLeases()
	n.noFailover()
}

func (n *nemesis) siteDown(site string, how lab.Action) {
	n.do(how, site)
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

func siteLosesDisks(n *nemesis) {
	site := n.anySite()
	n.loseDisk(site)
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

// split expects one site to go on, without an error, and the other to be read-only.
func (n *nemesis) split(winner string) {
	n.during(Window{Split: true}, func() {
		r := n.awaitStatus("one site to go on", func(r *status.Report) bool {
			return r.Mode == status.SingleSite && (winner == "" || r.LeaseSite == winner)
		})
		n.episode.Spared = r.LeaseSite
		n.awaitSaves(r.LeaseSite)
		n.awaitReadOnly(n.other(r.LeaseSite))
		n.linger()
	})
}

// shortCuts heal before any client gives up. The lease holder can still be heard, so its
// changes commit at the other site, and are answered only after others have followed them.
func shortCuts(n *nemesis) {
	for range 3 {
		n.cutOneWay(n.away, n.home)
		n.cutOneWay(witness, n.home)
		n.wait(2*time.Second, 6*time.Second)
		n.mend()
	}
}

// longCut outlasts the sessions of the clients that are cut off, and their locks.
func longCut(n *nemesis) {
	n.cut(n.home, n.away)
	n.split("")
	n.wait(n.grid.Tuning.SessionTimeout-8*time.Second, n.grid.Tuning.SessionTimeout)
}

// storm piles faults on one another. It destroys no disk, so nothing may be lost.
func storm(n *nemesis) {
	for range 10 + n.random.IntN(10) {
		target := n.pick(n.anyMeta(), n.anyMeta(), n.anyStore(), n.anySite(), witness)
		switch dice := n.random.IntN(10); {
		case dice < 3:
			n.do(n.killOrPause(), target)
		case dice < 5:
			n.restart(target)
		case dice < 7:
			n.anyCut()
		case dice < 8:
			n.heal()
		default:
			n.do(lab.Resume, n.home, n.away, witness)
			n.do(lab.Start, n.home, n.away, witness)
		}
		n.linger()
	}
}

func (n *nemesis) anyCut() {
	from, to := n.home, n.away
	if n.chance(0.3) {
		from, to = n.anySite(), witness
	}
	switch n.random.IntN(4) {
	case 0:
		n.cutOneWay(from, to)
	case 1:
		n.cutOneWay(to, from)
	default:
		n.cut(from, to)
	}
}

func linkFlaps(n *nemesis) {
	for range 3 + n.random.IntN(4) {
		n.anyCut()
		if n.chance(0.3) {
			n.anyCut()
		}
		n.wait(200*time.Millisecond, 2500*time.Millisecond)
		n.heal()
		n.wait(0, time.Second)
	}
}

func cutInFailover(n *nemesis) {
	n.do(n.killOrPause(), n.primary)
	n.midFailover()
	n.anyCut()
	n.wait(0, 4*time.Second)
	if n.chance(0.5) {
		n.do(lab.Resume, n.primary)
		n.do(lab.Start, n.primary)
		n.linger()
	}
}

func siteAndWitness(n *nemesis) {
	site := n.anySite()
	n.do(lab.Kill, site, witness)
	n.during(Window{ReadOnly: true}, func() {
		n.awaitReadOnly(n.home, n.away)
		n.restart(n.nodes(config.RoleMeta, n.other(site))...)
		n.awaitReadOnly(n.home, n.away)
	})
}

func soleSiteLosesMeta(n *nemesis) {
	site := n.anySite()
	n.siteDown(site, lab.Kill)
	meta := n.pick(n.nodes(config.RoleMeta, n.other(site))...)
	n.do(lab.Wipe, meta)
	n.during(Window{ReadOnly: true}, func() { n.awaitReadOnly(n.home, n.away) })
	n.do(lab.Start, meta)
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

// soleSiteLosesStore wipes a store while the other site is down. Older files may
// be out of reach meanwhile, but none may be lost: single-site saves have two copies.
func soleSiteLosesStore(n *nemesis) {
	site := n.anySite()
	n.siteDown(site, lab.Kill)
	n.do(lab.Wipe, n.pick(n.nodes(config.RoleStore, n.other(site))...))
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

func soleSiteRestarts(n *nemesis) {
	site := n.anySite()
	n.siteDown(site, lab.Kill)
	sole := n.other(site)
	n.during(Window{Down: site}, func() {
		for _, node := range append(n.nodes(config.RoleMeta, sole), witness, n.pick(n.nodes(config.RoleStore, sole)...)) {
			n.restart(node)
			n.awaitMode(status.SingleSite)
			n.awaitSaves(n.home, n.away)
		}
	})
}

func staleSiteReturns(n *nemesis) {
	stale := n.anySite()
	n.siteDown(stale, lab.Kill)
	n.do(lab.Kill, n.other(stale))
	n.during(Window{ReadOnly: true}, func() {
		n.do(lab.Start, stale)
		n.awaitReadOnly(n.home, n.away)
	})
}

// oldWitness makes a majority of a site and a witness that missed a failover.
func oldWitness(n *nemesis) {
	n.saveDisk(witness)
	n.siteDown(n.home, lab.Kill)
	n.do(lab.Kill, n.away)
	n.rollBack(witness)
	n.during(Window{ReadOnly: true}, func() {
		n.do(lab.Start, n.home, witness)
		n.awaitReadOnly(n.home, n.away)
	})
}

// holderDiesInCatchUp narrows the link, so that copies are still owed when the
// site that has them dies.
func holderDiesInCatchUp(n *nemesis) {
	returning := n.anySite()
	n.siteDown(returning, lab.Kill)
	narrow := n.link
	narrow.Mbit = 100
	n.setLink(narrow)
	n.do(lab.Start, returning)
	n.awaitMode(status.TwoSite)
	n.wait(0, 300*time.Millisecond)
	n.do(lab.Kill, n.other(returning))
	n.awaitStatus("the lease to move", func(r *status.Report) bool { return r.LeaseSite == returning })
	n.awaitSaves(n.home, n.away)
	n.linger()
}
