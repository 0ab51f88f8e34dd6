package mount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// No message makes the kernel's size smaller, and the mount is not told whether a reply has. So where it
// matters, the mount finds the file among its caller's in /proc, or by findByChild, has a stat made of it, and looks at the result.

const (
	// shrinkWithin bounds the wait for the kernel to take a smaller size.
	shrinkWithin = 30 * time.Second
	// findWithin bounds the look into /proc, which can need a lock that a fault keeps while it waits for this very page.
	findWithin = 2 * time.Second
	// findForPagesWithin is a read's patience with findByChild, which may have to queue for the mount's root.
	// Whoever has that locked may be waiting for this very page, which the read's failure sets free.
	findForPagesWithin = 10 * time.Second
	// growWithin is how long a Grow is given to raise the size, after which it is taken to be waiting for a page.
	growWithin = 200 * time.Millisecond
	// starvedAfter is how long allocations may keep the kernel from taking a smaller size.
	starvedAfter = time.Second
)

var (
	errOutOfSight = errors.New("the kernel's inode cannot be reached")
	errRootIsBusy = wire.Errorf(wire.Unreachable, "the kernel's inode was not reached in time")
	errKeepsSize  = wire.Errorf(wire.Unreachable, "the kernel keeps a size that is too large")
)

// A smallerSize is what shrink is after. Opens of one node may differ, if some are flagged.
type smallerSize struct {
	of   *openFile
	size uint64
}

// shrink returns once the kernel's size is no more than a given one, or the file has grown beyond that.
// It waits for no page, so the caller may hold some.
func (c *call) shrink(f *openFile, size uint64, patience time.Duration) error {
	n, k := f.node, &f.node.cache
	if c.fs.mapped.device == "" {
		return errOutOfSight
	}
	c.stepAside()
	c.awaitImposed(n, size)
	k.shrinking.Lock()
	defer k.shrinking.Unlock()
	if !k.mayExceed(size) {
		return nil
	}
	inode, err := c.findInode(n, patience)
	if err != nil {
		return err
	}
	defer inode.Close()
	k.shrinksTo.Store(&smallerSize{f, size})
	defer k.shrinksTo.Store(nil)
	var statting atomic.Bool
	for began := time.Now(); time.Since(began) < shrinkWithin; {
		if !statting.Load() { // measuring would void its reply
			if c.measure(n, inode, time.Since(began) > growWithin); !k.mayExceed(size) || f.Attr().Size > size {
				n.starvedAt.Store(nil)
				return nil
			}
			if err := c.fs.startStat(inode, &statting); err != nil {
				return errors.Join(errOutOfSight, err)
			}
		} else if sizeInKernel(inode) <= size { // the stat goes on to wait for the caller's pages
			statting.Store(false)
			continue
		}
		if time.Since(began) > starvedAfter {
			if n.starvedAt.Store(new(time.Now())); n.mayBeZeroing() {
				break
			}
		}
		if !wait.Sleep(c, min(200*time.Microsecond+time.Since(began)/8, starvedAfter/8)) {
			return wire.Interrupted
		}
	}
	return errKeepsSize
}

// findInode returns an O_PATH descriptor of a node. Its patience is for findByChild.
func (c *call) findInode(n *node, patience time.Duration) (*os.File, error) {
	var callers, childs *os.File // one that is found too late is closed as garbage
	switch {
	case inTime(findWithin, func() bool { callers = c.fs.findAmong(c.thread(), n); return callers != nil }):
		return callers, nil
	case !inTime(patience, func() bool { childs = c.fs.findByChild(n, 2*patience); return true }):
		return nil, errRootIsBusy
	case childs == nil:
		return nil, errOutOfSight
	}
	return childs, nil
}

// measure brings the ceiling down to what the kernel has.
func (c *call) measure(n *node, inode *os.File, grown bool) {
	k := &n.cache
	k.mu.Lock()
	if k.lately = k.growing; grown {
		k.lately = 0
	}
	k.mu.Unlock()
	c.fs.voidReplies(n)
	c.corrected = true
	size := sizeInKernel(inode)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.ceiling = max(size, k.lately)
}

