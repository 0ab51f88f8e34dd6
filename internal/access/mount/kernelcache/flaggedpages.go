package kernelcache

// All of a node's descriptors share its pages, and a read that finds its page asks the mount nothing. That is wrong in two
// ways if some of them are flagged. See journal/bugs/X1601-flagged-opens-shared-the-page-cache.md.
//
// A reader could see a writer under its lock:
//
//  1. At a cut-off site a reader is given a stand-in for a shared lock, which keeps no writer out.
//  2. Another machine writes half of its work, and the cut heals.
//  3. Another descriptor here fills the pages with the new bytes. The reader gets them, and not its EIO.
//
// A reader could get an older generation than it opened:
//
//  1. A descriptor is open at a generation whose contents this site lacks. The site is cut off.
//  2. A flagged open gets the older generation that the site can serve, and fills the pages with that.
//  3. The first descriptor reads those pages.
//
// So while a node has a flagged open, its new descriptors bypass the page cache. That leaves those that were open
// before, mappings, and old kernels, for which each read of pages goes by the two functions below.

// checkStandIns fails if pages must not be filled, because a descriptor that reads them holds a stand-in under which the file has changed.
func (n *Node) checkStandIns() error {
	for _, f := range n.open.List() {
		if err := f.CheckStandIns(); err != nil && !f.direct.Load() && !f.Releasing.Load() {
			return err
		}
	}
	return nil
}

// pageSource returns the open through which to fill pages for this one: any that reads those pages, and is at a newer generation.
func (f *File) pageSource() *File {
	if !f.Stale() {
		return f
	}
	for _, other := range f.node.open.List() {
		readsPages := (other.Mappable || !other.Writable) && !other.direct.Load() && !other.Releasing.Load()
		if readsPages && other.View().Vnode != f.View().Vnode && other.Attr().Generation > f.Attr().Generation {
			return other
		}
	}
	return f
}
