package mount

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The usual lock guards other files than its own, as in "flock LOCK job". Once it is lost, the job must not
// overwrite what the next holder saves. So until it lets go, the mount refuses the changes of the processes that
// work under it, and saves nothing that they opened or wrote to meanwhile. See journal/bugs/X21-a-lost-lock-guards-nothing.md.

const (
	// maxAncestors bounds a walk up the tree of processes, which can change meanwhile.
	maxAncestors = 64
	// maxSearched bounds the processes that a lock remembers having searched.
	maxSearched = 1024
)

// A lockFile is an exclusive lock on a whole file, and who took it.
type lockFile struct {
	*files.Guard
	owner uint64
	flock bool
	stIno uint64
	uid   uint32
	taker uint32 // the process; zero if it could not be seen

	mu       sync.Mutex
	searched map[process]bool // whether each had the file open
}

// A process has the time of its start, as its number may be used again.
type process struct {
	id      uint32
	started string
}

// A lockTable has the open files through which a lock has been asked for.
type lockTable struct {
	locked fileSet
	taken  atomic.Uint64 // how many lockFiles there have been
	waits  atomic.Uint64 // how many there have been
	notes  *lockNotes
}

// noteLock follows a lock that has been given.
func (f *openFile) noteLock(c *call, lock *wire.Lock) {
	whole := lock.Flock || lock.Start == 0 && lock.End >= math.MaxInt64
	if lock.Kind != wire.Lock_EXCLUSIVE || !whole {
		return
	}
	if old := f.lockFile.Load(); old != nil && old.Held() {
		return // it has asked again for what it has
	}
	if guard := f.Guard(lock.Owner, lock.Flock); guard != nil {
		taker, _ := c.thread().Process()
		f.lockFile.Store(&lockFile{Guard: guard, owner: lock.Owner, flock: lock.Flock, stIno: c.fs.stIno(f.node.Ino), uid: c.from.Uid, taker: taker})
		c.fs.locks.taken.Add(1)
		if err := c.fs.locks.notes.add(f, c.fs.stIno(f.node.Ino)); err != nil {
			c.fs.log.Warn("cannot note a lock for the next mount", "error", err)
		}
	}
}

// noteUnlock comes before an owner gives up or weakens a lock, which it may have taken through another descriptor.
func (n *node) noteUnlock(owner uint64, flock bool) {
	for _, f := range n.open.list() {
		if l := f.lockFile.Load(); l != nil && l.owner == owner && l.flock == flock {
			l.Release()
			f.removeLockNote()
		}
	}
}

// refuseStores comes before a node's lock may be let go. If that has been lost, the stores that
// are still in the kernel's pages are written back, and so refused, while it counts.
func (t *lockTable) refuseStores(c *call, locked *node) {
	for _, holder := range locked.open.list() {
		l := holder.lockFile.Load()
		if l == nil || !l.Lost() {
			continue
		}
		for _, f := range c.fs.writable.list() {
			if l.mayCoverStores(f) {
				c.inKernel(f.node).writeBack(caller.Locked)
			}
		}
	}
}

// lockFiles returns those of the mount's that are wanted.
func (t *lockTable) lockFiles(wanted func(*files.Guard) bool) (found []*lockFile) {
	for _, f := range t.locked.list() {
		if l := f.lockFile.Load(); l != nil && wanted(l.Guard) {
			found = append(found, l)
		}
	}
	return found
}

// locksOver returns the locks that the caller works under, of those that are wanted. They are those that it or
// an ancestor took or, as a daemon or the shell in "( flock 9; job ) 9>LOCK" does, has a descriptor for.
func (t *lockTable) locksOver(c *call, wanted func(*files.Guard) bool) (over files.Guards) {
	locks := t.lockFiles(wanted)
	if len(locks) == 0 {
		return nil
	}
	lineage := lineageOf(c)
	descendsFrom := func(id uint32) bool {
		return slices.ContainsFunc(lineage, func(p *ancestor) bool { return p.id == id })
	}
	// Such a caller may have any lock's descriptor, and may have changed its user since that was taken.
	hidden := c.from.Pid == 0 || !c.fs.threads.ShowsDescriptors(c.from.Pid)
	for _, l := range locks {
		if hidden || descendsFrom(l.taker) || slices.ContainsFunc(lineage, l.isOpenIn) {
			over = append(over, l.Guard)
		}
	}
	return over
}