// sizeInKernel sends no request.
func sizeInKernel(inode *os.File) uint64 {
	stat := unix.Statx_t{Size: 1<<63 - 1}
	_ = unix.Statx(int(inode.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat) // a failure leaves the largest
	return stat.Size
}

// findAmong returns an O_PATH descriptor of a node that a thread has open or mapped, or nil. That
// sends no request either.
func (fs *fileSystem) findAmong(t thread, n *node) *os.File {
	for _, dir := range []string{t.path("fd/"), t.path("map_files/")} {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			if inode := fs.reopen(dir+entry.Name(), n); inode != nil {
				return inode
			}
		}
	}
	return nil
}

// reopen returns an O_PATH descriptor for a link in /proc, if that leads to the node.
func (fs *fileSystem) reopen(link string, n *node) *os.File {
	fd, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	var stat unix.Statx_t
	err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	if err == nil && stat.Ino == fs.stIno(n.ino) && deviceName(&stat) == fs.mapped.device && !isOtherNode(fd, n) {
		return os.NewFile(uintptr(fd), link)
	}
	unix.Close(fd)
	return nil
}

// isOtherNode tells a file's nodes apart. A FUSE file handle begins with the two halves of the node's id.
func isOtherNode(fd int, n *node) bool {
	handle, _, err := unix.NameToHandleAt(fd, "", unix.AT_EMPTY_PATH)
	if err != nil || handle.Size() < 8 {
		return false
	}
	return uint64(binary.NativeEndian.Uint32(handle.Bytes()))<<32|uint64(binary.NativeEndian.Uint32(handle.Bytes()[4:])) != n.id
}

func deviceName(stat *unix.Statx_t) string {
	return fmt.Sprintf("%02x:%02x", stat.Dev_major, stat.Dev_minor)
}

// children is some of the mount's own processes.
type children struct {
	count atomic.Int32 // spares the lock, as there are seldom any
	mu    sync.Mutex   // held while one starts, so that its request finds it here
	pids  []uint32
}

func (s *children) has(pid uint32) bool {
	if s.count.Load() == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.pids, pid)
}

func (s *children) start(child *exec.Cmd) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count.Add(1)
	if err := child.Start(); err != nil {
		s.count.Add(-1)
		return err
	}
	s.pids = append(s.pids, uint32(child.Process.Pid))
	return nil
}

func (s *children) wait(child *exec.Cmd) {
	_ = child.Wait() // what it was to bring about says whether it worked
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pids = slices.DeleteFunc(s.pids, func(pid uint32) bool { return pid == uint32(child.Process.Pid) })
	s.count.Add(-1)
}

// statCommand leaves the call to another process. If the mount were killed while a thread of its own
// was waiting for it, that thread would keep the connection open, and so wait for ever.
func statCommand(inode *os.File) *exec.Cmd {
	child := exec.Command("/bin/sh", "-c", "test -f /proc/self/fd/3")
	child.Dir, child.Env, child.ExtraFiles = "/", []string{}, []*os.File{inode}
	return child
}

func (fs *fileSystem) startStat(inode *os.File, running *atomic.Bool) error {
	child := statCommand(inode)
	if err := fs.statters.start(child); err != nil {
		return err
	}
	running.Store(true)
	fs.dropping.Go(func() {
		fs.statters.wait(child)
		running.Store(false)
	})
	return nil
}

// answerOwnStat answers startStat's child, which must wait for nothing, since pages may be waiting for it.
func (c *call) answerOwnStat(n *node, out *fuse.Attr) (status fuse.Status, own bool) {
	if !c.fs.statters.has(c.from.Pid) {
		return fuse.OK, false
	}
	goal := n.cache.shrinksTo.Load()
	n.cache.mu.Lock()
	defer n.cache.mu.Unlock()
	if goal == nil {
		return fuse.EAGAIN, true
	}
	attr := goal.of.Attr()
	if attr.Size > goal.size {
		return fuse.EAGAIN, true
	}
	n.cache.toldLocked(attr.Size)
	n.cache.likely = attr.Size
	c.fs.convertAttr(out, attr)
	return fuse.OK, true
}

// shrinkForAppenders follows a call that has brought a descriptor up to date. The kernel puts an
// appender's offset at its own idea of the end.
func (c *call) shrinkForAppenders(f *openFile, size uint64) {
	if f.node.cache.exceeds(size) && f.node.hasAppenders() {
		_ = c.shrink(f, size, findWithin) // the bytes land in the right place all the same
	}
}

func (n *node) hasAppenders() bool {
	return slices.ContainsFunc(n.open.list(), func(f *openFile) bool { return f.appends })
}
