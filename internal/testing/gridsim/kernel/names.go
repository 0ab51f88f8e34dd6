package kernel

import (
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const maxLinks = 40

type inode struct {
	id        uint64
	lookups   uint64 // to be given back by a Forget
	users     int    // names, open files and calls in progress
	attr      fuse.Attr
	attrUntil time.Time
	version   uint64 // the kernel's, when it last changed the size

	lock     sync.RWMutex // i_rwsem
	children map[string]*dentry

	paging  sync.Mutex            // held while pages are used, written back or dropped
	reading map[int64]*sync.Mutex // the locks of the pages that are being read
	pages   map[int64]*page
	mapper  *File // through which dirty pages are written
}

// A dentry is a cached name. Its inode is nil if the name is known to be free.
type dentry struct {
	inode *inode
	until time.Time
}

func (n *inode) is(kind uint32) bool { return n.attr.Mode&syscall.S_IFMT == kind }

// adopt takes the reference in a reply, and returns its inode with one more user.
func (k *Kernel) adopt(out *fuse.EntryOut, asked uint64) *inode {
	n := k.inodes[out.NodeId]
	if n == nil {
		n = &inode{id: out.NodeId, attr: out.Attr, children: map[string]*dentry{}, pages: map[int64]*page{}}
		k.inodes[n.id] = n
	}
	n.lookups++
	n.users++
	k.learn(n, out.Attr, out.AttrTimeout(), asked)
	return n
}

// learn takes attributes, unless the kernel has changed the file since it asked for them.
func (k *Kernel) learn(n *inode, attr fuse.Attr, lasts time.Duration, asked uint64) {
	if n.version > asked {
		return
	}
	resized := n.attr.Size != attr.Size
	if n.attr, n.attrUntil = attr, time.Now().Add(lasts); resized {
		k.cutPages(n)
		k.dropPages(n)
	}
}

func (k *Kernel) put(n *inode) {
	if n.users--; n.users > 0 {
		return
	}
	delete(k.inodes, n.id)
	for name := range n.children {
		k.setName(n, name, nil)
	}
	k.post(func(fs fuse.RawFileSystem) { fs.Forget(n.id, n.lookups) })
}

func (k *Kernel) setName(dir *inode, name string, d *dentry) {
	old := dir.children[name]
	if delete(dir.children, name); d != nil {
		if dir.children[name] = d; d.inode != nil {
			d.inode.users++
		}
	}
	if old != nil && old.inode != nil {
		k.put(old.inode)
	}
}

func (k *Kernel) shrink(dir *inode, unwanted func(*inode) bool) {
	for name, d := range dir.children {
		if n := d.inode; n != nil && n.users == 1 {
			if k.shrink(n, unwanted); len(n.children) == 0 && unwanted(n) {
				k.setName(dir, name, nil)
			}
		}
	}
}

// enter sends a request that answers with a name's inode, which it keeps for the call.
func (t *Thread) enter(dir *inode, name string, out *fuse.EntryOut, r request) (*inode, error) {
	k, asked := t.kernel, t.kernel.version
	t.waking = true
	err := t.send(r)
	if t.wake(out.EntryTimeout()); err != nil {
		return nil, err
	}
	d := &dentry{until: time.Now().Add(out.EntryTimeout())}
	if out.NodeId != 0 {
		d.inode = k.adopt(out, asked)
		t.pinned = append(t.pinned, d.inode)
	}
	if k.setName(dir, name, d); d.inode == nil {
		return nil, syscall.ENOENT
	}
	return d.inode, nil
}

// lookup is one step of a path. The caller may hold the directory's lock.
func (t *Thread) lookup(dir *inode, name string, locked bool) (*inode, error) {
	if !dir.is(syscall.S_IFDIR) {
		return nil, syscall.ENOTDIR
	}
	afresh := t.afresh
	if t.kernel.Judges {
		attr, err := t.getattr(dir)
		if err != nil {
			return nil, err
		}
		afresh = afresh || t.UID != 0 && attr.Mode&0o111 != 0o111 // so the mount decides
	}
	ask := func() (*inode, error) {
		in, out := t.header(dir), &fuse.EntryOut{}
		return t.enter(dir, name, out, func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.Lookup(c, &in, name, out) })
	}
	switch d := dir.children[name]; {
	case d == nil:
	case time.Now().Before(d.until) && !afresh && d.inode == nil:
		return nil, syscall.ENOENT
	case time.Now().Before(d.until) && !afresh:
		d.inode.users++
		t.pinned = append(t.pinned, d.inode)
		return d.inode, nil
	case d.inode != nil:
		// A name that fails to be confirmed, for any reason but a signal, is looked up anew.
		if n, err := ask(); n == d.inode || err == syscall.EINTR {
			return n, err
		}
		t.kernel.setName(dir, name, nil)
	}
	if !locked {
		dir.lock.RLock()
		defer dir.lock.RUnlock()
	}
	return ask()
}

