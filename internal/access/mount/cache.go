package mount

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

// A kernelInode is one call's way to the kernel's inode of a node. It sends what package pagecache decides.
type kernelInode struct {
	c      *call
	n      *node
	held   ranges.Range // has the pages that the kernel may keep from a drop until this call is answered
	locked bool         // the caller is known to hold the inode's lock

	reach func() caller.Inode // replaces find's search, for a caller that has directories locked
}

func (c *call) inKernel(n *node) kernelInode { return kernelInode{c: c, n: n} }

func (k kernelInode) holding(pages ranges.Range) kernelInode {
	k.held = pages
	return k
}

// Send implements pagecache.Link.
func (k kernelInode) Send(todo pagecache.Correction) {
	fs := k.c.fs
	k.c.corrected = true
	k.c.stepAside()
	if todo.Drop && k.n.cache.Paged() { // or there is nothing to wait for
		fs.drops <- struct{}{}
		defer func() { <-fs.drops }()
	}
	if todo.Drop {
		k.drop(todo)
	} else {
		k.voidReplies()
	}
	if todo.Grow > 0 {
		k.grow(todo.Grow)
	}
}

// grow returns once the kernel has raised its size, which it does before it waits for the last page.
func (k kernelInode) grow(size uint64) {
	k.unlessBlocked(func() { k.c.fs.kernel.Grow(k.n.ID, size) })
}

// unlessBlocked sends the kernel a message, and leaves it to finish by itself if it meets a locked page.
func (k kernelInode) unlessBlocked(send func()) {
	k.c.stepAside()
	k.c.fs.dropping.Add(1)
	k.c.fs.threads.UnlessBlocked(func() {
		defer k.c.fs.dropping.Done()
		send()
	})
}

// DropFrom implements pagecache.Link.
func (k kernelInode) DropFrom(offset uint64) {
	k.c.corrected = true
	rest := ranges.Set{{From: pageAt(offset).From, To: ranges.End}}
	free := rest.Without(ranges.New(k.held))
	for _, r := range rest.Without(free) {
		k.unlessBlocked(func() { k.c.fs.kernel.DropPages(k.n.ID, r) })
	}
	k.dropRanges(free)
}

// Corrected, Thread, Replied, Await and AwaitRun are the rest of pagecache.Link.
func (k kernelInode) Corrected() bool { return k.c.corrected }
func (k kernelInode) Thread() uint32  { return k.c.from.Pid }

func (k kernelInode) Replied() <-chan struct{} {
	if k.c.replied == nil {
		k.c.replied = k.c.fs.kernel.Replied(k.c.unique)
	}
	return k.c.replied
}

func (k kernelInode) Await(done <-chan struct{}) {
	k.c.stepAside()
	<-done
}

func (k kernelInode) AwaitRun(thread uint32) (sleep string) {
	k.c.stepAside()
	if thread == 0 {
		time.Sleep(takenIn)
		return ""
	}
	return caller.Thread{ID: thread, Of: k.c.fs.threads}.AwaitRun(imposedWithin)
}

// voidReplies has the kernel ignore the size in the reply to any request that it has made so far.
func (k kernelInode) voidReplies() {
	k.c.fs.kernel.DropPages(k.n.ID, ranges.Range{From: ranges.End - 1, To: ranges.End}) // where no file has a page
}

// overlaying returns a function that brings some attributes up to this mount's unsaved work, and gives their size.
func (k kernelInode) overlaying(a *wire.Attr, shown **wire.Attr) func() uint64 {
	return func() uint64 {
		*shown = k.c.fs.engine.Overlay(a)
		return (*shown).Size
	}
}

// tell returns the attributes for a reply that cannot wait for pages.
func (k kernelInode) tell(a *wire.Attr) (shown *wire.Attr) {
	k.n.cache.Tell(k.overlaying(a, &shown))
	k.noteRights(shown, !k.c.corrected && k.n.open.empty() && !k.n.dropsACLs())
	return shown
}

// show is tell for a reply that can wait for pages.
func (k kernelInode) show(a *wire.Attr) *wire.Attr { return k.showAsOf(nil, a) }

// showAsOf is show for a stat. It returns the stat's own answer, and not the one that has the writes made since, whose size
// and times may yet change. But if the file has shrunk since, it returns the latter.
func (k kernelInode) showAsOf(stat, a *wire.Attr) (shown *wire.Attr) {
	if k.n.losingNames.Load() > 0 { // the count of links may be the lower one already
		k.n.cache.Void(k)
	}
	if a.Mode&unix.S_IFMT != unix.S_IFREG {
		return cmp.Or(stat, k.tell(a))
	}
	k.n.cache.Show(k, func() uint64 {
		if shown = k.c.fs.engine.Overlay(a); stat != nil && stat.Size <= shown.Size {
			shown = stat
		}
		return shown.Size
	})
	k.noteRights(shown, !k.c.corrected && k.n.open.empty() && !k.n.dropsACLs())
	return shown
}

// impose is tell for a reply whose size nothing can void. It must be the last thing in the call that can wait.
func (k kernelInode) impose(a *wire.Attr) (shown *wire.Attr) {
	k.n.cache.Impose(k.holding(ranges.All), k.overlaying(a, &shown)) // during a truncation the kernel writes no page back
	k.noteRights(shown, true)
	return shown
}

func (f *openFile) view() pagecache.View { return pagecache.View(f.View()) }
func (f *openFile) size() uint64         { return f.Attr().Size }

// version returns the file's view, and the version whose bytes that view shows, if it surely shows just those.
func (f *openFile) version(c *call) (pagecache.View, pagecache.Version) {
	epoch, view, a := c.fs.router.Epoch(), f.view(), f.Attr()
	if f.writable || a.Unsaved || f.Stale() || f.MayBeGivenUp() || f.node.pages.Load() != nil || f.view() != view {
		return view, pagecache.Version{}
	}
	return view, pagecache.Version{Epoch: epoch, Generation: a.Generation, Changed: a.Ctime}
}

// catchUp returns once the kernel has no page that is older than the file's vnode, and no smaller size.
func (f *openFile) catchUp(c *call) { f.node.cache.CatchUp(c.inKernel(f.node), f.view, f.size) }

// catchUpToShow is catchUp for a reply that is about to show some attributes.
func (k kernelInode) catchUpToShow(shown *wire.Attr, kernelAsks bool) error {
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
		k.locked = k.MayBeWriting() && c.systemCall().Number == unix.SYS_LSEEK
		switch err := k.shrink(f, size, findWithin); {
		case err == nil:
		case !k.MayBeWriting():
			if n.cache.SeemsToExceed(size) {
				return nil
			}
		case !c.systemCall().Reads(): // this reply will be voided, and an untraced lseek would give the old size
			return errGivesWay
		}
	}
	n.cache.Follow(k, f.view, sizeNow)
	if (c.corrected || k.MayBeWriting()) && !kernelAsks {
		k.shrinkForAppenders(f, size)
	}
	return nil
}

// catchUpSisters shows a change that was made through one node of a file to its others.
func (k kernelInode) catchUpSisters() {
	for _, sister := range k.c.fs.nodes.Sisters(&k.n.Node) {
		whole(sister).cache.Spoil()
		if f := whole(sister).anyOpen(); f != nil {
			f.catchUp(k.c)
		}
	}
}
