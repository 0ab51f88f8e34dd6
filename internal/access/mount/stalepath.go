package mount

import (
	"bytes"
	"errors"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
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
	ofAll    *stalePath  // of a mount's root
	some     atomic.Bool // spares the lock, as there are seldom any
	mu       sync.Mutex
	byThread map[thread]*stalePath
	pruned   int // how many were left by the last pruning
}

// of returns nil unless the thread has a stale path that is still in doubt.
func (ts *stalePaths) of(t thread) *stalePath {
	if ts.ofAll != nil && !ts.ofAll.sound.Load() {
		return ts.ofAll
	}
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
	t := c.from.Pid
	if next == nil && !ts.some.Load() {
		return
	}
	if next != nil {
		defer c.fs.cache.EndTerms()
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
		ts.prune(c)
	}
	ts.some.Store(len(ts.byThread) > 0)
}

func (ts *stalePaths) prune(c *call) {
	maps.DeleteFunc(ts.byThread, func(t thread, old *stalePath) bool { return old.sound.Load() || c.fs.threads.Exited(t) })
	ts.pruned = len(ts.byThread)
	ts.some.Store(len(ts.byThread) > 0)
}

// inDoubt reports whether any thread has a stale path that is still in doubt.
func (ts *stalePaths) inDoubt(c *call) bool {
	if ts.some.Load() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		ts.prune(c)
	}
	return ts.some.Load() || ts.ofAll != nil && !ts.ofAll.sound.Load()
}

// A pathChecker keeps stale paths from leading to a change, or to an answer that is not flagged.
type pathChecker struct {
	following stalePaths // to the name after a symbolic link
	flagged   stalePaths // the threads that have had a stale look-up since their last rename or link
}

// follow notes that the thread has read a symbolic link, and may go on to where it leads.
func (p *pathChecker) follow(c *call, link *node) {
	var next *stalePath
	if toLink := link.stalePaths.of(c.from.Pid); toLink != nil {
		next = &stalePath{toLink: toLink}
	}
	p.following.set(c, next)
}

// linkBehind returns the stale path of the link that has led the thread to a name, if any. That
// is the first name after the link, which the kernel may ask for twice, and then create.
func (p *pathChecker) linkBehind(c *call, dir *node, name string) *stalePath {
	next := p.following.of(c.from.Pid)
	switch {
	case next == nil:
		return nil
	case next.dir == nil:
		p.following.set(c, &stalePath{dir: dir.ref(), name: name, toLink: next.toLink})
	case next.dir.Ino != dir.Ino || next.name != name:
		p.following.set(c, nil)
		return nil
	}
	return next.toLink
}

// step returns the stale path of what a look-up has found, or nil if there is no doubt.
func (p *pathChecker) step(c *call, dir *node, name string, found *wire.Attr, stale bool, toLink *stalePath) *stalePath {
	toDir := dir.stalePaths.of(c.from.Pid)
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
func (p *pathChecker) revalidateToChange(c *call, some ...*node) error {
	c.fs.untold.take(c.from.Pid) // whatever comes of it rests on no stale answer
	if some[0].IsDir() {         // a path that ends in ".." has had no look-up
		if err := c.checkClimbs(); err != nil {
			return err
		}
	}
	for _, n := range some {
		if _, err := p.revalidate(c, n.stalePaths.of(c.from.Pid), true); err != nil {
			return c.fs.names.changeError(c, err)
		}
	}
	return c.fs.locks.guardCaller(c)
}

// revalidateBothPaths is revalidateToChange for a rename or a link. A node keeps one stale path for
// each thread, so the second path can erase the doubt on the first. That is why their look-ups take
// no stale answer. But if the call cannot be seen they may have, and then it must start again.
func (p *pathChecker) revalidateBothPaths(c *call, from, to *node) error {
	if err := p.revalidateToChange(c, from, to); err != nil || p.flagged.of(c.from.Pid) == nil {
		return err
	}
	var err error
	if !c.systemCall().FollowsTwoPaths() {
		// The next try is the last, so it waits here until answers are current.
		root := &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: &wire.Ref{Ino: wire.RootIno}}}
		if _, err := c.fs.router.DoBeforeChange(c, &wire.Request{Caller: c.caller(), Op: root}); err != nil {
			return c.fs.names.changeError(c, err)
		}
		err = errPathChanged
	}
	p.flagged.set(c, nil)
	return c.fs.names.changeError(c, err)
}

// revalidateToCreate is revalidateToChange for an open, which follows a link to a free name.
func (p *pathChecker) revalidateToCreate(c *call, dir *node, name string) error {
	if _, err := p.revalidate(c, p.linkBehind(c, dir, name), true); err != nil {
		return c.fs.names.changeError(c, err)
	}
	return p.revalidateToChange(c, dir)
}

// revalidateToRead comes before an open for reading. It reports whether the way to the
// node is still possibly stale.
func (p *pathChecker) revalidateToRead(c *call, n *node) (stale bool, err error) {
	t := n.stalePaths.of(c.from.Pid)
	if t == nil || !c.fs.router.Current() {
		return t != nil, nil
	}
	stale, err = p.revalidate(c, t, false)
	return stale, c.fs.names.lookError(c, err)
}

// revalidateToLook follows a look-up in a directory. A stat, or an open that finds nothing, may end
// there. Once the mount no longer says that it is stale, its answer must not rest on a stale step.
// See journal/063-changes-after-stale-look-ups.md.
func (p *pathChecker) revalidateToLook(c *call, dir *node) error {
	return p.revalidateIf(c, caller.Call.Looks, dir)
}

// revalidateToShow is the same for a question about the node at which a path ends.
func (p *pathChecker) revalidateToShow(c *call, n *node) error {
	if n.IsDir() {
		if err := c.checkClimbs(); err != nil {
			return err
		}
	}
	return p.revalidateIf(c, caller.Call.LooksByPath, n)
}

func (p *pathChecker) revalidateIf(c *call, applies func(caller.Call) bool, n *node) error {
	if n.stalePaths.of(c.from.Pid) == nil || !applies(c.systemCall()) {
		return nil
	}
	stale, err := p.revalidateToRead(c, n)
	if stale {
		c.fs.untold.noteAnswer(c, answer{stale: true})
	}
	return err
}

func (p *pathChecker) revalidate(c *call, t *stalePath, toChange bool) (stale bool, err error) {
	if t == nil || t.sound.Load() {
		return false, nil
	}
	for _, earlier := range t.earlier() {
		if stale, err := p.revalidate(c, earlier, toChange); stale || err != nil {
			return stale, err
		}
	}
	ask := c.fs.router.Do
	if toChange {
		ask = c.fs.router.DoBeforeChange
	}
	lookup := &wire.Lookup{Dir: t.dir, Names: bytes.Split([]byte(t.name), []byte("/"))}
	reply, err := ask(c, &wire.Request{Caller: t.caller, Op: &wire.Request_Lookup{Lookup: lookup}})
	switch {
	case reply.GetStale():
		return true, nil
	case err == nil && reply.Attr.GetIno() == t.ino:
		t.sound.Store(true)
		return false, nil
	case err == nil, errors.Is(err, wire.NotFound):
		p.following.set(c, nil)
		return false, errPathChanged
	}
	return false, err
}
