// Package posix tests what programs see through real mounts of a real grid. It
// holds the promises of docs/posix.md.
package posix

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

// twins is one directory, as seen through a mount at each site.
type twins struct{ here, there string }

type twinTest struct {
	name string
	run  func(*testing.T, twins)
}

// TestMounts runs on one grid everything that breaks nothing.
func TestMounts(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms")
	direct := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	// Kernels before 6.6 always go through the page cache.
	cached := twins{mountAgain(t, g, "--old-kernel").dir, g.Mount(gridtest.North)}

	t.Run("commits", func(t *testing.T) { toolsCommitOnlyWhatTheyMust(t, g, direct) })
	t.Run("posixtest", func(t *testing.T) { runPosixtest(t, direct) })
	t.Run("caches", func(t *testing.T) { runEach(t, direct, cacheTests) })
	t.Run("caches as on an old kernel", func(t *testing.T) {
		gridtest.Long(t)
		runEach(t, cached, cacheTests)
	})
	t.Run("sharing", func(t *testing.T) { runEach(t, direct, sharingTests) })
	t.Run("sharing as on an old kernel", func(t *testing.T) {
		gridtest.Long(t)
		runEach(t, cached, sharingTests)
	})
	t.Run("a listing is exact under change", func(t *testing.T) { listingIsExactUnderChange(t, direct.fresh(t)) })
	t.Run("creating", func(t *testing.T) { runEach(t, direct, creatingTests) })
	t.Run("attributes", func(t *testing.T) { runEach(t, direct, attributeTests) })
	t.Run("closing", func(t *testing.T) { runEach(t, direct, closingTests) })
	t.Run("locks", func(t *testing.T) { runEach(t, direct, lockTests) })
	t.Run("withheld", func(t *testing.T) { runEach(t, direct, withheldTests) })
	t.Run("permissions", func(t *testing.T) { runPermissionTests(t, direct) })
	t.Run("guards", func(t *testing.T) { runGuardTests(t, g) })
	t.Run("contents are kept", func(t *testing.T) { contentsAreKept(t, g) })
	t.Run("like a local disk", func(t *testing.T) { compareWithLocalDisk(t, direct) })
	t.Run("programs", func(t *testing.T) {
		gridtest.Long(t)
		runEach(t, direct, programTests)
	})
}

func runEach(t *testing.T, mounts twins, tests []twinTest) {
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) { test.run(t, mounts.fresh(t)) })
	}
}

func runPosixtest(t *testing.T, mounts twins) {
	for name, run := range posixtest.All {
		// The one demands that a process conflict with its own fcntl lock, which
		// POSIX forbids. The other needs O_TMPFILE; see docs/posix.md. FdLeak runs by itself.
		if name == "FcntlFlockLocksFile" || name == "Tmpfile" || name == "FdLeak" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			if name == "OpenSymlinkRace" {
				gridtest.Long(t)
			}
			run(t, mounts.fresh(t).here)
		})
	}
}

// It counts the descriptors of this whole process, so no other test may run beside it.
func TestReadingLeaksNoDescriptor(t *testing.T) {
	posixtest.FdLeak(t, gridtest.Start(t, "--rtt=1ms").Mount(gridtest.South))
}

// failer is what these helpers need of a test, or of one run of a property.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// fresh returns a new directory in this one.
func (w twins) fresh(t failer) twins {
	t.Helper()
	dir, err := os.MkdirTemp(w.here, "")
	must(t, err)
	return w.join(filepath.Base(dir))
}

func (w twins) join(name string) twins {
	return twins{filepath.Join(w.here, name), filepath.Join(w.there, name)}
}

func (w twins) both() []string { return []string{w.here, w.there} }

// extraMount is a mount that a test starts itself.
type extraMount struct {
	dir     string
	process *exec.Cmd
}

func mountAgain(t *testing.T, g *gridtest.Grid, flags ...string) extraMount {
	return mountOn(t, g, t.TempDir(), flags...)
}

func mountOn(t *testing.T, g *gridtest.Grid, dir string, flags ...string) extraMount {
	t.Helper()
	return mountBy(t, g.Command(append([]string{"mount", dir, "--site", gridtest.South}, flags...)...), dir)
}

func mountBy(t *testing.T, cmd *exec.Cmd, dir string) extraMount {
	t.Helper()
	var log bytes.Buffer
	cmd.Stderr = &log
	must(t, cmd.Start())
	t.Cleanup(func() {
		if cmd.ProcessState != nil {
			return
		}
		if err := errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()); err != nil {
			t.Errorf("the mount on %s ended badly: %v\n%s", dir, err, &log)
		}
	})
	gridtest.Eventually(t, "a mount on "+dir, func() error {
		_, err := unix.Getxattr(dir, "user.twinfs.stale", nil)
		return err
	})
	return extraMount{dir, cmd}
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func wantError(t failer, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func save(t failer, path, contents string) {
	t.Helper()
	must(t, os.WriteFile(path, []byte(contents), 0o644))
}

func wantContents(t failer, path, want string) {
	t.Helper()
	got, err := os.ReadFile(path)
	must(t, err)
	if string(got) != want {
		t.Fatalf("%s has %d bytes, %.60q; want %d, %.60q", path, len(got), got, len(want), want)
	}
}

func open(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	f, err := os.OpenFile(path, flags, 0o644)
	must(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

func write(t failer, f *os.File, text string) {
	t.Helper()
	_, err := f.WriteString(text)
	must(t, err)
}

func xattr(t failer, path, name string) string {
	t.Helper()
	value := make([]byte, 256)
	n, err := unix.Getxattr(path, name, value)
	must(t, err)
	return string(value[:n])
}

func fileXattr(t failer, f *os.File, name string) string {
	t.Helper()
	value := make([]byte, 256)
	n, err := unix.Fgetxattr(int(f.Fd()), name, value)
	must(t, err)
	return string(value[:n])
}

// script prepares a shell script, in which $1 and on are args.
func script(text string, args ...string) *exec.Cmd {
	return exec.Command("sh", append([]string{"-ec", text, "sh"}, args...)...)
}

// shell runs a script and returns its output.
func shell(t failer, text string, args ...string) string {
	t.Helper()
	out, err := script(text, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", text, err, out)
	}
	return strings.TrimSpace(string(out))
}
