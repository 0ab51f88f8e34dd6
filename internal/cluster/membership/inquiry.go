package membership

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Voters that have restarted together have only one another's word, and all their disks may be old. So they ask
// the stores before they catch up. A membership names the stores that remember for it: its keepers. Whatever has taken
// effect since is on half of those keepers at a site that the membership lists (see package replication's record.go).
// The voters hear over half at every such site, and so meet one that knows. That holds unless the stores' disks
// have gone back in time too. See journal/135-the-stores-remember.md.

const (
	// CallStoresEvery is short, since the stores may be starting at the same time.
	CallStoresEvery = 250 * time.Millisecond
	// stragglers is how long the rest are waited for once enough stores have answered. Those may be on old disks too.
	stragglers = Lease / 4
)

// Stores is a metadata server's way to the stores.
type Stores interface {
	// Configured returns the stores that the grid's configuration lists.
	Configured() []*wire.Keeper
	// Call asks a store for its milestone in the background. An answer, if one comes, is passed to StoreAnswered.
	Call(*wire.Keeper, StoreCall)
}

// A StoreCall is one question to a store.
type StoreCall struct {
	Sent time.Duration
	// Remember, if set, is carried out first. The answer is then what the store has on its disk.
	Remember *wire.Remember
	// Probe is for a call that is only to show whether the store runs.
	Probe bool
}

// An inquiry is what a server has asked the stores, and what they have said.
type inquiry struct {
	// began is when the answers that count were first asked for, or zero before that. It starts again whenever a voter restarts:
	//  1. This server asks the stores, and none knows more.
	//  2. A primary that is out of its reach records a membership, and commits under it.
	//  3. That primary and its majority come back on old disks, and this server hears them.
	began    time.Duration
	nextCall time.Duration
	answers  map[string]storeAnswer // by name. An objection stands though its store falls silent

	// The outcome at the last step, if the voter then depended on the stores.
	awaited, objecting []string
}

type storeAnswer struct {
	asked     time.Duration
	milestone *wire.Milestone // nil if the store's disk is empty
}

// StoreAnswered ends a call that had nothing to remember.
func (v *Voter) StoreAnswered(now time.Duration, store string, call StoreCall, held *wire.Milestone) {
	if v.err == nil && call.Sent >= v.inquiry.answers[store].asked {
		v.inquiry.answers[store] = storeAnswer{call.Sent, held}
		v.advance(now)
	}
}

// StoresInTheWay names the stores that keep this voter from voting: those that have yet
// to answer where too few have, and those that know of a history which the voters have forgotten.
func (v *Voter) StoresInTheWay(now time.Duration) (awaited, objecting []string) {
	if !v.Abstains(now) {
		return nil, nil
	}
	return v.inquiry.awaited, v.inquiry.objecting
}

// storesAgree asks the stores, and reports whether enough have shown that they know no more than the log.
// The witness cannot ask them, and goes by the servers: unsure has those that it needs, and that have yet to catch up.
func (v *Voter) storesAgree(now time.Duration, unsure Set) bool {
	switch {
	case v.Latest().Epoch == 0:
		return true // see gridIsNew
	case v.ID == Witness:
		return unsure == 0
	case v.Stores == nil:
		return true
	}
	q := &v.inquiry
	if q.began == 0 {
		q.began, q.nextCall = now, now
	}
	rejoining := v.weighAnswers()
	q.awaited = nil
	nobodyLeft := v.nobodyLeftToAsk(now)
	for _, p := range v.panels(rejoining) {
		q.awaited = append(q.awaited, q.awaitedOf(p, nobodyLeft)...)
	}
	slices.Sort(q.awaited)
	q.awaited = slices.Compact(q.awaited)
	complete := v.callStores(now)
	return len(q.objecting) == 0 && len(q.awaited) == 0 && (complete || now >= q.began+stragglers)
}

