package mount

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A stalePath is how a thread came to a node, if some step of the way was possibly stale.
//
// The kernel follows a path with one request for each name, and then sends the call
// itself, which names only the node. If a cut heals in between, that call is answered as
// current, though the name may by then belong to another file. So a stale path is revalidated
// before its node is opened or changed. It is the thread's own, as others may have come
// to the same node by a sound way, or have had it open all along.
type stalePath struct {
	caller *wire.Caller
	dir    *wire.Ref
	name   string
	ino    uint64

	toDir, toLink *stalePath // of dir, and of the symbolic link that led here; either may be nil
	length        int
	sound         atomic.Bool
}

// longestStalePath bounds what a thread can chain together by reading links in a loop.
const longestStalePath = 1024

// stalePaths holds a stalePath for each of some threads.
type stalePaths struct {
	some     atomic.Bool // spares the lock, as there are seldom any
	mu       sync.Mutex
	byThread map[thread]*stalePath
	pruned   int // how many were left by the last pruning
}

// of returns nil unless the thread has a stale path that is still in doubt.
func (ts *stalePaths) of(t thread) *stalePath {
	if !ts.some.Load() {
		return nil
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if found := ts.byThread[t]; found != nil && !found.sound.Load() {
		return found
	}
	return nil
}

// set gives a call's thread a stale path, or none.
func (ts *stalePaths) set(c *call, next *stalePath) {
	t := c.thread()
	if next == nil && !ts.some.Load() {
		return
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if next == nil {
		delete(ts.byThread, t)
	} else if ts.byThread == nil {
		ts.byThread = map[thread]*stalePath{t: next}
	} else {
		ts.byThread[t] = next
	}
	if len(ts.byThread) > 2*ts.pruned+16 {
		maps.DeleteFunc(ts.byThread, func(t thread, old *stalePath) bool { return old.sound.Load() || c.fs.threads.ThreadEnded(uint32(t)) })
		ts.pruned = len(ts.byThread)
	}
	ts.some.Store(len(ts.byThread) > 0)
}

// follow notes that the thread has read a symbolic link, and may go on to where it leads.
func (c *call) follow(link *node) {
	var next *stalePath
	if toLink := link.stalePaths.of(c.thread()); toLink != nil {
		next = &stalePath{toLink: toLink}
	}
	c.fs.following.set(c, next)
}

// linkBehind returns the stale path of the link that has led the thread to a name, if any. That
// is the first name after the link, which the kernel may ask for twice, and then create.
func (c *call) linkBehind(dir *node, name string) *stalePath {
	next := c.fs.following.of(c.thread())
	switch {
	case next == nil:
		return nil
	case next.dir == nil:
		c.fs.following.set(c, &stalePath{dir: dir.ref(), name: name, toLink: next.toLink})
	case next.dir.Ino != dir.ino || next.name != name:
		c.fs.following.set(c, nil)
		return nil
	}
	return next.toLink
}

// step returns the stale path of what a look-up has found, or nil if there is no doubt.
func (c *call) step(dir *node, name string, found *wire.Attr, stale bool, toLink *stalePath) *stalePath {
	toDir := dir.stalePaths.of(c.thread())
	if !stale && toDir == nil && toLink == nil {
		return nil
	}
	t := &stalePath{caller: c.caller(), dir: dir.ref(), name: name, ino: found.Ino, toDir: toDir, toLink: toLink, length: 1}
	for _, earlier := range t.earlier() {
		if earlier != nil {
			t.length += earlier.length
		}
	}
	if t.length > longestStalePath {
		t.ino, t.toDir, t.toLink, t.length = 0, nil, nil, 1 // no name has that, so it counts as changed
	}
	return t
}

func (t *stalePath) earlier() [2]*stalePath { return [...]*stalePath{t.toLink, t.toDir} }

// errPathChanged is ESTALE, which makes the kernel follow the path again. The program sees it
// only if it named no path, but a working directory or a descriptor.
var errPathChanged = wire.Errorf(wire.Gone, "the name that led here belongs to something else")

// revalidateToChange comes before a change to some nodes. It waits for current answers
// for as long as the change would.
func (c *call) revalidateToChange(nodes ...*node) fuse.Status {
	c.fs.untold.take(c.thread()) // whatever comes of it rests on no stale answer
	for _, n := range nodes {
		if _, err := c.revalidate(n.stalePaths.of(c.thread()), true); err != nil {
			return c.changeStatus(err)
		}
	}
	return c.fs.status(c.guardCaller())
}

// revalidateBothPaths is revalidateToChange for a rename or a link. A node keeps one stale path for
// each thread, so the second path can erase the doubt on the first. That is why their look-ups take
// no stale answer. But if the call cannot be seen they may have, and then it must start again.
func (c *call) revalidateBothPaths(from, to *node) fuse.Status {
	if status := c.revalidateToChange(from, to); !status.Ok() || c.fs.flagged.of(c.thread()) == nil {
		return status
	}
	var err error
	if !c.systemCall().followsTwoPaths() {
		// The next try is the last, so it waits here until answers are current.
		root := &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: &wire.Ref{Ino: wire.RootIno}}}
		if _, err := c.fs.router.DoBeforeChange(c, &wire.Request{Caller: c.caller(), Op: root}); err != nil {
			return c.changeStatus(err)
		}
		err = errPathChanged
	}
	c.fs.flagged.set(c, nil)
	return c.changeStatus(err)
}

