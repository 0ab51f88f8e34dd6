package mount

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// startAgain has the kernel follow a call's path again, which it does only once.
const startAgain = fuse.Status(unix.ESTALE)

// changeStatus is status for a call that changes something. Whatever the reason for
// its starting again, the next try is its last. See journal/120-the-last-try-and-the-flag.md.
func (c *call) changeStatus(err error) fuse.Status {
	status := c.fs.status(err)
	if status != startAgain {
		return status
	}
	in, name := c.systemCall(), noName
	if flags, _ := in.openFlags(); flags&unix.O_CREAT != 0 {
		name = anyName
	}
	c.fs.retries.begin(c.from.Pid, in, name, retryLife)
	return status
}

// lookStatus is status for a request that may be part of an open that writes.
func (c *call) lookStatus(err error) fuse.Status {
	if errors.Is(err, wire.Gone) && c.systemCall().opensToWrite() {
		return c.changeStatus(err)
	}
	return c.fs.status(err)
}

const (
	// retryLife bounds the time that the kernel takes to follow a path again, which may include a failover.
	retryLife = 10 * time.Second
	// briefRetryLife is for a try that may end unnoticed, after which it would reserve the name in vain.
	briefRetryLife = 2 * time.Second
)

// retries has the threads whose change is starting again. The kernel gives a call only that
// one more try, so it must not lose a second race. It takes no flagged answer, and if
// it is to create a name and finds that free, the name is reserved for it.
//
// Threads outside the mount's process namespace all have the number zero. Their tries are kept
// by name, and end only with time, or one thread would end another's.
type retries struct {
	mu       sync.Mutex
	byThread map[uint32]retry
	unseen   map[string]time.Time
}

type retry struct {
	call  systemCall
	name  string // that it may create
	until time.Time
}

const (
	anyName = ""  // the call may end anywhere, as it follows symbolic links
	noName  = "/" // it makes no file
)

func (r *retries) begin(thread uint32, call systemCall, name string, life time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.byThread, func(_ uint32, old retry) bool { return time.Now().After(old.until) })
	maps.DeleteFunc(r.unseen, func(_ string, since time.Time) bool { return time.Since(since) > briefRetryLife })
	if r.byThread == nil {
		r.byThread, r.unseen = map[uint32]retry{}, map[string]time.Time{}
	}
	switch {
	case thread != 0:
		r.byThread[thread] = retry{call, name, time.Now().Add(life)}
	case name != anyName:
		r.unseen[name] = time.Now()
	}
}

// seeks reports whether a thread's call may end at a name.
func (r *retries) seeks(thread uint32, name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if thread == 0 {
		return time.Since(r.unseen[name]) <= briefRetryLife
	}
	try, ok := r.byThread[thread]
	return ok && time.Now().Before(try.until) && (try.name == name || try.name == anyName)
}

// of returns the call that a thread was told to start again, if that may still be under way.
func (r *retries) of(thread uint32) (_ systemCall, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	try, ok := r.byThread[thread]
	return try.call, ok && time.Now().Before(try.until)
}

// isLastTryToChange reports whether the thread is in a change that has had its one ESTALE.
func (c *call) isLastTryToChange() bool {
	first, ok := c.fs.retries.of(c.from.Pid)
	if !ok {
		return false
	}
	in := c.systemCall()
	flags, _ := in.openFlags()
	return flags&unix.O_CREAT != 0 || in == first && in != unknownCall
}

// end reports whether the thread's call was a second try.
func (r *retries) end(thread uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, was := r.byThread[thread]
	delete(r.byThread, thread)
	return was
}

// lookUpAgain follows the look-up of a name at which a second try may end. It returns what
// has the name, having reserved it if it is free. If that fails, the creation will too.
func (c *call) lookUpAgain(dir *node, name string, found *wire.Attr) *wire.Attr {
	in := c.systemCall()
	if flags, _ := in.openFlags(); flags&unix.O_CREAT == 0 && in.letsGo() {
		c.fs.retries.end(c.from.Pid) // it has gone on to another call
		return found
	}
	if found == nil {
		reserve := &wire.Reserve{Dir: dir.ref(), Name: []byte(name), Brief: in == unknownCall}
		reply, _ := c.ask(dir, &wire.Request{Op: &wire.Request_Reserve{Reserve: reserve}})
		found = reply.GetAttr()
	}
	switch kind := found.GetMode() & unix.S_IFMT; {
	case kind == unix.S_IFLNK:
		c.fs.retries.begin(c.from.Pid, in, anyName, retryLife)
	case kind == unix.S_IFREG && c.from.Pid != 0:
		// The OPEN ends it, but if the kernel knew the name for another file it first asks once more.
		c.fs.retries.begin(c.from.Pid, in, name, briefRetryLife)
	case found != nil && kind != unix.S_IFDIR:
		c.fs.retries.end(c.from.Pid)
	}
	return found
}