func (t *lockTable) heldOver(c *call) files.Guards { return t.locksOver(c, (*files.Guard).Held) }

// locksOverStores returns the locks that stores to a node's pages may have been made under. The kernel
// names nobody when it writes a page back, so they are all those of the users who could have mapped it.
func (t *lockTable) locksOverStores(n *node) (over files.Guards) {
	for _, l := range t.lockFiles((*files.Guard).Held) {
		if slices.ContainsFunc(n.open.list(), l.mayCoverStores) {
			over = append(over, l.Guard)
		}
	}
	return over
}

func (l *lockFile) mayCoverStores(f *openFile) bool {
	return f.mappable && (f.uid == l.uid || f.opener == 0)
}

// An ancestor is a caller's process, or one that it descends from. Its functions ask when first called.
type ancestor struct {
	id      uint32
	started func() string
	open    func() map[uint64]bool // the mount's inodes
}

func lineageOf(c *call) (lineage []*ancestor) {
	id, parent := c.thread().Process()
	for id != 0 && len(lineage) < maxAncestors {
		t, p := caller.Thread{ID: id, Of: c.fs.threads}, &ancestor{id: id}
		p.started = sync.OnceValue(t.Started)
		p.open = sync.OnceValue(func() map[uint64]bool { c.stepAside(); return t.Of.OpenInodes(t.ID) })
		if lineage = append(lineage, p); parent <= 1 {
			break
		}
		id, parent = caller.Thread{ID: parent, Of: c.fs.threads}.Process()
	}
	return lineage
}

// isOpenIn searches each process once. One that could come by the lock's descriptor has it from its start, or opened it before the lock was taken.
func (l *lockFile) isOpenIn(p *ancestor) bool {
	who := process{p.id, p.started()}
	l.mu.Lock()
	open, known := l.searched[who]
	l.mu.Unlock()
	if known {
		return open
	}
	open = p.open()[l.stIno]
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.searched == nil || len(l.searched) == maxSearched {
		l.searched = map[process]bool{}
	}
	l.searched[who] = open
	return open
}

// guardCaller refuses a change whose caller works under a lock that has been lost.
func (t *lockTable) guardCaller(c *call) error {
	if err := t.notes.check(c); err != nil || t.locked.empty() {
		return err
	}
	return c.guard(func() error { return t.locksOver(c, (*files.Guard).Lost).Check() })
}

// openFlags returns how to open a file for the caller.
func (t *lockTable) openFlags(c *call, kernelFlags uint32) files.Flags {
	flags := openFlags(kernelFlags)
	if flags.Write {
		flags.Under = t.heldOver(c)
	}
	return flags
}

// A writerSeen is a thread that has written to an open file, and how many lock files the mount had taken by then.
type writerSeen struct {
	thread uint32
	taken  uint64
}

// guardWriter binds a file to the locks that its writer works under, as it may have been opened before they
// were taken. Looking at processes is slow, so that is done only for a new writer, or after a new lock.
func (f *openFile) guardWriter(c *call) error {
	if c.fs.locks.locked.empty() {
		return nil
	}
	now := writerSeen{c.from.Pid, c.fs.locks.taken.Load()}
	if last := f.lastWriter.Load(); last != nil && *last == now {
		return nil
	}
	locks := c.fs.locks.heldOver(c)
	if err := locks.Check(); err != nil {
		if f.isNameless(c) {
			return nil
		}
		return err // and others who share the descriptor can go on
	}
	f.WorkUnder(locks)
	f.lastWriter.Store(new(now))
	return nil
}

// isNameless reports whether the file has been removed, and so is nothing that a lock's next holder could find.
func (f *openFile) isNameless(c *call) bool {
	reply, err := c.getAttr(f.node, false)
	return err == nil && reply.Attr.Nlink == 0
}
