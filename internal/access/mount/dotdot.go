package mount

import (
	"cmp"
	"path"
	"strings"
	"syscall"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel follows ".." by itself, to where it last found a directory:
//
//  1. A job works in old/job, which another machine moves to new/job.
//  2. The job writes ../result, and the mount is asked about old/result, which is another's file.
//
// Only the caller's path shows the difference. So such a call is refused. See journal/bugs/Z9-dot-dot-overwrites-another-file.md.

var errParentChanged = wire.Errorf(wire.Gone, `another machine has moved the directory, and ".." leads to where it was`)

// checkClimbs refuses a call whose path leaves a directory that has moved.
func (c *call) checkClimbs() error {
	if c.fs.inodes.RoleOf(c.from.Pid) != caller.Program {
		return nil
	}
	for _, p := range c.systemCall().Paths() {
		if text, _ := c.thread().PathAt(p.Address); strings.Contains(text, "..") {
			start := c.fs.node(c.fs.inodes.NodeAt(c.from.Pid, p.From))
			if err := cmp.Or(c.checkClimb(start, text), c.checkClimb(start, c.climbSoFar(start, text))); err != nil {
				return err
			}
		}
	}
	return nil
}

// climbSoFar returns the way up to the node that is asked about, if that is above the start. Links can hide it from a path's text.
func (c *call) climbSoFar(start *node, text string) string {
	if path.IsAbs(text) && !strings.HasPrefix(text, "/proc/") {
		return ""
	}
	for depth := 0; start != nil && depth < syscall.PathMax; depth, start = depth+1, start.parent() {
		if start.ID == c.nodeID {
			return strings.Repeat("../", depth)
		}
	}
	return ""
}

// checkClimb is for a path from a directory, which may be nil. It refuses only on a current server's word.
func (c *call) checkClimb(dir *node, text string) error {
	for name := range strings.SplitSeq(path.Clean(text), "/") {
		if name != ".." || dir == nil || dir.parent() == nil {
			break
		}
		before, lookup := dir.parent(), &wire.Lookup{Dir: dir.ref(), Names: [][]byte{[]byte(name)}}
		reply, err := c.fs.router.Do(c, &wire.Request{Caller: c.caller(), Op: &wire.Request_Lookup{Lookup: lookup}})
		// The kernel may be moving it just now, and the call then counts as the earlier.
		if err == nil && !reply.Stale && reply.Attr.Ino != before.Ino && before.renames.Load() == 0 && dir.parent() == before {
			return errParentChanged
		}
		dir = before
	}
	return nil
}
