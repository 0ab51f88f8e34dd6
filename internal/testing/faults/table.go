package faults

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

var (
	aPause     = Allowance{}
	singleSite = Allowance{SingleSite: true}
	refusals   = Allowance{SingleSite: true, Refusals: true}
	// Outage is what is allowed when no server may be in reach, but no disk is lost.
	Outage = Allowance{SingleSite: true, Refusals: true, NoReads: true}
	// Anything is what is allowed when nothing is known of the faults.
	Anything = Allowance{SingleSite: true, Refusals: true, NoReads: true, NoSpace: true, OldDisks: true}
)

// Table lists every fault. A store that loses copies leaves those files at one
// site for a while, so it too allows the mark.
var Table = []Fault{
	{"none", aPause, func(n *Injector) { n.outlastLeases(); n.noFailover() }},
	{"store-dies", aPause, func(n *Injector) { n.Do(lab.Kill, n.anyStore()); n.goesOn(status.TwoSite) }},
	{"store-hangs", aPause, func(n *Injector) { n.Do(lab.Pause, n.anyStore()); n.goesOn(status.TwoSite) }},
	{"store-fills", aPause, storeFills},
	{"store-rots", singleSite, storeRots},
	{"store-loses-disk", singleSite, func(n *Injector) { n.loseDisk(n.anyStore()); n.linger() }},
	{"store-disk-breaks", singleSite, storeDiskBreaks},
	{"store-disk-fills", aPause, func(n *Injector) { store := n.anyStore(); n.fillDisk(0, store); n.goesOnWithout(store) }},
	{"store-disk-swapped", singleSite, func(n *Injector) { n.swapAndBack(n.anyStore()) }},
	{"stores-slow", aPause, storesSlow},
	{"site-fills", Allowance{NoSpace: true}, siteFills},
	{"meta-dies", aPause, func(n *Injector) { n.Do(lab.Kill, n.anyMeta()); n.goesOn(status.TwoSite) }},
	{"meta-hangs", aPause, func(n *Injector) { n.Do(lab.Pause, n.anyMeta()); n.goesOn(status.TwoSite) }},
	{"meta-stutters", aPause, metaStutters},
	{"meta-limps", aPause, metaLimps},
	{"meta-slows", aPause, metaSlows},
	{"mount-hangs", aPause, mountHangs},
	{"mount-dies", aPause, mountDies},
	{"clients-die", aPause, clientsDie},
	{"nodes-wiped", Allowance{SingleSite: true, OldDisks: true}, nodesAreWiped},
	{"voter-loses-disk", Allowance{OldDisks: true}, func(n *Injector) { n.loseDisk(n.pick(n.anyMeta(), n.anyMeta(), witness)); n.linger() }},
	{"voter-disk-breaks", aPause, func(n *Injector) { voter := n.anyVoter(); n.breakDisk(n.anyDiskFault(), voter); n.goesOnWithout(voter) }},
	{"voter-disk-fills", aPause, voterDiskFills},
	{"voter-disk-rots", Allowance{OldDisks: true}, voterDiskRots},
	{"voter-disk-swapped", Allowance{OldDisks: true}, func(n *Injector) { n.swapAndBack(n.anyVoter()) }},
	{"metadata-fills", Allowance{SingleSite: true, NoSpace: true}, metadataFills},
	{"site-disks-fail", singleSite, siteDisksFail},
	{"witness-dies", aPause, func(n *Injector) { n.Do(lab.Kill, witness); n.goesOn(status.TwoSite) }},
	{"witness-then-meta", aPause, witnessThenMeta},
	{"witness-path-cut", aPause, func(n *Injector) { n.cut(n.anySite(), witness); n.outlastLeases(); n.noFailover() }},
	{"switchover", aPause, switchover},
	{"bad-link", aPause, badLink},
	{"site-dies", singleSite, func(n *Injector) { n.siteDown(n.anySite(), lab.Kill) }},
	{"site-hangs", singleSite, func(n *Injector) { n.siteDown(n.anySite(), lab.Pause) }},
	{"site-loses-disks", Allowance{SingleSite: true, OldDisks: true}, siteLosesDisks},
	{"site-wiped", Allowance{SingleSite: true, OldDisks: true}, siteIsWiped},
	{"site-rolls-back", Allowance{SingleSite: true, OldDisks: true}, siteRollsBack},
	{"site-stores-die", singleSite, func(n *Injector) { n.storeless(func(stores ...string) { n.Do(n.killOrPause(), stores...) }) }},
	{"site-store-disks-hang", singleSite, func(n *Injector) { n.storeless(func(stores ...string) { n.breakDisk(faultfs.Hang, stores...) }) }},
	{"site-loses-stores", Outage, siteLosesStores},
	{"link-cut", refusals, func(n *Injector) { n.cut(n.home, n.away); n.split("") }},
	{"link-cut-one-way", refusals, func(n *Injector) { from := n.anySite(); n.cutOneWay(from, n.other(from)); n.split("") }},
	{"holder-cut-off", refusals, func(n *Injector) { n.isolate(n.home) }},
	{"site-cut-off", refusals, func(n *Injector) { n.isolate(n.anySite()) }},
	{"short-cuts", Outage, shortCuts},
	{"long-cut", refusals, longCut},
	{"storm", Outage, storm},
	{"disk-storm", Allowance{SingleSite: true, Refusals: true, NoReads: true, NoSpace: true}, diskStorm},
	{"link-flaps", Outage, linkFlaps},
	{"cut-in-failover", Outage, cutInFailover},
	{"site-and-witness", refusals, siteAndWitness},
	{"sole-site-loses-meta", refusals, soleSiteLosesMeta},
	{"sole-site-loses-store", Outage, soleSiteLosesStore},
	{"sole-site-restarts", Outage, soleSiteRestarts},
	{"stale-site-returns", singleSite, staleSiteReturns},
	{"old-witness", Anything, oldWitness},
	{"holder-dies-in-catch-up", Outage, holderDiesInCatchUp},
	{"everything-dies", Outage, func(n *Injector) { n.Do(lab.Kill, n.home, n.away, witness); n.linger() }},
	{"one-site-returns", Outage, oneSiteReturns},
	{CentrePathCut, aPause, centrePathCut},

	// These end after a set time, whatever the grid and its clients have done by then.
	{"timed-cut-off", Outage, timed((*Injector).cutOff)},
	{"timed-link-cut", Outage, timed(func(n *Injector, site string) { n.cut(site, n.other(site)) })},
	{"timed-one-way-cut", Outage, timed(func(n *Injector, site string) { n.cutOneWay(site, n.other(site)) })},
	{"timed-deaf-site", Outage, timed(func(n *Injector, site string) { n.cutOneWay(n.other(site), site); n.cutOneWay(witness, site) })},
	{"timed-all-cut", Outage, timed(func(n *Injector, site string) { n.cutOff(site); n.cut(n.other(site), witness) })},
	{"timed-flapping", Outage, cutOffFlaps},
	{"timed-site-hangs", Outage, timed(func(n *Injector, site string) { n.Do(lab.Pause, site) })},
	{"timed-site-and-witness-hang", Outage, timed(func(n *Injector, site string) { n.Do(lab.Pause, site, witness) })},
	{"timed-site-and-witness-die", Outage, timed(func(n *Injector, site string) { n.Do(lab.Kill, site, witness) })},
	{"timed-all-hang", Outage, timed(func(n *Injector, _ string) { n.Do(lab.Pause, n.home, n.away, witness) })},
	{"timed-all-die", Outage, timed(func(n *Injector, _ string) { n.Do(lab.Kill, n.home, n.away, witness) })},
	{"timed-stores-hang", Outage, timed(func(n *Injector, site string) { n.Do(lab.Pause, n.nodes(config.RoleStore, site)...) })},
	{"timed-clients-hang", Outage, timed((*Injector).pauseSitesClients)},
	{"timed-clients-hang-in-cut", Outage, timedInCut((*Injector).pauseSitesClients)},
	{"timed-clients-die-in-cut", Outage, timedInCut(func(n *Injector, site string) { n.killClients(n.mountAndGateway(site)) })},
	{"timed-failover-in-cut", Outage, timedInCut(func(n *Injector, site string) {
		n.Do(lab.Kill, n.pick(n.nodes(config.RoleMeta, n.other(site))...))
	})},

	{RelayFails, aPause, relayFails},
}

