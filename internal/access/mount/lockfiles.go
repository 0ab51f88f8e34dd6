package mount

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/files/locks"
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

// A lockFile is the exclusive locks that an owner has taken through one open file, and who took them.
type lockFile struct {
	*files.Guard
	owner uint64
	flock bool
	stIno uint64
	uid   uint32
	// takers are the process, and then the ancestors that it had. There are none if it could not be seen.
	takers []uint32
	// ofTaker is set for a process's own lock on part of a file. Others that have the file open, as a database's users do, are no part of its job.
	ofTaker bool
	spans   ranges.Set // that are still locked; guarded by heldLocks.mu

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
	locked nodes.Set[*openFile]
	taken  atomic.Uint64 // how many lockFiles there have been
	waits  atomic.Uint64 // how many there have been
	notes  *lockNotes
}

// heldLocks are the lockFiles of an open file, which several owners may share.
type heldLocks struct {
	mu   sync.Mutex                  // for changes
	all  atomic.Pointer[[]*lockFile] // replaced, and never changed
	note *string                     // see lockNotes
}

func (h *heldLocks) list() []*lockFile {
	if all := h.all.Load(); all != nil {
		return *all
	}
	return nil
}

// noteLock follows a lock that has been given.
func (f *openFile) noteLock(c *call, lock *wire.Lock) {
	if lock.Kind != wire.Lock_EXCLUSIVE {
		return
	}
	span, stIno := locks.RangeOf(lock), c.fs.stIno(f.node.Ino)
	ofPart := !span.Covers(ranges.All)
	ofTaker := ofPart && c.systemCall().Number == unix.SYS_FCNTL && !c.systemCall().LocksOpenFile()
	f.held.mu.Lock()
	defer f.held.mu.Unlock()
	for _, l := range f.held.list() {
		if l.owner == lock.Owner && l.flock == lock.Flock && l.OfPart == ofPart && l.ofTaker == ofTaker && l.Held() {
			l.spans = l.spans.Union(span)
			return
		}
	}
	guard := f.Guard(lock.Owner, lock.Flock, ofPart)
	if guard == nil {
		return
	}
	l := &lockFile{Guard: guard, owner: lock.Owner, flock: lock.Flock, stIno: stIno, uid: c.from.Uid, ofTaker: ofTaker, spans: span}
	for _, p := range lineageOf(c) {
		l.takers = append(l.takers, p.id)
	}
	f.held.all.Store(new(append(slices.Clone(f.held.list()), l)))
	c.fs.locks.taken.Add(1)
	if err := c.fs.locks.notes.add(&f.held, stIno); err != nil {
		c.fs.log.Warn("cannot note a lock for the next mount", "error", err)
	}
}

// noteUnlock comes before an owner gives up or weakens a range, which it may have locked through another descriptor.
func (t *lockTable) noteUnlock(n *node, owner uint64, flock bool, span ranges.Set) {
	for _, f := range n.opens() {
		t.letGo(f, func(l *lockFile) bool {
			if l.owner == owner && l.flock == flock {
				l.spans = l.spans.Without(span)
			}
			return len(l.spans) == 0
		})
	}
}

// letGo forgets those of an open file's locks that are over.
func (t *lockTable) letGo(f *openFile, isOver func(*lockFile) bool) {
	if len(f.held.list()) == 0 {
		return
	}
	f.held.mu.Lock()
	defer f.held.mu.Unlock()
	var left []*lockFile
	for _, l := range f.held.list() {
		if isOver(l) {
			l.Release()
		} else {
			left = append(left, l)
		}
	}
	if f.held.all.Store(&left); len(left) == 0 {
		t.notes.remove(&f.held)
	}
}

// refuseStores comes before a node's lock may be let go. If that has been lost, the stores that
// are still in the kernel's pages are written back, and so refused, while it counts.
func (t *lockTable) refuseStores(c *call, locked *node) {
	for _, holder := range locked.opens() {
		for _, l := range holder.held.list() {
			if !l.Lost() {
				continue
			}
			for _, f := range c.fs.writable.List() {
				if l.mayCoverStores(c, f, openerOf(c, f)) {
					c.inKernel(f.node).WriteBack(caller.Locked)
				}
			}
		}
	}
}

// lockFiles returns those of the mount's that are wanted.
func (t *lockTable) lockFiles(wanted func(*files.Guard) bool) (found []*lockFile) {
	for _, f := range t.locked.List() {
		for _, l := range f.held.list() {
			if wanted(l.Guard) {
				found = append(found, l)
			}
		}
	}
	return found
}

