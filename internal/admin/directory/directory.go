// Package directory brings the grid's users and groups, and a centre's map, into line with an
// LDAP directory or with files in the form of /etc/passwd and /etc/group.
//
// It reads the whole directory, checks it, compares it with the grid, and so makes a Plan.
//
// Invariants:
//   - Nothing changes until all of the directory has been read and found sound.
//   - An account belongs to one entry, by the entry's id and never by its name or number. The
//     grid chooses the account's number, so a newcomer cannot come to own another's files.
//   - Accounts and mappings of other sources, or that were made by hand, are not changed.
//     Nor are those that the filter leaves out.
//   - Each change is to one account, and a plan depends only on the directory and the grid. After
//     an interruption, the next plan is what was left to do.
//
// See journal/107-following-a-directory.md.
package directory

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// NoNumber is the number of a group that has no gid in the directory.
const NoNumber = 1<<32 - 1

// An Entry is a user or a group, as a directory has it.
type Entry struct {
	Name   string
	Number uint32 // the uid or gid
	ID     string // tells it from every other entry of its kind
	Where  string // its line or distinguished name, for messages

	GID     uint32   // a user's primary group
	Members []string // a group's users, by name

	memberDNs []string // the Where of further users, whom Select adds to Members
	ambiguous []string // members whose name is that of two users, of whom one is left out
}

// A Listing is all of a directory.
type Listing struct {
	Users, Groups []Entry
	// PermanentIDs says that no entry ever gets the ID of an earlier one.
	PermanentIDs bool

	// What Select went by, and set aside.
	filter                      Filter
	usersLeftOut, groupsLeftOut []Entry
	lowGroups                   []Entry // those left out that NewPlan follows all the same
}

// A Filter chooses the entries that the grid is to have.
type Filter struct {
	// MinNumber leaves out a system's own accounts. A group below it is kept if it is a user's primary
	// group, or if the grid follows it already.
	MinNumber uint32
	Exclude   []string // names, with shell wildcards
}

// Select sets aside the entries that the filter leaves out, and root and nobody, and checks the rest.
func (l *Listing) Select(f Filter) error {
	for _, pattern := range f.Exclude {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("%q is not a name or a pattern such as 'test-*'", pattern)
		}
	}
	l.filter = f
	l.Users = slices.DeleteFunc(l.Users, func(u Entry) bool {
		out := u.Number < f.MinNumber || accounts.Reserved(u.Number) || f.excludes(u.Name)
		if out {
			l.usersLeftOut = append(l.usersLeftOut, u)
		}
		return out
	})
	l.selectMembers()
	primary := make(map[uint32]bool)
	for _, user := range l.Users {
		primary[user.GID] = true
	}
	l.Groups = slices.DeleteFunc(l.Groups, func(g Entry) bool {
		system := g.Number < f.MinNumber && !primary[g.Number] || accounts.Reserved(g.Number)
		out := system && g.Number != NoNumber || f.excludes(g.Name)
		if out {
			l.groupsLeftOut = append(l.groupsLeftOut, g)
		}
		return out
	})
	var found faults
	found.check("user", l.Users)
	found.check("group", l.Groups)
	return found.err()
}

func (f Filter) excludes(name string) bool {
	return slices.ContainsFunc(f.Exclude, func(pattern string) bool {
		matches, _ := path.Match(pattern, name)
		return matches
	})
}

// selectMembers leaves each group the names of those members who cannot be users that are left out.
func (l *Listing) selectMembers() {
	leftOut, kept, nameAt := map[string]bool{}, map[string]bool{}, map[string]string{}
	for _, user := range l.Users {
		kept[user.Name], nameAt[user.Where] = true, user.Name
	}
	leftOut["root"], leftOut["nobody"] = !kept["root"], !kept["nobody"]
	for _, user := range l.usersLeftOut {
		leftOut[user.Name] = true
	}
	for i := range l.Groups {
		group := &l.Groups[i]
		group.Members = slices.DeleteFunc(group.Members, func(name string) bool {
			if leftOut[name] && kept[name] {
				group.ambiguous = append(group.ambiguous, name)
			}
			return leftOut[name] || l.filter.excludes(name)
		})
		for _, dn := range group.memberDNs {
			if name, stays := nameAt[dn]; stays {
				group.Members = append(group.Members, name)
			}
		}
	}
}

// UnknownMembers describes each member of a group who is a user neither of a listing that has been through
// Select and NewPlan, nor of the grid. That is a slip of the pen, or a sign that the listing is only part of the directory.
// The error, if there are any, has the first few.
func (l *Listing) UnknownMembers(grid *wire.AccountReply) ([]string, error) {
	known := make(map[string]bool)
	for _, user := range l.Users {
		known[user.Name] = true
	}
	for _, user := range grid.Users {
		known[user.Name] = true // so that a user who has left can be removed, though a group still names them
	}
	var found faults
	for _, group := range slices.Concat(l.Groups, l.lowGroups) {
		for _, name := range group.Members {
			if !known[name] {
				found.add(group.Where, "the group %s has a member %.200q, who is no known user", group.Name, name)
			}
		}
	}
	return found, found.err()
}

// faults collects what is wrong with a directory, so that one run shows several.
type faults []string

func (f *faults) add(where, format string, args ...any) {
	*f = append(*f, where+": "+fmt.Sprintf(format, args...))
}

func (f *faults) check(kind string, entries []Entry) {
	names, ids, numbers := map[string]string{}, map[string]string{}, map[uint32]string{}
	for _, e := range entries {
		switch {
		case accounts.CheckName(e.Name) != nil:
			f.add(e.Where, "%.64q cannot be a %s's name, which is 1 to 64 letters, digits and _.@-", e.Name, kind)
		case e.ID == "" || len(e.ID) > accounts.MaxOriginID:
			f.add(e.Where, "its id must have 1 to %d bytes", accounts.MaxOriginID)
		case names[e.Name] != "":
			f.add(e.Where, "the %s %s is also at %s", kind, e.Name, names[e.Name])
		case numbers[e.Number] != "" && e.Number != NoNumber:
			f.add(e.Where, "the %s %s has the number %d, as does %s", kind, e.Name, e.Number, numbers[e.Number])
		case ids[e.ID] != "":
			f.add(e.Where, "it has the same id as %s", ids[e.ID])
		}
		names[e.Name], numbers[e.Number], ids[e.ID] = e.Where, e.Name, e.Where
	}
}

func (f faults) err() error {
	const shown = 5
	switch {
	case len(f) == 0:
		return nil
	case len(f) > shown:
		return fmt.Errorf("%s; and %d more", strings.Join(f[:shown], "; "), len(f)-shown)
	}
	return errors.New(strings.Join(f, "; "))
}
