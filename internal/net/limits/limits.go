// Package limits shares out what a process has among the people who use it. A Pool is an
// amount that is taken and given back, such as memory or open streams, and a Rate is one
// that is used up.
//
// Each limit has two levels. A person has their own, and all the people of one account
// have another together: a centre's users, or the bearers of tokens that map to one user.
// The second bounds an account that makes up people, as a centre's credential could.
//
// Invariants:
//   - Whoever is at their own limit holds up nobody else.
//   - When a Pool is short, the person who has least of it is served first.
//   - One person's requests are served in order.
//   - Nothing is kept for a person who has used nothing of late.
//
// Why it is built this way:
//   - journal/043-per-account-limits.md
package limits

import (
	"fmt"
	"strings"

	"github.com/twinfs/twinfs/internal/auth"
)

// A Person is whom something counts against.
type Person struct {
	// Account is what a credential names, such as "user/ada" or "centre/harwell".
	Account string
	holder  string // tells an account's tokens apart
	uid     uint32 // tells the users of a shared credential apart
}

// Of returns the person who has a credential, given its auth.Identity.Holder.
func Of(holder string) Person { return Person{Account: auth.AccountOf(holder), holder: holder} }

// For returns the person for whom p acts when it names a user. Only a centre and an
// administrator act for others.
func (p Person) For(uid uint32) Person {
	if role := p.role(); role == auth.RoleCentre || role == auth.RoleAdmin {
		p.uid = uid
	}
	return p
}

// User returns one of a machine's own users, for the limits of a client.
func User(uid uint32) Person { return Person{uid: uid} }

func (p Person) role() auth.Role {
	role, _, _ := strings.Cut(p.Account, "/")
	return auth.Role(role)
}

func (p Person) String() string {
	switch {
	case p.uid != 0:
		return strings.TrimSuffix(fmt.Sprintf("user %d of %s", p.uid, p.Account), " of ")
	case p.holder != p.Account:
		return "a token of " + p.Account
	}
	return p.Account
}

// A Limit is the most for one person, and for all the people of one account. Zero is no limit.
type Limit struct{ Person, Account int64 }

// A Policy gives each role its limit.
type Policy func(auth.Role) Limit

// ByRole returns a policy under which the roles that are left out have no limit.
func ByRole(limits map[auth.Role]Limit) Policy { return func(r auth.Role) Limit { return limits[r] } }

// ForAll returns a policy with one limit for every role.
func ForAll(limit Limit) Policy { return func(auth.Role) Limit { return limit } }
