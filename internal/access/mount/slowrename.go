package mount

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
)

// During a rename the kernel holds both directories' locks, and the one lock for all of the mount's moves between
// directories. The save that comes first may wait minutes for a copy. So such a rename is answered with ESTALE,
// and waits in the first request of the kernel's second try. That comes before those locks, unless both paths are bare
// names and the kernel checks no permissions.

// slowSave outlasts a failover, after which a rename may need its second try for a path that has changed.
const slowSave = 6 * time.Second

// A slowRename is a call that is starting again, and the file whose save it is to wait for.
type slowRename struct {
	call caller.Call
	ino  uint64
}

// saveOrStartAgain is saveBeforeChange for a rename.
func (l liveChanges) saveOrStartAgain(c *call, n *node) error {
	if err := l.savePagesBeforeChange(c, n); err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(c, slowSave)
	defer cancel()
	if err := c.fs.engine.SaveBeforeChange(brief, n.Ino); err == nil || brief.Err() == nil || c.Err() != nil {
		return err
	}
	names, in := &c.fs.names, c.systemCall()
	if c.unique == 0 || in == caller.Unknown || !in.MayRename() || names.isLastTryToChange(c) {
		return c.fs.engine.SaveBeforeChange(c, n.Ino)
	}
	names.retries.Begin(c.from.Pid, in, nodes.NoName, nodes.RetryLife)
	names.slowRenames.Begin(c.from.Pid, slowRename{in, n.Ino}, nodes.NoName, nodes.RetryLife)
	return errno(unix.ESTALE)
}

// awaitSlowSave comes before a look-up or a stat. If the save fails, the rename will hear of that from the file's writers.
func (m *namer) awaitSlowSave(c *call) {
	slow, ok := m.slowRenames.Of(c.from.Pid)
	if ok && m.slowRenames.End(c.from.Pid) && slow.call == c.systemCall() {
		c.patience = untilKilled
		_ = c.fs.engine.SaveBeforeChange(c, slow.ino)
		m.retries.Begin(c.from.Pid, slow.call, nodes.NoName, nodes.RetryLife)
	}
}
