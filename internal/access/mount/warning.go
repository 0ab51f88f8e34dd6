package mount

import "github.com/hanwen/go-fuse/v2/fuse"

// This file has the kernel warn of an unseen program's truncation, so that it can be told from the kernel's own
// (see undo.go). Told that a file has capabilities, the kernel removes them first, and holds the inode's lock meanwhile.

// falseLength is given for those capabilities. It is no real one's.
const falseLength = 32

// wantsWarning reports whether to answer a question about the length of a file's capabilities as if it had some.
// For a program's own question the kernel goes on to ask for the value, and passes on that there is none.
func (c *call) wantsWarning(n *node) bool {
	k := &n.cache
	k.mu.Lock()
	several := k.undo.floor != k.undo.ceiling || k.undo.zero
	k.mu.Unlock()
	return several && !n.open.empty() && c.systemCall() == unknownCall
}

// expectTruncation makes the kernel take the file's size, and then suspects only the sizes that it may still have.
// That is right whoever is removing the capabilities, since no undo is on its way while they hold the inode's lock.
func (c *call) expectTruncation(n *node) {
	k, f := &n.cache, n.anyOpen()
	if f == nil {
		return
	}
	size := func() uint64 { return c.fs.engine.Overlay(n.attr.Load()).Size }
	k.mu.Lock()
	k.floor = min(k.floor, k.undo.floor) // a slow caller may have imposed that size since it was raised
	largest := k.undo.ceiling
	k.mu.Unlock()
	larger := largest > size() && f.Refresh(c) == nil
	c.followVnode(f, size)
	if larger {
		_ = c.shrink(f, size(), findWithin) // or else the larger sizes stay suspected
	}
	c.correct(n, func(k *kernelCache) correction { // which waits for any other call that is raising it
		k.narrowUndo()
		return correction{}
	})
}

// endsRemoval reports, once, whether a change of attributes is the empty one with which the kernel follows its removal
// of capabilities before a write or an allocation. That names no descriptor, but came by no path.
func (n *node) endsRemoval(in *fuse.SetAttrIn) bool {
	return n.lostCapabilities.Swap(false) && in.Valid&^fuse.FATTR_KILL_SUIDGID == 0
}

// narrowUndo needs the cache's lock.
func (k *kernelCache) narrowUndo() {
	k.undo.atLeast(k.floor)
	k.undo.ceiling = min(k.undo.ceiling, k.ceiling)
}
