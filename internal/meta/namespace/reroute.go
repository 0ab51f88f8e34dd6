package namespace

import (
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/base/gate"
)

// A path can come to lead to another file, with no change to that file or to any directory above it:
//
//  1. Southmere is cut off. Someone at Northgate points the link "latest" from run1 to run2.
//  2. A program at Southmere copies latest/f, and so gets run1's.
//  3. The cut heals. The program enters "latest", and has a child remove f, which is run2's.
//
// Clients follow links, and the removal need not name one: the child never saw it. So an absence is marked as
// rerouted if a symbolic link gets a name during it, or a directory moves, which may hold links.
// Any file may have been missed in such an absence. See journal/183-rerouted-absences.md.

// LastReroute is when this server last made such a change. An absence is noted some seconds after it has begun.
// For those seconds the time is kept in memory, so that a whole grid writes nothing.
type LastReroute struct{ atomic.Int64 }

// noteReroute is for an inode that is being given a name.
func (c *call) noteReroute(n *inode) error {
	moves := n.isDir() && n.stamps.born != c.now
	if n.kind() != typeSymlink && !moves || c.shadow != nil {
		return nil
	}
	if last := c.env.LastReroute; last != nil {
		last.Store(c.env.Now)
	}
	absences, err := loadAbsences(c.r)
	if last := len(absences) - 1; err == nil && last >= 0 && absences[last].until == ongoing && !absences[last].rerouted && gate.Retired(c.r) {
		absences[last].rerouted = true
		storeAbsences(c.tx, absences)
	}
	return err
}
