package mount

import (
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel follows ".." by itself, to where it last found a directory:
//
//  1. A job works in old/job, which another machine moves to new/job.
//  2. The job writes ../result, and the mount is asked about old/result, which is another's file.
//
// So a directory is refused if the caller may have climbed to it, from wherever it may have started, and that climb now ends elsewhere.
// See journal/401-where-a-call-may-have-started.md.

var errParentChanged = wire.Errorf(wire.Gone, `another machine has moved the directory, and ".." leads to where it was`)

const anyHeight = unix.PathMax

var descriptorInPath = regexp.MustCompile(`/fd/+(\d+)`)

// checkClimbs is for a request about a directory.
func (c *call) checkClimbs() error {
	switch in := c.systemCall(); {
	case !in.HasNoPath():
		return c.checkClimbsOfPath()
	case in.Number == unix.SYS_FCHDIR && c.mayHaveStrayedTo(c.node(), int32(in.Args[0])):
		return errParentChanged
	}
	return nil
}

func (c *call) checkClimbsOfPath() error {
	if c.fs.inodes.RoleOf(c.from.Pid) != caller.Program {
		return nil
	}
	texts, known := c.pathTexts()
	if known && c.mayHaveStrayedBy(texts) || !known && (c.mayHaveStrayedByLastStep() || c.strays(c.nodeAt(unix.AT_FDCWD), c.node(), anyHeight)) {
		return errParentChanged
	}
	return nil
}

func (c *call) pathTexts() (texts []string, known bool) {
	if c.paths != nil {
		return c.paths, true
	}
	for _, p := range c.systemCall().Paths() {
		text, ok := c.thread().PathAt(p.Address)
		if !ok {
			return nil, false
		}
		texts = append(texts, text)
	}
	c.paths = texts
	return texts, texts != nil
}

// noteLink is for the target of a symbolic link, which the call may go on to follow.
func (c *call) noteLink(target string) {
	if strings.Contains(target, "..") || entersProc(target) {
		if texts, known := c.pathTexts(); known {
			c.fs.names.sightings.AddLink(c.from.Pid, texts, &c.node().Node, target)
		}
	}
}

func entersProc(text string) bool {
	top := strings.TrimLeft(text, "/.")
	return strings.HasPrefix(top, "proc/") || strings.HasPrefix(top, "dev/")
}

// mayHaveStrayedByLastStep needs nothing from /proc. A kernel that checks permissions asks about each directory that it leaves.
// If that was in an earlier call, the kernel follows the path again after the refusal, and then passes.
func (c *call) mayHaveStrayedByLastStep() bool {
	if !c.fs.kernelJudges {
		return false
	}
	return c.strays(c.fs.node(c.fs.names.sightings.Visit(c.from.Pid, c.nodeID)), c.node(), 1)
}

// mayHaveStrayedBy allows a climb for each ".." in the call's paths, and in the links that it has followed.
func (c *call) mayHaveStrayedBy(texts []string) bool {
	paths, height := c.systemCall().Paths(), 0
	var starts []int32
	for i, text := range slices.Concat(texts, c.fs.names.sightings.Links(c.from.Pid, texts)) {
		if entersProc(text) {
			starts = append(starts, unix.AT_FDCWD)
			if match := descriptorInPath.FindStringSubmatch(text); match != nil {
				fd, _ := strconv.ParseInt(match[1], 10, 32) // one that is too large is no descriptor
				starts = append(starts, int32(fd))
			}
		} else if path.IsAbs(text) || text == "" {
			continue
		}
		for name := range strings.SplitSeq(text, "/") {
			if name == ".." {
				height++
			}
		}
		if i < len(paths) {
			starts = append(starts, paths[i].From)
		}
	}
	if height > 0 && c.mayOpenPath() { // its descriptor could not be told from those
		c.fs.names.sightings.LetGo(c.from.Pid, func(uint64) bool { return true })
	}
	return slices.ContainsFunc(starts, func(fd int32) bool {
		if fd == unix.AT_FDCWD {
			return height > 0 && c.strays(c.nodeAt(fd), c.node(), height)
		}
		start := c.nodeAt(fd)
		return c.strays(start, c.node(), height) || c.mayHaveStrayedTo(start, fd)
	})
}

// mayHaveStrayedTo is for a descriptor's directory. No request comes of opening ".." with O_PATH, as cp and mv do.
func (c *call) mayHaveStrayedTo(dir *node, fd int32) bool {
	return dir != nil && !c.fs.names.sightings.Holds(c.from.Pid, dir.ID) && c.strays(c.nodeAt(unix.AT_FDCWD), dir, anyHeight) && !c.thread().HasOpened(fd)
}

// mayOpenPath reports whether the call may give a descriptor with O_PATH.
func (c *call) mayOpenPath() bool {
	flags, _ := c.systemCall().OpenFlags()
	return flags&unix.O_PATH != 0 || c.systemCall().Number == unix.SYS_OPENAT2
}

// noteHeldByName is for what a look-up has found, which an O_PATH open thus reaches with no climb. No request comes of its close.
// Nor does one of a later climb, unless the kernel checks permissions. So there a directory counts only if it was named after the move.
func (c *call) noteHeldByName(n *node) {
	if n.IsDir() && c.mayOpenPath() && (c.fs.kernelJudges || c.strays(c.nodeAt(unix.AT_FDCWD), n, anyHeight)) {
		c.fs.names.sightings.Hold(c.from.Pid, n.ID)
	}
}

// notePassed is for a look-up, whose directory is then not where the open ends.
func (c *call) notePassed() {
	if c.mayOpenPath() && c.nodeAt(int32(c.systemCall().Args[0])) != c.node() {
		c.fs.names.sightings.LetGo(c.from.Pid, func(dir uint64) bool { return dir == c.nodeID })
	}
}

func (c *call) nodeAt(fd int32) *node { return c.fs.node(c.fs.inodes.NodeAt(c.from.Pid, fd)) }

// strays reports whether the kernel would climb from one directory to another, within some steps, and ought to end elsewhere.
// Either may be nil. It says so only on a current server's word.
func (c *call) strays(start, end *node, steps int) (astray bool) {
	var way []*node
	for dir := start; len(way) == 0 || way[len(way)-1] != end; dir = dir.parent() {
		if dir == nil || len(way) > steps {
			return false
		}
		way = append(way, dir)
	}
	at := start.ref()
	for i, expected := range way[1:] {
		up := &wire.Lookup{Dir: at, Names: [][]byte{[]byte("..")}}
		reply, err := c.fs.router.Do(c, &wire.Request{Caller: c.caller(), Op: &wire.Request_Lookup{Lookup: up}})
		if err != nil || reply.Stale {
			return astray
		}
		if !astray && reply.Attr.Ino != expected.Ino && (expected.renames.Load() > 0 || way[i].parent() != expected) {
			return false // the kernel may be moving it just now, and the call then counts as the earlier
		}
		at, astray = reply.Attr.Ref(), reply.Attr.Ino != expected.Ino
	}
	return astray
}
