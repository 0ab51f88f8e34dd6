package mount

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// patience says what makes a call give up. The kernel interrupts a request for
// any signal at all, and Go programs signal themselves all the time.
type patience int

const (
	// untilKilled is for changes, which cannot be taken back or tried again.
	untilKilled patience = iota
	// untilCtrlC is for questions. They also give way to a SIGINT or SIGTERM that
	// the caller handles, since the handler cannot run before the call returns.
	untilCtrlC
	// untilCtrlCInRead is for pages. The kernel interrupts no read ahead, and an error would
	// be SIGBUS to a mapping. So they give way like a question, but only to a caller that is in a read.
	untilCtrlCInRead
	// untilStoppedInRead is for a direct read that the kernel may have queued. It then neither interrupts it, nor lets its caller die.
	untilStoppedInRead
)

// signalCheckEvery is how often a slow call looks at its caller's signals.
const signalCheckEvery = 200 * time.Millisecond

// call is one request from the kernel, as a context that ends when the caller no
// longer wants the answer. Most calls never wait, so the real context is made when
// something asks for Done. That is also the moment to let other requests by.
type call struct {
	fs          *fileSystem
	unique      uint64
	nodeID, ino uint64
	from        origin
	patience    patience
	interrupted <-chan struct{}
	lookedUp    string                      // the name, if it is a look-up
	wantsSize   bool                        // of an extended attribute, and not its value
	seen        atomic.Pointer[caller.Call] // by systemCall
	paths       []string                    // read by pathTexts
	cache       kernelcache.Call
	lockChecks  []func() error // see guard

	mu      sync.Mutex
	waiting context.Context // nil until Done is asked for, or the call ends
	cancel  context.CancelFunc
	watch   *time.Timer
}

// An origin is the user and the thread that a request is from, by this machine's numbers.
type origin struct{ Uid, Gid, Pid uint32 }

// A thread is zero if it is outside the mount's PID namespace.
type thread = uint32

// over is what a call becomes if it ends without having waited.
var over = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// begin starts a call, which must be ended.
func (fs *fileSystem) begin(c *call) *call {
	fs.calls.Add(1)
	kernelCalls.Inc()
	return fs.adopt(c)
}

func (fs *fileSystem) adopt(c *call) *call {
	c.fs, c.cache = fs, fs.cache.Call(c, c.unique, c.nodeID, c.from.Pid)
	return c
}

// inKernel returns the call's one way to what the kernel keeps of a node.
func (c *call) inKernel(n *node) kernelcache.Inode { return c.cache.Inode(&n.kernel) }

// node returns the one that the request names, in the live tree.
func (c *call) node() *node { return c.fs.node(c.nodeID) }

func (c *call) thread() caller.Thread { return caller.Thread{ID: c.from.Pid, Of: c.fs.threads} }

func (c *call) end() {
	if c.patience == untilKilled && c.Err() != nil && !c.fs.stopping.Load() {
		c.fs.router.OutlastAbandoned(c.callerWithoutGroups()) // the kernel keeps a killed program until it is answered
	}
	c.fs.calls.Add(-1)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == nil {
		c.waiting = over
		return
	}
	c.watch.Stop()
	c.cancel()
}

// stepAside comes before any wait that does not involve Done.
func (c *call) stepAside() { c.fs.kernel.StepAside(c.unique) }

// systemCall returns the call that the caller is in, which may take a moment to show.
func (c *call) systemCall() caller.Call {
	if !c.fs.seeSyscall {
		return caller.Unknown
	}
	in := c.seen.Load()
	if in == nil || c.patience == untilCtrlCInRead || c.patience == untilStoppedInRead { // nobody need be waiting for pages
		in = new(c.thread().Call(c.stepAside))
		c.seen.Store(in)
	}
	return *in
}

// SystemCall implements kernelcache.Request.
func (c *call) SystemCall() caller.Call { return c.systemCall() }

// Done implements context.Context.
func (c *call) Done() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == nil {
		c.waiting, c.cancel = context.WithCancel(context.Background())
		c.watch = time.AfterFunc(signalCheckEvery, c.watchSignals)
		c.stepAside()
	}
	return c.waiting.Done()
}

