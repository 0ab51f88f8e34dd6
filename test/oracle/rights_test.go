package oracle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

const accessACL, defaultACL = "system.posix_acl_access", "system.posix_acl_default"

var treeNames = []string{"/a", "/b", "/d", "/d", "/d/a", "/d/e", "/d/e/a", "/e", "/e/a"}

// A person is root, or one of three users. Each has a group of that number, and may have another.
type person struct{ id, group uint32 }

func anyID() uint32 { return 3001 + rand.Uint32N(3) }

// become changes this thread alone, which the caller has locked.
func (p person) become() {
	unix.RawSyscall(unix.SYS_SETRESUID, 0, 0, 0)
	unix.RawSyscall(unix.SYS_SETGROUPS, 1, uintptr(unsafe.Pointer(&p.group)), 0)
	unix.RawSyscall(unix.SYS_SETRESGID, uintptr(p.id), uintptr(p.id), 0)
	unix.RawSyscall(unix.SYS_SETRESUID, uintptr(p.id), uintptr(p.id), 0)
}

// anyACL is in Linux's format. It leans to generosity, so that acts often succeed.
func anyACL() []byte {
	const owner, user, owningGroup, group, mask, others = 1, 2, 4, 8, 16, 32
	acl := binary.LittleEndian.AppendUint32(nil, 2)
	for _, tag := range pick([][]uint16{{owner, owningGroup, others}, {owner, user, owningGroup, mask, others},
		{owner, owningGroup, group, mask, others}, {owner, user, owningGroup, group, mask, others}}) {
		acl = binary.LittleEndian.AppendUint16(acl, tag)
		acl = binary.LittleEndian.AppendUint16(acl, uint16(pick([]int{7, 7, rand.N(8)})))
		acl = binary.LittleEndian.AppendUint32(acl, anyID())
	}
	return acl
}

func anyUseOfRights() act {
	one, two, acl, which := pick(treeNames), pick(treeNames), anyACL(), pick([]string{accessACL, defaultACL})
	mode, id, mask := rand.Uint32N(0o1000)|rand.Uint32N(0o1000)|pick([]uint32{0, 0, unix.S_ISVTX, unix.S_ISGID, unix.S_ISUID}), int(anyID()), rand.Uint32N(8)
	flags := rand.N(3) | pick([]int{0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT | unix.O_EXCL}) | pick([]int{0, 0, unix.O_TRUNC, unix.O_APPEND})
	how, then := pick([]uint{0, 0, unix.RENAME_EXCHANGE}), rand.N(8)
	open := act{fmt.Sprintf("open %s %#o %o, then step %d, %x", one, flags, mode, then, acl), func(d string) error {
		fd, err := unix.Open(d+one, flags|unix.O_CLOEXEC, mode)
		if err != nil {
			return err
		}
		unix.Write(fd, acl)
		switch then {
		case 0:
			err = unix.Fsetxattr(fd, accessACL, acl, 0)
		case 1:
			err = unix.Fchmod(fd, mode^0o070)
		case 2:
			err = unix.Fchown(fd, -1, id)
		}
		return errors.Join(err, unix.Close(fd))
	}}
	setACL := act{fmt.Sprintf("set %s of %s to %x", which, one, acl), func(d string) error { return unix.Setxattr(d+one, which, acl, 0) }}
	return pick([]act{open, open, open, open, setACL, setACL, setACL,
		{fmt.Sprintf("mkdir %s %o", one, mode), func(d string) error { return unix.Mkdir(d+one, mode) }},
		{fmt.Sprintf("mkdir %s", one), func(d string) error { return unix.Mkdir(d+one, 0o777) }},
		{fmt.Sprintf("chmod %s %o", one, mode), func(d string) error { return chmod(d+one, mode) }},
		{fmt.Sprint("chown ", one, " ", id), func(d string) error { return unix.Chown(d+one, id, -1) }},
		{fmt.Sprint("chgrp ", one, " ", id), func(d string) error { return unix.Chown(d+one, -1, id) }},
		{fmt.Sprint("access ", one, " ", mask), func(d string) error { return unix.Access(d+one, mask) }},
		{fmt.Sprint("rename ", one, " ", two, " ", how), func(d string) error { return unix.Renameat2(unix.AT_FDCWD, d+one, unix.AT_FDCWD, d+two, how) }},
		{"remove " + which + " of " + one, func(d string) error { return unix.Removexattr(d+one, which) }},
		{"setxattr " + one, func(d string) error { return unix.Setxattr(d+one, "user.a", acl, 0) }},
		{"getxattr " + one, func(d string) error { _, err := unix.Getxattr(d+one, "user.a", nil); return err }},
		{"stat " + one, func(d string) error { return unix.Stat(d+one, &unix.Stat_t{}) }},
		{"list " + one, func(d string) error { _, err := os.ReadDir(d + one); return errors.Unwrap(err) }},
		{"truncate " + one, func(d string) error { return unix.Truncate(d+one, int64(mask)) }},
		{"touch " + one, func(d string) error { return unix.UtimesNanoAt(unix.AT_FDCWD, d+one, nil, 0) }},
		{"link " + one + " " + two, func(d string) error { return unix.Link(d+one, d+two) }},
		{"unlink " + one, func(d string) error { return unix.Unlink(d + one) }},
		{"rmdir " + one, func(d string) error { return unix.Rmdir(d + one) }},
	})
}

