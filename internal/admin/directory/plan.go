package directory

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Options say what a directory decides.
type Options struct {
	Source string // its name, which marks the accounts and mappings that follow it
	Centre string // if set, the directory's numbers are this centre's
	// MapOnly leaves the accounts as they are, and matches the centre's map to them by name.
	MapOnly bool
	// Adopt takes an account of an entry's name for that entry's, though it was made by hand
	// or followed an entry with another id.
	Adopt bool
}

// A Plan is the changes that bring the grid into line with a directory.
type Plan struct {
	// Stages come one after another. The changes within one do not depend on each other.
	Stages [stages][]*wire.AccountChange
	// Notes say what is left out of line, and why.
	Notes []string

	Users, Groups, Memberships, Mappings Tally
	// Names counts those of users who stay. A user who loses one loses their credentials and keys with it.
	Names Tally
}

// What is taken away goes first, so an interrupted plan leaves no one with more than was meant.
const (
	unmapping = iota
	removingUsers
	freeingNames
	puttingGroups
	puttingUsers
	removingGroups
	mapping
	stages
)

// A Tally counts what a plan does to one kind of thing. Memberships and mappings that go
// with a departed user are not counted.
type Tally struct {
	Before                  int // those that the source had
	Added, Changed, Removed int
}

// Suspicious reports whether more is removed than is usual: over a twentieth, unless that is only a few.
func (t Tally) Suspicious() bool { return t.Removed > max(3, t.Before/20) }

type planner struct {
	Options
	Plan
	permanent     bool
	users, groups *table
	faults        faults
}

// NewPlan compares a listing that has been through Select with the grid's users, its groups,
// and the centre's mappings.
func NewPlan(listing *Listing, grid *wire.AccountReply, options Options) (*Plan, error) {
	p := &planner{Options: options, permanent: listing.PermanentIDs}
	p.users, p.groups = tablesOf(grid)
	p.spare(p.users, listing.Users, listing.usersLeftOut, listing.filter)
	if p.MapOnly {
		p.spare(p.groups, listing.Groups, listing.groupsLeftOut, listing.filter)
		p.matchNames(p.users, listing.Users)
		p.matchNames(p.groups, listing.Groups)
	} else {
		p.planAccounts(listing)
	}
	if p.Centre != "" {
		p.planMap(p.users, grid.Mappings)
		p.planMap(p.groups, grid.Mappings)
	}
	return &p.Plan, p.faults.err()
}

func (p *planner) manages(a *account) bool {
	return a.origin.GetSource() == p.Source && a.leftOut == nil
}

func (p *planner) note(format string, args ...any) {
	p.Notes = append(p.Notes, fmt.Sprintf(format, args...))
}

func (p *planner) sync(stage int, op *wire.AccountChange_Sync) {
	p.Stages[stage] = append(p.Stages[stage], &wire.AccountChange{Op: &wire.AccountChange_Sync_{Sync: op}})
}

func (p *planner) planAccounts(listing *Listing) {
	p.match(p.users, listing.Users)
	groups := p.groupsToFollow(listing)
	p.spare(p.groups, groups, listing.groupsLeftOut, listing.filter)
	p.match(p.groups, slices.Concat(groups, p.ownGroups(groups)))
	for _, user := range p.users.departed {
		p.sync(removingUsers, &wire.AccountChange_Sync{Number: user.number, Name: user.name, Origin: user.origin, Remove: true})
		p.Users.Before++
		p.Users.Removed++
	}
	p.freeNames(p.users, p.users.followers)
	p.freeNames(p.groups, p.groups.existing)
	for _, group := range p.groups.followers {
		op, changed := p.follow(p.groups, group)
		p.put(puttingGroups, &p.Groups, op, changed)
	}
	p.planUsers()
	p.removeGroups()
}

