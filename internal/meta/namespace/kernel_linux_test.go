package namespace

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// TestRulesMatchTheKernels makes the same random calls, as several users, on the
// namespace and on a local file system, and compares every error and the trees.
func TestRulesMatchTheKernels(t *testing.T) {
	if os.Getenv("TWINFS_TEST_LONG") == "" || os.Geteuid() != 0 {
		t.Skip("needs TWINFS_TEST_LONG=1, root, and Linux 6.2 or later with ACLs in the temporary folder")
	}
	for seed := range uint64(300) {
		// The subtest's thread has its identity changed, and so is never unlocked.
		if !t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runtime.LockOSThread(); compareWithKernel(t, seed) }) {
			break
		}
	}
}

type twin struct {
	*client
	*rand.Rand
	dir string
}

func compareWithKernel(t *testing.T, seed uint64) {
	g := newGrid(t)
	w := &twin{g.root, rand.New(rand.NewPCG(seed, 0)), t.TempDir()}
	// Unsharing gives the thread a umask and a working folder of its own.
	g.must(errors.Join(unix.Unshare(unix.CLONE_FS), unix.Chmod(w.dir, 0o1777), unix.Chdir(w.dir)))
	unix.Umask(0o022)
	defer w.become(0, 0)
	steps := []func(string) (string, error, error){
		w.mknod, w.mknod, w.mkdir, w.mkdir, w.remove, w.rename, w.rename, w.link, w.chmod, w.chmod, w.chown,
		w.utimes, w.access, w.write, w.setACL, w.xattr,
	}
	for range 500 {
		uid := pick[uint32](w, 0, 1, 1, 1, 2)
		w.become(uid, 10+uid, pick[uint32](w, 11, 12, 13))
		p := w.path()
		what, ours, kernels := steps[w.IntN(len(steps))](p)
		if ours != nil {
			ours = wire.KindOf(ours).Errno()
		}
		what = fmt.Sprintf("%s on %s as %v", what, p, w.caller)
		if ours != kernels {
			t.Fatalf("%s: got %v, but the kernel says %v", what, ours, kernels)
		}
		if ours == nil {
			w.become(0, 0)
			w.compare(".", what)
		}
	}
}

func pick[T any](w *twin, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *twin) path() string {
	names := make([]string, pick(w, 1, 1, 2, 2, 3))
	for i := range names {
		names[i] = pick(w, "a", "b", "c")
	}
	return path.Join(names...)
}

func (w *twin) mode() uint32 {
	return pick[uint32](w, 0o777, 0o777, 0o775, 0o755, w.Uint32N(0o1000)) | pick(w, 0, w.Uint32N(8)<<9)
}

func (w *twin) become(uid, gid uint32, groups ...uint32) {
	w.client = w.as(uid, gid, groups...)
	var ids []int
	for _, id := range groups {
		ids = append(ids, int(id))
	}
	// The library's calls would change every thread. These change only this one.
	const keep = ^uintptr(0)
	effective := func(call uintptr, id uint32) {
		if _, _, errno := unix.RawSyscall(call, keep, uintptr(id), keep); errno != 0 {
			w.Fatal(errno)
		}
	}
	effective(unix.SYS_SETRESUID, 0)
	w.must(unix.Setgroups(ids))
	effective(unix.SYS_SETRESGID, gid)
	effective(unix.SYS_SETRESUID, uid)
}

// on looks up paths, and then sends the request that is made from them.
func (w *twin) on(op func() any, paths ...string) error {
	for _, p := range paths {
		if _, err := w.do(lookupOf(p)); err != nil {
			return err
		}
	}
	_, err := w.do(op())
	return err
}

// parent is the path whose look-up fails as resolving p's directory does.
func parent(p string) string { return path.Dir(p) + "/." }

func (w *twin) make(p string, mode uint32) error {
	return w.on(func() any { op := w.createOf(p, mode); op.Umask = 0o022; return op }, parent(p))
}

