package mount

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// flagKept is how long a flag waits to be asked for.
const flagKept = time.Second

// An untoldFlag is that of a thread's last call, if its answer was possibly stale. A stat or an errno cannot
// carry one, so the program asks in another call, and the cut may have healed by then.
//
// A thread may serve several tasks, as in Go. So the flag is given only to a question that comes soon, and is about
// the same file or its directory. See journal/120-the-last-try-and-the-flag.md.
type untoldFlag struct {
	since time.Time
	ino   uint64    // of the last request
	names [2]string // the last on the path, which may lead to other inodes by now
	asked bool      // the path of a question has had one of them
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
	expired := func(_ thread, f untoldFlag) bool { return now.Sub(f.since) > flagKept }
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

// do sends a request, whose answer the program may be shown.
func (c *call) do(request *wire.Request) (*wire.Reply, error) {
	reply, err := c.fs.router.Do(c, request)
	if reply != nil {
		c.noteAnswer(reply.Stale)
	}
	return reply, err
}

// noteAnswer keeps the flag of the thread's latest answer, unless that leads up to a question about the flag.
func (c *call) noteAnswer(stale bool) {
	if !stale && !c.fs.untold.some.Load() {
		return
	}
	mayAsk := c.systemCall().mayGetXattr()
	c.fs.untold.update(c.thread(), func(f *untoldFlag) {
		switch {
		case mayAsk && c.lookedUp != "":
			f.asked = f.asked || slices.Contains(f.names[:], c.lookedUp)
		case stale:
			f.since, f.ino = leaseclock.Now(), c.ino
			if c.lookedUp != "" && c.lookedUp != f.names[1] {
				f.names, f.asked = [2]string{f.names[1], c.lookedUp}, false
			}
		case !mayAsk:
			*f = untoldFlag{}
		}
	})
}

// takeUntoldFlag is for a question about a node's flag, which may be meant for the thread's
// last call. A regular file's descriptor has a flag of its own.
func (c *call) takeUntoldFlag(in systemCall, a *wire.Attr) bool {
	if in.number == unix.SYS_FGETXATTR && a.Mode&unix.S_IFMT == unix.S_IFREG {
		return false
	}
	f := c.fs.untold.take(c.thread())
	return f.asked || f.ino == c.ino
}

// cameByStalePath reports whether the path of a call led to its node by a step that is not known to hold.
func (c *call) cameByStalePath(in systemCall, n *node) bool {
	if !in.getsXattrOfPath() {
		return false
	}
	stale, status := c.revalidateToRead(n)
	return stale || !status.Ok()
}
