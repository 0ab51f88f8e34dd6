package kernel

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/testing/gridsim/sched"
)

// This file is what a mount learns from /proc, and does through its children. A thread's memory has only its call's paths, and it has no table of descriptors.

// Read implements caller.Threads.
func (k *Kernel) Read(tid uint32, name string) []byte {
	t := k.threads[tid]
	if t != nil && k.Judges && strings.HasSuffix(name, "/stat") { // it is given no processor until it wakes
		return fmt.Appendf(nil, "%d (program) %s%s", tid, map[bool]string{true: "R", false: "S"}[t.waking], strings.Repeat(" 0", 12))
	}
	if t == nil || name != "status" {
		return nil
	}
	return fmt.Appendf(nil, "Name:\tprogram\nState:\tS (sleeping)\nGroups:\t%s\nSigPnd:\t%016x\n", strings.Trim(fmt.Sprint(t.Groups), "[]"), t.pending)
}

// Syscall implements caller.Threads.
func (k *Kernel) Syscall(tid uint32, into []byte) []byte {
	t := k.threads[tid]
	if t == nil {
		return nil
	}
	a := t.args
	return fmt.Appendf(into[:0], "%d %d %d %d %d %d %d 0x7ffc00000000 0x7f0000000000\n", t.number, a[0], a[1], a[2], a[3], a[4], a[5])
}

// Exited implements caller.Threads.
func (k *Kernel) Exited(tid uint32) bool { return tid != 0 && k.threads[tid] == nil }

// Job implements caller.Threads. There are no sessions here.
func (k *Kernel) Job(uint32) uint32 { return 0 }

// MemberOf implements caller.Threads.
func (k *Kernel) MemberOf(uint32) uint32 { return 0 }

// Memory implements caller.Threads. One thread in four cannot be read.
func (k *Kernel) Memory(tid uint32, into []byte, from ...ranges.Range) bool {
	t := k.threads[tid]
	if t == nil || tid%4 == 0 || len(from) != 1 {
		return false
	}
	i, offset := int(from[0].From/pathRoom)-1, from[0].From%pathRoom
	if i < 0 || i >= len(t.paths) || offset > uint64(len(t.paths[i])) {
		return false
	}
	clear(into[copy(into, t.paths[i][offset:]):])
	return true
}

const pathRoom = 1 << 16

// withPaths puts a call's paths in the thread's memory, and returns the arguments that name them.
func (t *Thread) withPaths(paths ...string) (args [6]uint64) {
	t.paths = paths
	for i := range paths {
		args[2*i], args[2*i+1] = math.MaxUint32+1+unix.AT_FDCWD, uint64(i+1)*pathRoom
	}
	return args
}

// Mappings implements caller.Threads.
func (k *Kernel) Mappings(uint32, uint64) []caller.Mapping { return nil }

// OpenInodes implements caller.Threads.
func (k *Kernel) OpenInodes(uint32) map[uint64]bool { return nil }

// ShowsDescriptors implements caller.Threads.
func (k *Kernel) ShowsDescriptors(uint32) bool { return true }

// MayWriteTo implements caller.Threads.
func (k *Kernel) MayWriteTo(uint32, uint64) bool { return true }

// IsLocked implements caller.Inodes. Directories cannot be locked here.
func (k *Kernel) IsLocked(uint64) bool { return false }

// NodeAt implements caller.Inodes. No path here has "..".
func (k *Kernel) NodeAt(uint32, int32) uint64 { return 0 }

// RoleOf implements caller.Inodes.
func (k *Kernel) RoleOf(pid uint32) caller.Role {
	if t := k.threads[pid]; t != nil {
		return t.role
	}
	return caller.Program
}

// child starts a process of the mount's, which goes on if the mount is paused or killed.
func (k *Kernel) child(role caller.Role, program func(*Thread) error) (wait func() error) {
	t, result := k.NewThread(0, 0), make(chan error, 1)
	t.role = role
	sched.Outside(func() {
		defer t.Exit()
		result <- program(t)
	})
	return func() error { return <-result }
}

// Among implements caller.Inodes. Half of all threads hide their files, so that finders run too.
func (k *Kernel) Among(tid uint32, wanted caller.Wanted) caller.Inode {
	if n := k.inodes[wanted.Node]; n != nil && tid%2 == 0 {
		return k.reach(n)
	}
	return nil
}

// Find implements caller.Inodes.
func (k *Kernel) Find(path string, wanted caller.Wanted, _ time.Duration) (found caller.Inode) {
	_ = k.child(caller.Finder, func(t *Thread) error { // found says whether it worked
		return t.on(unix.SYS_OPENAT, [6]uint64{}, path, func(n *inode) error {
			if n.id == wanted.Node {
				found = k.reach(n)
			}
			return nil
		})
	})()
	return found
}

// Touch implements caller.Inodes.
func (k *Kernel) Touch(_ context.Context, path string) (wait func() error, err error) {
	return k.child(caller.Finder, func(t *Thread) error {
		return t.SetAttr(path, fuse.SetAttrInCommon{Valid: fuse.FATTR_MTIME | fuse.FATTR_MTIME_NOW})
	}), nil
}

// A reached inode is an O_PATH descriptor.
type reached struct {
	kernel *Kernel
	*inode
}

func (k *Kernel) reach(n *inode) reached {
	n.users++
	return reached{k, n}
}

func (r reached) Size() uint64  { return r.attr.Size }
func (r reached) Links() uint32 { return r.attr.Nlink }

func (r reached) Rights() caller.Rights {
	return caller.Rights{UID: r.attr.Uid, GID: r.attr.Gid, Mode: r.attr.Mode}
}

func (r reached) Again() caller.Inode { return r.kernel.reach(r.inode) }

func (r reached) WriteBack(caller.Flush) error { return r.kernel.writeBack(r.inode) }

func (r reached) Close() error {
	r.kernel.put(r.inode)
	return nil
}

func (r reached) Stat(as caller.Role) (wait func() error, err error) {
	r.users++
	return r.kernel.child(as, func(t *Thread) error {
		defer r.kernel.put(r.inode)
		return t.call(unix.SYS_FSTAT, [6]uint64{}, func() error {
			_, err := t.getattr(r.inode)
			return err
		})
	}), nil
}

// UnlessBlocked implements caller.Threads. In virtual time, a call that takes any time is blocked.
func (k *Kernel) UnlessBlocked(call func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		call()
	}()
	select {
	case <-done:
	case <-time.After(time.Microsecond):
	}
}

func (r reached) Touch() (pid uint32, wait func() error, err error) {
	r.users++
	return 0, r.kernel.child(caller.Statter, func(t *Thread) error {
		defer r.kernel.put(r.inode)
		return t.call(unix.SYS_UTIMENSAT, [6]uint64{}, func() error {
			return t.setattr(r.inode, fuse.SetAttrInCommon{Valid: fuse.FATTR_MTIME | fuse.FATTR_MTIME_NOW})
		})
	}), nil
}