// chmod leaves out the one case in which the documents differ from Linux: whoever may
// write a file may clear its set-id bits.
func chmod(path string, mode uint32) error {
	var s unix.Stat_t
	if unix.Stat(path, &s) == nil && mode&^s.Mode == 0 && slices.Contains([]uint32{0o2000, 0o4000, 0o6000}, s.Mode&0o7777^mode) {
		return nil
	}
	return unix.Chmod(path, mode)
}

func describeRights(dir string) string {
	var text strings.Builder
	for _, name := range slices.Compact(slices.Clone(treeNames)) {
		var s unix.Stat_t
		if unix.Lstat(dir+name, &s) != nil {
			continue
		}
		data, _ := os.ReadFile(dir + name)
		fmt.Fprintf(&text, "%s mode %o, owner %d:%d, %d bytes", name, s.Mode, s.Uid, s.Gid, len(data))
		for _, attribute := range []string{accessACL, defaultACL} {
			value := make([]byte, 64)
			n, _ := unix.Getxattr(dir+name, attribute, value)
			fmt.Fprintf(&text, ", %x", value[:max(n, 0)])
		}
		text.WriteString("\n")
	}
	return text.String()
}

// Users change and use one another's modes and ACLs through one mount after another, and
// on a local disk. The two must refuse the same acts, and stay alike.
func TestRightsAreAsOnALocalDisk(t *testing.T) {
	if gridtest.Long(t); os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	shareTheMachine(t)
	local := gridtest.LocalDisk(t)
	if err := unix.Setxattr(local, accessACL, anyACL(), 0); err != nil {
		gridtest.Skip(t, "it needs ACLs on the local disk: %v", err)
	}
	c := newChecker(t)
	c.must(errors.Join(unix.Removexattr(local, accessACL), os.Chmod(local, 0o755), os.Chmod(filepath.Dir(c.Dir), 0o755)))
	for range 32 {
		c.load.Go(func() {
			runtime.LockOSThread() // and the thread ends with the goroutine
			for !c.stopping.Load() && c.mirrorRights(local, fmt.Sprint("/", versions.Add(1))) {
			}
		})
	}
	c.pausesOnly()
}

func (c *checker) mirrorRights(local, dir string) bool {
	for _, top := range []string{local, c.Mount(north)} {
		if err := errors.Join(os.Mkdir(top+dir, 0), os.Chmod(top+dir, 0o777)); err != nil {
			c.violation("%v", err)
		}
	}
	var trail []string // the last acts
	for i := 0; i < 300 && !c.stopping.Load(); i++ {
		a, who, through, from := anyUseOfRights(), person{anyID(), anyID()}, pick(c.mounts()), pick(c.mounts())
		if rand.N(5) == 0 {
			who = person{}
		}
		before, began := describeRights(local+dir), time.Now()
		who.become()
		got, want := a.do(through.Path(dir)), a.do(local+dir)
		person{}.become()
		trail = append(trail[max(0, len(trail)-7):], fmt.Sprintf("%s %s, as %v through %s: %v; then read through %s",
			began.Format("15:04:05.000"), a.name, who, through.Name, got, from.Name))
		before += "The last acts were\n" + strings.Join(trail, "\n")
		c.count("acts")
		c.confirmed(through, began)
		// Of two reasons to refuse, either may be given.
		if (got == nil) != (want == nil) {
			c.violation("%s, as %v in %s, gave %v, not %v. There was\n%s", a.name, who, through.Path(dir), got, want, before)
			return true
		}
		if got, want := describeRights(from.Path(dir)), describeRights(local+dir); got != want {
			c.violation("after %s, as %v in %s, %s has\n%snot\n%sThere was\n%s", a.name, who, through.Path(dir), from.Name, got, want, before)
			return true
		}
	}
	return true
}

// The random acts found this once in 27,000.
func TestWritePermissionAloneAllowsADirectorysAttributesToChange(t *testing.T) {
	if gridtest.Long(t); os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	c := newChecker(t)
	dir := c.Mount(south) + "/d"
	c.must(errors.Join(os.Chmod(filepath.Dir(c.Dir), 0o755), os.Mkdir(dir, 0), os.Chmod(dir, 0o222)))
	c.load.Go(func() {
		runtime.LockOSThread() // and the thread ends with the goroutine
		person{3001, 3001}.become()
		defer person{}.become()
		if err := errors.Join(unix.Setxattr(dir, "user.a", []byte("x"), 0), unix.Removexattr(dir, "user.a")); err != nil {
			t.Error(err)
		}
	})
	c.load.Wait()
}

// ext4 keeps the bit, and tmpfs clears it. The random acts meet this about once in 30,000.
func TestX4530AnOwnerOutsideTheGroupWhoRemovesAnACLKeepsTheSetgidBit(t *testing.T) {
	if gridtest.Long(t); os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	c := newChecker(t)
	c.must(os.Chmod(filepath.Dir(c.Dir), 0o755))
	c.load.Go(func() {
		runtime.LockOSThread() // and the thread ends with the goroutine
		for _, top := range []string{gridtest.LocalDisk(t), c.Mount(south)} {
			dir := top + "/d"
			err := errors.Join(os.Mkdir(dir, 0), os.Chown(dir, 3001, 0), unix.Setxattr(dir, accessACL, anyACL(), 0), unix.Chmod(dir, 0o2775))
			person{3001, 3001}.become()
			err = errors.Join(err, unix.Removexattr(dir, accessACL))
			person{}.become()
			var got unix.Stat_t
			if err = errors.Join(err, unix.Stat(dir, &got)); err != nil || got.Mode&0o7777 != 0o2775 {
				t.Errorf("%s has mode %o, not 2775: %v", dir, got.Mode&0o7777, err)
			}
		}
	})
	c.load.Wait()
}
