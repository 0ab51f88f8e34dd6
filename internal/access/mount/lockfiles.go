package mount

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The usual lock guards other files than its own, as in "flock LOCK job". Once it is lost, the job must not
// overwrite what the next holder saves. So until it lets go, the mount refuses the changes of the processes that
// work under it, and saves nothing that they opened or wrote to meanwhile. See journal/bugs/X21-a-lost-lock-guards-nothing.md.

// maxAncestors bounds a walk up the tree of processes, which can change meanwhile.
const maxAncestors = 64

// A lockFile is an exclusive lock on a whole file, and who took it.
type lockFile struct {
	*files.Guard
	owner uint64
	flock bool
	uid   uint32
	taker process // zero if it could not be seen
	// private says that the taker opened the file itself, so that only its descendants can have the descriptor.
	private bool
}

type process struct {
	id, parent, group uint32
	alone             bool // it has one thread
	adopts            bool // it is a container's first, and so the parent of the orphans there
}

func (fs *fileSystem) processOf(thread uint32) process {
	status := fs.threads.Status(thread)
	number := func(name string) uint32 {
		ours, _, _ := strings.Cut(field(status, name), "\t") // the rest are its numbers in containers
		n, _ := strconv.ParseUint(ours, 10, 32)
		return uint32(n)
	}
	return process{
		id: number("Tgid"), parent: number("PPid"), group: number("NSpgid"),
		alone: number("Threads") == 1, adopts: strings.HasSuffix(field(status, "NStgid"), "\t1"),
	}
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
		f.lockFile.Store(&lockFile{
			Guard: guard, owner: lock.Owner, flock: lock.Flock, uid: c.from.Uid,
			taker: c.fs.processOf(c.from.Pid), private: f.opener == c.thread(),
		})
		c.fs.lockFilesTaken.Add(1)
	}
}

// noteUnlock comes before an owner gives up or weakens a lock, which it may have taken through another descriptor.
func (n *node) noteUnlock(owner uint64, flock bool) {
	for _, f := range n.open.list() {
		if l := f.lockFile.Load(); l != nil && l.owner == owner && l.flock == flock {
			l.Release()
		}
	}
}

// locksOver returns the locks that the caller works under, of those that are wanted.
func (c *call) locksOver(wanted func(*files.Guard) bool) (over files.Guards) {
	var lineage []process
	for _, f := range c.fs.locked.list() {
		l := f.lockFile.Load()
		if l == nil || !wanted(l.Guard) {
			continue
		}
		if lineage == nil {
			lineage = c.lineage()
		}
		if c.worksUnder(l, lineage) {
			over = append(over, l.Guard)
		}
	}
	return over
}

// lineage returns the caller's process, and then its ancestors.
func (c *call) lineage() []process {
	lineage := []process{c.fs.processOf(c.from.Pid)}
	for last := lineage[0]; last.parent > 1 && len(lineage) < maxAncestors; {
		last = c.fs.processOf(last.parent)
		lineage = append(lineage, last)
	}
	return lineage
}

func (c *call) worksUnder(l *lockFile, lineage []process) bool {
	switch caller := lineage[0]; {
	case c.from.Pid == 0: // processes cannot be told apart
		return c.from.Uid == l.uid
	case l.taker.id == 0:
		return false
	case caller.id == l.taker.id:
		return caller.alone // a server's other threads have nothing to do with the lock
	}
	holder := l.taker.id
	if l.flock && !l.private && l.taker.parent > 1 && c.fs.threads.ThreadEnded(holder) { // as in "( flock 9; job ) 9>LOCK"
		holder = l.taker.parent
	}
	return slices.ContainsFunc(lineage, func(p process) bool { return p.id == holder }) ||
		l.flock && c.fs.leftOrphans(l.taker) && l.mayBeOrphanedIn(lineage)
}

// mayBeOrphanedIn reports whether a lineage may have had the lock from a taker that has gone from it.
// One that still leads up to the leader of the group, as a service's other work does, has lost no ancestor.
func (l *lockFile) mayBeOrphanedIn(lineage []process) bool {
	group := l.taker.group
	top := slices.IndexFunc(lineage, func(p process) bool { return p.adopts || p.id == group })
	if l.private && top >= 0 && !lineage[top].adopts {
		return false
	}
	return slices.ContainsFunc(lineage, func(p process) bool { return p.group == group })
}

// leftOrphans reports whether only its process group still shows who has inherited a taker's lock.
// That would take in too many while the script that shares the group lives.
func (fs *fileSystem) leftOrphans(taker process) bool {
	return taker.group > 1 && fs.threads.ThreadEnded(taker.id) && (taker.group == taker.id || fs.threads.ThreadEnded(taker.parent))
}

// guardCaller refuses a change whose caller works under a lock that has been lost.
func (c *call) guardCaller() error {
	if c.fs.locked.empty() {
		return nil
	}
	return c.guard(func() error { return c.locksOver((*files.Guard).Lost).Check() })
}

// openFlags returns how to open a file for the caller.
func (c *call) openFlags(kernelFlags uint32) files.Flags {
	flags := openFlags(kernelFlags)
	if flags.Write {
		flags.Under = c.locksOver((*files.Guard).Held)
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
	if c.fs.locked.empty() {
		return nil
	}
	now := writerSeen{c.from.Pid, c.fs.lockFilesTaken.Load()}
	if last := f.lastWriter.Load(); last != nil && *last == now {
		return nil
	}
	locks := c.locksOver((*files.Guard).Held)
	if err := locks.Check(); err != nil {
		return err // and others who share the descriptor can go on
	}
	f.WorkUnder(locks)
	f.lastWriter.Store(new(now))
	return nil
}