func (w *twin) mknod(p string) (string, error, error) {
	mode := w.mode() | pick[uint32](w, typeFile, typeFile, typeFile, typeFIFO)
	return fmt.Sprintf("mknod %o", mode), w.make(p, mode), unix.Mknod(p, mode, 0)
}

func (w *twin) mkdir(p string) (string, error, error) {
	mode := w.mode()
	return fmt.Sprintf("mkdir %o", mode), w.make(p, typeDir|mode), unix.Mkdir(p, mode)
}

func (w *twin) remove(p string) (string, error, error) {
	flags := pick(w, 0, unix.AT_REMOVEDIR)
	return fmt.Sprint("unlinkat ", flags), w.on(func() any { return w.removeOf(p, flags != 0) }, parent(p)),
		unix.Unlinkat(unix.AT_FDCWD, p, flags)
}

func (w *twin) rename(p string) (string, error, error) {
	to, flags := w.path(), pick[uint](w, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE)
	ours := w.on(func() any {
		op := w.renameOf(p, to)
		op.NoReplace, op.Exchange = flags == unix.RENAME_NOREPLACE, flags == unix.RENAME_EXCHANGE
		return op
	}, parent(p), parent(to))
	return fmt.Sprint("rename to ", to, " with ", flags), ours, unix.Renameat2(unix.AT_FDCWD, p, unix.AT_FDCWD, to, flags)
}

func (w *twin) link(p string) (string, error, error) {
	// Links to other people's files depend on the machine's fs.protected_hardlinks.
	protected, _ := os.ReadFile("/proc/sys/fs/protected_hardlinks")
	if reply, err := w.do(lookupOf(p)); string(protected) != "1\n" && err == nil && w.caller.Uid != 0 && reply.Attr.Uid != w.caller.Uid {
		return "nothing", nil, nil
	}
	to := w.path()
	return "link to " + to, w.on(func() any { return w.linkOf(p, to) }, p, parent(to)), unix.Link(p, to)
}

func (w *twin) setAttr(p string, change *wire.AttrChange) error {
	return w.on(func() any { return &wire.SetAttr{File: w.ref(p), Change: change} }, p)
}

func (w *twin) chmod(p string) (string, error, error) {
	mode := w.mode()
	// Whoever may write a file may also clear its setuid and setgid bits here.
	if reply, err := w.do(lookupOf(p)); err == nil && reply.Attr.Mode&(setuid|setgid) != 0 && (reply.Attr.Mode^mode)&0o1777 == 0 {
		return "nothing", nil, nil
	}
	return fmt.Sprintf("chmod %o", mode), w.setAttr(p, &wire.AttrChange{Mode: &mode}), unix.Chmod(p, mode)
}

func (w *twin) chown(p string) (string, error, error) {
	uid, gid := pick(w, -1, -1, 1, 2), pick(w, 11, 12, 13)
	change := &wire.AttrChange{Gid: new(uint32(gid))}
	if uid >= 0 {
		change.Uid = new(uint32(uid))
	}
	return fmt.Sprint("chown ", uid, gid), w.setAttr(p, change), unix.Chown(p, uid, gid)
}

func (w *twin) utimes(p string) (string, error, error) {
	change, times := &wire.AttrChange{AtimeNow: true, MtimeNow: true}, []unix.Timespec{{Nsec: unix.UTIME_NOW}, {Nsec: unix.UTIME_NOW}}
	switch w.IntN(3) {
	case 0:
		change.MtimeNow, times[1].Nsec = false, unix.UTIME_OMIT
	case 1:
		change.MtimeNow, change.Mtime, times[1].Nsec = false, new(int64(5)), 5
	}
	return fmt.Sprint("utimes ", change), w.setAttr(p, change), unix.UtimesNano(p, times)
}

func (w *twin) access(p string) (string, error, error) {
	mask := w.Uint32N(8)
	return fmt.Sprint("access ", mask), w.on(func() any { return &wire.Access{File: w.ref(p), Mask: mask} }, p),
		unix.Faccessat2(unix.AT_FDCWD, p, mask, unix.AT_EACCESS)
}

