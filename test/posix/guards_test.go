package posix

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// runGuardTests checks what Linux does for a local disk, and skips for a mount whose
// servers decide permissions.
func runGuardTests(t *testing.T, g *gridtest.Grid) {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	there := g.Mount(gridtest.North)
	runEach(t, twins{mountAgain(t, g, "--protect-sticky", "--default-permissions=false").dir, there}, []twinTest{
		{"a closed directory cannot be watched", closedDirectoryCannotBeWatched},
		{"no way opens a FIFO against its mode", fifoIsNotOpenedAgainstItsMode},
		{"an open directory's watcher sees only this machine's names", searchableDirectoryCanBeWatched},
		{"a planted link is not followed", plantedLinkIsNotFollowed},
		{"a planted file is not taken for a new one", plantedFileIsNotTaken},
	})
	t.Run("with the kernel's checks", func(t *testing.T) {
		runEach(t, twins{mountAgain(t, g, "--protect-sticky").dir, there}, []twinTest{
			{"a closed directory cannot be watched", closedDirectoryCannotBeWatched},
			{"no way opens a FIFO against its mode", fifoIsNotOpenedAgainstItsMode},
			{"one right opens one end of it", fifoOpensWithOneRight},
			{"a planted link is not followed", plantedLinkIsNotFollowed},
			{"a planted file is not taken for a new one", plantedFileIsNotTaken},
		})
	})
	t.Run("without the kernel's checks", func(t *testing.T) {
		runPermissionTests(t, twins{mountAgain(t, g, "--default-permissions=false").dir, there})
	})
	runEach(t, twins{g.Mount(gridtest.South), there}, []twinTest{{"a directory that cannot be listed cannot be watched", unlistedDirectoryCannotBeWatched}})
}

// as checks the outcome of some system calls by a user. Their thread ends with them.
func as(t *testing.T, uid uint32, want error, what string, calls func() error) {
	t.Helper()
	outcome := make(chan error)
	go func() {
		runtime.LockOSThread()
		unix.RawSyscall(unix.SYS_SETFSGID, uintptr(uid), 0, 0)
		unix.RawSyscall(unix.SYS_SETFSUID, uintptr(uid), 0, 0)
		outcome <- calls()
	}()
	if err := <-outcome; err != want {
		t.Errorf("user %d, %s: %v, and not %v", uid, what, err, want)
	}
}

// within names a file by a descriptor, as the test's own directories are closed to other users.
func within(dir *os.File, name string) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), name)
}

func watch(path string) error {
	watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, path, unix.IN_CREATE)
	return err
}

// watchOpened watches the outcome of an open.
func watchOpened(fd int, err error) error {
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return watch(fmt.Sprint("/proc/self/fd/", fd))
}

func closeOpened(fd int, err error) error {
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

var waysToWatch = map[string]func(path string) error{
	"inotify":    watch,
	"with a dot": func(path string) error { return watch(path + "/.") },
	"O_PATH":     func(path string) error { return watchOpened(unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)) },
	"openat2": func(path string) error {
		return watchOpened(unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC}))
	},
	"open_tree": func(path string) error {
		return watchOpened(unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLOEXEC))
	},
	"a working directory": func(path string) error {
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return err
		}
		if err := unix.Chdir(path); err != nil {
			return err
		}
		return watch(".")
	},
}

func checkWatches(t *testing.T, dir twins, mode uint32) (path string) {
	start := openToAll(t, dir)
	shell(t, fmt.Sprintf(`cd "$1"; mkdir -m %o home; chown 1001 home; mkdir -m 755 open`, mode), dir.there)
	for way, try := range waysToWatch {
		as(t, member.Uid, nil, way, func() error { return try(within(start, "home")) })
		as(t, stranger.Uid, nil, way, func() error { return try(within(start, "open")) })
		as(t, stranger.Uid, unix.EACCES, way, func() error { return try(within(start, "home")) })
	}
	may(t, true, stranger, start, "ls -l && stat home && test -e home && stat -f home")
	return within(start, "home")
}

func closedDirectoryCannotBeWatched(t *testing.T, dir twins) {
	gridtest.Need(t, "setfacl")
	home := checkWatches(t, dir, 0o700)
	shell(t, `setfacl -m u:1002:rx "$1/home"`, dir.there)
	as(t, stranger.Uid, nil, "with an ACL", func() error { return watch(home) })
}

func unlistedDirectoryCannotBeWatched(t *testing.T, dir twins) { checkWatches(t, dir, 0o711) }

