// Package kernel is Linux's side of FUSE, for the simulation. It turns system calls into the
// requests that Linux would send to a mount's handlers.
//
// It has what a mount's answers depend on: names and attributes cached for as long as the mount
// says, the locks of directories, the second try after ESTALE, releases that nobody waits for,
// the page cache and mappings, signals, and /proc. It decides no permission, but
// can ask what Linux would ask in order to.
//
// It is for use under package sched. Its only locks are those that Linux holds during requests.
package kernel

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/ranges"

	"github.com/twinfs/twinfs/internal/testing/gridsim/sched"
)

// A Kernel is one mount's connection. It is a mount.Kernel and a mount.Machine.
type Kernel struct {
	// Judges has it need a directory's attributes for each step of a path, as with default_permissions.
	Judges bool

	process  *sched.Process // the mount's
	handlers fuse.RawFileSystem
	ended    chan struct{}

	inodes   map[uint64]*inode
	root     *inode
	threads  map[uint32]*Thread
	unique   uint64
	lastTID  uint32
	noCreate bool   // the mount has answered a Create with ENOSYS
	version  uint64 // rises whenever the kernel changes its own idea of a file's size
}

// New returns a kernel whose calls go to handlers in a process.
func New(process *sched.Process) *Kernel {
	k := &Kernel{process: process, ended: make(chan struct{}), inodes: map[uint64]*inode{}, threads: map[uint32]*Thread{}, lastTID: 100}
	k.root = k.adopt(&fuse.EntryOut{NodeId: fuse.FUSE_ROOT_ID, Attr: fuse.Attr{Mode: syscall.S_IFDIR}}, 0)
	return k
}

// Attach completes the mount.
func (k *Kernel) Attach(handlers fuse.RawFileSystem) { k.handlers = handlers }

// Attached reports whether the mount is ready for calls.
func (k *Kernel) Attached() bool { return k.handlers != nil }

// Abort fails all calls, now and later, as when the mount's process has died.
func (k *Kernel) Abort() {
	if !k.Aborted() {
		close(k.ended)
	}
}

// Aborted reports whether Abort has been called.
func (k *Kernel) Aborted() bool {
	select {
	case <-k.ended:
		return true
	default:
		return false
	}
}

// Settings are those of Linux 6.18.
func (k *Kernel) Settings() *fuse.InitIn {
	return &fuse.InitIn{Major: 7, Minor: 45, Flags: ^uint32(0), Flags2: ^uint32(0)}
}

// Serve waits for Abort.
func (k *Kernel) Serve() { <-k.ended }

// Ended is closed by Abort.
func (k *Kernel) Ended() <-chan struct{} { return k.ended }

// StepAside has nothing to do, as each request has a goroutine.
func (k *Kernel) StepAside(uint64) {}

// Replied has nothing to tell, as a caller goes on as soon as its handler returns.
func (k *Kernel) Replied(uint64) <-chan struct{} { return nil }

// Drain has nothing to wait for, as the mount hears of each release at once.
func (k *Kernel) Drain(_ context.Context, node uint64) bool { return k.inodes[node] != nil }

// AwaitPages has nothing to wait for either.
func (k *Kernel) AwaitPages(context.Context, uint64, bool) {}

// Cached answers as a kernel that cannot tell.
func (k *Kernel) Cached(_ context.Context, _ uint64, r ranges.Range) uint64 { return r.To - r.From }

// DropPages writes back a node's dirty pages in a range, and forgets those pages and its attributes.
func (k *Kernel) DropPages(node uint64, r ranges.Range) {
	if n := k.inodes[node]; n != nil {
		k.version++
		n.attrUntil, n.version = time.Time{}, k.version
		k.dropRange(n, r)
	}
}

// ExpireName ends the term of a name.
func (k *Kernel) ExpireName(dir uint64, name string) {
	if n := k.inodes[dir]; n != nil && n.children[name] != nil {
		n.children[name].until = time.Time{}
	}
}

// Grow raises a node's size.
func (k *Kernel) Grow(node, size uint64) {
	if n := k.inodes[node]; n != nil {
		k.resize(n, max(n.attr.Size, size))
	}
}

// Prune forgets those of the nodes that nothing uses.
func (k *Kernel) Prune(nodes []uint64) {
	unwanted := map[uint64]bool{}
	for _, id := range nodes {
		unwanted[id] = true
	}
	k.shrink(k.root, func(n *inode) bool { return unwanted[n.id] })
}

