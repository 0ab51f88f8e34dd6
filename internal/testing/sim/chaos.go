package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The sets of machines that faults are drawn from.
var (
	Northgate = membership.AtSite(0)
	Southmere = membership.AtSite(1)
	Witness   = membership.Set(0).With(W)

	all       = []membership.ID{N1, N2, S1, S2, W}
	allStores = []int{0, 1, 2, 3, 4, 5}
)

// Chaos runs one seed: a series of random faults, then calm, in which the grid must
// become healthy, confirm saves again and repair everything by itself. It returns
// the run's digest.
func Chaos(seed uint64, trace io.Writer) (digest uint64, err error) {
	return runChaos(seed, trace, nil)
}

// runChaos calls extra, if there is one, beside each fault.
func runChaos(seed uint64, trace io.Writer, extra func(*chaos)) (digest uint64, err error) {
	w := New(seed, trace)
	if w.chance(0.7) {
		w.Weather = Weather{Loss: 0.1 * w.random.Float64(), Repeat: 0.02, Straggle: 0.02 * w.random.Float64(), SlowSync: 0.01}
	}
	c := &chaos{World: w}
	operator := rand.New(rand.NewPCG(seed, 1))
	w.Backup(all...)
	w.Run(w.between(0, 2*time.Second))
	for range 4 + w.random.IntN(24) {
		c.fault()
		if extra != nil {
			extra(c)
		}
		if w.chance(0.6) {
			c.storeFault()
		}
		if operator.IntN(12) == 0 {
			w.ForceSingleSite(wire.Sites(operator.IntN(3)))
		}
		// Some faults strike in the middle of an election, and others after it.
		pauses := []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second, 4 * time.Second}
		if w.chance(0.2) {
			version := w.Membership().GetVersion()
			w.Until(3*time.Second, func() bool { return w.Membership().GetVersion() != version })
			pauses = pauses[:1]
		}
		w.Run(w.between(0, pauses[w.random.IntN(len(pauses))]))
	}

	w.Weather, w.Withheld = Weather{}, [W]float64{}
	w.Audit()
	c.mend()
	for _, n := range w.nodes {
		n.disk.full, n.disk.suspect = false, false
	}
	if !w.Until(30*time.Second, c.twoSiteAndHealthy) {
		w.referee.failf("the grid did not recover:%s", w.describe())
	}
	before := [2]uint64{w.Saves(0), w.Saves(1)}
	if !w.Until(10*time.Second, func() bool { return w.Saves(0) > before[0]+4 && w.Saves(1) > before[1]+4 }) {
		w.referee.failf("saves did not resume:%s", w.describe())
	}
	calm := w.now
	unread := func(n *node) bool { return n.lastCurrentRead < calm }
	if !w.Until(10*time.Second, func() bool { return !slices.ContainsFunc(w.nodes[:W], unread) }) {
		w.referee.failf("a server gives no current answers:%s", w.describe())
	}
	w.Quiesce()
	return w.Digest(), w.Err()
}

type chaos struct {
	*World
	// impaired has the voters that have lost their disks and not caught up since.
	// The grid survives that for any one voter, or for a site while it is two-site.
	impaired membership.Set
	asked    int // for both sites
	askAgain time.Duration
}

func (c *chaos) fault() {
	one := all[c.random.IntN(len(all))]
	if primary, ok := c.Primary(); ok && c.chance(0.3) {
		one = primary
	}
	site := membership.AtSite(c.random.IntN(2))
	switch dice := c.random.IntN(100); {
	case dice < 3:
		c.Stop(c.some(one, site)...)
	case dice < 12:
		c.Kill(c.some(one, site)...)
	case dice < 22:
		members := c.some(one, site)
		c.Kill(members...)
		c.Start(members...)
	case dice < 34:
		c.Start(c.some(one, site)...)
	case dice < 41:
		c.Pause(c.some(one, site)...)
	case dice < 46:
		c.Resume(all...)
	case dice < 54:
		c.Cut(c.place(), c.place())
	case dice < 60:
		c.Mute(c.place(), c.place())
	case dice < 65:
		c.Heal()
	case dice < 70:
		c.Backup(one)
	case dice < 82:
		c.loseDisk(one, site)
	case dice < 86:
		c.Trim(N1, N2, S1, S2)
	case dice < 90:
		c.Switchover(c.random.IntN(2))
	case dice < 91:
		c.StallDisks(true, one)
		c.Run(c.between(0, 10*time.Second))
	default:
		c.mend()
	}
}

