package kernel

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

const pageSize = 4096

type page struct {
	data  [pageSize]byte
	dirty bool
}

// fault returns a page, which it reads if need be. The caller holds inode.paging.
func (f *File) fault(t *Thread, index int64) (*page, error) {
	n, k := f.inode, t.kernel
	for n.reading[index] != nil {
		n.awaitRead(index)
	}
	if p := n.pages[index]; p != nil {
		return p, nil
	}
	p, asked, lock := new(page), k.version, new(sync.Mutex)
	if n.reading == nil {
		n.reading = map[int64]*sync.Mutex{}
	}
	lock.Lock()
	defer lock.Unlock()
	n.reading[index] = lock
	n.paging.Unlock()
	read, err := f.read(t, p.data[:], index*pageSize, 0)
	n.paging.Lock()
	delete(n.reading, index)
	if err != nil {
		return nil, err
	}
	if end := uint64(index*pageSize) + uint64(read); read < pageSize && end < n.attr.Size && n.version <= asked {
		k.resize(n, end) // a short read is taken for the end
	}
	n.pages[index] = p
	return p, nil
}

// awaitRead waits for a page, if it is being read. The caller holds inode.paging, which is let go meanwhile.
func (n *inode) awaitRead(index int64) {
	if lock := n.reading[index]; lock != nil {
		n.paging.Unlock()
		lock.Lock()
		defer lock.Unlock()
		n.paging.Lock()
	}
}

// eachPage visits the part of each page that lies under p and within the file.
func (f *File) eachPage(t *Thread, p []byte, offset int64, visit func(p, inPage []byte, page *page)) (done int, err error) {
	n := f.inode
	n.paging.Lock()
	defer n.paging.Unlock()
	for at := offset; done < len(p) && at < int64(n.attr.Size); at = offset + int64(done) {
		page, err := f.fault(t, at/pageSize)
		if err != nil {
			return done, err
		}
		length := int(max(0, min(int64(len(p)-done), pageSize-at%pageSize, int64(n.attr.Size)-at)))
		visit(p[done:done+length], page.data[at%pageSize:], page)
		done += length
	}
	return done, nil
}

func (f *File) readCached(t *Thread, p []byte, offset int64) (int, error) {
	if uint64(offset)+uint64(len(p)) > f.inode.attr.Size {
		if _, err := t.getattr(f.inode); err != nil {
			return 0, err
		}
	}
	return f.eachPage(t, p, offset, func(p, inPage []byte, _ *page) { copy(p, inPage) })
}

// Load reads through a shared mapping, as far as the end that the kernel knows.
func (f *File) Load(t *Thread, p []byte, offset int64) (read int, err error) {
	err = f.use(t, -1, func() (err error) {
		read, err = f.eachPage(t, p, offset, func(p, inPage []byte, _ *page) { copy(p, inPage) })
		return err
	})
	return read, err
}

// Store writes through a shared mapping, as far as the end that the kernel knows. The
// mapping lasts until the file is closed.
func (f *File) Store(t *Thread, p []byte, offset int64) (written int, err error) {
	err = f.use(t, -1, func() (err error) {
		if f.flags&syscall.O_ACCMODE != syscall.O_RDWR {
			return syscall.EACCES
		}
		written, err = f.eachPage(t, p, offset, func(p, inPage []byte, page *page) {
			copy(inPage, p)
			page.dirty, f.inode.mapper = true, f
		})
		return err
	})
	return written, err
}

// patchPages puts what a write(2) has written in the pages that are cached.
func (n *inode) patchPages(p []byte, offset int64) {
	for index, page := range n.pages {
		if start := index*pageSize - offset; start >= 0 && start < int64(len(p)) {
			copy(page.data[:], p[start:])
		} else if start < 0 && start > -pageSize {
			copy(page.data[-start:], p)
		}
	}
}

// cutPages discards what lies beyond the end.
func (k *Kernel) cutPages(n *inode) {
	for index, page := range n.pages {
		if kept := int64(n.attr.Size) - index*pageSize; kept <= 0 {
			delete(n.pages, index)
		} else if kept < pageSize {
			clear(page.data[kept:])
		}
	}
}

func (k *Kernel) writeBack(n *inode) error {
	if n.mapper == nil {
		return nil
	}
	n.paging.Lock()
	defer n.paging.Unlock()
	return k.writeDirty(n, ranges.All)
}

func (k *Kernel) writeDirty(n *inode, r ranges.Range) (err error) {
	for _, index := range slices.Sorted(maps.Keys(n.pages)) {
		page, length := n.pages[index], min(pageSize, int64(n.attr.Size)-index*pageSize)
		if page == nil || !page.dirty || length <= 0 || n.mapper == nil || !inRange(index, r) {
			continue
		}
		page.dirty = false
		in := &fuse.WriteIn{InHeader: k.header(n), Fh: n.mapper.handle, Offset: uint64(index * pageSize), Size: uint32(length), WriteFlags: fuse.WRITE_CACHE}
		err = cmp.Or(err, k.send(nil, writing(in, page.data[:length])))
	}
	return err
}

func inRange(index int64, r ranges.Range) bool {
	return uint64(index+1)*pageSize > r.From && uint64(index)*pageSize < r.To
}

func (k *Kernel) dropPages(n *inode) { k.dropRange(n, ranges.All) }

func (k *Kernel) dropRange(n *inode, r ranges.Range) {
	n.paging.Lock()
	defer n.paging.Unlock()
	for _, index := range slices.Sorted(maps.Keys(n.reading)) {
		if inRange(index, r) {
			n.awaitRead(index)
		}
	}
	_ = k.writeDirty(n, r) // the mount remembers a failure until the next save
	maps.DeleteFunc(n.pages, func(index int64, _ *page) bool { return inRange(index, r) })
}