// revalidateToCreate is revalidateToChange for an open, which follows a link to a free name.
func (c *call) revalidateToCreate(dir *node, name string) fuse.Status {
	if _, err := c.revalidate(c.linkBehind(dir, name), true); err != nil {
		return c.changeStatus(err)
	}
	return c.revalidateToChange(dir)
}

// revalidateToRead comes before an open for reading. It reports whether the way to the
// node is still possibly stale.
func (c *call) revalidateToRead(n *node) (stale bool, status fuse.Status) {
	t := n.stalePaths.of(c.thread())
	if t == nil || !c.fs.router.Current() {
		return t != nil, fuse.OK
	}
	stale, err := c.revalidate(t, false)
	return stale, c.lookStatus(err)
}

// revalidateToLook follows a look-up in a directory. A stat, or an open that finds nothing, may end
// there. Once the mount no longer says that it is stale, its answer must not rest on a stale step.
// See journal/063-changes-after-stale-look-ups.md.
func (c *call) revalidateToLook(dir *node) fuse.Status { return c.revalidateIf(systemCall.looks, dir) }

// revalidateToShow is the same for a question about the node at which a path ends.
func (c *call) revalidateToShow(n *node) fuse.Status {
	return c.revalidateIf(systemCall.looksByPath, n)
}

func (c *call) revalidateIf(applies func(systemCall) bool, n *node) fuse.Status {
	if n.stalePaths.of(c.thread()) == nil || !applies(c.systemCall()) {
		return fuse.OK
	}
	stale, status := c.revalidateToRead(n)
	if stale {
		c.noteAnswer(answer{stale: true})
	}
	return status
}

func (c *call) revalidate(t *stalePath, toChange bool) (stale bool, err error) {
	if t == nil || t.sound.Load() {
		return false, nil
	}
	for _, earlier := range t.earlier() {
		if stale, err := c.revalidate(earlier, toChange); stale || err != nil {
			return stale, err
		}
	}
	ask := c.fs.router.Do
	if toChange {
		ask = c.fs.router.DoBeforeChange
	}
	lookup := &wire.Lookup{Dir: t.dir, Names: [][]byte{[]byte(t.name)}}
	reply, err := ask(c, &wire.Request{Caller: t.caller, Op: &wire.Request_Lookup{Lookup: lookup}})
	switch {
	case reply.GetStale():
		return true, nil
	case err == nil && reply.Attr.GetIno() == t.ino:
		t.sound.Store(true)
		return false, nil
	case err == nil, errors.Is(err, wire.NotFound):
		c.fs.following.set(c, nil)
		return false, errPathChanged
	}
	return false, err
}

func (c *call) thread() thread { return thread(c.from.Pid) }
