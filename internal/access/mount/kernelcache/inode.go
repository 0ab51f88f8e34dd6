package kernelcache

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/pagecache"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// maxDrops bounds the calls that wait in the kernel for pages, each of which has a thread.
	maxDrops = 256
	// imposedWithin bounds the wait for a caller that is given no processor.
	imposedWithin = 30 * time.Second
)

// An Inode is one call's way to the kernel's inode of a node. It hears the call's events, and sends what package pagecache decides.
type Inode struct {
	c      *Call
	n      *Node
	held   ranges.Range // has the pages that the kernel may keep from a drop until this call is answered
	locked bool         // the caller is known to hold the inode's lock

	reach func() caller.Inode // replaces find's search, for a caller that has directories locked
}

// Inode returns the call's way to a node.
func (c *Call) Inode(n *Node) Inode { return Inode{c: c, n: n} }

func (k Inode) holding(pages ranges.Range) Inode {
	k.held = pages
	return k
}

// Send implements pagecache.Link.
func (k Inode) Send(todo pagecache.Correction) {
	m := k.c.mount
	k.c.corrected = true
	k.c.stepAside()
	if todo.Drop && k.n.cache.Paged() { // or there is nothing to wait for
		m.drops <- struct{}{}
		defer func() { <-m.drops }()
	}
	if todo.Drop {
		k.drop(todo)
	} else {
		k.VoidReplies()
	}
	if todo.Grow > 0 {
		k.grow(todo.Grow)
	}
}

// grow returns once the kernel has raised its size, which it does before it waits for the last page.
func (k Inode) grow(size uint64) {
	k.unlessBlocked(func() { k.c.mount.kernel.Grow(k.n.ID, size) })
}

// unlessBlocked sends the kernel a message, and leaves it to finish by itself if it meets a locked page.
func (k Inode) unlessBlocked(send func()) {
	k.c.stepAside()
	k.c.mount.dropping.Add(1)
	k.c.mount.threads.UnlessBlocked(func() {
		defer k.c.mount.dropping.Done()
		send()
	})
}

// DropFrom implements pagecache.Link.
func (k Inode) DropFrom(offset uint64) {
	k.c.corrected = true
	rest := ranges.Set{{From: pageAt(offset).From, To: ranges.End}}
	free := rest.Without(ranges.New(k.held))
	for _, r := range rest.Without(free) {
		k.unlessBlocked(func() { k.c.mount.kernel.DropPages(k.n.ID, r) })
	}
	k.dropRanges(free)
}

// Corrected, Thread, Replied, Await and AwaitRun are the rest of pagecache.Link.
func (k Inode) Corrected() bool { return k.c.corrected }
func (k Inode) Thread() uint32  { return k.c.from }

func (k Inode) Replied() <-chan struct{} {
	if k.c.replied == nil {
		k.c.replied = k.c.mount.kernel.Replied(k.c.unique)
	}
	return k.c.replied
}

func (k Inode) Await(done <-chan struct{}) {
	k.c.stepAside()
	<-done
}

func (k Inode) AwaitRun(thread uint32) (sleep string) {
	k.c.stepAside()
	if thread == 0 {
		time.Sleep(takenIn)
		return ""
	}
	return caller.Thread{ID: thread, Of: k.c.mount.threads}.AwaitRun(imposedWithin)
}

// VoidReplies has the kernel ignore the size in the reply to any request that it has made so far.
func (k Inode) VoidReplies() {
	k.c.mount.kernel.DropPages(k.n.ID, noPages)
}

// overlaying returns a function that brings some attributes up to this mount's unsaved work, and gives their size.
func (k Inode) overlaying(a *wire.Attr, shown **wire.Attr) func() uint64 {
	return func() uint64 {
		*shown = k.c.mount.engine.Overlay(a)
		return (*shown).Size
	}
}

// tell returns the attributes for a reply that cannot wait for pages.
func (k Inode) tell(a *wire.Attr) (shown *wire.Attr) {
	k.n.cache.Tell(k.overlaying(a, &shown))
	k.noteRights(shown, !k.c.corrected && k.n.open.Empty() && !k.n.dropsACLs())
	return shown
}

// show is tell for a reply that can wait for pages.
func (k Inode) show(a *wire.Attr) *wire.Attr { return k.Show(nil, a) }