// parent follows all but the last name of a path. Paths and links start at the mount's root.
func (t *Thread) parent(path string) (dir *inode, last string, err error) {
	dir, names := t.kernel.root, strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
	names = slices.DeleteFunc(names, func(name string) bool { return name == "." })
	for links := 0; len(names) > 1; {
		n, err := t.lookup(dir, names[0], false)
		if names = names[1:]; err != nil {
			return nil, "", err
		} else if !n.is(syscall.S_IFLNK) {
			dir = n
			continue
		}
		target, err := t.readlink(n)
		if links++; err != nil {
			return nil, "", err
		} else if links > maxLinks {
			return nil, "", syscall.ELOOP
		}
		names = append(strings.Split(target, "/"), names...)
	}
	if !dir.is(syscall.S_IFDIR) {
		return nil, "", syscall.ENOTDIR
	}
	return dir, strings.Join(names, ""), nil
}

// find follows a whole path, but not a symbolic link at its end.
func (t *Thread) find(path string) (*inode, error) {
	dir, name, err := t.parent(path)
	if err != nil || name == "" {
		return dir, err
	}
	return t.lookup(dir, name, false)
}

// on runs a system call on what a path leads to.
func (t *Thread) on(number int, args [6]uint64, path string, body func(*inode) error) error {
	return t.callByPath(number, args, func() error {
		n, err := t.find(path)
		if err != nil {
			return err
		}
		return body(n)
	})
}

// create gives a free name to what a request makes.
func (t *Thread) create(path string, r func(fuse.RawFileSystem, <-chan struct{}, fuse.InHeader, string, *fuse.EntryOut) fuse.Status) error {
	dir, name, err := t.parent(path)
	if err != nil {
		return err
	} else if name == "" {
		return syscall.EEXIST
	}
	dir.lock.Lock()
	defer dir.lock.Unlock()
	t.afresh = true // as for every name that must be free
	if _, err := t.lookup(dir, name, true); err == nil {
		return syscall.EEXIST
	} else if err != syscall.ENOENT {
		return err
	}
	in, out := t.header(dir), &fuse.EntryOut{}
	dir.attrUntil = time.Time{}
	_, err = t.enter(dir, name, out, func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return r(fs, c, in, name, out) })
	return err
}

// Mkdir is mkdir(2).
func (t *Thread) Mkdir(path string, mode uint32) error {
	return t.callByPath(unix.SYS_MKDIRAT, t.withPaths(path), func() error {
		return t.create(path, func(fs fuse.RawFileSystem, c <-chan struct{}, in fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
			return fs.Mkdir(c, &fuse.MkdirIn{InHeader: in, Mode: mode, Umask: t.Umask}, name, out)
		})
	})
}

// Mknod is mknod(2).
func (t *Thread) Mknod(path string, mode uint32) error {
	return t.callByPath(unix.SYS_MKNODAT, [6]uint64{}, func() error {
		return t.create(path, func(fs fuse.RawFileSystem, c <-chan struct{}, in fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
			return fs.Mknod(c, &fuse.MknodIn{InHeader: in, Mode: mode, Umask: t.Umask}, name, out)
		})
	})
}

// Symlink is symlink(2), for a target that is relative and has no "..".
func (t *Thread) Symlink(target, path string) error {
	return t.callByPath(unix.SYS_SYMLINKAT, [6]uint64{}, func() error {
		return t.create(path, func(fs fuse.RawFileSystem, c <-chan struct{}, in fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
			return fs.Symlink(c, &in, target, name, out)
		})
	})
}

// Link is link(2).
func (t *Thread) Link(from, to string) error {
	return t.on(unix.SYS_LINKAT, [6]uint64{}, from, func(n *inode) error {
		if n.is(syscall.S_IFDIR) {
			return syscall.EPERM
		}
		return t.create(to, func(fs fuse.RawFileSystem, c <-chan struct{}, in fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
			return fs.Link(c, &fuse.LinkIn{InHeader: in, Oldnodeid: n.id}, name, out)
		})
	})
}

