package replication

import (
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An Outlook is what is known of the voters while no primary takes changes. It says whether
// they will elect one by themselves, and if not, who is missing. That is for `twinfs status`:
// no decision rests on it. It follows membership's rule for recovering, unfit, and mayShrinkTo,
// and internal/testing/sim holds it to what the protocol does, for every set of stopped voters.
type Outlook struct {
	InSync     membership.Set // listed by the membership
	Running    membership.Set // taken to reach one another
	Recovering membership.Set // they have restarted, and do not vote until they have caught up
	Blank      membership.Set // they started on an empty disk
	Unvouched  membership.Set // they have not been level with a primary since they started
	Short      membership.Set // their journals are known to lack commits
}

// Note adds a running voter. Committed is the newest commit that any has heard of.
func (o *Outlook) Note(member membership.ID, v *wire.VoterStatus, committed *wire.Position) {
	add := func(to *membership.Set, holds bool) {
		if holds {
			*to = to.With(member)
		}
	}
	add(&o.Running, true)
	add(&o.Recovering, v.GetRecovering())
	add(&o.Blank, v.GetBlank())
	add(&o.Unvouched, !v.GetVouched())
	add(&o.Short, !v.GetWhole() || v.GetLast().Compare(committed) < 0)
}

// Writes reports whether the running voters are enough to take changes.
func (o Outlook) Writes() bool {
	voting := membership.Voting(o.InSync, o.Running, o.Recovering, o.Blank)
	if !voting.IsMajority() || (voting&membership.Servers).Count() < 2 {
		return false
	}
	if o.InSync.Sites() != wire.BothSites && !voting.Has(membership.Witness) {
		return false
	}
	if mustTell(o.InSync, o.Running&membership.Servers&^o.Unvouched)&^o.Running != 0 {
		return false
	}
	for member := range (o.InSync & voting &^ (o.Short | o.Blank)).All() {
		// One that has restarted must compare journals with others, unless it is listed alone.
		others := o.InSync.Without(member)
		if !o.Unvouched.Has(member) || others&o.Running&^(o.Unvouched|o.Blank) != 0 || others&^o.Running == 0 {
			return true
		}
	}
	return false
}

// Remedies returns each smallest set of stopped voters that would be enough to take changes,
// if started on the disks that they had.
func (o Outlook) Remedies() (remedies []membership.Set) {
	stopped := membership.Servers.With(membership.Witness) &^ o.Running
	// In this order a set comes after all of its subsets.
sets:
	for started := membership.Set(1); started <= stopped; started++ {
		if started&^stopped != 0 {
			continue
		}
		for _, smaller := range remedies {
			if smaller&^started == 0 {
				continue sets
			}
		}
		then := o
		then.Running, then.Recovering, then.Unvouched = o.Running|started, o.Recovering|started, o.Unvouched|started
		if then.Writes() {
			remedies = append(remedies, started)
		}
	}
	return remedies
}
