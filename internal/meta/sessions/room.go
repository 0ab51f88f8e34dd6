package sessions

import (
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/limits"
)

// freeHolds is how many files a session may hold at no charge, so that one client
// with very many takes nothing from its account's ordinary ones.
const freeHolds = 64

// newRoom bounds the holds that are kept, since a list stands for as long as its session does.
// A user has room for a full client and half as much again, as a dead one's list may still stand.
func newRoom() *limits.Pool {
	const user = maxHolds * 3 / 2
	return limits.NewPool(0, limits.ByRole(map[auth.Role]limits.Limit{
		auth.RoleUser: {Person: user, Account: 2 * user}, auth.RoleCentre: {Account: 4 * user},
	}))
}

// A share is what one session has taken of the room.
type share struct {
	who   limits.Person
	taken int64
}

// resize reports whether there is room for a list of so many holds, in place of the last.
func (s *share) resize(room *limits.Pool, who limits.Person, holds int) bool {
	if s.taken == 0 {
		s.who = who
	}
	needed := int64(max(holds-freeHolds, 0))
	if needed <= s.taken {
		room.Release(s.who, s.taken-needed)
	} else if !room.TryAcquire(s.who, needed-s.taken) {
		return false
	}
	s.taken = needed
	return true
}
