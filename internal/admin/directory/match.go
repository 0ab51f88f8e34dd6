package directory

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An account is a user or group of the grid, as it is or as it will be.
type account struct {
	name   string // as it is now; empty if it has yet to be added
	number uint32
	origin *wire.Origin
	entry  *Entry // the one that it is to follow, if any
	// listedName is what the directory's groups call it, which is its entry's name unless that is taken.
	listedName string
	aside      string // the name that it is given to free its own for another
	// leftOut is what the filter keeps it from following, if anything. It is then treated like one made by hand.
	leftOut *Entry

	primary *account   // of a user
	others  []*account // likewise
}

// finalName is the account's name once the plan has been carried out.
func (a *account) finalName() string {
	if a.entry != nil {
		return a.entry.Name
	}
	return cmp.Or(a.aside, a.name)
}

// A table is the grid's users, or its groups, matched with the directory's.
type table struct {
	group    bool
	existing []*account
	byNumber map[uint32]*account
	inUse    map[uint32]bool // the numbers of the directory's entries, whether they are followed or not

	followers []*account // those with an entry, in the directory's order
	departed  []*account // the source's, whose entries have gone
}

func newTable(group bool) *table { return &table{group: group, byNumber: make(map[uint32]*account)} }

func (t *table) kind() string { return kindOf(t.group) }

func kindOf(group bool) string {
	if group {
		return "group"
	}
	return "user"
}

func (t *table) add(a *account) { t.existing, t.byNumber[a.number] = append(t.existing, a), a }

func tablesOf(grid *wire.AccountReply) (users, groups *table) {
	users, groups = newTable(false), newTable(true)
	for _, g := range grid.Groups {
		groups.add(&account{name: g.Name, number: g.Gid, origin: g.Origin})
	}
	for _, u := range grid.Users {
		user := &account{name: u.Name, number: u.Uid, origin: u.Origin, primary: groups.byNumber[u.Gid]}
		for _, gid := range u.Groups {
			if group := groups.byNumber[gid]; group != nil {
				user.others = append(user.others, group)
			}
		}
		users.add(user)
	}
	return users, groups
}

func (t *table) byName() map[string]*account {
	names := make(map[string]*account, len(t.existing))
	for _, a := range t.existing {
		names[a.name] = a
	}
	return names
}

// spare marks the accounts that the filter leaves out: by their entries, or by their names if those have gone.
func (p *planner) spare(t *table, selected, leftOut []Entry, filter Filter) {
	key := func(name, id string) string {
		if p.MapOnly {
			return name
		}
		return id
	}
	entries := make(map[string]*Entry) // nil for one that is selected
	for i, entry := range leftOut {
		entries[key(entry.Name, entry.ID)] = &leftOut[i]
	}
	for _, entry := range selected {
		entries[key(entry.Name, entry.ID)] = nil
	}
	t.inUse = make(map[uint32]bool)
	for _, entry := range slices.Concat(selected, leftOut) {
		t.inUse[entry.Number] = true
	}
	for _, a := range t.existing {
		entry, listed := entries[key(a.name, a.origin.GetId())]
		if !listed && filter.excludes(a.name) {
			entry = &Entry{Name: a.name, Number: NoNumber}
		}
		if entry == nil || !p.MapOnly && !p.manages(a) {
			continue
		}
		a.leftOut = entry
		if !p.MapOnly {
			p.note("%s %s is left out by --exclude or --min-id, and stays unchanged", t.kind(), a.name)
		}
	}
}

// groupsToFollow adds to those selected the low groups that the grid follows. Each was once somebody's
// primary group, and may have files and other members.
func (p *planner) groupsToFollow(listing *Listing) []Entry {
	followed := make(map[string]bool)
	for _, a := range p.groups.existing {
		if p.manages(a) {
			followed[a.origin.Id] = true
		}
	}
	listing.lowGroups = nil
	for _, g := range listing.groupsLeftOut {
		if followed[g.ID] && !accounts.Reserved(g.Number) && !listing.filter.excludes(g.Name) {
			listing.lowGroups = append(listing.lowGroups, g)
		}
	}
	groups := slices.Concat(listing.Groups, listing.lowGroups)
	p.faults.check("group", groups)
	return groups
}

// match gives each entry its account: the one that has its id, else one to adopt, else a new one.
// An entry whose name belongs to an account that is not the source's is passed over.
func (p *planner) match(t *table, entries []Entry) {
	byID, byName := make(map[string]*account), t.byName()
	for _, a := range t.existing {
		if p.manages(a) {
			byID[a.origin.Id] = a
		}
	}
	for i := range entries {
		if a := byID[entries[i].ID]; a != nil {
			a.entry = &entries[i]
		}
	}
	for _, entry := range entries {
		a, namesake, listedName := byID[entry.ID], byName[entry.Name], entry.Name
		switch {
		case a == nil && p.Adopt && namesake != nil && namesake.entry == nil && (namesake.origin == nil || p.manages(namesake)):
			a = namesake
		case namesake != nil && !p.manages(namesake) && a != nil:
			p.note("%s %s is not renamed, as the grid has another %s", t.kind(), a.name, entry.Name)
			entry.Name = a.name
		case namesake != nil && !p.manages(namesake):
			p.note("%s %s is passed over, as the grid has one of that name that %s", t.kind(), entry.Name, describeOrigin(namesake.origin))
			continue
		case a == nil:
			a = new(account)
		}
		a.entry, a.listedName = &entry, listedName
		t.followers = append(t.followers, a)
	}
	for _, a := range t.existing {
		if p.manages(a) && a.entry == nil {
			t.departed = append(t.departed, a)
		}
	}
}

func describeOrigin(origin *wire.Origin) string {
	if origin == nil {
		return "was made by hand (see --adopt)"
	}
	return fmt.Sprint("follows ", origin.Source)
}

// matchNames gives each entry the account of its name, if the grid has one.
func (p *planner) matchNames(t *table, entries []Entry) {
	byName := t.byName()
	for i, entry := range entries {
		if a := byName[entry.Name]; a != nil {
			a.entry = &entries[i]
			t.followers = append(t.followers, a)
		} else {
			p.note("%s %s is passed over, as the grid has none of that name", t.kind(), entry.Name)
		}
	}
}