// Err implements context.Context.
func (c *call) Err() error { return c.context().Err() }

// Value implements context.Context.
func (c *call) Value(key any) any {
	if key == (leases.JobKey{}) {
		return leases.Job(c.fs.threads.Job(c.from.Pid))
	}
	return c.context().Value(key)
}

// Deadline implements context.Context.
func (c *call) Deadline() (time.Time, bool) { return time.Time{}, false }

func (c *call) context() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.waiting, context.Background())
}

// watchSignals polls, because the kernel reports only a request's first signal.
func (c *call) watchSignals() {
	for !c.abandoned() {
		select {
		case <-c.Done():
			return
		case <-time.After(signalCheckEvery):
		}
	}
	c.cancel()
}

func (c *call) abandoned() bool {
	if c.fs.stopping.Load() {
		return true
	}
	if c.patience == untilCtrlCInRead && c.thread().Signals().AskToStop() && c.systemCall().Reads() {
		return true
	}
	if c.patience == untilStoppedInRead {
		signals := c.thread().Signals()
		return signals.Fatal() || signals.AskToStop() && c.systemCall().Reads()
	}
	select {
	case <-c.interrupted:
		signals := c.thread().Signals()
		return signals.Fatal() || c.patience == untilCtrlC && signals.AskToStop()
	default:
		return false
	}
}

// caller returns the user that the call acts for, with all their groups.
func (c *call) caller() *wire.Caller {
	var groups []uint32
	if c.from.Uid != 0 && c.fs.ids.NeedsGroups() {
		groups = c.thread().Groups()
	}
	return c.fs.ids.Caller(c.from.Uid, c.from.Gid, groups)
}

// callerWithoutGroups is for a request that the caller's groups are not expected to decide.
func (c *call) callerWithoutGroups() *wire.Caller {
	caller := c.fs.ids.Caller(c.from.Uid, c.from.Gid, nil)
	caller.GroupsLeftOut = c.from.Uid != 0 && c.fs.ids.NeedsGroups()
	return caller
}

// asCaller runs a request whose permission depends on one node. The kernel does
// not send a caller's supplementary groups and they are slow to read, so they
// are left out if the node, as last seen, treats all groups alike. That is only
// a guess. A server refuses whatever the missing groups could have decided, and
// the request is then sent again with them.
func (c *call) asCaller(n *node, request func(*wire.Caller) error) error {
	who := c.callerFor(n)
	guessed := who.GroupsLeftOut
	err := request(who)
	if guessed && errors.Is(err, wire.AccessDenied) {
		return request(c.caller())
	}
	return err
}

// callerFor is that guess.
func (c *call) callerFor(n *node) *wire.Caller {
	if c.from.Uid == 0 || !c.fs.ids.NeedsGroups() || groupsMatter(n.Attr.Load(), c.from.Uid) {
		return c.caller()
	}
	return c.callerWithoutGroups()
}

func groupsMatter(a *wire.Attr, uid uint32) bool {
	// Whether a write clears a file's set-group-ID bit depends on the writer's groups.
	setGID := a.Mode&(unix.S_IFMT|unix.S_ISGID) == unix.S_IFREG|unix.S_ISGID
	return setGID || a.Uid != uid && (a.HasXattrs || a.Mode>>3&7 != a.Mode&7)
}

// ask sends a request whose permission depends on one node.
func (c *call) ask(n *node, request *wire.Request) (reply *wire.Reply, err error) {
	err = c.asCaller(n, func(caller *wire.Caller) error {
		reply, err = c.do(&wire.Request{Caller: caller, Expect: request.Expect, Op: request.Op})
		return err
	})
	return reply, err
}

// askWithGroups sends a request in which groups decide more than one node's
// permission bits: a second directory's, an owner, or a set-group-ID bit.
func (c *call) askWithGroups(request *wire.Request) (*wire.Reply, error) {
	request.Caller = c.caller()
	return c.do(request)
}
