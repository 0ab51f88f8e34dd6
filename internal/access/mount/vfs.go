package mount

import (
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A vfs is a tree that the mount shows: the live one, the past, or the snapshots. Its methods are about the node that their call names.
type vfs interface {
	// subject returns the inode for which a request's flag is kept.
	subject(node uint64) (ino uint64)
	// lookup counts a reference by the kernel, and forget takes references back.
	lookup(c *call, name string) (stat, error)
	forget(node, lookups uint64)
	// stat is told whether the kernel asks for itself, as before a read.
	stat(c *call, kernelAsks bool) (stat, error)
	space(c *call) (space, error)
	access(c *call, mask uint32) error
	readlink(c *call) ([]byte, error)
	// getXattr is told how much room there is for the value.
	getXattr(c *call, name string, room int) ([]byte, error)
	listXattr(c *call) ([][]byte, error)
	openDir(c *call) (listing, error)
	open(c *call, flags uint32) (file, kernelcache.Terms, error)
	changes() changes
}

// changes is the half of a vfs that a read-only tree refuses.
type changes interface {
	setAttr(c *call, change attrChange) (stat, error)
	// setXattr fills in the file and the name.
	setXattr(c *call, name string, set *wire.SetXattr) error
	// create fills in the directory and the name.
	create(c *call, name string, create *wire.Create) (stat, error)
	link(c *call, file uint64, name string) (stat, error)
	remove(c *call, name string, isDir bool) error
	rename(c *call, from string, toDir uint64, to string, flags uint32) error
}

// A file is one open of a regular file, which dup and fork may share out.
type file interface {
	// used is for any request that names the file.
	used()
	read(c *call, t transfer, into []byte) (int, error)
	write(c *call, t transfer, data []byte) error
	allocate(c *call, mode uint32, offset, length uint64) error
	// seek returns a negative offset if there is no more data.
	seek(c *call, from int64, toHole bool) (int64, error)
	// testLock returns a lock that stands in the way of another, or nil.
	testLock(c *call, lock *wire.Lock) (*wire.Lock, error)
	setLock(c *call, lock *wire.Lock, wait bool) error
	// flush is close(2), of any copy of the descriptor.
	flush(c *call, lockOwner uint64) error
	sync(c *call) error
	// closing comes before release, in the kernel's order, and must not wait.
	closing()
	release(c *call)
}

// A listing is one open of a directory.
type listing interface {
	// list offers entries to add, from an offset on, until add declines one.
	list(c *call, offset uint64, add func(dirEntry) bool) error
	sync(c *call) error
	release()
	terms() kernelcache.Terms
}

// A stat is what the kernel is told of a node.
type stat struct {
	*wire.Attr
	node    uint64
	stIno   uint64
	links   uint32
	atime   int64  // in place of that of the Attr, unless it is zero
	mapped  uint64 // the bytes that may have been stored to, unknown to the mount
	terms   kernelcache.Terms
	standIn uint32 // the kind of file as which the node is shown, unless that is its own
}

type dirEntry struct {
	name  string
	mode  uint32
	stIno uint64
}

// space is in bytes, and in files.
type space struct{ capacity, free, available, files, freeFiles uint64 }

type transfer = kernelcache.Transfer

// An attrChange is chmod, chown, utimes or a truncation.
type attrChange struct {
	files.AttrUpdate
	through     file // nil if the call named a path
	empty       bool // it sets nothing at all
	clearsSetID bool
}

// An errno is an error that the mount decides by itself, and that no wire.Kind stands for.
type errno unix.Errno

func (e errno) Error() string { return unix.Errno(e).Error() }

const errReadOnly = errno(unix.EROFS)

// readOnly refuses all changes.
type readOnly struct{}

func (readOnly) setAttr(*call, attrChange) (stat, error)            { return stat{}, errReadOnly }
func (readOnly) setXattr(*call, string, *wire.SetXattr) error       { return errReadOnly }
func (readOnly) create(*call, string, *wire.Create) (stat, error)   { return stat{}, errReadOnly }
func (readOnly) link(*call, uint64, string) (stat, error)           { return stat{}, errno(unix.EXDEV) }
func (readOnly) remove(*call, string, bool) error                   { return errReadOnly }
func (readOnly) rename(*call, string, uint64, string, uint32) error { return errReadOnly }

// idleFile is a file that has no contents and never changes. So there is nothing to save, and no writer for a lock to keep out.
type idleFile struct{}

const errNotOpenForThat = errno(unix.EBADF)

func (idleFile) used()                                          {}
func (idleFile) read(*call, transfer, []byte) (int, error)      { return 0, errNotOpenForThat }
func (idleFile) write(*call, transfer, []byte) error            { return errNotOpenForThat }
func (idleFile) allocate(*call, uint32, uint64, uint64) error   { return errNotOpenForThat }
func (idleFile) seek(*call, int64, bool) (int64, error)         { return -1, nil }
func (idleFile) testLock(*call, *wire.Lock) (*wire.Lock, error) { return nil, nil }
func (idleFile) flush(*call, uint64) error                      { return nil }
func (idleFile) sync(*call) error                               { return nil }
func (idleFile) closing()                                       {}
func (idleFile) release(*call)                                  {}

// setLock refuses an exclusive flock, which would keep nobody out.
func (idleFile) setLock(_ *call, lock *wire.Lock, _ bool) error {
	if lock.Kind == wire.Lock_EXCLUSIVE {
		return errNotOpenForThat
	}
	return nil
}
