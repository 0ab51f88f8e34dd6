// Package job tests `twinfs-test job`, which the README gives as the way to run the main job.
package job

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/testing/job"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const treeFiles = 36

// makeTree returns a folder that only its owner can read, and the size of its files.
func makeTree(t *testing.T) (root string, bytes int64) {
	root = t.TempDir()
	for n := range treeFiles {
		contents := make([]byte, []int{5000, 0, 70_000, 1, 300, 1<<20 + 1}[n%6])
		rand.Read(contents)
		path := filepath.Join(root, treePath(n))
		succeed(t, os.MkdirAll(filepath.Dir(path), 0o700))
		succeed(t, os.WriteFile(path, contents, 0o600))
		bytes += int64(len(contents))
	}
	succeed(t, os.Symlink("nowhere", filepath.Join(root, "link")))
	return root, bytes
}

func treePath(n int) string { return fmt.Sprintf("d%d/odd \xff%d/f%d", n%3, n%2, n) }

// openFolder returns a folder that other users can enter.
func openFolder(t *testing.T) string {
	folder := t.TempDir()
	succeed(t, os.Chmod(filepath.Dir(folder), 0o755))
	succeed(t, os.Chmod(folder, 0o755))
	return folder
}

// run runs `twinfs-test job`, and returns what it printed and what it said on the side.
func run(t *testing.T, args ...string) (output []byte, said string, err error) {
	runtime.LockOSThread() // Pdeathsig follows the thread
	defer runtime.UnlockOSThread()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), gridtest.Tools(t), append([]string{"job"}, args...)...)
	cmd.Stderr, cmd.SysProcAttr = &stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err = cmd.Output()
	return output, stderr.String(), err
}

// runWhole runs a job on a grid of the command's own, which must leave nothing behind.
func runWhole(t *testing.T, args ...string) (rows []job.Row, said string) {
	gridtest.NeedFUSE(t)
	gridtest.New(t) // for its place among the machine's grids
	dir := openFolder(t)
	output, said, err := run(t, append(args, "--json", "--dir", dir, "--twinfs", gridtest.Binary(t))...)
	if err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	succeed(t, json.Unmarshal(output, &rows))
	if left, _ := os.ReadDir(dir); len(left) > 0 || !strings.Contains(said, "every file was read back, and every byte was right") {
		t.Errorf("it left %v, and said:\n%s", left, said)
	}
	return rows, said
}

func TestATreeAndLargeFilesOutliveEachSite(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	tree, treeBytes := makeTree(t)
	rows, said := runWhole(t, tree, "--mounts=2", "--large=2MiB")
	if !strings.Contains(said, "with the credential harwell") || strings.Contains(said, "as uid 0 ") {
		t.Errorf("it did not run as an ordinary user of a centre:\n%s", said)
	}
	var got []string
	for _, row := range rows {
		killed := slices.ContainsFunc(row.Faults, func(f job.Fault) bool { return strings.Contains(f.What, "were killed") })
		got = append(got, fmt.Sprint(row.Phase, " ", row.Ranks, row.Files, row.Bytes, row.Failed, killed))
		if row.Limit <= 0 || row.P50 <= 0 || len(row.Machines) != 1 || len(row.Waits) < 2 {
			t.Errorf("part of a row was not measured: %+v", row)
		}
	}
	want := []string{
		fmt.Sprint("tree ", 2, treeFiles, treeBytes, 0, true), fmt.Sprint("tree-read ", 2, treeFiles, treeBytes, 0, false),
		fmt.Sprint("large ", 2, 8, 16<<20, 0, true), fmt.Sprint("large-read ", 2, 8, 16<<20, 0, false),
	}
	if !slices.Equal(got, want) {
		t.Errorf("the phases, with their mounts, files, bytes, failures and kills, are\n%q, and should be\n%q", got, want)
	}
}

