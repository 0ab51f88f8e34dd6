package caller

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Inodes reaches the kernel's own inodes of a mount, as a program would. Paths are from the mount's root.
//
// Whatever sends the mount a request is left to a child process. Otherwise:
//
//  1. A thread of the mount's waits for the mount's answer.
//  2. The mount is killed. That thread cannot end before it is answered.
//  3. The thread keeps the connection open, so the kernel never fails its request, and it waits for ever.
type Inodes interface {
	// Among returns an inode that a thread has open or mapped, or nil. It sends no request.
	Among(tid uint32, wanted Wanted) Inode
	// Find has a Finder open a path, and returns nil if that fails. It waits for no page.
	Find(path string, wanted Wanted, killAfter time.Duration) Inode
	// Touch starts a Finder that sets a path's times.
	Touch(ctx context.Context, path string) (wait func() error, err error)
	// NodeAt returns the node of one of a thread's descriptors, or of AT_FDCWD. It is zero if that is not of this mount, or cannot be seen.
	NodeAt(tid uint32, fd int32) uint64
	// RoleOf tells the mount's own children from other callers.
	RoleOf(pid uint32) Role
	// IsLocked reports whether the kernel has a lock on some inode with that st_ino, of any file system.
	IsLocked(ino uint64) bool
}

// Wanted names an inode by its node's id and its st_ino.
type Wanted struct{ Node, Ino uint64 }

// A Role is what a caller is to the mount.
type Role int

// A Program is any caller but the mount's own children. An Asker is a child that is answered as a Program is, but starts no children.
const (
	Program Role = iota
	Finder
	Statter
	Asker
)

// Rights are a file's owner, group and mode, by this machine's numbers.
type Rights struct{ UID, GID, Mode uint32 }

// An Inode is the kernel's. Size, Links, Rights and Again send no request.
type Inode interface {
	Size() uint64
	Links() uint32
	Rights() Rights
	// Again returns another reference, or nil.
	Again() Inode
	// Stat starts a child that asks for the attributes, as an Asker or as a Statter.
	Stat(as Role) (wait func() error, err error)
	// Touch starts a Statter that sets the times, which the kernel does under the inode's lock.
	Touch() (pid uint32, wait func() error, err error)
	// WriteBack has a Finder make the kernel write back the dirty pages, and keep them.
	WriteBack(Flush) error
	Close() error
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

func (s *children) start(child *exec.Cmd) (wait func() error, err error) {
	child.Dir, child.Env = "/", []string{}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count.Add(1)
	if err := child.Start(); err != nil {
		s.count.Add(-1)
		return nil, err
	}
	pid := uint32(child.Process.Pid)
	s.pids = append(s.pids, pid)
	return func() error {
		err := child.Wait()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.pids = slices.DeleteFunc(s.pids, func(other uint32) bool { return other == pid })
		s.count.Add(-1)
		return err
	}, nil
}

// RoleOf implements Inodes.
func (p *Proc) RoleOf(pid uint32) Role {
	switch {
	case p.finders.has(pid):
		return Finder
	case p.statters.has(pid):
		return Statter
	case p.askers.has(pid):
		return Asker
	}
	return Program
}

// Anyone stands for all the machine's processes, in a call of Among. That is slow.
const Anyone = 1<<32 - 1

func (p *Proc) amongAll(wanted Wanted) Inode {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.ParseUint(entry.Name(), 10, 31); err == nil {
			if found := p.Among(uint32(pid), wanted); found != nil {
				return found
			}
		}
	}
	return nil
}

// Among implements Inodes.
func (p *Proc) Among(tid uint32, wanted Wanted) Inode {
	if tid == Anyone {
		return p.amongAll(wanted)
	}
	for _, dir := range []string{pathOf(tid, "fd/"), pathOf(tid, "map_files/")} {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			if found := p.reopen(dir+entry.Name(), wanted); found != nil {
				return found
			}
		}
	}
	return nil
}

