package mount

import "github.com/hanwen/go-fuse/v2/fuse"

// This file has the kernel warn of an unseen program's truncation, so that it can be told from the kernel's own
// (see undo.go). Told that a file has capabilities, the kernel removes them first.

// The lengths that are given for them. None is a real one's, for which the kernel may ask unprompted.
const firstLength, lengths = 32, 1024

// warnings tells the kernel's removal of capabilities from a program's, which warns of nothing. The kernel's follows a false
// answer about their length. A program's question gets that too, but comes back for a value of just that length.
// So the length names a round, which ends with each removal or change of attributes, both under the inode's lock.
type warnings struct {
	round  int
	open   int // false answers of this round that have not come back
	before int // those of the last, if a removal ended it
}

func (w *warnings) nextRound(before int) {
	*w = warnings{round: (w.round + 1) % lengths, before: before}
}

// heeded reports whether the last removal may be the kernel's, for a change that has yet to end.
func (w *warnings) heeded() bool { return w.before > 0 }

// askForWarning returns the length for a false answer.
func (k *kernelCache) askForWarning() uint32 {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.warnings.open++
	return uint32(firstLength + k.warnings.round)
}

// withdrawWarning is for a question about the value, with room for the given length.
func (k *kernelCache) withdrawWarning(length int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch w := &k.warnings; length - firstLength {
	case w.round:
		w.open--
	case (w.round + lengths - 1) % lengths:
		w.before--
	}
}

// forgetWarnings ends a change of attributes.
func (k *kernelCache) forgetWarnings() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.warnings.nextRound(0)
}

// wantsWarning reports whether to answer a question about the length of a file's capabilities as if it had some.
// The kernel asks before a program's truncation, and then removes them under the inode's lock: see expectTruncation.
// For a program's own question it goes on to ask for the value, and passes on that there is none.
func (c *call) wantsWarning(n *node) bool {
	k := &n.cache
	k.mu.Lock()
	several := k.undo.floor != k.undo.ceiling || k.undo.zero
	k.mu.Unlock()
	return several && !n.open.empty() && c.systemCall() == unknownCall
}

// expectTruncation clears the sizes below the file's, having made sure that the kernel has none of them.
// The caller's request has the inode's lock.
func (c *call) expectTruncation(n *node) {
	k := &n.cache
	if f := n.anyOpen(); f != nil {
		k.mu.Lock()
		k.floor = min(k.floor, k.undo.floor) // a slow caller may have imposed that size since it was raised
		k.mu.Unlock()
		c.followVnode(f, func() uint64 { return c.fs.engine.Overlay(n.attr.Load()).Size })
		c.correct(n, func(k *kernelCache) correction { // which waits for any other call that is raising it
			k.clearBelowFloor()
			return correction{}
		})
	}
}

// endsRemoval reports, once, whether a change of attributes is the empty one with which the kernel follows its removal
// of capabilities before a write or an allocation. That names no descriptor, but came by no path.
func (n *node) endsRemoval(in *fuse.SetAttrIn) bool {
	return n.lostCapabilities.Swap(false) && in.Valid&^fuse.FATTR_KILL_SUIDGID == 0
}

// clearBelowFloor needs the cache's lock.
func (k *kernelCache) clearBelowFloor() {
	k.undo.atLeast(k.floor)
	k.undo.likely, k.undo.lately = k.undo.likely.or(exactly(k.floor)), exactly(k.floor)
	k.warnings.nextRound(k.warnings.open)
}