// The kernel sends no request for a watch on the working directory. Other machines' names do not reach it.
func searchableDirectoryCanBeWatched(t *testing.T, dir twins) {
	start := openToAll(t, dir)
	shell(t, `cd "$1"; mkdir -m 711 home`, dir.there)
	watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	must(t, err)
	defer unix.Close(watcher)
	as(t, stranger.Uid, nil, "watching", func() error {
		_, err := unix.InotifyAddWatch(watcher, within(start, "home"), unix.IN_CREATE)
		return err
	})
	save(t, dir.join("home/from-there").there, "")
	save(t, dir.join("home/from-here").here, "")
	events := make([]byte, 4096)
	n, err := unix.Read(watcher, events)
	must(t, err)
	if heard := string(events[:n]); !strings.Contains(heard, "from-here") || strings.Contains(heard, "from-there") {
		t.Errorf("the watcher heard %q", heard)
	}
}

func fifoIsNotOpenedAgainstItsMode(t *testing.T, dir twins) {
	start := openToAll(t, dir)
	shell(t, `cd "$1"; mkfifo -m 644 fifo; chown 1001 fifo`, dir.there)
	const flags = unix.O_RDWR | unix.O_CLOEXEC
	path := within(start, "fifo")
	for way, try := range map[string]func() error{
		"O_EXCL":  func() error { return closeOpened(unix.Open(path, flags|unix.O_EXCL, 0)) },
		"openat2": func() error { return closeOpened(unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: flags})) },
		"O_PATH": func() error {
			fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
			if err != nil {
				return err
			}
			defer unix.Close(fd)
			return closeOpened(unix.Open(fmt.Sprint("/proc/self/fd/", fd), flags, 0))
		},
	} {
		as(t, member.Uid, nil, way, try)
		as(t, stranger.Uid, unix.EACCES, way, try)
	}
	may(t, true, stranger, start, "ls -l fifo && test -p fifo")
}

func fifoOpensWithOneRight(t *testing.T, dir twins) {
	path := within(openToAll(t, dir), "fifo")
	shell(t, `cd "$1"; mkfifo -m 644 fifo; chown 1001 fifo`, dir.there)
	as(t, stranger.Uid, nil, "reading", func() error { return closeOpened(unix.Open(path, unix.O_NONBLOCK|unix.O_CLOEXEC, 0)) })
}

func plantedLinkIsNotFollowed(t *testing.T, dir twins) {
	start := openToAll(t, dir)
	shell(t, `cd "$1"; echo >target; chmod 666 target; ln -s target roots; ln -s target planted; chown -h 1002 planted`, dir.there)
	may(t, true, member, start, "cat planted")
	must(t, unix.Chmod(dir.there, 0o1777))
	may(t, true, stranger, start, "cat planted")
	may(t, false, member, start, "cat planted")
	may(t, false, member, start, "echo >planted")
	may(t, true, member, start, "cat roots; ls -l planted; readlink planted")
	as(t, 0, unix.EACCES, "chmod", func() error { return unix.Chmod(within(start, "planted"), 0o600) })
	must(t, unix.Chmod(dir.there, 0o777))
	may(t, true, member, start, "cat planted")
}

func plantedFileIsNotTaken(t *testing.T, dir twins) {
	start := openToAll(t, dir)
	shell(t, `cd "$1"; chmod 1777 .; umask 0; echo >roots; echo bait >file; mkfifo fifo; chown 1002 file fifo`, dir.there)
	opening := func(name string, flags int) func() error {
		return func() error {
			return closeOpened(unix.Open(within(start, name), flags|unix.O_RDWR|unix.O_CLOEXEC, 0o600))
		}
	}
	for _, name := range []string{"file", "fifo"} {
		as(t, member.Uid, unix.EACCES, "creating "+name, opening(name, unix.O_CREAT|unix.O_TRUNC))
		as(t, 0, unix.EACCES, "creating "+name, opening(name, unix.O_CREAT))
		as(t, member.Uid, unix.EEXIST, "creating "+name+" alone", opening(name, unix.O_CREAT|unix.O_EXCL))
		as(t, member.Uid, nil, "opening "+name, opening(name, 0))
		as(t, stranger.Uid, nil, "creating their own "+name, opening(name, unix.O_CREAT))
	}
	as(t, member.Uid, unix.EACCES, "openat2", func() error {
		return closeOpened(unix.Openat2(unix.AT_FDCWD, within(start, "file"), &unix.OpenHow{Flags: unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC}))
	})
	as(t, member.Uid, nil, "creating the directory's owner's", opening("roots", unix.O_CREAT))
	may(t, true, member, start, "grep bait file")
}

func TestD9AFIFOsWriterCannotReadFromIt(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	fifosWriterCannotRead(t)
}

