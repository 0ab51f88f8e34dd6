package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/admin/revocations"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// A Simulator is a Cluster that can do what no lab can. Its Cut takes nodes' names as well as sites'.
type Simulator interface {
	Cluster
	// SetClock puts the time of day of some nodes or clients ahead of the true one.
	SetClock(ahead time.Duration, targets ...string) error
	// ResetConnections breaks about half of the targets' connections.
	ResetConnections(targets ...string) error
	// RestoreBackup is Rollback to any earlier moment of the run.
	RestoreBackup(target string) error
	// RemoveFolder kills a node, and deletes one folder from its disk.
	RemoveFolder(node, name string) error
	// Replace gives a node's place to a new machine, as `twinfs node replace` does. It starts nothing.
	Replace(node string) error
	// Emptied tells the judge that the grid claims to have no more need of a store's disk.
	Emptied(store string)
	// HasMilestone reports whether a store's raw disk names any membership.
	HasMilestone(store string) bool
}

// Simulated lists the faults that need a Simulator, or more time than a real grid can be given.
var Simulated = []Fault{
	{"clocks-step", aPause, clocksStep},
	{"connections-reset", aPause, connectionsReset},
	{CentreLosesPrimary, aPause, centreLosesPrimary},
	{"disk-slows", aPause, diskSlows},
	{"meta-starves", aPause, metaStarves},
	{"site-disks-hang", singleSite, siteDisksHang},
	{"sole-site-disks-hang", Outage, soleSiteDisksHang},
	{"mount-sleeps", aPause, mountSleeps},
	{"rolling-restart", aPause, rollingRestart},
	{"store-stays-away", singleSite, storeStaysAway},
	{"store-loses-index", singleSite, storeLosesIndex},
	{"store-drained", aPause, storeDrained},
	{"sole-site-drains", Outage, soleSiteDrains},
	{"sole-site-store-reboots", Allowance{SingleSite: true, Refusals: true, NoReads: true}, soleSiteStoreReboots},
	{"site-returns-briefly", Allowance{SingleSite: true, Refusals: true, NoReads: true, NoSpace: true}, siteReturnsBriefly},
	{"spare-disks-in-turn", Allowance{SingleSite: true, Refusals: true, NoReads: true}, spareDisksInTurn},
	{"node-replaced", Allowance{SingleSite: true, OldDisks: true}, nodeReplaced},
	{"long-outage", refusals, longOutage},
	{"sole-site-promoted", Anything, soleSitePromoted},
	{"disaster", Anything, disaster},
	{"chaos", Allowance{SingleSite: true, Refusals: true, NoReads: true, NoSpace: true}, chaos},
}

func (n *Injector) simulate(what string, do func(Simulator) error) {
	n.Step(what, func() error {
		if s, ok := n.cluster.(Simulator); ok {
			return do(s)
		}
		return errors.New("that needs the simulation")
	})
}

func (n *Injector) anyServer() string {
	return n.pick(n.anyMeta(), n.anyMeta(), n.anyStore(), n.anyStore(), witness)
}

func (n *Injector) everyone() []string {
	return slices.Concat([]string{n.home, n.away, witness}, names(n.killable))
}

// anyLength is as likely to be short as long.
func (n *Injector) anyLength(most time.Duration) time.Duration {
	return n.upTo(most >> n.random.IntN(6))
}

func (n *Injector) setClock(ahead time.Duration, targets ...string) {
	n.simulate(fmt.Sprint("clock ", targets, " +", ahead), func(s Simulator) error { return s.SetClock(ahead, targets...) })
}

func (n *Injector) resetConnections(target string) {
	n.simulate("reset connections of "+target, func(s Simulator) error { return s.ResetConnections(target) })
}

// clocksStep ends with a step back, so that no clock is ever before its credential's date.
func clocksStep(n *Injector) {
	for range 3 {
		n.setClock(n.anyLength(48*time.Hour)>>n.random.IntN(12), n.pick(n.anyServer(), n.pick(n.everyone()...)))
		n.linger()
	}
	n.goesOn(status.TwoSite)
	n.setClock(0, n.everyone()...)
	n.outlastLeases()
	n.noFailover()
}

func connectionsReset(n *Injector) {
	for range 5 {
		n.resetConnections(n.pick(n.anyServer(), n.pick(n.everyone()...)))
		n.linger()
	}
}

func diskSlows(n *Injector) {
	node := n.anyServer()
	n.slowDisk(n.anyLength(3*time.Second), node)
	n.wait(2*time.Second, 10*time.Second)
	n.slowDisk(0, node)
}

