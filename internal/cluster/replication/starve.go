package replication

import (
	"cmp"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A machine can withhold much of its server's time in spells too short for limp.go to see, or while the server says that
// it is overloaded. Each server gossips the share that it loses so, which its own load does not raise. A starved primary
// hands over, a starved follower steps aside as a limping one does, and a starved candidate bids last.
// All of that needs others that are far quieter, so a grid that is starved throughout stays as it is.
// See journal/458-starved-servers.md and journal/612-theft-that-wanders.md.

// A Gauge measures a server's starvation.
type Gauge interface {
	// Shares returns the share of its time that is withheld, and the share that its present work has felt.
	Shares() (share, felt float64)
	// Settled reports whether it has measured for long enough.
	Settled() bool
}

// A contrast is how much a server must lose, in thousandths of its time, and the percentage of that which a quieter one stays under.
type contrast struct{ least, percent uint32 }

var (
	// A hand-over costs a pause, so it takes more than a drop. Theft wanders from host to host, so the lesser contrast must last twice as long.
	starvedPrimary  = contrast{350, 33}
	hungryPrimary   = contrast{350, 60}
	starvedFollower = contrast{150, 33}
	stillStarved    = contrast{75, 67}
)

// yieldEvery is the least time between a grid's hand-overs for starvation.
const yieldEvery = 2 * time.Minute

func (r *Replica) describeStarvation(state *wire.JournalState) {
	if r.Withheld != nil && r.Withheld.Settled() {
		share, _ := r.Withheld.Shares()
		state.Withheld = new(uint32(1000 * share))
	}
	state.YieldedStarved = r.ownGait.ticked < r.ownGait.yieldedUntil
}

// withheldFrom returns a server's share, or false if it is not heard, is new, or is of a release that does not say.
func (r *Replica) withheldFrom(now time.Duration, member membership.ID) (share uint32, known bool) {
	said := r.voter.Gossip(member).GetJournal()
	if member == r.ID {
		said = new(wire.JournalState)
		r.describeStarvation(said)
	}
	return said.GetWithheld(), said != nil && said.Withheld != nil && r.voter.Heard(now, member)
}

// quieter returns those among some servers that stand in a contrast to one.
func (r *Replica) quieter(now time.Duration, than membership.ID, c contrast, among membership.Set) membership.Set {
	lost, _ := r.withheldFrom(now, than)
	return r.losingLess(now, lost, c, among.Without(than))
}

func (r *Replica) losingLess(now time.Duration, lost uint32, c contrast, among membership.Set) (quiet membership.Set) {
	for member := range among.All() {
		if share, known := r.withheldFrom(now, member); known && lost >= c.least && 100*share < c.percent*lost {
			quiet = quiet.With(member)
		}
	}
	return quiet
}

// starvesAlone reports whether a follower is worth doing without. It is dropped only from a whole grid, which
// can lose either site because the follower returns when it is needed. It stays out until it loses much less.
func (p *primary) starvesAlone(now time.Duration, member membership.ID) bool {
	others := membership.Servers.Without(member)
	if p.limps(member) {
		return p.quieter(now, member, stillStarved, others) != 0
	}
	whole := p.waitFor == membership.Servers && p.voter.Heard(now, membership.Witness)
	return whole && p.quieter(now, member, starvedFollower, others) == others
}

// heirs returns the far quieter servers that could take over: the standby if it is one, since the lease then stays at its site.
// Only what the primary's work has felt counts, since an idle one would gain nothing.
func (p *primary) heirs(now time.Duration, c contrast) (heirs membership.Set) {
	if p.Withheld == nil {
		return 0
	}
	_, felt := p.Withheld.Shares()
	for member := range p.losingLess(now, uint32(1000*felt), c, p.waitFor.Without(p.ID)).All() {
		said := p.voter.Gossip(member).GetJournal()
		if p.sound(now, member) && said.GetWilling() && !p.limps(member) && !p.isFull(member) {
			heirs = heirs.With(member)
		}
	}
	if heirs.Has(p.ID.Neighbour()) {
		return membership.Set(0).With(p.ID.Neighbour())
	}
	return heirs
}

// watchStarvation is called at each tick.
func (p *primary) watchStarvation(now time.Duration) {
	for member := range membership.Servers.All() {
		lost := -membership.Tick
		switch own := member == p.ID; {
		case own && p.heirs(now, starvedPrimary) != 0, !own && p.starvesAlone(now, member):
			lost = membership.Tick
		case own && p.heirs(now, hungryPrimary) != 0:
			lost = membership.Tick / 2
		}
		p.gaitOf(member).starved.add(lost)
	}
}

func (p *primary) yieldIfStarved(now time.Duration) {
	if p.phase != serving || !p.gait.starved.limps() || now < p.ownGait.yieldedUntil {
		return
	}
	for member := range p.others().All() {
		if p.voter.Heard(now, member) && p.voter.Gossip(member).GetJournal().GetYieldedStarved() {
			return
		}
	}
	if heirs := cmp.Or(p.heirs(now, starvedPrimary), p.heirs(now, hungryPrimary)); heirs != 0 {
		_, felt := p.Withheld.Shares()
		p.Log.Warn("handing over, as this server's machine is starved", "share", felt)
		p.ownGait.yieldedUntil = now + yieldEvery
		p.resign(now, heirs)
	}
}
