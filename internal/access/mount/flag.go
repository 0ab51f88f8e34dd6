package mount

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// flagKept is how long a flag waits to be asked for. The time that the mount takes over the question does not count.
const flagKept = time.Second

// An untoldFlag is that of a thread's last call, if its answer was possibly stale. A stat or an errno cannot
// carry one, so the program asks in another call, and the cut may have healed by then.
//
// A thread may serve several tasks, as in Go. So the flag is given only to a question that comes soon, and is about
// the same file or its directory. See journal/120-the-last-try-and-the-flag.md.
type untoldFlag struct {
	since time.Time
	ino   uint64    // of the last request
	dir   uint64    // in which a path found that, unless the request was a look-up
	names [2]string // the last on the path, which may lead to other inodes by now
	asked bool      // the path of a question has had one of them
	held  bool      // a look-up is under way, which may be the question's
}

// untoldFlags holds an untoldFlag for each of some threads.
type untoldFlags struct {
	some     atomic.Bool // spares the lock, as there are seldom any
	mu       sync.Mutex
	byThread map[thread]untoldFlag
	pruned   time.Time
}

// update changes a thread's flag, which is the zero value if there is none, or is to be none.
func (u *untoldFlags) update(t thread, change func(*untoldFlag)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := leaseclock.Now()
	expired := func(_ thread, f untoldFlag) bool { return !f.held && now.Sub(f.since) > flagKept }
	f := u.byThread[t]
	if expired(t, f) {
		f = untoldFlag{}
	}
	change(&f)
	switch {
	case f.since.IsZero():
		delete(u.byThread, t)
	case u.byThread == nil:
		u.byThread = map[thread]untoldFlag{t: f}
	default:
		u.byThread[t] = f
	}
	if now.Sub(u.pruned) > flagKept {
		maps.DeleteFunc(u.byThread, expired)
		u.pruned = now
	}
	u.some.Store(len(u.byThread) > 0)
}

// take removes a thread's flag, and returns it.
func (u *untoldFlags) take(t thread) (taken untoldFlag) {
	if u.some.Load() {
		u.update(t, func(f *untoldFlag) { taken, *f = *f, untoldFlag{} })
	}
	return taken
}

// beginLookup keeps the thread's flag from expiring until end is called. As a cut heals, a look-up can wait for seconds.
func (u *untoldFlags) beginLookup(c *call, name string) (end func()) {
	c.lookedUp = name
	return u.hold(c)
}

// hold is beginLookup for the kernel's other requests along a path, which are about permissions.
func (u *untoldFlags) hold(c *call) (end func()) {
	if !u.some.Load() {
		return func() {}
	}
	began := leaseclock.Now()
	u.update(c.from.Pid, func(f *untoldFlag) { f.held = true })
	return func() {
		u.update(c.from.Pid, func(f *untoldFlag) {
			if f.held {
				f.since, f.held = f.since.Add(leaseclock.Now().Sub(began)), false
			}
		})
	}
}

// beginGetXattr is told at last which attribute a path's look-ups were for, and how much room there is for it.
func (u *untoldFlags) beginGetXattr(c *call, name string, room int) {
	c.wantsSize = room == 0
	if name != staleXattr && strings.HasPrefix(name, "user.") { // the kernel asks for others by itself
		u.take(c.from.Pid)
	}
}

// do sends a request, whose answer the program may be shown.
func (c *call) do(request *wire.Request) (*wire.Reply, error) {
	reply, err := c.fs.router.Do(c, request)
	c.fs.untold.noteAnswer(c, answer{stale: reply.GetStale(), failed: err != nil})
	return reply, err
}

// An answer is what a flag depends on.
type answer struct{ stale, failed bool }

// noteAnswer keeps the flag of the thread's latest answer, unless that leads up to a question about the flag.
func (u *untoldFlags) noteAnswer(c *call, a answer) {
	if !a.stale && !u.some.Load() {
		return
	}
	if a.stale {
		defer c.fs.cache.EndTerms() // a question about the flag is told by its look-ups
	}
	in, dir := c.systemCall(), uint64(0)
	if n := c.fs.node(c.nodeID); n != nil && c.lookedUp == "" && in.LooksByPath() {
		dir = cmp.Or(n.parent(), n).Ino
	}
	u.update(c.from.Pid, func(f *untoldFlag) {
		switch {
		case in.MayGetXattr() && c.lookedUp != "" && !a.failed:
			f.asked = f.asked || slices.Contains(f.names[:], c.lookedUp)
		case a.stale:
			f.since, f.ino, f.dir, f.held = leaseclock.Now(), c.ino, dir, false
			if c.lookedUp != "" && c.lookedUp != f.names[1] {
				f.names = [2]string{f.names[1], c.lookedUp}
			}
			f.asked = f.asked && c.lookedUp == ""
		case !in.MayGetXattr():
			*f = untoldFlag{}
		case c.lookedUp != "": // the path has led nowhere
			f.asked = false
		}
	})
}

// takeUntoldFlag is for a question about a node's flag, which may be meant for the thread's
// last call. A regular file's descriptor has a flag of its own.
func (u *untoldFlags) takeUntoldFlag(c *call, in caller.Call, a *wire.Attr) (meant bool) {
	if in.Number == unix.SYS_FGETXATTR && a.Mode&unix.S_IFMT == unix.S_IFREG || !u.some.Load() {
		return false
	}
	u.update(c.from.Pid, func(f *untoldFlag) {
		meant = f.asked || f.ino == c.ino || f.dir == c.ino
		if !c.wantsSize { // many programs ask for that first
			*f = untoldFlag{}
		}
	})
	return meant
}

// noteStaleStat flags a file's descriptors, which a stat should have brought up to date. Otherwise:
//  1. A site is cut off, and the other site changes a file that is open here.
//  2. A stale server answers the reader's fstat. Its reads need no server, and give the old bytes.
//  3. The cut heals. The reader asks for its descriptor's flag, and a current server's answer makes that 0.
func (n *node) noteStaleStat() {
	for _, f := range n.opens() {
		f.staleStat.Store(true)
	}
}

// hadStaleStat reports whether a descriptor that noteStaleStat has flagged is still open.
func (n *node) hadStaleStat() bool {
	return slices.ContainsFunc(n.opens(), func(f *openFile) bool { return f.staleStat.Load() && !f.Releasing.Load() })
}

// cameByStalePath reports whether the path of a call led to its node by a step that is not known to hold.
func (p *pathChecker) cameByStalePath(c *call, in caller.Call, n *node) bool {
	if !in.GetsXattrOfPath() {
		return false
	}
	stale, err := p.revalidateToRead(c, n)
	return stale || err != nil
}