// Show is for a reply that can wait for pages. Given a stat's answer, it returns that, and not the one that has the writes made since, whose size
// and times may yet change. But if the file has shrunk since, it returns the latter.
func (k Inode) Show(stat, a *wire.Attr) (shown *wire.Attr) {
	if k.n.losingNames.Load() > 0 { // the count of links may be the lower one already
		k.n.cache.Void(k)
	}
	if a.Mode&unix.S_IFMT != unix.S_IFREG {
		return cmp.Or(stat, k.tell(a))
	}
	k.n.cache.Show(k, func() uint64 {
		if shown = k.c.mount.engine.Overlay(a); stat != nil && stat.Size <= shown.Size {
			shown = stat
		}
		return shown.Size
	})
	k.noteRights(shown, !k.c.corrected && k.n.open.Empty() && !k.n.dropsACLs())
	return shown
}

// Impose is for a reply whose size nothing can void. It must be the last thing in the call that can wait.
func (k Inode) Impose(a *wire.Attr) (shown *wire.Attr) {
	k.n.cache.Impose(k.holding(ranges.All), k.overlaying(a, &shown)) // during a truncation the kernel writes no page back
	k.noteRights(shown, true)
	return shown
}

func (f *File) view() pagecache.View { return pagecache.View(f.View()) }
func (f *File) size() uint64         { return f.Attr().Size }

// version returns the file's view, and the version whose bytes that view shows, if it surely shows just those.
func (f *File) version(c *Call) (pagecache.View, pagecache.Version) {
	epoch, view, a := c.mount.epoch(), f.view(), f.Attr()
	if f.Writable || a.Unsaved || f.Stale() || f.MayBeGivenUp() || f.node.pages.Load() != nil || f.view() != view {
		return view, pagecache.Version{}
	}
	return view, pagecache.Version{Epoch: epoch, Generation: a.Generation, Changed: a.Ctime}
}

// catchUp returns once the kernel has no page that is older than the file's vnode, and no smaller size.
func (f *File) catchUp(c *Call) { f.node.cache.CatchUp(c.Inode(f.node), f.view, f.size) }

// catchUpToShow is catchUp for a reply that is about to show some attributes.
func (k Inode) catchUpToShow(shown *wire.Attr, kernelAsks bool) error {
	c, n, f := k.c, k.n, k.n.anyOpen()
	if f == nil {
		return nil
	}
	if err := f.CheckSameFile(shown); err != nil { // the kernel would end the reader's pages at another file's size
		return files.BeyondReach(err, true)
	}
	sizeNow := k.overlaying(shown, new(*wire.Attr))
	sizeNow() // which may show that the vnode is outdated
	if f.MayBeGivenUp() {
		if err := f.Refresh(c); err != nil {
			return err
		}
	}
	size := sizeNow() // from now on, a read brings the vnode this far
	n.cache.AwaitImposed(k, size)
	mustShrink := (kernelAsks || n.hasAppenders()) && n.cache.Bounds().Ceiling > size
	if (n.cache.Paged() || mustShrink) && shown.Generation > f.Attr().Generation {
		if err := f.Refresh(c); err != nil {
			return err
		}
	}
	// The kernel asks for itself in order to use its own size, as lseek does, and any caller's message may void the
	// reply. If the reply is all that can make the size smaller, this call sends none. The kernel then drops the pages.
	if kernelAsks && mustShrink {
		k.locked = k.MayBeWriting() && c.SystemCall().Number == unix.SYS_LSEEK
		switch err := k.shrink(f, size, findWithin); {
		case err == nil:
		case !k.MayBeWriting():
			if n.cache.SeemsToExceed(size) {
				return nil
			}
		case !c.SystemCall().Reads(): // this reply will be voided, and an untraced lseek would give the old size
			return errGivesWay
		}
	}
	n.cache.Follow(k, f.view, sizeNow)
	if (c.corrected || k.MayBeWriting()) && !kernelAsks {
		k.shrinkForAppenders(f, size)
	}
	return nil
}

// Saved shows a change that was made through one node of a file to its others.
func (k Inode) Saved() {
	for _, sister := range k.c.mount.nodes.Sisters(k.n.Node) {
		sister := sister.Owner.(NodeOwner).InKernel()
		sister.cache.Spoil()
		if f := sister.anyOpen(); f != nil {
			f.catchUp(k.c)
		}
	}
}
