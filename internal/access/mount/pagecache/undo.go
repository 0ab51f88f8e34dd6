package pagecache

import "sync/atomic"

// The kernel can ask for a truncation that no program wants, an "undo":
//
//  1. The kernel's size is 0. Another machine saves 100 bytes.
//  2. A program begins an asynchronous write beyond 0. The kernel takes the inode's lock, and notes its size.
//  3. The write fails. With a bad buffer, the mount never hears of the write.
//  4. The kernel tidies up by truncating the file to 0, in a request that is just like ftruncate's.
//
// So a truncation whose caller cannot be traced is suspected, if its size is one that step 2 may have noted. The kernel holds
// the inode's lock from step 2 until step 4 is answered. So a size is cleared only by a request that is sent under that
// lock too, and never by the clock. See journal/bugs/X983-a-late-undo.md.

// undoSizes has every size that an undo may name.
type undoSizes struct {
	Bounds
	zero     bool // zero is among them too
	emptying int  // truncating opens that may not have returned
}

// atLeast is for a request that has the inode's lock, and leaves the kernel with that size or more.
func (u *undoSizes) atLeast(size uint64) { u.Floor, u.zero = max(u.Floor, size), u.emptying > 0 }

// MayUndoTo reports whether a truncation to a size may be an undo.
func (k *Cache) MayUndoTo(size uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.undo.has(size) || size == 0 && k.undo.zero
}

// SuspectsSeveral reports whether an undo may name more than one size.
func (k *Cache) SuspectsSeveral() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.undo.Floor != k.undo.Ceiling || k.undo.zero
}

// Narrow is for a request that has the inode's lock. It has settle make the kernel take the file's size, and then
// suspects only the sizes that the kernel may still have. Settle is given the largest suspected size, and runs without the lock.
func (k *Cache) Narrow(l Link, settle func(largest uint64)) {
	k.mu.Lock()
	k.size.Floor = min(k.size.Floor, k.undo.Floor) // a slow caller may have imposed that size since the floor was raised
	largest := k.undo.Ceiling
	k.mu.Unlock()
	settle(largest)
	k.correct(l, func() (Correction, bool) { // which waits for any other call that is raising the size
		k.undo.atLeast(k.size.Floor)
		k.undo.Ceiling = min(k.undo.Ceiling, k.size.Ceiling)
		return Correction{}, false
	})
}

// EndWrite ends a write or an allocation that began with the given bounds. The kernel takes its end only if it succeeds.
func (k *Cache) EndWrite(before Bounds, end uint64, failed bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if failed {
		k.size.Floor = min(k.size.Floor, before.Floor)
	} else {
		k.undo.atLeast(end)
	}
}

// A Refusal remembers whether the last write through one open file failed, with no truncation since.
type Refusal struct{ sizes atomic.Pointer[Bounds] }

// Note ends a write that began with the given bounds. Where the write ends is no guide, since it may be only the first part
// of the caller's. The kernel keeps other writes out until it has tidied up, so a write that succeeds ends the suspicion.
func (r *Refusal) Note(k *Cache, before Bounds, failed bool) {
	if failed {
		r.sizes.Store(new(before.or(k.Bounds())))
	} else {
		r.sizes.Store(nil)
	}
}

// Explains reports, once, whether the last write failed and the kernel may have had the size since that write
// began. Another caller's stat can change the kernel's size while the truncation is on its way.
func (r *Refusal) Explains(k *Cache, size uint64) bool {
	then := r.sizes.Swap(nil)
	return then != nil && then.or(k.Bounds()).has(size)
}
