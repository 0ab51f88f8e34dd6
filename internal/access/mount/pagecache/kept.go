package pagecache

// A Version names saved contents of a file. The zero Version names none. The generation alone would not do, as a history that
// was given up may have had the same number.
type Version struct {
	Epoch, Generation uint64
	Changed           int64 // the file's ctime
}

// kept says that the pages of a view are those of a version. A view ends with its vnode, at the last close, but a version does not.
type kept struct {
	view    View
	version Version
}

// Keep is for a descriptor that is being released, whose view is of the given version. It holds until a page is next filled or written.
func (k *Cache) Keep(view View, version Version) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.kept = kept{view, version}
}

// Resume comes before a new descriptor catches up. If the pages are of that descriptor's version, they become its view's, and are not dropped.
func (k *Cache) Resume(view View, version Version) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if version != (Version{}) && k.kept == (kept{k.view, version}) {
		k.view, k.kept.view = view, view
	}
}