// Readlink is readlink(2).
func (t *Thread) Readlink(path string) (target string, err error) {
	err = t.on(unix.SYS_READLINKAT, [6]uint64{}, path, func(n *inode) (err error) {
		if !n.is(syscall.S_IFLNK) {
			return syscall.EINVAL
		}
		target, err = t.readlink(n)
		return err
	})
	return target, err
}

func (t *Thread) readlink(n *inode) (string, error) {
	var target []byte
	in := t.header(n)
	err := t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) (status fuse.Status) {
		target, status = fs.Readlink(c, &in)
		return status
	})
	return string(target), err
}

// Unlink is unlink(2).
func (t *Thread) Unlink(path string) error { return t.remove(path, false) }

// Rmdir is rmdir(2).
func (t *Thread) Rmdir(path string) error { return t.remove(path, true) }

func (t *Thread) remove(path string, isDir bool) error {
	return t.callByPath(unix.SYS_UNLINKAT, t.withPaths(path), func() error {
		dir, name, err := t.parent(path)
		if err != nil {
			return err
		}
		dir.lock.Lock()
		defer dir.lock.Unlock()
		n, err := t.lookup(dir, name, true)
		remove := fuse.RawFileSystem.Unlink
		switch {
		case err != nil:
			return err
		case isDir && !n.is(syscall.S_IFDIR):
			return syscall.ENOTDIR
		case isDir:
			remove = fuse.RawFileSystem.Rmdir
		case n.is(syscall.S_IFDIR):
			return syscall.EISDIR
		}
		in := t.header(dir)
		err = t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return remove(fs, c, &in, name) })
		if err == nil || err == syscall.ENOENT || err == syscall.EINTR {
			dir.attrUntil, n.attrUntil = time.Time{}, time.Time{}
			t.kernel.setName(dir, name, nil)
		}
		return err
	})
}

// Rename is renameat2(2).
func (t *Thread) Rename(from, to string, flags uint32) error {
	return t.callByPath(unix.SYS_RENAMEAT2, t.withPaths(from, to), func() error {
		fromDir, fromName, err := t.parent(from)
		if err != nil {
			return err
		}
		toDir, toName, err := t.parent(to)
		if err != nil {
			return err
		}
		for _, dir := range slices.Compact(slices.SortedFunc(slices.Values([]*inode{fromDir, toDir}), byID)) {
			dir.lock.Lock()
			defer dir.lock.Unlock()
		}
		return t.rename(fromDir, fromName, toDir, toName, flags)
	})
}

func byID(a, b *inode) int { return slices.Compare([]uint64{a.id}, []uint64{b.id}) }

func (t *Thread) rename(fromDir *inode, fromName string, toDir *inode, toName string, flags uint32) error {
	moved, err := t.lookup(fromDir, fromName, true)
	if err != nil {
		return err
	}
	t.afresh = true
	replaced, err := t.lookup(toDir, toName, true)
	exchange := flags&unix.RENAME_EXCHANGE != 0
	switch {
	case err != nil && (err != syscall.ENOENT || exchange):
		return err
	case replaced != nil && flags&unix.RENAME_NOREPLACE != 0:
		return syscall.EEXIST
	case replaced == moved:
		return nil
	case moved.holds(toDir), exchange && replaced.holds(fromDir):
		return syscall.EINVAL
	}
	in := &fuse.RenameIn{InHeader: t.header(fromDir), Newdir: toDir.id, Flags: flags}
	err = t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) fuse.Status { return fs.Rename(c, in, fromName, toName) })
	k, source, target := t.kernel, fromDir.children[fromName], toDir.children[toName]
	fromDir.attrUntil, toDir.attrUntil, moved.attrUntil = time.Time{}, time.Time{}, time.Time{}
	if err != nil {
		source, target = nil, nil
	} else if !exchange {
		target = nil
	}
	if err == nil || err == syscall.ENOENT || err == syscall.EINTR {
		k.setName(toDir, toName, source)
		k.setName(fromDir, fromName, target)
	}
	return err
}

// holds reports whether the kernel has a directory at or below n.
func (n *inode) holds(dir *inode) bool {
	for _, d := range n.children {
		if d.inode != nil && d.inode.holds(dir) {
			return true
		}
	}
	return n == dir
}