// ownGroups makes up a group for each user whose gid has no entry. A shared one could give files away.
func (p *planner) ownGroups(groups []Entry) (own []Entry) {
	numbers, names := make(map[uint32]bool), make(map[string]bool)
	for _, group := range groups {
		numbers[group.Number], names[group.Name] = group.Number != NoNumber, true
	}
	for _, user := range p.users.followers {
		e := user.entry
		switch {
		case numbers[e.GID]:
		case user.primary != nil && user.primary.leftOut != nil && user.primary.leftOut.Number == e.GID:
		case names[e.Name]:
			p.faults.add(e.Where, "no group has the gid %d, and the group %s has another", e.GID, e.Name)
		default:
			own = append(own, Entry{Name: e.Name, Number: NoNumber, ID: ownGroupID(e), Where: e.Where})
		}
	}
	return own
}

func ownGroupID(user *Entry) string { return "user " + user.ID }

// freeNames renames the accounts whose names others are to have, as when two are swapped, or
// when a group is replaced while it is still somebody's primary group.
func (p *planner) freeNames(t *table, remaining []*account) {
	wanted := make(map[string]*account)
	for _, a := range t.followers {
		if other := wanted[a.entry.Name]; other != nil {
			p.faults.add(a.entry.Where, "%s cannot be renamed, so it and %s would have one name", a.entry.Name, other.entry.Where)
		}
		wanted[a.entry.Name] = a
	}
	for _, a := range remaining {
		if heir := wanted[a.name]; heir != nil && heir != a {
			a.aside = fmt.Sprintf("%.40s.former-%d", a.name, a.number)
			p.sync(freeingNames, &wire.AccountChange_Sync{Group: t.group, Number: a.number, Name: a.aside, Origin: a.origin})
		}
	}
}

// follow returns the change that gives an account its entry's name and id, and whether it has others now.
func (p *planner) follow(t *table, a *account) (op *wire.AccountChange_Sync, changed bool) {
	origin := &wire.Origin{Source: p.Source, Id: a.entry.ID, Permanent: p.permanent}
	adopt := a.number != 0 && !origin.EqualVT(a.origin)
	return &wire.AccountChange_Sync{Group: t.group, Number: a.number, Name: a.entry.Name, Origin: origin, Adopt: adopt}, adopt || a.name != a.entry.Name
}

func (p *planner) put(stage int, tally *Tally, op *wire.AccountChange_Sync, changed bool) {
	switch {
	case op.Number == 0:
		tally.Added++
	case changed:
		tally.Before++
		tally.Changed++
	default:
		tally.Before++
		return
	}
	p.sync(stage, op)
}

func (p *planner) planUsers() {
	byGID, byID, memberOf := make(map[uint32]*account), make(map[string]*account), make(map[string][]*account)
	for _, group := range p.groups.followers {
		byID[group.entry.ID] = group
		if group.entry.Number != NoNumber {
			byGID[group.entry.Number] = group
		}
		for _, name := range group.entry.ambiguous {
			p.note("group %s names a member %s, which counts for nothing, as a system account has that name too", group.entry.Name, name)
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(group.entry.Members))) {
			memberOf[name] = append(memberOf[name], group)
		}
	}
	var placed []*account
	for _, user := range p.users.followers {
		primary := cmp.Or(byGID[user.entry.GID], byID[ownGroupID(user.entry)], user.primary)
		if primary == nil {
			p.note("user %s is passed over, as their primary group is", user.entry.Name)
			continue
		}
		if byGID[user.entry.GID] == nil && byID[ownGroupID(user.entry)] == nil && p.manages(primary) {
			p.note("user %s stays in %s, as their new primary group is passed over", user.entry.Name, primary.finalName())
		}
		op, changed := p.follow(p.users, user)
		p.setGroups(op, user, primary, memberOf[user.listedName])
		p.put(puttingUsers, &p.Users, op, changed || op.Primary != "" || len(op.Join)+len(op.Leave) > 0)
		p.countName(user)
		placed = append(placed, user)
	}
	p.users.followers = placed
}

func (p *planner) countName(user *account) {
	if user.number == 0 {
		return
	}
	p.Names.Before++
	if user.name != user.entry.Name {
		p.Names.Removed++
	}
}