// weighAnswers notes the objections, and the commits that a journal must have. It reports whether
// a sole site's primary may have let the other site back in, with a membership that the log lacks.
func (v *Voter) weighAnswers() (rejoining bool) {
	q, ancestry := &v.inquiry, AncestryOf(v.Latest())
	q.objecting = nil
	for store, answer := range q.answers {
		switch seen := answer.milestone; {
		case lacks(ancestry, seen):
			q.objecting = append(q.objecting, store)
		case seen != nil && seen.Epoch >= ancestry.Overrules:
			v.RaiseHighWater(seen.Committed)
			rejoining = rejoining || seen.Rejoining && seen.Version >= v.log.base.Membership.Version
		}
	}
	slices.Sort(q.objecting)
	return rejoining
}

// A panel is some stores at one site, of which over half must answer.
type panel struct {
	stores []string
	// unnamed means that the membership has no keeper at the site, so that these are the configured
	// stores. They may never have been given a milestone, and one that has none counts.
	unnamed bool
}

// panels returns one for each site of each membership that may be the last committed.
// An operator who restores the grid has chosen to go on, whether or not the stores are there.
func (v *Voter) panels(rejoining bool) (panels []panel) {
	for index := v.log.base.Index; index <= v.log.lastIndex(); index++ {
		m := v.log.membershipAt(index)
		for site := range 2 {
			if !InSync(m).Sites().Has(site) && !rejoining || restored(m) {
				continue
			}
			p := panel{stores: KeepersAt(m.Keepers, site)}
			if len(p.stores) == 0 {
				p.stores, p.unnamed = KeepersAt(v.Stores.Configured(), site), true
			}
			panels = append(panels, p)
		}
	}
	return panels
}

// nobodyLeftToAsk reports whether every voter has been heard, and over half of the stores at both sites. Until then an
// empty store may be the only one at a sole site that had recorded the return of the other, which has since gone on alone.
func (v *Voter) nobodyLeftToAsk(now time.Duration) bool {
	for member := range everyone.Without(v.ID).All() {
		if !v.Heard(now, member) || !v.HasLogOf(member) {
			return false
		}
	}
	return !slices.ContainsFunc(v.panels(true), func(p panel) bool {
		return len(v.inquiry.awaitedOf(panel{stores: p.stores, unnamed: true}, false)) > 0
	})
}

// awaitedOf returns nothing if over half of a panel have answered. Otherwise it returns those
// that have not, and those that do not count, since they may have lost a milestone with their disk.
func (q *inquiry) awaitedOf(p panel, nobodyLeft bool) []string {
	var silent, empty []string
	for _, store := range p.stores {
		if answer := q.answers[store]; answer.asked < q.began {
			silent = append(silent, store)
		} else if answer.milestone == nil && !p.unnamed {
			empty = append(empty, store)
		}
	}
	// With one empty disk and nobody left to ask, a site of one or two stores would otherwise wait for ever.
	if 2*(len(silent)+len(empty)) < len(p.stores) || nobodyLeft && len(silent) == 0 && len(empty) == 1 {
		return nil
	}
	return append(silent, empty...)
}

// callStores asks every store that is known, at either site, until its answer is one that counts. It reports whether all have answered.
func (v *Voter) callStores(now time.Duration) (complete bool) {
	q, called := &v.inquiry, map[string]bool{}
	due := now >= q.nextCall
	if due {
		q.nextCall = now + CallStoresEvery
	}
	complete = true
	for _, store := range slices.Concat(v.log.base.Membership.Keepers, v.Latest().Keepers, v.Stores.Configured()) {
		name := store.GetName()
		answer := q.answers[name]
		complete = complete && answer.asked >= q.began
		if due && !called[name] && (answer.asked < q.began || answer.milestone == nil || slices.Contains(q.objecting, name)) {
			called[name] = true
			v.Stores.Call(store, StoreCall{Sent: now})
		}
	}
	return complete
}

// KeepersAt returns the names of those keepers that are at a site.
func KeepersAt(keepers []*wire.Keeper, site int) (names []string) {
	for _, keeper := range keepers {
		if int(keeper.GetSite()) == site {
			names = append(names, keeper.GetName())
		}
	}
	return names
}
