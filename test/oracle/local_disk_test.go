package oracle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/test/gridtest"
)

// An act is a few system calls in a directory. It does the same each time that it is run.
type act struct {
	name string
	do   func(dir string) error
}

var fewNames = []string{"/a", "/b", "/c", "/d/a", "/d/b"}

func (c *checker) anyAct() act {
	one, two, n := pick(fewNames), pick(fewNames), rand.Int64N(200<<10)>>rand.N(12)
	mode, when := uint32(0o600|rand.N(0o200)), unix.NsecToTimespec(rand.Int64N(1e18))
	flags := pick([]uint{0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE})
	opened := anyOpen(one, c.extra != nil)
	return pick([]act{opened, opened, opened, opened, opened, opened,
		{"chmod " + one, func(d string) error { return unix.Chmod(d+one, mode) }},
		{"chown " + one, func(d string) error { return unix.Lchown(d+one, int(n%3), int(n%5)) }},
		{"truncate " + one, func(d string) error { return unix.Truncate(d+one, n) }},
		{"utimes " + one, func(d string) error { return unix.UtimesNano(d+one, []unix.Timespec{when, when}) }},
		{"setxattr " + one, func(d string) error { return unix.Setxattr(d+one, "user.a", fmt.Append(nil, n), 0) }},
		{"removexattr " + one, func(d string) error { return unix.Removexattr(d+one, "user.a") }},
		{"link " + one + two, func(d string) error { return unix.Link(d+one, d+two) }},
		{"symlink " + one, func(d string) error { return unix.Symlink("b", d+one) }},
		{"unlink " + one, func(d string) error { return unix.Unlink(d + one) }},
		{"rename " + one + two, func(d string) error { return unix.Renameat2(unix.AT_FDCWD, d+one, unix.AT_FDCWD, d+two, flags) }},
	})
}

// anyOpen opens a file, does some things with it, and closes it.
func anyOpen(name string, mappings bool) act {
	flags := pick([]int{unix.O_RDWR, unix.O_WRONLY}) | pick([]int{0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT | unix.O_EXCL}) |
		pick([]int{0, 0, unix.O_TRUNC, unix.O_APPEND, unix.O_SYNC})
	title := fmt.Sprintf("open %s %#o", name, flags)
	var steps []func(fd int, path string) error
	for range rand.N(5) {
		at, data, mode := rand.Int64N(200<<10)>>rand.N(18), newVersion().bytes(), uint32(0o600|rand.N(0o200))
		all := []func(int, string) error{
			func(fd int, _ string) error { _, err := unix.Write(fd, data); return err },
			func(fd int, _ string) error { _, err := unix.Pwrite(fd, data, at); return err },
			func(fd int, _ string) error { return unix.Ftruncate(fd, at) },
			func(fd int, _ string) error { return unix.Fchmod(fd, mode) },
			func(_ int, path string) error { return unix.Chmod(path, mode) },
			func(fd int, _ string) error { return unix.Fchown(fd, -1, int(at%5)) },
			func(fd int, _ string) error { return unix.Fsetxattr(fd, "user.a", data[:16], 0) },
			func(fd int, _ string) error { return unix.Fsync(fd) },
			func(fd int, _ string) error { return unix.Flock(fd, unix.LOCK_UN) },
			func(fd int, _ string) error {
				return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, int64(len(data)))
			},
			func(_ int, path string) error { return unix.Rename(path, filepath.Dir(path)+"/b") },
		}
		if sync := rand.N(2) == 0; mappings {
			mapped := func(fd int, _ string) error { return moveWithin(fd, int(at), data, sync) }
			all = append(all, mapped, mapped, mapped, mapped)
		}
		i := rand.N(len(all)+4) % len(all)
		steps, title = append(steps, all[i]), fmt.Sprintf("%s, step %d (at %d, %d bytes, mode %o)", title, i, at, len(data), mode)
	}
	return act{title, func(dir string) error {
		fd, err := unix.Open(dir+name, flags|unix.O_CLOEXEC, 0o644)
		if err != nil {
			return err
		}
		for _, step := range steps {
			err = errors.Join(err, step(fd, dir+name))
		}
		return errors.Join(err, unix.Close(fd))
	}}
}