// setGroups adds to op what gives a user these of the source's groups. Their other groups stay.
func (p *planner) setGroups(op *wire.AccountChange_Sync, user, primary *account, wanted []*account) {
	if primary != user.primary {
		op.Primary = primary.finalName()
	}
	if old := user.primary; old != nil && old != primary && old.entry == nil && !p.manages(old) {
		wanted = append(wanted, old) // an adopted user stays in the group that was made for them
	}
	var others []*account
	for _, group := range user.others {
		ours := group.entry != nil || p.manages(group)
		if ours {
			p.Memberships.Before++
		}
		switch {
		case group == primary:
		case ours && !slices.Contains(wanted, group):
			op.Leave = append(op.Leave, group.finalName())
		default:
			others = append(others, group)
		}
	}
	for _, group := range wanted {
		if group != primary && !slices.Contains(others, group) {
			op.Join, others = append(op.Join, group.finalName()), append(others, group)
		}
	}
	if len(others) > accounts.MaxGroups {
		p.faults.add(user.entry.Where, "%s would be in %d groups, and %d is the most", op.Name, len(others), accounts.MaxGroups)
	}
	p.Memberships.Added += len(op.Join)
	p.Memberships.Removed += len(op.Leave)
	user.primary, user.others = primary, others
}

// removeGroups removes the departed groups, but for those that somebody is still in.
func (p *planner) removeGroups() {
	member := make(map[*account]*account)
	for _, user := range slices.Concat(p.users.existing, p.users.followers) {
		if user.entry != nil || !p.manages(user) {
			for _, group := range append(user.others, user.primary) {
				member[group] = user
			}
		}
	}
	for _, group := range p.groups.departed {
		p.Groups.Before++
		if user := member[group]; user != nil {
			p.note("group %s has left the directory, but stays, as user %s is in it", group.finalName(), user.finalName())
			continue
		}
		p.Groups.Removed++
		p.sync(removingGroups, &wire.AccountChange_Sync{Group: true, Number: group.number, Name: group.finalName(), Origin: group.origin, Remove: true})
	}
}

// planMap gives each follower its entry's number at the centre, and ends the source's other mappings.
func (p *planner) planMap(t *table, mappings []*wire.Mapping) {
	change := func(stage int, op *wire.AccountChange_Map) {
		op.Centre, op.Group, op.Source = p.Centre, t.group, p.Source
		p.Stages[stage] = append(p.Stages[stage], &wire.AccountChange{Op: &wire.AccountChange_Map_{Map: op}})
	}
	byLocal, byAccount := make(map[uint32]*wire.Mapping), make(map[*account]*wire.Mapping)
	claimed := make(map[uint32]bool)
	for _, a := range t.followers {
		claimed[a.entry.Number] = true
	}
	for _, m := range mappings {
		a := t.byNumber[m.Grid]
		if m.Group != t.group || a == nil {
			continue
		}
		ours := m.Source == p.Source || m.Source == "" && p.Adopt && a.entry != nil
		if ours {
			p.Mappings.Before++
		}
		// A number that has gone to another user must not go on leading to this one's files.
		spared := a.leftOut != nil && !claimed[m.Local] && (a.leftOut.Number == m.Local || a.leftOut.Number == NoNumber && !t.inUse[m.Local])
		if !ours || spared || a.entry != nil && a.entry.Number == m.Local {
			byLocal[m.Local], byAccount[a] = m, m
			continue
		}
		change(unmapping, &wire.AccountChange_Map{Name: m.Name, Remove: true})
		if a.entry != nil || !p.manages(a) || p.MapOnly {
			p.Mappings.Removed++
		}
	}
	for _, a := range t.followers {
		name, local := a.entry.Name, a.entry.Number
		switch has, holder := byAccount[a], byLocal[local]; {
		case local == NoNumber, has != nil && has.Local == local && (has.Source != "" || !p.Adopt):
		case has != nil && has.Local != local:
			p.note("%s %s keeps the number %d at %s, which this directory did not give", t.kind(), name, has.Local, p.Centre)
		case holder != has:
			p.note("%s %s gets no number at %s, where %d is %s's", t.kind(), name, p.Centre, local, holder.Name)
		default:
			change(mapping, &wire.AccountChange_Map{Name: name, Local: local})
			p.Mappings.Added++
		}
	}
}