// A centre's mount has none.
func TestX3392AFIFOsWriterCannotReadFromItWithoutTheKernelsChecks(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	start := sharedDirectory(t, "for mode in 622 644 666; do mkfifo -m $mode $mode; done", "--default-permissions=false")
	for _, c := range []struct {
		mode        string
		first, then int
		want        error
	}{
		{"622", unix.O_WRONLY, unix.O_RDONLY, unix.EACCES},
		{"644", unix.O_RDONLY, unix.O_WRONLY, unix.EACCES},
		{"666", unix.O_WRONLY, unix.O_RDONLY, nil},
	} {
		open(t, within(start, c.mode), os.O_RDWR)
		as(t, stranger.Uid, c.want, "reaching both ends with mode "+c.mode, func() error {
			fd, err := unix.Open(within(start, c.mode), c.first|unix.O_CLOEXEC, 0)
			if err != nil {
				return err
			}
			defer unix.Close(fd)
			return closeOpened(unix.Open(fmt.Sprint("/proc/self/fd/", fd), c.then|unix.O_CLOEXEC, 0))
		})
		may(t, true, stranger, start, "test -p "+c.mode)
	}
}

func TestX3730ButCanWriteToIt(t *testing.T) {
	knownbug.Open(t, "X3730")
	gridtest.Long(t)
	t.Parallel()
	fifosWriterCannotRead(t, "--default-permissions=false")
}

func fifosWriterCannotRead(t *testing.T, flags ...string) {
	start := sharedDirectory(t, "mkfifo -m 622 special", flags...)
	service, err := unix.Open(within(start, "special"), unix.O_RDWR|unix.O_CLOEXEC, 0)
	must(t, err)
	defer unix.Close(service)
	as(t, stranger.Uid, unix.EACCES, "opening it again", func() error {
		fd, err := unix.Open(within(start, "special"), unix.O_WRONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("the first open gave %v", err)
		}
		defer unix.Close(fd)
		return closeOpened(unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_RDONLY|unix.O_CLOEXEC, 0))
	})
}

// The descriptor stands for any way to the socket that the mount's look-up did not see as a connect, as io_uring can arrange.
func TestD10APrivateSocketIsClosedHoweverItIsReached(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	path := within(sharedDirectory(t, "true"), "special")
	socket := func() int {
		fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		must(t, err)
		t.Cleanup(func() { must(t, unix.Close(fd)) })
		return fd
	}
	service, client := socket(), socket()
	must(t, errors.Join(unix.Bind(service, &unix.SockaddrUnix{Name: path}), unix.Chmod(path, 0o600), unix.Listen(service, 1)))
	found := open(t, path, unix.O_PATH)
	as(t, stranger.Uid, unix.EACCES, "connecting", func() error {
		return unix.Connect(client, &unix.SockaddrUnix{Name: fmt.Sprint("/proc/self/fd/", found.Fd())})
	})
}

// sharedDirectory runs a script in a directory that all may use.
func sharedDirectory(t *testing.T, prepare string, flags ...string) *os.File {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{mountAgain(t, g, flags...).dir, g.Mount(gridtest.North)}.fresh(t)
	shell(t, `cd "$1"; `+prepare, dir.there)
	return openToAll(t, dir)
}

func TestX3395ACallOnADescriptorIsJudgedByThePresentOwner(t *testing.T) {
	knownbug.Open(t, "X3395")
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("file")
	save(t, file.there, "")
	fd, err := unix.Open(file.here, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	must(t, err)
	defer unix.Close(fd)
	must(t, os.Chown(file.there, int(member.Uid), -1))
	as(t, member.Uid, nil, "O_NOATIME", func() error { _, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_NOATIME); return err })
	as(t, member.Uid, nil, "fchmod", func() error { return unix.Fchmod(fd, 0o600) })
}

// A centre's mount has none.
func TestX3622ADirectoryThatMayOnlyBeSearchedCannotBeWatchedWithoutTheKernelsChecks(t *testing.T) {
	knownbug.Open(t, "X3622")
	gridtest.Long(t)
	t.Parallel()
	start := sharedDirectory(t, "mkdir -m 711 home", "--default-permissions=false")
	as(t, stranger.Uid, unix.EACCES, "watching it", func() error { return watch(within(start, "home") + "/.") })
}

func TestX3575AFilesStateNeedsNoRightToRead(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	start := sharedDirectory(t, "mkdir -m 733 box; echo >box/f; chmod 622 box/f")
	for _, c := range []struct{ path, name string }{{"box", "stale"}, {"box/f", "stale"}, {"box/f", "sites"}, {"box/f", "generation"}} {
		want := xattr(t, within(start, c.path), "user.twinfs."+c.name)
		as(t, stranger.Uid, nil, c.name+" of "+c.path, func() error {
			value := make([]byte, 100)
			n, err := unix.Getxattr(within(start, c.path), "system.twinfs."+c.name, value)
			if err != nil {
				return err
			}
			return expect(string(value[:n]), want)
		})
	}
}
