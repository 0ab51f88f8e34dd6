package namespace

import (
	"math"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A tree takes its past along when it is moved, and a token is for paths. So a token sees only what
// ended after the tree came into its scopes. See arrivals.go, and journal/370-scopes-and-the-past.md.

// pastAccess keeps earlier versions, restores and changes to snapshots from a token that may only read, such as a link's.
const pastAccess = auth.Read | auth.Modify

// An arrival says since when an inode is known to have lain within the caller's scopes.
type arrival struct {
	atPath int64 // it has had its present path
	// inProject is earlier if the scopes cover its whole project, since a move within that brings nothing in.
	inProject int64
	renamed   int64 // is atPath for what cannot have been in the trash
}

var (
	alwaysThere = arrival{math.MinInt64, math.MinInt64, math.MinInt64}
	neverThere  = arrival{math.MaxInt64, math.MaxInt64, math.MaxInt64}
)

// arrivalOf goes by the earliest of the names at which the scopes allow all that is needed.
func (c *call) arrivalOf(n *inode, needed auth.Access) arrival {
	const maxArrivals = 32 // a later one could only show more
	scopes, first, tried := c.env.Peer.Scopes, neverThere, 0
	if scopes == nil {
		return alwaysThere
	}
	for at := range c.namesOf(n) {
		if at.reach.at&needed != needed {
			continue
		} else if scopes.At("/")&auth.Read != 0 {
			return alwaysThere
		}
		a := c.arrivalBy(n, at.dir, at.name)
		first = arrival{min(first.atPath, a.atPath), min(first.inProject, a.inProject), min(first.renamed, a.renamed)}
		if tried++; tried == maxArrivals {
			break
		}
	}
	return first
}

// arrivalBy climbs from one of an inode's names.
func (c *call) arrivalBy(n *inode, parent uint64, name []byte) arrival {
	top, _, err := projectAbove(c.r, parent)
	split, splitErr := loadNumber(c.r, splitKey(top))
	a, covered := alwaysThere, err == nil && splitErr == nil && c.readsProject(top)
	for n.ino != wire.RootIno {
		dir, dirErr := loadInode(c.r, parent)
		crossed, err := loadNumber(c.r, crossingKey(n.ino))
		dissolved, splitErr := loadNumber(c.r, splitKey(n.ino)) // while it was a top, it could be moved anywhere
		if err != nil || dirErr != nil || splitErr != nil {
			return neverThere
		}
		arrived := arrivedAt(c.r, place{dir, name, n})
		a.atPath = max(a.atPath, arrived)
		if n.stamps.named != n.stamps.born {
			a.renamed = max(a.renamed, arrived)
		}
		if covered = covered && !n.isTop(); covered {
			arrived = min(arrived, int64(max(crossed, split, dissolved)))
		}
		a.inProject = max(a.inProject, arrived)
		n, parent, name = dir, dir.parent, dir.name
	}
	return a
}

func (c *call) readsProject(top uint64) bool { return c.reachOfInode(top).at&auth.Read != 0 }

// endedInScope reports whether something that a project has kept of an inode ended after that one's arrival.
func (c *call) endedInScope(a arrival, until int64, keeper uint64) bool {
	// A keeper that is out of scope shows that the project has since been split off from a larger one, which 0.3.0 did not date.
	return until >= a.atPath || until >= a.inProject && (quota.IsSafetyNet(keeper) || c.readsProject(keeper))
}

// pastInScope reports whether the caller may ask about an inode's past. One in the trash must have been deleted within the scopes.
func (c *call) pastInScope(ino uint64) bool {
	if c.env.Peer.Scopes == nil {
		return true
	}
	n, err := loadInode(c.r, ino)
	if err == nil && n.trashed() {
		return c.endedInScope(c.arrivalOf(n, pastAccess), min(n.deleted, n.ctime), n.project) // the first can be dated ahead
	}
	return c.reachOfInode(ino).at&pastAccess == pastAccess
}

// snapshotInScope refuses a snapshot from before its project came into the caller's scopes.
func (c *call) snapshotInScope(top *inode, s *snapshots.Snapshot) error {
	if s.Taken < c.arrivalOf(top, auth.Read).renamed {
		return wire.Errorf(wire.AccessDenied, "the snapshot is from before the project had this path, and so beyond the token's scopes")
	}
	return nil
}

func (c *call) snapshotNamed(top *inode, name []byte) (*snapshots.Snapshot, error) {
	s, err := snapshots.ByName(c.r, top.ino, name)
	if err != nil {
		return nil, err
	}
	return s, c.snapshotInScope(top, s)
}
