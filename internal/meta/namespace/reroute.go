package namespace

import (
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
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

// lastRerouteKey has a time that is no earlier than the last such change, and at most rerouteGrain later.
// An absence is noted some seconds after it has begun, perhaps by another primary, which must know of those seconds.
var lastRerouteKey = kv.AbsenceTable.Key(0)

const rerouteGrain = int64(time.Second)

func loadLastReroute(r kv.Reader) (int64, error) {
	value, ok := r.Get(lastRerouteKey)
	if !ok {
		return 0, nil
	}
	fields := codec.NewReader(value)
	last := fields.Int()
	return last, fields.Close("time of the last change of a link")
}

// noteReroute is for an inode that is being given a name.
func (c *call) noteReroute(n *inode) error {
	moves := n.isDir() && n.stamps.born != c.now
	if n.kind() != typeSymlink && !moves || c.shadow != nil {
		return nil
	}
	noted, err := loadLastReroute(c.r)
	if err != nil {
		return err
	}
	if ahead := noted - c.env.Now; ahead < 0 || ahead > rerouteGrain {
		c.tx.Put(lastRerouteKey, codec.NewWriter(10).Int(c.env.Now+rerouteGrain))
	}
	absences, err := loadAbsences(c.r)
	if last := len(absences) - 1; err == nil && last >= 0 && absences[last].until == ongoing && !absences[last].rerouted {
		absences[last].rerouted = true
		storeAbsences(c.tx, absences)
	}
	return err
}