// locksOver returns the locks that the caller works under, of those that are wanted. They are those that it or
// an ancestor took or, as a daemon or the shell in "( flock 9; job ) 9>LOCK" does, has a descriptor for.
func (t *lockTable) locksOver(c *call, wanted func(*files.Guard) bool) (over files.Guards) {
	held := t.lockFiles(wanted)
	if len(held) == 0 {
		return nil
	}
	lineage, hidden := lineageOf(c), c.hidesDescriptors()
	for _, l := range held {
		if l.covers(lineage, hidden) {
			over = append(over, l.Guard)
		}
	}
	return over
}

// covers reports whether a process works under the lock. A hidden one may have any lock's descriptor, and may have changed its user since that was taken.
func (l *lockFile) covers(lineage []*ancestor, hidden bool) bool {
	return slices.ContainsFunc(lineage, l.isTaker) || !l.ofTaker && (hidden || slices.ContainsFunc(lineage, l.isOpenIn))
}

func (l *lockFile) isTaker(p *ancestor) bool { return len(l.takers) > 0 && p.id == l.takers[0] }

func (c *call) hidesDescriptors() bool {
	return c.from.Pid == 0 || !c.fs.threads.ShowsDescriptors(c.from.Pid)
}

func (t *lockTable) heldOver(c *call) files.Guards { return t.locksOver(c, (*files.Guard).Held) }

// locksOverStores returns the locks that stores to a node's pages may have been made under. The kernel
// names nobody when it writes a page back, so they are those of all who could have mapped it.
func (t *lockTable) locksOverStores(c *call, n *node) (over files.Guards) {
	held := t.lockFiles((*files.Guard).Held)
	if len(held) == 0 {
		return nil
	}
	for _, f := range n.opens() {
		opener := openerOf(c, f)
		for _, l := range held {
			if !slices.Contains(over, l.Guard) && l.mayCoverStores(c, f, opener) {
				over = append(over, l.Guard)
			}
		}
	}
	return over
}

// openerOf returns a function that gives the lineage of the process which opened a file. That is empty if it has ended.
func openerOf(c *call, f *openFile) func() []*ancestor {
	return sync.OnceValue(func() []*ancestor { return lineageOfThread(c, f.process) })
}

// mayCoverStores goes by who opened the file, since a mapping is inherited, needs no descriptor, and outlasts a change of user.
// It spares other jobs' files a lock on a part, which any database's user may have.
func (l *lockFile) mayCoverStores(c *call, f *openFile, opener func() []*ancestor) bool {
	switch sameUser := f.uid == l.uid || f.Opener == 0; {
	case !f.Mappable:
		return false
	case slices.Contains(l.takers, f.process):
		return true
	case !sameUser:
		return len(opener()) > 0 && l.covers(opener(), !c.fs.threads.ShowsDescriptors(f.process))
	}
	return !l.OfPart || len(opener()) == 0 || l.covers(opener(), !c.fs.threads.ShowsDescriptors(f.process)) ||
		caller.Thread{ID: f.process, Of: c.fs.threads}.Ended()
}

// An ancestor is a caller's process, or one that it descends from. Its functions ask when first called.
type ancestor struct {
	id      uint32
	started func() string
	open    func() map[uint64]bool // the mount's inodes
}

func lineageOf(c *call) []*ancestor { return lineageOfThread(c, c.from.Pid) }

func lineageOfThread(c *call, of thread) (lineage []*ancestor) {
	id, parent := caller.Thread{ID: of, Of: c.fs.threads}.Process()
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
	if err := t.notes.check(c); err != nil || t.locked.Empty() {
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
	if c.fs.locks.locked.Empty() {
		return nil
	}
	now := writerSeen{c.from.Pid, c.fs.locks.taken.Load()}
	if last := f.lastWriter.Load(); last != nil && *last == now {
		return nil
	}
	over := c.fs.locks.heldOver(c)
	if err := over.Check(); err != nil {
		if f.isNameless(c) {
			return nil
		}
		return err // and others who share the descriptor can go on
	}
	f.WorkUnder(over)
	f.lastWriter.Store(new(now))
	return nil
}

// isNameless reports whether the file has been removed, and so is nothing that a lock's next holder could find.
func (f *openFile) isNameless(c *call) bool {
	reply, err := c.getAttr(f.node, false)
	return err == nil && reply.Attr.Nlink == 0
}