// siteDisksHang lasts for longer than any call may.
func siteDisksHang(n *Injector) {
	site := n.anySite()
	n.breakDisk(faultfs.Hang, site)
	n.awaitMode(status.SingleSite)
	n.during(Window{Down: site}, func() {
		n.goesOn(status.SingleSite)
		n.sleep(Patience)
	})
}

// soleSiteDisksHang leaves a lease holder that answers, but can commit nothing.
func soleSiteDisksHang(n *Injector) {
	lost := n.anySite()
	n.siteDown(lost, lab.Kill)
	n.breakDisk(faultfs.Hang, n.other(lost))
	n.sleep(Patience + 10*time.Second)
}

// mountSleeps outlasts the grace period of the files that a mount has just opened.
func mountSleeps(n *Injector) {
	n.episode.LocksLast = n.grid.Tuning.SessionTimeout * 13 / 15 // as docs/limits.md has it: 26 s of 30
	n.pauseClients(n.mount(n.anySite()))
	n.outlastGrace()
}

func rollingRestart(n *Injector) {
	for range 4 {
		node := n.anyServer()
		n.Do(lab.Stop, node)
		n.linger()
		n.Do(lab.Start, node)
		n.AwaitHealth()
	}
}

func storeStaysAway(n *Injector) {
	n.Do(n.killOrPause(), n.anyStore())
	n.wait(10*time.Second, 40*time.Second)
	n.goesOn(status.TwoSite)
}

// storeLosesIndex is an operator's mistake, at times on a disk that has rot as well.
func storeLosesIndex(n *Injector) {
	store := n.anyStore()
	if n.chance(0.5) {
		n.Step("flip bytes at "+store, func() error { return n.cluster.RotContents(n.ctx, store, n.damage) })
	}
	n.simulate("delete the index of "+store, func(s Simulator) error { return s.RemoveFolder(store, "index") })
	n.scrub(store)
}

func (n *Injector) upkeep(ctx context.Context, request *wire.Upkeep) (*wire.UpkeepReply, error) {
	reply, err := n.router.Do(ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: request}})
	return reply.GetUpkeep(), err
}

func (n *Injector) changeStore(ctx context.Context, store string, action wire.ChangeStore_Action) (*wire.UpkeepReply, error) {
	return n.upkeep(ctx, &wire.Upkeep{Op: &wire.Upkeep_ChangeStore{ChangeStore: &wire.ChangeStore{Name: store, Action: action}}})
}

func (n *Injector) drain(store string) {
	n.Step("drain "+store, func() error { _, err := n.changeStore(n.ctx, store, wire.ChangeStore_DRAIN); return err })
}

func (n *Injector) awaitDrained(store string) {
	n.Await(store+" to be drained", func() error {
		reply, err := n.changeStore(n.ctx, store, 0)
		if err == nil && reply.Stores[0].Copies > 0 {
			return fmt.Errorf("it has %d copies", reply.Stores[0].Copies)
		}
		return err
	})
}

func (n *Injector) undrain(store string) {
	n.Await("undrain "+store, func() error { _, err := n.changeStore(n.ctx, store, wire.ChangeStore_RESTORE); return err })
}

// storeDrained takes the operator at their word: once the store is empty, its disk is thrown away.
func storeDrained(n *Injector) {
	store := n.anyStore()
	n.drain(store)
	if n.chance(0.3) {
		n.linger()
		n.restart(n.primary)
	}
	n.awaitDrained(store)
	if n.chance(0.5) {
		n.Step("remove "+store, func() error { return n.removeDrained(store) })
		n.Do(lab.Wipe, store)
	}
	n.goesOn(status.TwoSite)
	n.undrain(store)
}

// removeDrained does not wait for the readers of overwritten contents, as the command would (X529):
// the other site is up, and must serve them. Any other refusal is a failure.
func (n *Injector) removeDrained(store string) error {
	_, err := n.changeStore(n.ctx, store, wire.ChangeStore_REMOVE)
	if errors.Is(err, wire.NotEmpty) {
		force := &wire.ChangeStore{Name: store, Action: wire.ChangeStore_REMOVE, Force: true}
		_, err = n.upkeep(n.ctx, &wire.Upkeep{Op: &wire.Upkeep_ChangeStore{ChangeStore: force}})
	}
	return err
}

