// Package gridtest runs whole grids of real processes for tests, through the
// same `twinfs up` that people run.
//
// A test binary that uses it calls Main from its TestMain. Tests wait for
// conditions and never for a time, so a slow machine only makes them slow.
// See journal/046-tests-on-two-processors.md.
package gridtest

import (
	"bytes"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/lab"
)

// The sites of every grid.
const (
	North   = "northgate"
	South   = "southmere"
	Witness = "witness"
	Centre  = "centre" // only with --centres; it has mounts and no servers
)

// Patience is how long a test waits for anything before it fails.
const Patience = 60 * time.Second

var scratch string // lasts as long as the test binary

// Main runs the tests, and removes what they shared.
func Main(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "twinfs-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	flag.Parse()
	if parallel := flag.Lookup("test.parallel"); parallel.Value.String() == parallel.DefValue {
		// A grid mostly waits, so two processors can carry more than two. But each
		// has 16 processes, and all share one disk.
		parallel.Value.Set(strconv.Itoa(min(max(runtime.GOMAXPROCS(0), 4), 12)))
	}
	code := m.Run()
	os.RemoveAll(scratch)
	os.Exit(code)
}

// The programs are built when they are first needed, side by side.
var (
	twinfs     = sync.OnceValues(func() (string, error) { return build("twinfs") })
	twinfsTest = sync.OnceValues(func() (string, error) { return build("twinfs-test") })
)

// RaceDetector reports whether the test has the race detector, and so its grids too.
func RaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func build(name string) (string, error) {
	if scratch == "" {
		return "", fmt.Errorf("TestMain must call gridtest.Main")
	}
	path := filepath.Join(scratch, name)
	source := "github.com/twinfs/twinfs/cmd/" + name
	if programs := os.Getenv("TWINFS_TEST_PROGRAMS"); programs != "" {
		return path, os.Link(filepath.Join(programs, name), path) // twinfs-lanes has just built it
	}
	args := []string{"build", "-buildvcs=false", "-ldflags=-w", "-o", path}
	if RaceDetector() {
		args = append(args, "-race")
	}
	if output, err := exec.Command("go", append(args, source)...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", name, err, output)
	}
	return path, touchSources(source)
}

// touchSources makes the binary's sources inputs of the test. Without that,
// `go test` would repeat a cached result after a change to a server.
func touchSources(source string) error {
	const format = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	files, err := exec.Command("go", "list", "-buildvcs=false", "-deps", "-f", format, source).Output()
	for file := range bytes.Lines(files) {
		os.Stat(string(bytes.TrimSpace(file)))
	}
	return err
}

// Binary returns the path of twinfs, built once, with the race detector if the
// test has it.
func Binary(t testing.TB) string {
	t.Helper()
	return built(t, twinfs)
}

// Tools is Binary, for twinfs-test.
func Tools(t testing.TB) string {
	t.Helper()
	return built(t, twinfsTest)
}

func built(t testing.TB, program func() (string, error)) string {
	t.Helper()
	path, err := program()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var checkFUSE = sync.OnceValue(func() error { return lab.CheckFUSE(scratch) })

// NeedFUSE skips the test unless this user can mount.
func NeedFUSE(t testing.TB) {
	t.Helper()
	if err := checkFUSE(); err != nil {
		Skip(t, "it needs FUSE: %v", err)
	}
}

// Need skips the test unless the programs are installed.
func Need(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			Skip(t, "it needs %s, which is not installed", program)
		}
	}
}

// Long skips the test unless TWINFS_TEST_LONG=1.
func Long(t testing.TB) {
	t.Helper()
	if os.Getenv("TWINFS_TEST_LONG") != "1" {
		t.Skip("it is long; TWINFS_TEST_LONG=1 runs it")
	}
}

// Seed returns a seed for a test's faults or work, which is never 0. It depends only on the test's
// name, and on TWINFS_TEST_SEED, by which a search draws new ones.
func Seed(t testing.TB) uint64 {
	return 1 + uint64(crc32.ChecksumIEEE([]byte(os.Getenv("TWINFS_TEST_SEED")+" "+t.Name())))
}

// Skip skips the test for want of something, or fails it if TWINFS_TEST_NO_SKIP=1.
func Skip(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("TWINFS_TEST_NO_SKIP") == "1" {
		t.Fatalf("this test may not be skipped, but "+format, args...)
	}
	t.Skipf(format, args...)
}

// Eventually calls check until it returns nil, and fails the test with its last
// error if that takes longer than Patience.
func Eventually(t testing.TB, what string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s: %v", Patience, what, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// LocalDisk returns a folder that any user can reach, on the file system that a mount is compared with.
// TMPDIR will not do. It may be a tmpfs, which differs from ext4: removing an ACL can clear its setgid bit.
func LocalDisk(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("/var/tmp", "twinfs-local-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	if err := os.Chmod(dir, 0o755); err != nil {
		t.Fatal(err)
	}
	return dir
}
