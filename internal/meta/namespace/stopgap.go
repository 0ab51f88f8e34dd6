package namespace

import (
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
)

// Any writer can spend a project's allowance, after which its schedule takes stopgaps (snapshots/policy.go).
// Two rules keep that from costing anyone else their work. A stopgap ends early only while the snapshots are
// far beyond the allowance. And whatever a stopgap shows goes to its own owner's safety net when it is destroyed.
// See journal/342-stopgaps-that-last.md.

// spareProjects is how many times the project's size its stopgaps may keep beyond the allowance. It leaves
// room above what the other snapshots can keep, which passes the allowance by about one time that size.
const spareProjects = 3

// affordsStopgaps reports whether they may stay for as long as the schedule says.
func (k keeping) affordsStopgaps() bool {
	return k.bytes-k.maxBytes <= spareProjects*k.largest && k.images/imagesPerFile/2 <= k.maxFiles
}

// withStopgaps returns a policy that knows whether its stopgaps may stay.
func withStopgaps(r kv.Reader, p *snapshots.Policy) *snapshots.Policy {
	if top, err := liveTop(r, p.Project); top != nil && err == nil {
		kept, err := loadKeeping(r, top, p)
		p.SparesStopgaps = err != nil || kept.affordsStopgaps()
	}
	return p
}

// isInStopgap reports whether the newest snapshot of a file's project is a stopgap, and shows what has existed since a time.
func (c *call) isInStopgap(n *inode, since int64) bool {
	newest := newestSnapshot(c.tx, n.project)
	if newest == 0 || uint64(since/int64(time.Millisecond)) > newest { // numbers are never behind the clock
		return false
	}
	s, err := snapshots.ByNumber(c.r, newest)
	return err == nil && s.Stopgap && since <= s.Taken
}
