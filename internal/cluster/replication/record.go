package replication

import (
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Voters that come back on old disks believe in an old membership. They ask over half of its keepers, at every
// site that it lists (see package membership's inquiry.go). So that they always find out, a primary *records* each
// membership: it has half of the keepers at one listed site sync the milestone. There are three rules.
//
//   - A membership takes effect only once it is recorded. Until then its epoch commits
//     nothing, and commits wait for the servers that it drops.
//   - A sole site records that it is rejoining before it proposes the other site's return. Otherwise:
//     1. Northgate is alone, and its servers and the witness are backed up.
//     2. Southmere's return is committed, and Northgate is cut off before its stores hear of that.
//     3. Southmere goes on alone, which it records on its own stores.
//     4. The backups are put back. They ask Northgate's stores, which know no better.
//   - The keepers change in two steps. Until the former keepers too have recorded the
//     first, every membership must be recorded by both sets, since old disks ask only the former.
//     A keeper that an operator has removed, and that no longer runs, is left out of the count.
//
// See journal/135-the-stores-remember.md.

const (
	// keepersEvery is how often the primary compares the keepers with the grid's stores.
	keepersEvery = 250 * time.Millisecond
	// storesPatience is how long commits may wait for the stores before the primary gives up.
	storesPatience = stall
	// promotionPatience is how long a forced promotion waits for stores that run. Those that are silent get a lease.
	promotionPatience = 20 * time.Second
	// fewKeepers is the fewest at a site of which any one can be lost at no cost.
	fewKeepers = 3
)

// A Store is one that the grid has, and that no operator has removed.
type Store struct {
	*wire.Keeper
	Up, GivenUp bool
}

// A recorder has the keepers remember one committed membership.
type recorder struct {
	of       *wire.Membership
	order    *wire.Remember
	began    time.Duration   // answers to earlier calls do not count
	nextCall time.Duration   // to those that have not answered
	synced   map[string]bool // the stores that have the milestone on disk
	gone     map[string]bool // those that have been removed, and do not run
	declined map[string]bool // those that keep another history's instead
	// enough is when half of a site's keepers, and half of its former keepers, had it, or zero.
	enough [2]time.Duration
	// recorded is the last membership that was. It stands while the keepers are asked again.
	recorded *wire.Membership
	// promotion is set while of is a copy of it that has the configured stores for keepers.
	promotion *wire.Membership
	// stirred is when one of those that have yet to sync it last showed that it runs.
	stirred time.Duration
	// awaited is the sites whose stores something was waiting for at the last review.
	awaited wire.Sites
}

// reviewRecord starts on each membership of this process's making as soon as the voters have
// decided it. The stores' writes then overlap this server's own, and cost a failover no time.
func (r *Replica) reviewRecord(now time.Duration) {
	k, decided := &r.recorder, r.voter.Decided()
	k.awaited = 0
	if k.of.GetVersion() == decided.Version && k.of.GetEpoch() == decided.Epoch || len(decided.Lineage) == 0 {
		return
	}
	if decided.Lineage[len(decided.Lineage)-1].GetBoot() == r.Boot || r.candidacy.unrecorded {
		r.beginRecording(now, decided, false)
	}
}

func (r *Replica) beginRecording(now time.Duration, m *wire.Membership, rejoining bool) {
	k := &r.recorder
	*k = recorder{of: m, began: now, synced: map[string]bool{}, gone: map[string]bool{}, declined: map[string]bool{}, recorded: k.recorded}
	k.order = &wire.Remember{Milestone: r.milestoneOf(m, rejoining), Ancestry: membership.AncestryOf(m)}
	// A promotion names no keepers, as it must succeed without them. But those that are there get the time to record it.
	// So they do if its primary has died before it could name any.
	if m.ForcedEpoch != 0 && len(m.Keepers) == 0 && k.recorded.GetEpoch() != m.Epoch && r.Stores != nil {
		k.promotion, k.of = m, m.CloneVT()
		k.of.Keepers = r.Stores.Configured()
	}
	r.callKeepers(now)
	k.tally(now)
}

// milestoneOf adds what only keepers store. A new grid's first membership has none, nor has a promotion's.
func (r *Replica) milestoneOf(m *wire.Membership, rejoining bool) *wire.Milestone {
	milestone := membership.MilestoneOf(m)
	if milestone != nil && len(m.Keepers) > 0 {
		milestone.Rejoining = rejoining
		milestone.Committed = slices.MaxFunc([]*wire.Position{r.voter.HighWater(), r.lastCommit()}, (*wire.Position).Compare)
	}
	return milestone
}

// Milestone returns what a store should remember, or nil unless this server is primary in the given epoch.
func (r *Replica) Milestone(epoch uint64) *wire.Milestone {
	if r.ServingEpoch() != epoch || epoch == 0 {
		return nil
	}
	return r.milestoneOf(r.recorder.of, r.recorder.rejoining())
}

func (k *recorder) rejoining() bool { return k.order.GetMilestone().GetRejoining() }

// promoting reports whether a promotion is waiting for the stores.
func (k *recorder) promoting() bool {
	return k.promotion != nil && k.recorded.GetEpoch() != k.promotion.Epoch
}

// unsynced returns the keepers, former ones included, that have yet to sync the milestone.
func (k *recorder) unsynced() (keepers []*wire.Keeper) {
	seen := map[string]bool{}
	for _, keeper := range slices.Concat(k.of.GetKeepers(), k.of.GetFormerKeepers()) {
		if name := keeper.GetName(); !k.synced[name] && !seen[name] {
			keepers, seen[name] = append(keepers, keeper), true
		}
	}
	return keepers
}

func (r *Replica) callKeepers(now time.Duration) {
	k := &r.recorder
	k.nextCall = now + membership.CallStoresEvery
	for _, keeper := range k.unsynced() {
		r.Stores.Call(keeper, membership.StoreCall{Sent: now, Remember: k.order})
		if k.promoting() && membership.InSync(k.of).Sites().Has(int(keeper.GetSite())) {
			r.Stores.Call(keeper, membership.StoreCall{Sent: now, Probe: true})
		}
	}
}

// StoreAnswered ends a call to a store.
func (r *Replica) StoreAnswered(now time.Duration, store string, call membership.StoreCall, held *wire.Milestone) {
	switch k := &r.recorder; {
	case r.Err() != nil:
	case call.Probe:
		if !k.synced[store] && !k.declined[store] {
			k.stirred = now
		}
	case call.Remember == nil:
		r.voter.StoreAnswered(now, store, call, held)
	case call.Sent >= k.began && membership.Covers(held, k.order.GetMilestone()) && !k.synced[store]:
		k.synced[store] = true
		k.tally(now)
	case call.Sent >= k.began && !k.synced[store]:
		k.declined[store] = true
	}
	r.review(now)
}

// StoreIsGone ends a call to a store that an operator has removed, and that does not run.
func (r *Replica) StoreIsGone(now time.Duration, store string, call membership.StoreCall) {
	if k := &r.recorder; r.Err() == nil && call.Remember != nil && call.Sent >= k.began {
		k.gone[store] = true
		k.tally(now)
		r.review(now)
	}
}

// tally finds the sites whose keepers have the milestone.
func (k *recorder) tally(now time.Duration) {
	listed := membership.InSync(k.of).Sites()
	for site := range k.enough {
		have, lack, gone := k.count(k.of.Keepers, site)
		formerHave, formerLack, _ := k.count(k.of.FormerKeepers, site)
		// A site whose keepers are all gone must not go on with nothing recorded.
		if k.enough[site] == 0 && have >= lack && formerHave >= formerLack && (have > 0 || gone == 0) {
			k.enough[site] = now
		}
	}
	if k.at(listed) {
		k.recorded = k.of
	}
}

// count sorts a site's keepers by whether they have the milestone.
func (k *recorder) count(keepers []*wire.Keeper, site int) (have, lack, gone int) {
	for _, name := range membership.KeepersAt(keepers, site) {
		switch {
		case k.synced[name]:
			have++
		case k.gone[name]:
			gone++
		default:
			lack++
		}
	}
	return have, lack, gone
}

// at reports whether the milestone is recorded at one of the given sites. A site with no keepers will do only if no other could.
func (k *recorder) at(sites wire.Sites) bool {
	hasKeepers := func(site int) bool {
		return sites.Has(site) && slices.ContainsFunc(k.of.GetKeepers(), func(keeper *wire.Keeper) bool { return int(keeper.GetSite()) == site })
	}
	for site, since := range k.enough {
		if sites.Has(site) && since != 0 && (hasKeepers(site) || !hasKeepers(1-site)) {
			return true
		}
	}
	return false
}

// awaitRecord is recorder.at for a caller that is held up by it. It has the silent keepers called again.
func (r *Replica) awaitRecord(now time.Duration, sites wire.Sites) bool {
	k := &r.recorder
	slow := k.promoting() && now-k.stirred <= membership.Lease && now-k.began <= promotionPatience
	if k.promotion != nil && now-k.began > membership.Lease && !slow {
		k.of, k.promotion = k.promotion, nil
		k.tally(now)
	}
	if k.at(sites) {
		return true
	}
	if k.awaited |= sites; now >= k.nextCall {
		r.callKeepers(now)
	}
	return false
}

// awaitedStores names the keepers that something is waiting for.
func (r *Replica) awaitedStores() (names []string) {
	for _, keeper := range r.recorder.unsynced() {
		if r.recorder.awaited.Has(int(keeper.GetSite())) {
			names = append(names, keeper.GetName())
		}
	}
	return names
}

// epochRecorded reports whether some membership of the primary's epoch is recorded.
func (p *primary) epochRecorded() bool { return p.recorder.recorded.GetEpoch() == p.epoch }

// isRecorded reports whether the committed membership is, and keeps trying if it is not.
func (p *primary) isRecorded(now time.Duration) bool {
	k := &p.recorder
	return p.epochRecorded() && k.recorded.Version >= p.Membership().Version || p.awaitRecord(now, membership.InSync(k.of).Sites())
}

// couldRecordAlone reports whether this site's keepers have just answered. A site that was left alone with too few could
// neither commit, nor let the other site back in. While both are listed, the other's return is enough, or it can take over.
func (p *primary) couldRecordAlone(now time.Duration) bool {
	k, site := &p.recorder, p.ID.Site()
	if k.enough[site] != 0 && now-k.enough[site] > membership.Lease {
		p.beginRecording(now, k.of, false)
	}
	return p.awaitRecord(now, wire.SiteSet(site))
}

// recordRejoining reports whether a sole site's keepers know that the other site may return.
func (p *primary) recordRejoining(now time.Duration) bool {
	if k := &p.recorder; !k.rejoining() && len(k.of.Keepers) > 0 {
		p.beginRecording(now, k.of, true)
	}
	return p.awaitRecord(now, wire.SiteSet(p.ID.Site()))
}

// yieldIfUnrecorded resigns if commits have long been waiting for the stores. Another server may be able to reach
// them. If none can, there will be no primary, which is when an operator may promote one.
func (p *primary) yieldIfUnrecorded(now time.Duration) {
	if !p.epochRecorded() {
		p.isRecorded(now)
	}
	switch heldUp := p.recorder.awaited != 0 && !p.recorder.promoting() && (!p.epochRecorded() || p.faulty(now) != 0); {
	case !heldUp:
		p.unrecordedSince = 0
	case p.unrecordedSince == 0:
		p.unrecordedSince = now
	case now-p.unrecordedSince > storesPatience && p.phase != resigning:
		p.Log.Warn("too few stores answer to record the membership", "silent", p.awaitedStores())
		p.candidacy.unrecorded = true
		p.resign(now, 0)
	}
}

// reviewUnrecorded lets a server that resigned for want of stores stand again, once it could do better.
func (r *Replica) reviewUnrecorded(now time.Duration) {
	c, listed := &r.candidacy, membership.InSync(r.Membership())
	if !c.unrecorded {
		return
	}
	sites := wire.SiteSet(r.ID.Site())
	for member := range listed.All() {
		if r.voter.Heard(now, member) {
			sites |= wire.SiteSet(member.Site())
		}
	}
	c.unrecorded = now >= r.following.leaseEnd && !r.awaitRecord(now, sites)
}

// reviewKeepers proposes a membership that differs only in what the stores are to remember, if one is due.
func (p *primary) reviewKeepers(now time.Duration) {
	if p.phase != serving || now < p.nextKeepersReview || p.voter.Proposing() {
		return
	}
	p.nextKeepersReview = now + keepersEvery
	next := p.Membership().CloneVT()
	next.Version++
	switch {
	case !p.isRecorded(now):
		return
	case len(next.FormerKeepers) > 0:
		next.FormerKeepers = nil
	case p.recorder.rejoining() && p.waitFor.Sites() != wire.BothSites:
		// The other site has gone again. A later milestone lets this one restart without the other's stores.
	default:
		wanted := p.wantedKeepers(now)
		if slices.EqualFunc(wanted, next.Keepers, (*wire.Keeper).EqualVT) {
			return
		}
		next.Keepers, next.FormerKeepers = wanted, next.Keepers
	}
	p.voter.Propose(now, next)
}

// wantedKeepers returns the keepers that the grid still has, and its other stores that have synced the milestone.
// Were a store named before that, a power cut could find it empty. Those that have not are asked to.
func (p *primary) wantedKeepers(now time.Duration) (wanted []*wire.Keeper) {
	current, named := p.Membership().Keepers, map[string]bool{}
	for _, keeper := range current {
		named[keeper.GetName()] = true
	}
	var givenUp []*wire.Keeper
	for _, store := range p.host.Stores() {
		switch {
		case store.GivenUp && named[store.Name]:
			givenUp = append(givenUp, store.Keeper)
		case store.GivenUp:
		case named[store.Name] || p.recorder.synced[store.Name]:
			wanted = append(wanted, store.Keeper)
		case store.Up:
			p.Stores.Call(store.Keeper, membership.StoreCall{Sent: now, Remember: p.recorder.order})
		}
	}
	// A store that was given up may come back. It stays while its site has few others, or all would rest on those.
	// But one other could not outnumber it, and every restart of the grid would wait for it.
	live := [2]int{len(membership.KeepersAt(wanted, 0)), len(membership.KeepersAt(wanted, 1))}
	byName := func(a, b *wire.Keeper) int { return strings.Compare(a.GetName(), b.GetName()) }
	for _, keeper := range slices.SortedFunc(slices.Values(givenUp), byName) {
		if site := int(keeper.Site); live[site] != 1 && len(membership.KeepersAt(wanted, site)) < fewKeepers {
			wanted = append(wanted, keeper)
		}
	}
	// A site keeps its last keepers until it has others, or it could go on alone with nothing recorded.
	replaced := [2]bool{len(membership.KeepersAt(wanted, 0)) > 0, len(membership.KeepersAt(wanted, 1)) > 0}
	for _, keeper := range current {
		if !replaced[keeper.GetSite()%2] {
			wanted = append(wanted, keeper)
		}
	}
	slices.SortFunc(wanted, byName)
	return wanted
}