func (n *Injector) outlastLeases() {
	n.wait(3*time.Second, 4*time.Second)
	n.goesOn(status.TwoSite)
}

func noRoom(t *config.Tuning) { t.StoreCapacity = 1 }

func storeFills(n *Injector) {
	store := n.anyStore()
	n.restartWith(noRoom, store)
	n.goesOn(status.TwoSite)
	n.restart(store)
}

func siteFills(n *Injector) {
	stores := n.nodes(config.RoleStore, n.anySite())
	var remove func() error
	n.Step("make things to remove", func() (err error) {
		remover, ok := n.workload.(Remover)
		if !ok {
			return errors.New("this workload cannot")
		}
		remove, err = remover.PrepareRemovals()
		return err
	})
	n.restartWith(noRoom, stores...)
	n.awaitCalls(NoSpace, n.home, n.away)
	n.Step("remove them", func() error {
		began := time.Now()
		err := remove()
		if took := time.Since(began); err == nil && took > Patience {
			return fmt.Errorf("that took %v", took)
		}
		return err
	})
	n.restart(stores...)
}

// storeRots lets readers meet the damage, and then has a fast scrub find the rest.
func storeRots(n *Injector) {
	store := n.anyStore()
	n.Step("flip bytes at "+store, func() error { return n.cluster.RotContents(n.ctx, store, n.damage) })
	n.goesOn(status.TwoSite)
	n.scrub(store)
}

