package meta

import (
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/meta/primary"
	"github.com/twinfs/twinfs/internal/net/limits"
)

// clientLimits bound what clients may use of one server. Administrators and the grid's own
// nodes have none.
type clientLimits struct {
	// These belong to streams, which a centre's users share. So here a centre is one person,
	// and its clients keep each user to a part of a stream (wire.ChangeWindow).
	streams *limits.Pool
	memory  *limits.Pool // the cost of unanswered requests
	unread  *limits.Pool // what their replies take beyond that
	// subjects are those that lease requests name. Each takes a lock that every change needs.
	subjects *limits.Rate
	// listings are turns of their own, so that a centre's look-ups do not wait behind its listings.
	listings *limits.Pool

	primary.Limits
}

func newClientLimits() clientLimits {
	// A user's tokens are people of their own, so that no one of them can use up the account.
	byStream := func(user, centre int64) limits.Policy {
		return limits.ByRole(map[auth.Role]limits.Limit{auth.RoleUser: {Person: user, Account: 4 * user}, auth.RoleCentre: {Account: centre}})
	}
	turns := int64(max(2, procs.Most()/2))
	inTurns := limits.ByRole(map[auth.Role]limits.Limit{
		auth.RoleUser: {Person: turns, Account: 2 * turns}, auth.RoleCentre: {Person: turns, Account: 4 * turns},
	})
	return clientLimits{
		listings: limits.NewPool(0, inTurns),
		streams:  limits.NewPool(0, byStream(1024, 16384)),
		memory:   limits.NewPool(0, byStream(256<<20, 2<<30)),
		unread:   limits.NewPool(0, byStream(256<<20, 2<<30)),
		subjects: limits.NewRate(4*time.Second, byStream(1<<17, 1<<20)),
		Limits: primary.Limits{
			Turns:  limits.NewPool(0, inTurns),
			Holds:  limits.NewRate(4*time.Second, byStream(1<<17, 1<<19)),
			Ranges: limits.NewRate(100*time.Second, byStream(20, 200)),
		},
	}
}
