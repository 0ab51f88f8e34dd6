package store

import (
	"context"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A primary of release 0.1.0 neither gives milestones nor reads them, and its voters can forget a history.
// These rules keep that history's copies all the same. See journal/bugs/X1004-three-voters-of-the-last-release.md.

// milestonesSince is the first version of the protocol that has them.
const milestonesSince = 5

// mustMarkParting reports, once each time that the store's site goes on alone under a primary that gives no milestone,
// that the store is to register again. The new incarnation stands in for one: any release's primary that
// does not know of it stops deleting at the site.
func (s *server) mustMarkParting(given *wire.Milestone) bool {
	site, known := s.Dialer.Grid.SiteIndex(s.Dialer.Site)
	was := s.marked
	s.marked = given == nil && known && s.Sites != nil && s.Sites() == wire.SiteSet(site)
	return s.marked && !was
}

// mayBeForgotten reports whether the store has a milestone that the caller cannot have checked its history against.
func (s *server) mayBeForgotten(ctx context.Context) bool {
	return s.milestones.last() != nil && transport.PeerSpeaksBefore(ctx, milestonesSince)
}

// putOff leaves the copies in the primary's queue, for its successor to judge again.
func putOff(deletions []*wire.CopyName) []*wire.Placed {
	results := make([]*wire.Placed, len(deletions))
	for i := range results {
		results[i] = placed(nil, wire.Errorf(wire.NotPermitted, "nothing is deleted until the primary has been upgraded"))
	}
	return results
}