func (w *twin) write(p string) (string, error, error) {
	var info unix.Stat_t
	if unix.Stat(p, &info) == nil && info.Mode&typeMask == typeFIFO {
		return "nothing", nil, nil
	}
	fd, err := unix.Open(p, unix.O_WRONLY|unix.O_APPEND, 0)
	if err == nil {
		_, err = unix.Write(fd, []byte("x"))
		w.must(unix.Close(fd))
	}
	return "write", w.on(func() any { return w.appendOf(w.ref(p), nil, "x") }, p), err
}

func (w *twin) setACL(p string) (string, error, error) {
	perm := func() uint16 { return pick(w, 7, uint16(w.UintN(8))) }
	named := []acl.Entry{{Tag: acl.User, Perm: perm(), ID: 2}, {Tag: acl.Group, Perm: perm(), ID: 13}}
	name, value := pick(w, acl.AccessXattr, acl.DefaultXattr), aclOf(perm(), perm(), perm(), perm(), named[w.IntN(3):]...)
	ours := w.on(func() any { return &wire.SetXattr{File: w.ref(p), Name: []byte(name), Value: value} }, p)
	return fmt.Sprintf("set %s to %x", name, value), ours, unix.Setxattr(p, name, value, 0)
}

func (w *twin) xattr(p string) (string, error, error) {
	name := pick(w, "user.a", "user.a", "trusted.a", "security.a")
	op := &wire.SetXattr{Name: []byte(name), Value: []byte("v")}
	set := func() error { return w.on(func() any { op.File = w.ref(p); return op }, p) }
	flags := pick(w, -2, -1, 0, 0, unix.XATTR_CREATE, unix.XATTR_REPLACE)
	switch flags {
	case -2:
		_, err := unix.Getxattr(p, name, nil)
		return "get " + name, w.on(func() any { return &wire.GetXattr{File: w.ref(p), Name: op.Name} }, p), err
	case -1:
		op.Remove = true
		return "remove " + name, set(), unix.Removexattr(p, name)
	}
	op.MustCreate, op.MustReplace = flags == unix.XATTR_CREATE, flags == unix.XATTR_REPLACE
	return fmt.Sprint("set ", name, flags), set(), unix.Setxattr(p, name, op.Value, flags)
}

func (w *twin) compare(p, after string) {
	var info syscall.Stat_t
	w.must(syscall.Lstat(p, &info))
	attr := w.stat(p)
	if attr.Mode != info.Mode || attr.Uid != info.Uid || attr.Gid != info.Gid || uint64(attr.Nlink) != uint64(info.Nlink) {
		w.Fatalf("after %s, %s is %o %v, but the kernel says %o %+v", after, p, attr.Mode, attr, info.Mode, info)
	}
	for _, name := range []string{acl.AccessXattr, acl.DefaultXattr, "user.a"} {
		value := make([]byte, 256)
		n, _ := unix.Getxattr(p, name, value)
		if reply, _ := w.do(&wire.GetXattr{File: attr.Ref(), Name: []byte(name)}); !bytes.Equal(reply.Data, value[:max(n, 0)]) {
			w.Fatalf("after %s, %s of %s is %x, but the kernel says %x", after, name, p, reply.Data, value[:max(n, 0)])
		}
	}
	if attr.Mode&typeMask != typeDir {
		return
	}
	entries, err := os.ReadDir(p)
	w.must(err)
	ours := w.ok(&wire.ReadDir{Dir: attr.Ref()}).Entries
	if !slices.EqualFunc(ours, entries, func(a *wire.Entry, b os.DirEntry) bool { return string(a.Name) == b.Name() }) {
		w.Fatalf("after %s, %s has %v, but the kernel says %v", after, p, ours, entries)
	}
	for _, entry := range entries {
		w.compare(strings.TrimPrefix(p+"/"+entry.Name(), "./"), after)
	}
}
