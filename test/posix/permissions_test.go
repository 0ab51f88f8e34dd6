package posix

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

const team = 5000

var (
	member   = &syscall.Credential{Uid: 1001, Gid: 1001, Groups: []uint32{team}}
	stranger = &syscall.Credential{Uid: 1002, Gid: 1002}
)

// runPermissionTests checks what the kernel would leave unchecked, or cannot tell
// the mount. The rules themselves are tested with the namespace.
func runPermissionTests(t *testing.T, mounts twins) {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	runEach(t, mounts, []twinTest{
		{"supplementary groups allow and forbid", supplementaryGroups},
		{"search, chdir, exec and access are checked", searchAndExecute},
		{"a FIFO is guarded", fifoIsGuarded},
		{"an ACL holds at once on the other mount", aclHoldsAtOnce},
		{"a new group holds at once on the other mount", newGroupHoldsAtOnce},
		{"a write clears set-user-ID", writeClearsSetUserID},
		{"so it does whoever opened the file, and when", setIDIsClearedAtOnce},
	})
}

// may checks whether a user can run a script. It starts in dir, as the test's own
// directories are closed to other users.
func may(t *testing.T, want bool, user *syscall.Credential, dir *os.File, text string) {
	t.Helper()
	cmd := script(text)
	cmd.Dir = fmt.Sprint("/proc/self/fd/", dir.Fd())
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: user}
	out, err := cmd.CombinedOutput()
	if (err == nil) != want || cmd.ProcessState == nil {
		t.Errorf("user %d ran %q: %v %s", user.Uid, text, err, strings.TrimSpace(string(out)))
	}
}

func openToAll(t *testing.T, dir twins) *os.File {
	must(t, os.Chmod(dir.there, 0o755))
	return open(t, dir.here, os.O_RDONLY)
}

func supplementaryGroups(t *testing.T, dir twins) {
	start, file := openToAll(t, dir), dir.join("file")
	save(t, file.there, "secret")
	must(t, os.Chown(file.there, 0, team))
	for mode, forMember := range map[os.FileMode]bool{0o640: true, 0o604: false} {
		must(t, os.Chmod(file.there, mode))
		may(t, forMember, member, start, "cat file")
		may(t, !forMember, stranger, start, "cat file")
	}
}

func searchAndExecute(t *testing.T, dir twins) {
	start := openToAll(t, dir)
	shell(t, `cd "$1"; mkdir -m 750 sub; echo >sub/file; cp /bin/true run; chmod 710 run; chgrp 5000 sub run`, dir.there)
	for _, text := range []string{"env -C sub true", "cat sub/file", "ls sub", "./run", "test -x run"} {
		may(t, true, member, start, text)
		may(t, false, stranger, start, text)
	}
	may(t, false, member, start, "cat run")
}

func fifoIsGuarded(t *testing.T, dir twins) {
	start, fifo := openToAll(t, dir), dir.join("fifo")
	must(t, unix.Mkfifo(fifo.there, 0o600))
	must(t, os.Chown(fifo.there, int(member.Uid), 0))
	may(t, true, member, start, "true <>fifo")
	may(t, false, stranger, start, "true <>fifo")
	may(t, true, stranger, start, "test -p fifo")
}

func aclHoldsAtOnce(t *testing.T, dir twins) {
	gridtest.Need(t, "setfacl", "getfacl")
	start := openToAll(t, dir)
	shell(t, `cd "$1"; setfacl -d -m u:1002:r,o::- .; umask 077; echo >file`, dir.there)
	may(t, true, stranger, start, "cat file; getfacl -n file | grep user:1002:r")
	shell(t, `setfacl -x u:1002 "$1/file"`, dir.there)
	may(t, false, stranger, start, "cat file")
	may(t, false, stranger, start, "getfacl -n file | grep user:1002")
}

// The old group must not open a new file while its maker has yet to close it.
func newGroupHoldsAtOnce(t *testing.T, dir twins) {
	runtime.LockOSThread() // only the opening thread's changes wait for the close
	defer runtime.UnlockOSThread()
	must(t, os.Chown(dir.here, 0, team))
	must(t, os.Chmod(dir.here, os.ModeSetgid|0o755))
	start := open(t, dir.there, os.O_RDONLY)
	f, err := os.OpenFile(dir.join("file").here, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	must(t, err)
	defer f.Close()
	may(t, true, member, start, "cat file")
	must(t, f.Chown(-1, 0))
	may(t, false, member, start, "cat file")
}

func writeClearsSetUserID(t *testing.T, dir twins) {
	start, file := openToAll(t, dir), dir.join("file")
	save(t, file.there, "")
	must(t, unix.Chmod(file.there, 0o4777))
	may(t, true, stranger, start, "exec >>file; test -u file; echo; test ! -u file")
}

// The bits are set while the file is open, and root's descriptor may have been handed to the stranger.
func setIDIsClearedAtOnce(t *testing.T, dir twins) {
	start, file := openToAll(t, dir), dir.join("file")
	for name, change := range map[string]func(fd int) error{
		"write":     func(fd int) error { _, err := unix.Write(fd, []byte("x")); return err },
		"ftruncate": func(fd int) error { return unix.Ftruncate(fd, 10) },
		"fallocate": func(fd int) error { return unix.Fallocate(fd, 0, 0, 20) },
	} {
		for _, opener := range []uint32{0, stranger.Uid} {
			for _, path := range []string{file.here, file.there} {
				save(t, file.here, "")
				must(t, unix.Chmod(file.here, 0o777))
				var fd int
				as(t, opener, nil, "open", func() (err error) {
					fd, err = unix.Openat(int(start.Fd()), "file", unix.O_WRONLY|unix.O_CLOEXEC, 0)
					return err
				})
				must(t, unix.Chmod(path, 0o6777))
				as(t, stranger.Uid, nil, name, func() error { return change(fd) })
				var st unix.Stat_t
				must(t, unix.Fstat(fd, &st))
				must(t, unix.Close(fd))
				if st.Mode&0o7777 != 0o777 {
					t.Errorf("opened by %d, after a chmod of %s, %s leaves the mode %o", opener, path, name, st.Mode)
				}
			}
		}
	}
}