// Find implements Inodes.
func (p *Proc) Find(path string, wanted Wanted, killAfter time.Duration) Inode {
	ctx, cancel := context.WithTimeout(context.Background(), killAfter)
	defer cancel()
	// The child says where it is in /proc, and then waits for its input to end.
	child := exec.CommandContext(ctx, "/bin/sh", "-c", `exec 3<"$0" && cd -P /proc/self && pwd && read end`, filepath.Join(p.dir, path))
	input, err := child.StdinPipe()
	if err != nil {
		return nil
	}
	defer input.Close()
	output, err := child.StdoutPipe()
	if err != nil {
		return nil
	}
	wait, err := p.finders.start(child)
	if err != nil {
		return nil
	}
	defer func() { go func() { _ = wait() }() }() // the mount does not wait for it, as this call may outlast its request
	proc, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		return nil
	}
	return p.reopen(strings.TrimSpace(proc)+"/fd/3", wanted)
}

// Touch implements Inodes.
func (p *Proc) Touch(ctx context.Context, path string) (wait func() error, err error) {
	return p.finders.start(exec.CommandContext(ctx, "touch", "-c", filepath.Join(p.dir, path)))
}

// reopen returns the inode to which a link in /proc leads, if that is the wanted one.
func (p *Proc) reopen(link string, wanted Wanted) Inode {
	fd, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	if ino, ok := inoAt(p.device, fd, ""); ok && ino == wanted.Ino && !isOtherNode(fd, wanted.Node) {
		return inode{os.NewFile(uintptr(fd), link), p}
	}
	_ = unix.Close(fd) // it was opened for nothing but its path
	return nil
}

// isOtherNode tells a file's nodes apart.
func isOtherNode(fd int, node uint64) bool { return cmp.Or(nodeOf(fd, ""), node) != node }

// nodeOf returns zero if it fails. A FUSE file handle begins with the two halves of the node's id.
func nodeOf(fd int, link string) uint64 {
	handle, _, err := unix.NameToHandleAt(fd, link, unix.AT_EMPTY_PATH|unix.AT_SYMLINK_FOLLOW)
	if err != nil || handle.Size() < 8 {
		return 0
	}
	return uint64(binary.NativeEndian.Uint32(handle.Bytes()))<<32 | uint64(binary.NativeEndian.Uint32(handle.Bytes()[4:]))
}

// NodeAt implements Inodes.
func (p *Proc) NodeAt(tid uint32, fd int32) uint64 {
	link := pathOf(tid, "cwd")
	if fd != unix.AT_FDCWD {
		link = pathOf(tid, "fd/"+strconv.Itoa(int(fd)))
	}
	if _, ours := inoAt(p.device, unix.AT_FDCWD, link); !ours {
		return 0
	}
	return nodeOf(unix.AT_FDCWD, link)
}

// An inode is an O_PATH descriptor.
type inode struct {
	*os.File
	proc *Proc
}

func (n inode) cached(mask int) unix.Statx_t {
	stat := unix.Statx_t{Size: 1<<63 - 1}
	_ = unix.Statx(int(n.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, mask, &stat) // a failure leaves the largest size, and no links
	return stat
}

func (n inode) Size() uint64  { return n.cached(unix.STATX_SIZE).Size }
func (n inode) Links() uint32 { return n.cached(unix.STATX_NLINK).Nlink }

func (n inode) Rights() Rights {
	stat := n.cached(unix.STATX_UID | unix.STATX_GID | unix.STATX_MODE)
	return Rights{stat.Uid, stat.Gid, uint32(stat.Mode)}
}

func (n inode) Again() Inode {
	fd, err := unix.FcntlInt(n.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	return inode{os.NewFile(uintptr(fd), n.Name()), n.proc}
}

func (n inode) Stat(as Role) (wait func() error, err error) {
	child := exec.Command("/bin/sh", "-c", "test -f /proc/self/fd/3")
	child.ExtraFiles = []*os.File{n.File}
	if as == Statter {
		return n.proc.statters.start(child)
	}
	return n.proc.askers.start(child)
}

func (n inode) Touch() (pid uint32, wait func() error, err error) {
	child := exec.Command("touch", "-c", "/proc/self/fd/3")
	child.ExtraFiles = []*os.File{n.File}
	if wait, err = n.proc.statters.start(child); err != nil {
		return 0, nil, err
	}
	return uint32(child.Process.Pid), wait, nil
}