// scrub restarts a store with a fast scrub, and waits for what that finds to be mended.
func (n *Injector) scrub(store string) {
	began := n.workload.Now()
	n.restartWith(func(t *config.Tuning) { t.ScrubRate, t.ScrubRest = 1<<30, 500*time.Millisecond }, store)
	// Rot that is yet to be found leaves status healthy, and the next fault might take the only good copy.
	const slack = 2 * time.Second // the age is rounded down, and was reported a moment ago
	n.awaitStatus("a whole pass of the scrub", func(r *status.Report) bool {
		return slices.ContainsFunc(r.Nodes, func(s status.Node) bool {
			return s.Name == store && s.State == status.Up && s.ScrubAgeSeconds != nil &&
				time.Duration(*s.ScrubAgeSeconds)*time.Second+slack < time.Duration(n.workload.Now()-began)
		})
	})
	n.outlastLeases()
	n.AwaitHealth()
	n.restart(store)
}

// metaStutters wakes a server about when the others are giving it up.
func metaStutters(n *Injector) {
	meta := n.anyMeta()
	for range 2 {
		n.Do(lab.Pause, meta)
		n.midFailover()
		n.Do(lab.Resume, meta)
		n.wait(0, time.Second)
	}
}

// metaLimps stops a server for nine tenths of each second, which is never for a whole lease.
func metaLimps(n *Injector) {
	const leftOutWithin, watched = 15, 3 // seconds
	meta := n.anyMeta()
	for second := range leftOutWithin + watched {
		began := time.Now()
		n.Do(lab.Stall, meta)
		n.sleep(time.Second - time.Since(began))
		if second+1 >= leftOutWithin {
			n.Step("see that "+meta+" is left out", func() error {
				r := status.Collect(n.ctx, n.grid, n.router)
				if r.Mode != status.TwoSite || !slices.ContainsFunc(r.Nodes, func(s status.Node) bool { return s.Name == meta && s.State == status.Slow }) {
					return fmt.Errorf("the grid is %s, with the nodes %+v", r.Mode, r.Nodes)
				}
				return nil
			})
		}
	}
	n.goesOn(status.TwoSite)
	n.restart(meta) // or a server that has limped before would stay out for minutes
}