func (c *chaos) storeFault() {
	one := c.random.IntN(storeCount)
	some := []int{one}
	if c.chance(0.25) {
		some = allStores[one/storesPerSite*storesPerSite:][:storesPerSite]
	}
	switch dice := c.random.IntN(100); {
	case dice < 18:
		c.KillStores(some...)
	case dice < 28:
		c.KillStores(some...)
		c.StartStores(some...)
	case dice < 45:
		c.StartStores(allStores...)
	case dice < 52:
		c.FillStores(true, some...)
	case dice < 60:
		c.FillStores(false, allStores...)
	case dice < 68:
		c.BackupStores(allStores...)
	case c.referee.harmed == nil || c.referee.harmed == c.stores[one] || c.referee.redundant():
		// Two copies survive the loss of one store's, and no more is promised.
		c.referee.harmed = c.stores[one]
		[]func(...int){c.WipeStores, c.RollBackStores, c.RotStores}[c.random.IntN(3)](one)
		if c.chance(0.7) {
			c.StartStores(one)
		}
	}
}

func (c *chaos) some(one membership.ID, site membership.Set) []membership.ID {
	switch dice := c.random.IntN(10); {
	case dice < 6:
		return []membership.ID{one}
	case dice < 9:
		return slices.Collect(site.All())
	}
	return all
}

func (c *chaos) place() membership.Set {
	one := membership.Set(0).With(all[c.random.IntN(len(all))])
	places := []membership.Set{Northgate, Southmere, Witness, Northgate | Witness, Southmere | Witness, one}
	return places[c.random.IntN(len(places))]
}

func (c *chaos) loseDisk(one membership.ID, site membership.Set) {
	for member := range c.impaired.All() {
		if n := c.nodes[member]; n.process != nil && !n.recovering() && (member == W || n.availability().Current(n.clock())) {
			c.impaired = c.impaired.Without(member)
		}
	}
	members := []membership.ID{one}
	switch {
	case c.impaired.Without(one) != 0:
		return
	case c.Healthy() && c.chance(0.3) && !c.mayBeLeftAlone(site):
		members = slices.Collect(site.All())
	}
	for _, member := range members {
		c.impaired = c.impaired.With(member)
	}
	if c.chance(0.4) {
		c.Wipe(members...)
	} else {
		c.RollBack(members...)
	}
	if c.chance(0.7) {
		c.Start(members...)
	}
}

// mayBeLeftAlone reports whether a membership that lists only this site has been proposed. It
// may have been committed, so the other site could not be trusted without an operator.
func (c *chaos) mayBeLeftAlone(site membership.Set) bool {
	return slices.ContainsFunc(c.nodes[:], func(n *node) bool {
		return slices.ContainsFunc(n.disk.membership.GetTail(), func(e *wire.MembershipEntry) bool {
			return e.Membership != nil && membership.InSync(e.Membership)&^site == 0
		})
	})
}

func (c *chaos) mend() {
	c.Heal()
	c.Resume(all...)
	c.StallDisks(false, all...)
	c.Start(all...)
	c.StartStores(allStores...)
	c.FillStores(false, allStores...)
}

// twoSiteAndHealthy has the operator take back any wish for one site, even one that
// a primary has yet to commit.
func (c *chaos) twoSiteAndHealthy() bool {
	if _, ok := c.Primary(); ok && c.now >= c.askAgain {
		c.askAgain = c.now + 500*time.Millisecond
		c.ForceSingleSite(0)
		c.asked++
	}
	return c.asked > 1 && c.Membership().GetOnlySite() == 0 && c.Healthy()
}

// describe says what each server is waiting for.
func (w *World) describe() (text string) {
	for _, n := range w.nodes[:W] {
		if n.process != nil {
			s := n.process.replica.Status(n.clock())
			text += fmt.Sprintf("\n  %s: %v in epoch %d at %v; %s", s.Server, n.availability().Role, s.Epoch, s.Voters[n.member], s.WaitingFor)
		}
	}
	return text
}
