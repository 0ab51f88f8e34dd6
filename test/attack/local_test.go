package attack

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A mount reuses its buffers from one user's request to the next, and one goroutine
// reads for everyone. So a local user with no rights makes calls of odd sizes, while
// root keeps those buffers full of the secret.
func TestALocalUserGetsNothingFromRootsMount(t *testing.T) {
	gridtest.Long(t)
	if gridtest.NeedFUSE(t); os.Geteuid() != 0 {
		t.Skip("only root can act as two users")
	}
	g := newTarget(t, "--mounts=1")
	mount := g.Mount(gridtest.South)
	top, err := os.Open(mount)
	succeed(t, err)
	defer top.Close()
	succeed(t, unix.Setxattr(mount+"/secret", "user.a", secret[:60000], 0))
	var users sync.WaitGroup
	for i := range 4 {
		users.Go(func() {
			for range *rounds * 2 {
				os.ReadFile(mount + "/secret")
				unix.Getxattr(mount+"/secret", "user.a", make([]byte, 1<<16))
				os.WriteFile(fmt.Sprint(mount, "/private", i), secret[:rand.N(len(secret))], 0o600)
			}
		})
		users.Go(func() {
			runtime.LockOSThread() // and the thread ends with the goroutine
			unix.Setfsgid(65534)
			unix.Setfsuid(65534)
			for range *rounds {
				if err := errors.Join(pry(int(top.Fd())), rummage(int(top.Fd()), fmt.Sprint("own", i))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	users.Wait()
	g.unharmed(t)
}

func pry(top int) error {
	for _, flags := range []int{unix.O_RDONLY, unix.O_WRONLY, unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC, unix.O_RDWR | unix.O_CREAT, unix.O_ACCMODE} {
		if fd, err := unix.Openat(top, "secret", flags, 0o666); err == nil {
			unix.Close(fd)
			return fmt.Errorf("it opened with flags %#o", flags)
		}
	}
	path := fmt.Sprintf("/proc/thread-self/fd/%d/secret", top)
	_, attributeErr := unix.Getxattr(path, "user.a", make([]byte, 1<<16))
	for act, err := range map[string]error{
		"getxattr": attributeErr, "setxattr": unix.Setxattr(path, "user.a", nil, 0), "truncate": unix.Truncate(path, 0),
		"chmod": unix.Fchmodat(top, "secret", 0o666, 0), "chown": unix.Fchownat(top, "secret", 65534, -1, 0),
		"utimes": unix.UtimesNanoAt(top, "secret", nil, 0), "unlink": unix.Unlinkat(top, "secret", 0),
		"rename": unix.Renameat(top, "secret", top, "taken"), "link": unix.Linkat(top, "secret", top, "linked", 0),
	} {
		if !errors.Is(err, os.ErrPermission) {
			return fmt.Errorf("%s gave %v, not a refusal", act, err)
		}
	}
	return nil
}

// rummage may get any error but that of a dead mount.
func rummage(top int, name string) error {
	fd, err := unix.Openat(top, name, unix.O_RDWR|unix.O_CREAT|oneOf(0, unix.O_TRUNC, unix.O_APPEND, unix.O_DIRECT), 0o644)
	if err != nil {
		return fmt.Errorf("opening its own file: %w", err)
	}
	defer unix.Close(fd)
	dir, _ := unix.Openat(top, ".", unix.O_RDONLY, 0)
	defer unix.Close(dir)
	for range 12 {
		buffer := make([]byte, oneOf(1, 24, 4095, 4096, 4097, 4608, 1<<16, 1<<16+1, 1<<20, 3<<20))
		at := oneOf(0, rand.Int64N(1<<13), rand.Int64N(1<<22), 1<<40, math.MaxInt64-rand.Int64N(1<<22))
		attribute := oneOf("user.a", "user.twinfs.sites", "system.posix_acl_access", "user."+strings.Repeat("n", 250))
		oneOf(
			func() { _, err = unix.Pread(fd, buffer, at) },
			func() { _, err = unix.Pread(fd, buffer, 0) },
			func() { _, err = unix.Pwrite(fd, buffer[:min(len(buffer), 1<<17)], at) },
			func() { err = unix.Ftruncate(fd, at) },
			func() { err = unix.Fsync(fd) },
			func() { err = unix.Fallocate(fd, oneOf[uint32](0, 1, 3, 8, 16, 32), at, int64(len(buffer))) },
			func() { _, err = unix.Seek(oneOf(fd, dir), at, rand.N(5)) },
			func() { _, err = unix.CopyFileRange(fd, new(int64), fd, &at, len(buffer), 0) },
			func() { _, err = unix.Getdents(dir, buffer) },
			func() { _, err = unix.Fgetxattr(fd, attribute, buffer) },
			func() { _, err = unix.Flistxattr(fd, buffer) },
			func() { err = unix.Fsetxattr(fd, attribute, buffer, 0) },
			func() { _, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0) },
			func() {
				err = unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: int16(rand.N(3)), Start: at, Len: int64(len(buffer))})
			},
			func() {
				command := uintptr(rand.N(4)<<30 | min(len(buffer), 1<<14-1)<<16 | 'z'<<8)
				_, _, err = unix.Syscall(unix.SYS_IOCTL, uintptr(oneOf(fd, dir)), command, uintptr(unsafe.Pointer(&buffer[0])))
			},
		)()
		if bytes.Contains(buffer, []byte("the secret")) {
			return errors.New("a reply has Ada's bytes")
		} else if err == unix.ENOTCONN || err == unix.ECONNABORTED {
			return err
		}
	}
	return nil
}