// The bounds are from below, so a slow machine cannot break them.
func TestRealPacketsAreDelayedAndStartSlowlyAfterAPause(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "ip")
	if tun, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0); err != nil || tun.Close() != nil || os.Geteuid() != 0 {
		gridtest.Skip(t, "it needs root and /dev/net/tun: %v", err)
	}
	const tripMs = 40
	rows, _ := runWhole(t, "--tcp=default", "--mounts=1", fmt.Sprint("--rtt=", tripMs, "ms"), "--phase=rested --size=256KiB --workers=1 --files=3 --pause=2s")
	// From ten packets, a window takes four trips to carry so much. A link that relays streams would need three in all.
	if saves := rows[0]; saves.Files != 3 || saves.P50 < 5*tripMs || saves.Last < 6 {
		t.Errorf("%d saves took %.0f ms each, and %.1f s in all", saves.Files, saves.P50, saves.Last)
	}
}

func TestAWrongOrMissingFileIsCaught(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t)
	tree, _ := makeTree(t)
	results := t.TempDir()
	member := func(site string, args ...string) (string, error) {
		_, said, err := run(t, append(args, "--folder", g.Mount(site), "--out", results)...)
		return said, err
	}
	for _, args := range [][]string{{"save", "tree", "--tree", tree}, {"save", "made", "--files=2", "--size=2MiB"}, {"read", "whole", "tree"}} {
		if said, err := member(gridtest.North, args...); err != nil {
			t.Fatal(err, said)
		}
	}
	if table, said, err := run(t, "table", results); err != nil || !bytes.Contains(table, []byte("half / 90% / last")) || !strings.Contains(said, "not all of made was read") {
		t.Fatalf("before any damage: %v\n%s%s", err, table, said)
	}

	saved := func(n int) string { return filepath.Join(g.Mount(gridtest.North), "tree/files/shared", treePath(n)) }
	made, _ := filepath.Glob(g.Mount(gridtest.North) + "/made/files/*/*/*")
	succeed(t, os.Remove(saved(0)))
	succeed(t, os.Remove(saved(1))) // which was empty
	succeed(t, os.Truncate(saved(2), 69_999))
	succeed(t, os.Truncate(saved(4), 301))
	flipLastBit(t, saved(5))
	flipLastBit(t, made[0])
	for phase, want := range map[string]string{"tree": "5 files lost, wrong or unreadable", "made": "1 file lost, wrong or unreadable"} {
		if said, err := member(gridtest.South, "read", phase+"-read", phase); err == nil || !strings.Contains(said, want) {
			t.Errorf("reading %s gave %v, and should have found %s:\n%s", phase, err, want, said)
		}
		if _, said, err := run(t, "table", results); err == nil || !strings.Contains(said, want) {
			t.Errorf("the table gave %v, and should have found %s:\n%s", err, want, said)
		}
	}
}

func flipLastBit(t *testing.T, path string) {
	contents, err := os.ReadFile(path)
	succeed(t, err)
	contents[len(contents)-1] ^= 1
	succeed(t, os.WriteFile(path, contents, 0o644))
}

func TestBadInputStartsNothing(t *testing.T) {
	t.Parallel()
	tree, _ := makeTree(t)
	dir := t.TempDir()
	for want, args := range map[string][]string{
		"no such file":                   {tree + "/absent"},
		"is not a folder with files":     {t.TempDir()},
		"fewer files than there are":     {tree, "--mounts=100"},
		"give 1 to 128 mounts":           {tree, "--mounts=0"},
		"give default or tuned":          {tree, "--tcp=fast"},
		"cannot name a phase":            {"--phase=../up"},
		"a phase needs a name":           {"--phase= "},
		"leave out --kill":               {tree, "--tcp=tuned", "--kill"},
		"is not empty; give --out a new": {tree, "--out", tree},
	} {
		if _, said, err := run(t, append(args, "--dir", dir)...); err == nil || !strings.Contains(said, want) {
			t.Errorf("%q gave %v, and said %q; want %q", args, err, said, want)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}