// soleSiteDrains drains a store in an outage. What was confirmed before must still outlive one more.
func soleSiteDrains(n *Injector) {
	lost := n.anySite()
	n.siteDown(lost, lab.Kill)
	n.wait(10*time.Second, 25*time.Second)
	store := n.pick(n.nodes(config.RoleStore, n.other(lost))...)
	n.drain(store)
	n.awaitDrained(store)
	n.simulate("check that nothing needs "+store, func(s Simulator) error { s.Emptied(store); return nil })
	n.undrain(store)
	n.loseStoreWithout(lost)
}

// soleSiteStoreReboots keeps a store away for longer than any call may take, but a save that needs its copy.
func soleSiteStoreReboots(n *Injector) {
	lost := n.anySite()
	n.Do(lab.Kill, n.pick(n.nodes(config.RoleStore, n.other(lost))...))
	n.Do(lab.Kill, lost)
	n.awaitMode(status.SingleSite) // and not saves, since every worker of a small load may be in such a one
	n.sleep(Patience + 15*time.Second)
}

// siteReturnsBriefly brings a site back with no room, so that it is lost again with only a part of some files.
func siteReturnsBriefly(n *Injector) {
	lost := n.anySite()
	n.siteDown(lost, lab.Kill)
	n.wait(15*time.Second, 35*time.Second)
	n.restartWith(noRoom, n.nodes(config.RoleStore, lost)...)
	n.Do(lab.Start, lost)
	n.outlastGrace()
	n.siteDown(lost, lab.Kill)
	n.loseStoreWithout(lost)
}

// outlastGrace gives the grid time to delete the copies that it no longer wants.
func (n *Injector) outlastGrace() { n.sleep(n.grid.Tuning.Grace + 10*time.Second) }

// spareDisksInTurn stops every store that saves could use, and runs each alone on a spare disk, which is
// then taken out. Each is dead before the next starts, though not yet missed, so no save may rest on two of them.
func spareDisksInTurn(n *Injector) {
	site := n.anySite()
	stores := n.nodes(config.RoleStore, site)
	if n.chance(0.6) {
		n.siteDown(n.other(site), lab.Kill)
	} else {
		stores = slices.Concat(stores, n.nodes(config.RoleStore, n.other(site)))
		n.random.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	}
	n.Do(lab.Kill, stores...)
	for _, store := range stores {
		n.swapDisk(store)
		n.Do(lab.Start, store)
		n.wait(500*time.Millisecond, 2*time.Second)
		n.Do(lab.Kill, store)
		n.swapDisk(store)
	}
}

func (n *Injector) swapDisk(store string) {
	n.Step("disk swap "+store, func() error { return n.cluster.SwapDisk(n.ctx, store) })
}

func nodeReplaced(n *Injector) {
	node := n.anyServer()
	n.Do(lab.Action(n.pick("kill", "stop")), node)
	n.simulate("replace "+node, func(s Simulator) error { return s.Replace(node) })
	n.linger()
}

// longOutage outlasts the journal, sessions and a store's time to come back, if the seed has
// drawn those short. The clocks then say that days have passed.
func longOutage(n *Injector) {
	site := n.anySite()
	if n.chance(0.5) {
		n.isolate(site)
	} else {
		n.siteDown(site, n.killOrPause())
	}
	n.sleep(n.anyLength(12 * time.Minute))
}

// soleSitePromoted has an operator stand in for a witness that has lost its disk.
func soleSitePromoted(n *Injector) {
	lost := n.anySite()
	sole := n.other(lost)
	n.siteDown(lost, lab.Kill)
	n.Do(lab.Wipe, witness)
	n.Do(lab.Start, witness)
	n.awaitMode(status.ReadOnly)
	n.promote(sole)
	n.goesOn(status.SingleSite)
	n.Do(lab.Start, lost)
	n.goesOn(status.TwoSite)
	n.releaseOrphans()
}

func (n *Injector) promote(site string) {
	n.Step("promote "+site, func() error {
		signed, err := revocations.Signed(n.grid)
		if err != nil {
			return err
		}
		plan, err := status.PlanPromotion(n.ctx, n.grid, n.router, site, n.other(site))
		if err == nil {
			_, err = plan.Force(n.ctx, n.router, signed)
		}
		return err
	})
}

func (n *Injector) releaseOrphans() {
	for site, name := range n.grid.Sites {
		n.Await("release "+name, func() error {
			_, err := n.upkeep(n.ctx, &wire.Upkeep{Op: &wire.Upkeep_ReleaseOrphans{ReleaseOrphans: &wire.ReleaseOrphans{Site: uint32(site)}}})
			return err
		})
	}
}