// Ticks is the simulation's clock.
func (k *Kernel) Ticks() (now, step time.Duration) {
	return time.Duration(time.Now().UnixNano()), time.Millisecond
}

// Shrink forgets some of the names that nothing uses, as for want of memory.
func (k *Kernel) Shrink() { k.shrink(k.root, func(*inode) bool { return rand.IntN(2) == 0 }) }

// A Thread makes one system call at a time. A process is a thread with its lock owner.
type Thread struct {
	UID, GID uint32
	Groups   []uint32
	Umask    uint32
	// Drowsy has the thread wake late from some replies that have a time-out, which runs only from then.
	Drowsy bool

	kernel      *Kernel
	id          uint32
	role        caller.Role
	number      int
	args        [6]uint64
	paths       []string
	pending     uint64 // signals
	interrupted chan struct{}
	pinned      []*inode // until the call ends
	waking      bool     // it has been answered, and has yet to run
	afresh      bool     // the call is being tried again, and trusts no cached name
}

// NewThread starts a thread, which must Exit.
func (k *Kernel) NewThread(uid, gid uint32) *Thread {
	k.lastTID++
	t := &Thread{UID: uid, GID: gid, Umask: 0o022, kernel: k, id: k.lastTID, interrupted: make(chan struct{})}
	k.threads[t.id] = t
	return t
}

// Exit ends the thread. Its files stay open, as if another had inherited them.
func (t *Thread) Exit() { delete(t.kernel.threads, t.id) }

// Signal interrupts the thread's present and later calls. It is never delivered.
func (t *Thread) Signal(signal syscall.Signal) {
	if t.pending == 0 {
		close(t.interrupted)
	}
	t.pending |= 1 << (signal - 1)
}

// call runs a system call, which takes a moment even if it sends no request.
func (t *Thread) call(number int, args [6]uint64, body func() error) error {
	time.Sleep(time.Microsecond + rand.N(20*time.Microsecond))
	if t.kernel.Aborted() || !t.kernel.Attached() {
		return syscall.ENOTCONN
	}
	t.number, t.args = number, args
	defer func() {
		for _, n := range t.pinned {
			t.kernel.put(n)
		}
		t.number, t.pinned, t.afresh = -1, t.pinned[:0], false
	}()
	return body()
}

// callByPath is call for those that Linux tries once more after ESTALE.
func (t *Thread) callByPath(number int, args [6]uint64, body func() error) error {
	return t.call(number, args, func() error {
		if err := body(); err != syscall.ESTALE {
			return err
		}
		t.afresh = true
		return body()
	})
}

// wake comes between a reply and the start of its time-out.
func (t *Thread) wake(timeout time.Duration) {
	if t.Drowsy && timeout > 0 && rand.IntN(4) == 0 {
		time.Sleep(rand.N(2 * time.Second))
	}
	t.waking = false
}

func (t *Thread) header(n *inode) fuse.InHeader {
	h := t.kernel.header(n)
	h.Caller = fuse.Caller{Owner: fuse.Owner{Uid: t.UID, Gid: t.GID}, Pid: t.id}
	return h
}

// header is for a request that no thread waits for.
func (k *Kernel) header(n *inode) fuse.InHeader {
	k.unique += 2
	return fuse.InHeader{Unique: k.unique, NodeId: n.id}
}

// A request calls one handler.
type request func(fs fuse.RawFileSystem, cancel <-chan struct{}) fuse.Status

func (t *Thread) send(r request) error { return t.kernel.send(t.interrupted, r) }

func (k *Kernel) send(interrupted <-chan struct{}, r request) error {
	if k.Aborted() {
		return syscall.ENOTCONN
	}
	reply := make(chan fuse.Status, 1)
	k.process.Go(func() { reply <- r(k.handlers, interrupted) })
	select {
	case status := <-reply:
		if status.Ok() {
			return nil
		}
		return syscall.Errno(status)
	case <-k.ended:
		return syscall.ECONNABORTED
	}
}

// post sends a request and does not wait.
func (k *Kernel) post(r func(fuse.RawFileSystem)) {
	if !k.Aborted() {
		k.process.Go(func() { r(k.handlers) })
	}
}
