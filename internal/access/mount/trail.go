package mount

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A trail is how a thread came to a node, if some step of the way was possibly stale.
//
// The kernel follows a path with one request for each name, and then sends the call
// itself, which names only the node. If a cut heals in between, that call is answered as
// current, though the name may by then belong to another file. So a trail is retraced
// before its node is opened or changed. It is the thread's own, as others may have come
// to the same node by a sound way, or have had it open all along.
type trail struct {
	caller *wire.Caller
	dir    *wire.Ref
	name   string
	ino    uint64

	toDir, toLink *trail // of dir, and of the symbolic link that led here; either may be nil
	length        int
	sound         atomic.Bool
}

// longestTrail bounds what a thread can chain together by reading links in a loop.
const longestTrail = 1024

// trails holds a trail for each of some threads.
type trails struct {
	some     atomic.Bool // spares the lock, as there are seldom any
	mu       sync.Mutex
	byThread map[thread]*trail
	pruned   int // how many were left by the last pruning
}

// of returns nil unless the thread has a trail that is still in doubt.
func (ts *trails) of(t thread) *trail {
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

// set gives a call's thread a trail, or none.
func (ts *trails) set(c *call, next *trail) {
	t := c.thread()
	if next == nil && !ts.some.Load() {
		return
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if next == nil {
		delete(ts.byThread, t)
	} else if ts.byThread == nil {
		ts.byThread = map[thread]*trail{t: next}
	} else {
		ts.byThread[t] = next
	}
	if len(ts.byThread) > 2*ts.pruned+16 {
		maps.DeleteFunc(ts.byThread, func(t thread, old *trail) bool { return old.sound.Load() || c.fs.threads.ThreadEnded(uint32(t)) })
		ts.pruned = len(ts.byThread)
	}
	ts.some.Store(len(ts.byThread) > 0)
}

// follow notes that the thread has read a symbolic link, and may go on to where it leads.
func (c *call) follow(link *node) {
	var next *trail
	if toLink := link.trails.of(c.thread()); toLink != nil {
		next = &trail{toLink: toLink}
	}
	c.fs.following.set(c, next)
}

// linkBehind returns the trail of the link that has led the thread to a name, if any. That
// is the first name after the link, which the kernel may ask for twice, and then create.
func (c *call) linkBehind(dir *node, name string) *trail {
	next := c.fs.following.of(c.thread())
	switch {
	case next == nil:
		return nil
	case next.dir == nil:
		c.fs.following.set(c, &trail{dir: dir.ref(), name: name, toLink: next.toLink})
	case next.dir.Ino != dir.ino || next.name != name:
		c.fs.following.set(c, nil)
		return nil
	}
	return next.toLink
}

// step returns the trail of what a look-up has found, or nil if there is no doubt.
func (c *call) step(dir *node, name string, found *wire.Attr, stale bool, toLink *trail) *trail {
	toDir := dir.trails.of(c.thread())
	if !stale && toDir == nil && toLink == nil {
		return nil
	}
	t := &trail{caller: c.caller(), dir: dir.ref(), name: name, ino: found.Ino, toDir: toDir, toLink: toLink, length: 1}
	for _, earlier := range t.earlier() {
		if earlier != nil {
			t.length += earlier.length
		}
	}
	if t.length > longestTrail {
		t.ino, t.toDir, t.toLink, t.length = 0, nil, nil, 1 // no name has that, so it counts as astray
	}
	return t
}

func (t *trail) earlier() [2]*trail { return [...]*trail{t.toLink, t.toDir} }

// astray is ESTALE, which makes the kernel follow the path again. The program sees it
// only if it named no path, but a working directory or a descriptor.
var astray = wire.Errorf(wire.Gone, "the name that led here belongs to something else")

// retraceToChange comes before a change to some nodes. It waits for current answers
// for as long as the change would.
func (c *call) retraceToChange(nodes ...*node) fuse.Status {
	for _, n := range nodes {
		if _, err := c.retrace(n.trails.of(c.thread()), true); err != nil {
			return c.fs.status(err)
		}
	}
	return fuse.OK
}

// retraceToCreate is retraceToChange for an open, which follows a link to a free name.
func (c *call) retraceToCreate(dir *node, name string) fuse.Status {
	if _, err := c.retrace(c.linkBehind(dir, name), true); err != nil {
		return c.fs.status(err)
	}
	return c.retraceToChange(dir)
}

// retraceToRead comes before an open for reading. It reports whether the way to the
// node is still possibly stale.
func (c *call) retraceToRead(n *node) (stale bool, status fuse.Status) {
	t := n.trails.of(c.thread())
	if t == nil || !c.fs.router.Current() {
		return t != nil, fuse.OK
	}
	stale, err := c.retrace(t, false)
	return stale, c.fs.status(err)
}

func (c *call) retrace(t *trail, toChange bool) (stale bool, err error) {
	if t == nil || t.sound.Load() {
		return false, nil
	}
	for _, earlier := range t.earlier() {
		if stale, err := c.retrace(earlier, toChange); stale || err != nil {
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
		return false, astray
	}
	return false, err
}

func (c *call) thread() thread { return thread(c.from.Pid) }
