package kernelcache

import "github.com/twinfs/twinfs/internal/access/mount/caller"

// This file has the kernel warn of an untraced program's truncation, so that it can be told from an undo
// (see the mount's undo.go). Told that a file has capabilities, the kernel removes them first, and holds the inode's lock meanwhile.

// WantsWarning reports whether to answer a question about the length of a file's capabilities as if it had some.
// For a program's own question the kernel goes on to ask for the value, and passes on that there is none.
func (k Inode) WantsWarning() bool {
	return k.n.cache.SuspectsSeveral() && !k.n.open.Empty() && k.c.SystemCall() == caller.Unknown
}

// ExpectTruncation makes the kernel take the file's size, and then suspects only the sizes that it may still have.
// That is right whoever is removing the capabilities, since no undo is on its way while they hold the inode's lock.
func (k Inode) ExpectTruncation() {
	c, n := k.c, k.n
	defer n.lostCapabilities.Store(true)
	f := n.anyOpen()
	if f == nil {
		return
	}
	size := func() uint64 { return c.mount.engine.Overlay(n.Attr.Load()).Size }
	n.cache.Narrow(k, func(largest uint64) {
		larger := largest > size() && f.Refresh(c) == nil
		if n.cache.Follow(k, f.view, size); larger {
			_ = k.shrink(f, size(), findWithin) // or else the larger sizes stay suspected
		}
	})
}

// EndsRemoval reports, once, whether a change of attributes is the empty one with which the kernel follows its removal
// of capabilities before a write or an allocation. That change names no descriptor, but came by no path.
func (k Inode) EndsRemoval(isEmpty bool) bool {
	return k.n.lostCapabilities.Swap(false) && isEmpty
}