// storeless strikes all of a site's stores. Saves must wait, with no error, until the site is dropped.
func (n *Injector) storeless(strike func(stores ...string)) {
	const droppedWithin = 45 * time.Second
	site := n.anySite()
	strike(n.nodes(config.RoleStore, site)...)
	began := time.Now()
	if n.awaitMode(status.SingleSite); n.err == nil && time.Since(began) > droppedWithin {
		n.workload.Failed(fmt.Sprintf("%s was dropped only after %v", site, time.Since(began)))
	}
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

// siteLosesStores leaves a site only its metadata servers, and has an operator step in.
func siteLosesStores(n *Injector) {
	site := n.anySite()
	n.Do(n.killOrPause(), n.nodes(config.RoleStore, site)...)
	n.awaitStatus("word that saves fail", func(r *status.Report) bool {
		return r.Mode == status.TwoSite && strings.HasPrefix(r.Summary, "Saves fail")
	})
	n.Step("mode single-site "+n.other(site), func() error {
		_, err := status.ForceSingleSite(n.ctx, n.grid, n.router, n.other(site))
		return err
	})
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
	n.Step("mode two-site", func() error {
		_, err := status.AllowBothSites(n.ctx, n.grid, n.router)
		return err
	})
}

func witnessThenMeta(n *Injector) {
	n.Do(n.killOrPause(), witness)
	n.goesOn(status.TwoSite)
	n.Do(n.killOrPause(), n.anyMeta())
	n.goesOn(status.TwoSite)
}

func switchover(n *Injector) {
	for range cmp.Or(n.strike.Rounds, 1+n.random.IntN(3)) {
		n.Step("switchover "+n.away, func() error {
			_, err := status.Switchover(n.ctx, n.grid, n.router, n.away)
			return err
		})
		n.AwaitHealth()
		n.wait(0, time.Second)
	}
	n.hold(Window{})
}

func badLink(n *Injector) {
	bad := n.link
	bad.LossPercent, bad.Mbit = 1, 100
	n.setLink(bad)
	n.outlastLeases()
	n.noFailover()
}

func (n *Injector) siteDown(site string, how lab.Action) {
	n.Do(how, site)
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

func siteLosesDisks(n *Injector) {
	site := n.anySite()
	n.loseDisk(site)
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

// isolate cuts a site off from everything.
func (n *Injector) isolate(site string) {
	n.spare(n.other(site))
	n.cut(site, witness)
	n.cut(site, n.other(site))
	n.split(n.other(site))
}

// split expects one site to go on, without an error, and the other to be read-only.
func (n *Injector) split(winner string) {
	n.during(Window{Split: true}, func() {
		r := n.awaitStatus("one site to go on", func(r *status.Report) bool {
			return r.Mode == status.SingleSite && (winner == "" || r.LeaseSite == winner)
		})
		n.spare(r.LeaseSite)
		n.awaitSaves(r.LeaseSite)
		n.awaitReadOnly(n.other(r.LeaseSite))
		n.linger()
	})
}

// shortCuts heal before any client gives up. The lease holder can still be heard, so its
// changes commit at the other site, and are answered only after others have followed them.
func shortCuts(n *Injector) {
	for range 3 {
		n.cutOneWay(n.away, n.home)
		n.cutOneWay(witness, n.home)
		n.wait(2*time.Second, 6*time.Second)
		n.Mend()
	}
}

// longCut outlasts the sessions of the clients that are cut off, and their locks.
func longCut(n *Injector) {
	n.cut(n.home, n.away)
	n.split("")
	n.wait(n.grid.Tuning.SessionTimeout-8*time.Second, n.grid.Tuning.SessionTimeout)
}

// storm piles faults on one another. It destroys no disk, so nothing may be lost.
func storm(n *Injector) {
	for range 10 + n.random.IntN(10) {
		target := n.pick(n.anyMeta(), n.anyMeta(), n.anyStore(), n.anySite(), witness)
		switch dice := n.random.IntN(10); {
		case dice < 3:
			n.Do(n.killOrPause(), target)
		case dice < 5:
			n.restart(target)
		case dice < 7:
			n.anyCut()
		case dice < 8:
			n.heal()
		default:
			n.Do(lab.Resume, n.home, n.away, witness)
			n.Do(lab.Start, n.home, n.away, witness)
		}
		n.linger()
	}
}

func (n *Injector) anyCut() {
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

func linkFlaps(n *Injector) {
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

func cutInFailover(n *Injector) {
	n.Do(n.killOrPause(), n.primary)
	n.midFailover()
	n.anyCut()
	n.wait(0, 4*time.Second)
	if n.chance(0.5) {
		n.Do(lab.Resume, n.primary)
		n.Do(lab.Start, n.primary)
		n.linger()
	}
}

func siteAndWitness(n *Injector) {
	site := n.anySite()
	n.Do(lab.Kill, site, witness)
	n.during(Window{ReadOnly: true}, func() {
		n.awaitReadOnly(n.home, n.away)
		n.restart(n.nodes(config.RoleMeta, n.other(site))...)
		n.awaitReadOnly(n.home, n.away)
	})
}

func soleSiteLosesMeta(n *Injector) {
	site := n.anySite()
	n.siteDown(site, lab.Kill)
	meta := n.pick(n.nodes(config.RoleMeta, n.other(site))...)
	n.Do(lab.Wipe, meta)
	n.during(Window{ReadOnly: true}, func() { n.awaitReadOnly(n.home, n.away) })
	n.Do(lab.Start, meta)
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

// soleSiteLosesStore wipes a store while the other site is down. Older files may
// be out of reach meanwhile, but none may be lost: single-site saves have two copies.
func soleSiteLosesStore(n *Injector) {
	site := n.anySite()
	n.siteDown(site, lab.Kill)
	n.loseStoreWithout(site)
}

// loseStoreWithout wipes a store of the site that is left.
func (n *Injector) loseStoreWithout(site string) {
	n.Do(lab.Wipe, n.pick(n.nodes(config.RoleStore, n.other(site))...))
	n.during(Window{Down: site}, func() { n.goesOn(status.SingleSite) })
}

func soleSiteRestarts(n *Injector) {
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

func staleSiteReturns(n *Injector) {
	stale := n.anySite()
	n.siteDown(stale, lab.Kill)
	n.allow(Outage)
	n.Do(lab.Kill, n.other(stale))
	n.during(Window{ReadOnly: true}, func() {
		n.Do(lab.Start, stale)
		n.awaitReadOnly(n.home, n.away)
	})
}

// oldWitness makes a majority of a site and a witness that missed a failover.
func oldWitness(n *Injector) {
	n.saveDisk(witness)
	n.siteDown(n.home, lab.Kill)
	n.Do(lab.Kill, n.away)
	n.rollBack(witness)
	n.during(Window{ReadOnly: true}, func() {
		n.Do(lab.Start, n.home, witness)
		n.awaitReadOnly(n.home, n.away)
	})
}

// holderDiesInCatchUp narrows the link, so that copies are still owed when the
// site that has them dies.
func holderDiesInCatchUp(n *Injector) {
	returning := n.anySite()
	n.siteDown(returning, lab.Kill)
	narrow := n.link
	narrow.Mbit = 100
	n.setLink(narrow)
	n.Do(lab.Start, returning)
	n.awaitMode(status.TwoSite)
	n.wait(0, 300*time.Millisecond)
	n.Do(lab.Kill, n.other(returning))
	n.awaitStatus("the lease to move", func(r *status.Report) bool { return r.LeaseSite == returning })
	n.awaitSaves(n.home, n.away)
	n.linger()
}