// moveWithin writes through a mapping, and then copies part of the file to its start the same way.
func moveWithin(fd, at int, data []byte, sync bool) error {
	var s unix.Stat_t
	if err := unix.Fstat(fd, &s); err != nil || s.Size == 0 {
		return err
	}
	mapping, err := unix.Mmap(fd, 0, int(s.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	to := mapping[at%len(mapping):]
	err = errors.Join(transfer(to[:min(len(to), len(data))], data), transfer(mapping[:len(mapping)/3], mapping[len(mapping)/2:]))
	if sync {
		err = errors.Join(err, unix.Msync(mapping, unix.MS_SYNC))
	}
	return errors.Join(err, unix.Munmap(mapping))
}

// describe gives all that should be the same on any file system.
func describe(dir string) string {
	var text strings.Builder
	for _, name := range fewNames {
		var s unix.Stat_t
		if err := unix.Lstat(dir+name, &s); err != nil {
			fmt.Fprintln(&text, name, err)
			continue
		}
		data, err := os.ReadFile(dir + name)
		attribute := make([]byte, 32)
		n, _ := unix.Lgetxattr(dir+name, "user.a", attribute)
		set := s.Mtim.Sec * min(1, max(0, 1e9-s.Mtim.Sec)) // the times that acts set are before 2001
		fmt.Fprintf(&text, "%s mode %o, %d links, owner %d:%d, time %d, %q, %d bytes %.4x %v\n",
			name, s.Mode, s.Nlink, s.Uid, s.Gid, set, attribute[:max(n, 0)], s.Size, sha256.Sum256(data), errors.Unwrap(err))
	}
	return text.String()
}

// pausesOnly inflicts faults that programs may notice only as a pause.
func (c *checker) pausesOnly() {
	for _, site := range everywhere {
		c.work()
		c.inflict("meta-dies", faults.Strike{Node: c.status().Primary})
		c.work()
		c.inflict("store-dies", faults.Strike{Node: site + "-store1"})
		c.work()
		c.inflict("site-dies", faults.Strike{Site: site})
	}
}

// The other checks save, rename and remove. Here every kind of change goes through one
// mount after another, and to a local disk, and the two must stay alike.
func TestEveryKindOfChangeIsAsOnALocalDisk(t *testing.T) { compareWithALocalDisk(t, false) }

func TestMappingsAndThePageCacheAreAsOnALocalDisk(t *testing.T) {
	shareTheMachine(t)
	compareWithALocalDisk(t, true)
}

func compareWithALocalDisk(t *testing.T, wide bool) {
	if gridtest.Long(t); os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can change owners")
	}
	c, local := newChecker(t), gridtest.LocalDisk(t)
	if wide {
		c.widen()
	}
	var dirs []string
	for i := range 32 {
		dir := fmt.Sprint("/", i)
		if err := errors.Join(os.MkdirAll(local+dir+"/d", 0o755), os.MkdirAll(c.Mount(north)+dir+"/d", 0o755)); err != nil {
			t.Fatal(err)
		}
		dirs = append(dirs, dir)
		c.load.Go(func() { c.mirror(local, dir) })
	}
	c.pausesOnly()
	c.stop()
	for _, site := range everywhere {
		c.awaitSafety()
		c.Kill(peer(site), witness)
		for _, dir := range dirs {
			if got, want := describe(c.Mount(site)+dir), describe(local+dir); got != want && !t.Failed() {
				c.violation("%s alone has in %s\n%snot\n%s", site, dir, got, want)
			}
		}
		c.Start(peer(site), witness)
	}
}

func (c *checker) mirror(local, dir string) {
	for !c.stopping.Load() {
		a, through, from := c.anyAct(), pick(c.mounts()), pick(c.mounts())
		began := time.Now()
		c.count("acts")
		if got, want := a.do(through.Path(dir)), a.do(local+dir); fmt.Sprint(got) != fmt.Sprint(want) {
			c.violation("%s in %s gave %v, not %v", a.name, through.Path(dir), got, want)
			return
		}
		if got, want := describe(from.Path(dir)), describe(local+dir); got != want {
			c.violation("after %s in %s, %s has\n%snot\n%s", a.name, through.Path(dir), from.Name, got, want)
			return
		}
		c.confirmed(through, began)
	}
}

// When programs race on a few names there is no one right answer. But no call may fail
// as none would on a local disk, and the mounts must agree at the end.
func TestRacingCallsGiveOnlyOrdinaryErrors(t *testing.T) {
	gridtest.Long(t)
	const dirs = 12
	c := newChecker(t)
	if *wide {
		c.widen()
	}
	for i := range dirs {
		dir := fmt.Sprint("/", i)
		if err := os.MkdirAll(c.Mount(north)+dir+"/d", 0o755); err != nil {
			t.Fatal(err)
		}
		for _, mount := range slices.Repeat(c.mounts()[i%4:], 3) {
			c.load.Go(func() { c.jostle(mount, mount.Path(dir), i < dirs/2) })
		}
	}
	c.pausesOnly()
	c.stop()
	for i := range dirs {
		for _, mount := range c.mounts() {
			if got, want := describe(mount.Path(fmt.Sprint(i))), describe(fmt.Sprint(c.Mount(north), "/", i)); got != want {
				c.violation("%s has in %d\n%sand the first mount\n%s", mount.Name, i, got, want)
			}
		}
	}
	c.Run("fsck", "--verify")
}

func (c *checker) jostle(mount *adapter.Client, dir string, symlinks bool) {
	ordinary := []syscall.Errno{unix.ENOENT, unix.EEXIST, unix.ELOOP, unix.ENODATA, unix.EPERM}
	if *wide {
		ordinary = append(ordinary, unix.EFAULT, unix.EACCES) // a mapping of what has shrunk, or is open only for writing
	}
	for ; !c.stopping.Load(); time.Sleep(rand.N(5 * time.Millisecond)) {
		a, began := c.anyAct(), time.Now()
		if rand.N(4) == 0 || !symlinks && strings.HasPrefix(a.name, "symlink") {
			a = act{"read", func(d string) error { _, err := os.ReadFile(d + pick(fewNames)); return err }}
		}
		for _, err := range each(a.do(dir)) {
			if !slices.ContainsFunc(ordinary, func(errno syscall.Errno) bool { return errors.Is(err, errno) }) {
				c.violation("%s in %s gave %v", a.name, dir, err)
			}
		}
		c.count("acts")
		c.confirmed(mount, began)
	}
}

// each takes joined errors apart.
func each(err error) (all []error) {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		for _, part := range joined.Unwrap() {
			all = append(all, each(part)...)
		}
	} else if err != nil {
		all = append(all, err)
	}
	return all
}