// disaster destroys one site's disks, amid any trouble at the other and the witness. Nothing
// may be lost, since that site is out of service from the start until it has lost them.
func disaster(n *Injector) {
	site := n.anySite()
	other := n.other(site)
	n.Do(n.killOrPause(), site)
	steps := []func(){func() {
		if n.chance(0.25) {
			n.Do(lab.Wipe, site)
		} else {
			n.simulate("restore a backup of "+site, func(s Simulator) error { return s.RestoreBackup(site) })
		}
		n.Do(lab.Start, site)
	}}
	witnessWiped := false
	troubles := []func(){
		func() { n.Do(n.killOrPause(), other) },
		func() { n.cutOff(other) },
		func() { n.Do(lab.Wipe, witness); n.Do(lab.Start, witness); witnessWiped = true },
		func() { n.restart(n.pick(witness, other, n.pick(n.nodes(config.RoleMeta, other)...))) },
		n.anyCut,
	}
	for range 1 + n.random.IntN(4) {
		steps = append(steps, troubles[n.random.IntN(len(troubles))])
	}
	n.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, step := range steps {
		n.wait(0, 6*time.Second)
		step()
	}
	n.wait(0, 10*time.Second)
	if witnessWiped || n.emptiedStores(site) != nil {
		n.promoteIfNobodyCanVouch(other)
	}
}

// promoteIfNobodyCanVouch ends the faults, and stands in for the operator in the two cases that docs/limits.md leaves to one:
// three voters are empty, or three have restarted and a site that is in sync has lost its stores' disks.
// After anything less, the grid must recover by itself.
func (n *Injector) promoteIfNobodyCanVouch(survivor string) {
	n.endFaults()
	n.sleep(n.settle + 10*time.Second) // for each voter that can catch up to do so
	reply, _ := n.router.Ask(n.ctx, n.nodes(config.RoleMeta, survivor)[0], &wire.Request{Op: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}})
	var empty, restarted int
	for _, voter := range reply.GetStatus().GetVoters() {
		if voter.GetBlank() {
			empty++
		}
		if voter.GetRecovering() {
			restarted++
		}
	}
	if empty < 3 {
		stores := n.emptiedStores(n.other(survivor))
		if restarted < 3 || stores == nil || wire.Sites(reply.GetStatus().GetSites()) != wire.BothSites {
			return
		}
		n.awaitStatus("the status to name the empty stores", func(r *status.Report) bool {
			why := strings.Join(r.Why, " ")
			return r.Mode == status.ReadOnly && slices.ContainsFunc(stores, func(store string) bool { return strings.Contains(why, store) })
		})
	}
	n.promote(survivor)
	n.awaitMode(status.TwoSite)
	n.releaseOrphans()
}

// emptiedStores returns a site's stores whose disks know of no membership, if at least half are such.
func (n *Injector) emptiedStores(site string) []string {
	s, ok := n.cluster.(Simulator)
	if !ok {
		return nil
	}
	stores := n.nodes(config.RoleStore, site)
	if empty := slices.DeleteFunc(slices.Clone(stores), s.HasMilestone); 2*len(empty) >= len(stores) {
		return empty
	}
	return nil
}

// chaos draws a few kinds of step, and takes them in any order and at any pace. It destroys no
// disk that was in service when it began, so nothing may be lost.
func chaos(n *Injector) {
	c := &chaosRun{Injector: n}
	kinds := []func(){
		c.stopAny, c.stopAny, c.stopStore, c.cutAny, c.cutAny, c.cutNodes, c.healBriefly, c.breakAnyDisk, c.wrongDisk,
		c.worsenLink, c.operate, c.troubleClients, c.stepClock,
		func() { n.resetConnections(n.pick(n.everyone()...)) },
		func() { n.slowDisk(n.anyLength(2*time.Second), n.anyServer()) },
		func() { n.slow(n.anySlowness(), n.anyServer()) },
	}
	n.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = append(kinds[:1+n.random.IntN(5)], c.mendSome)
	pace := []time.Duration{time.Second, 4 * time.Second, 4 * time.Second, 40 * time.Second}[n.random.IntN(4)]
	for range 4 + n.random.IntN(12) {
		kinds[n.random.IntN(len(kinds))]()
		n.sleep(n.anyLength(2 * pace))
	}
	c.end()
}

type chaosRun struct {
	*Injector
	swapped []string // stores that are down, with the wrong disk in them
	drained []string
}

func (c *chaosRun) stopAny() {
	c.Do(lab.Action(c.pick("kill", "kill", "pause", "stop")), c.pick(c.anyServer(), c.anyServer(), c.anySite()))
}

