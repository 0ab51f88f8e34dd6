package mounts

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Each call follows a look at the file's last name, as an overtaken rename's second look-up does.
func TestX820EveryUnseenCallFindsTheFIFOOrSocketThatWasRenamed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	root, err := os.Open(mount)
	succeed(t, err)
	defer root.Close()
	dir, ctx := fmt.Sprintf("/proc/self/fd/%d/", root.Fd()), t.Context() // a socket's path must be short
	socket := func() int {
		fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		succeed(t, err)
		t.Cleanup(func() { unix.Close(fd) })
		return fd
	}
	succeed(t, errors.Join(unix.Mkfifo(dir+"fifo", 0o644), unix.Bind(socket(), &unix.SockaddrUnix{Name: dir + "socket"})))
	reader, err := os.OpenFile(dir+"fifo", os.O_RDONLY|unix.O_NONBLOCK, 0)
	succeed(t, err)
	defer reader.Close()
	write := func(flags int) func(string) error {
		return func(path string) error { // ENXIO, unless that node has a reader
			fd, err := unix.Open(path, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC|flags, 0o644)
			if err != nil {
				return err
			}
			return unix.Close(fd)
		}
	}
	anyKind := []func(string) error{
		func(path string) error {
			info, err := os.Lstat(path)
			if err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
				return fmt.Errorf("its mode is %v", info.Mode())
			}
			return err
		},
		func(path string) error { return unix.Chmod(path, 0o600) },
		func(path string) error { return unix.Lchown(path, 0, 0) },
		func(path string) error { return unix.Access(path, unix.W_OK) },
		func(path string) error { return errors.Join(unix.Link(path, dir+"link"), unix.Unlink(dir+"link")) },
		func(path string) error {
			return errors.Join(unix.Rename(path, dir+"away"), unix.Rename(dir+"away", path))
		},
	}
	for name, calls := range map[string][]func(string) error{
		"fifo":   {write(0), write(unix.O_NOFOLLOW), write(unix.O_CREAT | unix.O_TRUNC)},
		"socket": {func(path string) error { return unix.Connect(socket(), &unix.SockaddrUnix{Name: path}) }},
	} {
		for i, call := range append(calls, anyKind...) {
			for _, known := range []bool{false, true} {
				next := fmt.Sprint(name[:4], i, known)
				if known {
					succeed(t, os.WriteFile(dir+next, nil, 0o644))
				}
				_, err := os.Lstat(dir + name)
				succeed(t, errors.Join(err, north.Rename(ctx, name, next)))
				if err := call(dir + next); err != nil {
					t.Errorf("%s: %v", next, err)
				}
				name = next
			}
		}
	}
}

func TestX820OnlyOneRenameOfAFIFOOrASocketWins(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	for i := range 80 {
		from, to := fmt.Sprint(i, ".new"), fmt.Sprint(i, ".taken")
		succeed(t, unix.Mknod(mount+"/"+from, []uint32{unix.S_IFIFO, unix.S_IFSOCK}[i%2]|0o644, 0))
		if i%4 < 2 { // the kernel knows the name
			succeed(t, os.WriteFile(mount+"/"+to, nil, 0o644))
		}
		var rivals error
		var rival sync.WaitGroup
		rival.Go(func() {
			time.Sleep(time.Duration(i) * 300 * time.Microsecond)
			rivals = north.Rename(t.Context(), from, to)
		})
		ours := unix.Rename(mount+"/"+from, mount+"/"+to)
		if rival.Wait(); (ours == nil) == (rivals == nil) || ours != nil && ours != unix.ENOENT {
			t.Errorf("two renames of %s gave %v and %v", from, ours, rivals)
		}
	}
}

// The look-up may be a rename's, and so gets a stand-in. What asks the mount about that is refused, but a statx
// that forbids asking shows the stand-in's kind. After any other look-up all is as usual.
func TestX1040AnUnseenHandleOfARenamedFIFOIsRightOrRefused(t *testing.T) {
	gridtest.Long(t)
	lookAtARenamedFIFO(t)
}

func TestX1040AStatxThatAsksNothingShowsARenamedFIFOsKind(t *testing.T) {
	knownbug.Open(t, "X1040")
	gridtest.Long(t)
	if kind := lookAtARenamedFIFO(t); kind != unix.S_IFIFO {
		t.Errorf("it is of kind %o", kind)
	}
}

// lookAtARenamedFIFO returns the kind that the kernel first has for it.
func lookAtARenamedFIFO(t *testing.T) uint32 {
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	succeed(t, unix.Mkfifo(mount+"/old", 0o644))
	_, err := os.Lstat(mount + "/old")
	succeed(t, errors.Join(err, north.Rename(t.Context(), "old", "new")))
	look := func() (unasked, asked uint32, err error) {
		fd, err := unix.Open(mount+"/new", unix.O_PATH|unix.O_CLOEXEC, 0)
		succeed(t, err)
		defer unix.Close(fd)
		var cached unix.Statx_t
		var fresh unix.Stat_t
		succeed(t, unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &cached))
		err = unix.Fstat(fd, &fresh)
		return uint32(cached.Mode) & unix.S_IFMT, fresh.Mode & unix.S_IFMT, err
	}
	first, asked, err := look()
	if asked != unix.S_IFIFO && !errors.Is(err, unix.ESTALE) {
		t.Errorf("fstat gave the kind %o, %v", asked, err)
	}
	if unasked, asked, err := look(); unasked != unix.S_IFIFO || asked != unix.S_IFIFO || err != nil {
		t.Errorf("the second handle is of kinds %o and %o, %v", unasked, asked, err)
	}
	return first
}