func (c *chaosRun) stopStore() { c.Do(c.killOrPause(), c.anyStore()) }

func (c *chaosRun) cutAny() {
	if c.chance(0.5) {
		c.cutOff(c.anySite())
	} else {
		c.anyCut()
	}
}

func (c *chaosRun) cutNodes() {
	c.cutOneWay(c.anyServer(), c.pick(c.anyServer(), c.pick(c.everyone()...)))
}

func (c *chaosRun) healBriefly() {
	site := c.anySite()
	if c.chance(0.5) { // so that contents lag behind their records
		c.worsenLink()
	}
	for range 3 {
		c.heal()
		c.sleep(c.anyLength(4 * time.Second))
		c.cutOff(site)
		c.wait(2*time.Second, 20*time.Second)
	}
}

func (c *chaosRun) breakAnyDisk() {
	if target := c.pick(c.anyServer(), c.anyServer(), c.anySite()); c.chance(0.7) {
		c.breakDisk(c.anyDiskFault(), target)
	} else {
		c.fillDisk(c.random.Int64N(4<<20), target)
	}
}

// wrongDisk runs a store on its spare disk for a while. Only one runs so at a time, and a file
// rests only on copies whose stores ran together, so one of them is on a disk that stays.
// See journal/118-inline-bytes-wait-for-answers.md.
func (c *chaosRun) wrongDisk() {
	if store := c.anyStore(); !slices.Contains(c.swapped, store) {
		c.swapped = append(c.swapped, store)
		c.breakDisk(faultfs.None, store)
		c.swapDisk(store)
		c.Do(lab.Start, store)
		c.linger()
		c.Do(lab.Kill, store)
	}
}

func (c *chaosRun) worsenLink() {
	bad := c.link
	bad.RTT, bad.LossPercent = c.link.RTT+c.anyLength(400*time.Millisecond), float64(c.random.IntN(5))
	bad.Mbit = []float64{0, 2, 20}[c.random.IntN(3)]
	c.setLink(bad)
}

func (c *chaosRun) stepClock() {
	c.setClock(c.anyLength(48*time.Hour)>>c.random.IntN(12), c.pick(c.anyServer(), c.pick(c.everyone()...)))
}

// operate gives an order at what may be the worst of moments. It may well be refused.
func (c *chaosRun) operate() {
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	site, store := c.anySite(), c.anyStore()
	try := func(what string, do func()) { c.Step("try to "+what, func() error { do(); return nil }) }
	switch c.random.IntN(4) {
	case 0:
		try("switch over to "+site, func() { status.Switchover(ctx, c.grid, c.router, site) })
	case 1:
		try("go on with only "+site, func() { status.ForceSingleSite(ctx, c.grid, c.router, site) })
	case 2:
		try("go back to two sites", func() { status.AllowBothSites(ctx, c.grid, c.router) })
	default:
		c.drained = append(c.drained, store)
		try("drain "+store, func() { c.changeStore(ctx, store, wire.ChangeStore_DRAIN) })
	}
}

func (c *chaosRun) troubleClients() {
	if mount := c.mount(c.anySite()); c.chance(0.5) {
		c.pauseClients(mount)
		c.sleep(c.anyLength(40 * time.Second)) // any longer, and its calls would count as hung
		c.Do(lab.Resume, names(mount)...)
	} else {
		c.killClients(mount)
	}
}

func (c *chaosRun) mendSome() {
	if c.chance(0.5) {
		c.heal()
	}
	if c.chance(0.5) {
		c.Do(lab.Resume, c.everyone()...)
	}
	for _, node := range c.grid.Nodes {
		if !slices.Contains(c.swapped, node.Name) && c.chance(0.6) {
			c.err = errors.Join(c.err, c.cluster.BreakDisk(c.ctx, faultfs.None, node.Name))
			c.Do(lab.Start, node.Name)
		}
	}
}

// end undoes what Mend does not know of.
func (c *chaosRun) end() {
	for _, store := range c.swapped {
		c.swapDisk(store)
	}
	c.setClock(0, c.everyone()...)
	c.Step("end the faults", func() error { return c.undo(c.ctx) })
	c.Await("two-site mode to be asked for", func() error {
		if r := status.Collect(c.ctx, c.grid, c.router); r.Mode == status.TwoSite && r.OnlySite == "" {
			return nil
		}
		_, err := status.AllowBothSites(c.ctx, c.grid, c.router)
		return errors.Join(err, errors.New("it was not two-site"))
	})
	for _, store := range c.drained {
		c.undrain(store)
	}
}
