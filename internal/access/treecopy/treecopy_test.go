package treecopy

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// These tests copy between local trees. Those in test/ have a grid on one side.

func must(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

// plant makes files whose contents are their names, in a new working directory.
func plant(t *testing.T, names ...string) {
	t.Chdir(t.TempDir())
	for i, name := range names {
		when := time.Unix(1e9, int64(i))
		must(t, os.MkdirAll(filepath.Dir(name), 0o750), os.WriteFile(name, []byte(name), 0o640), os.Chtimes(name, when, when))
	}
}

// picture describes all that a copy should keep.
func picture(t *testing.T, root string) map[string]string {
	tree, all := os.DirFS(root), map[string]string{}
	must(t, fs.WalkDir(tree, ".", func(name string, e fs.DirEntry, err error) error {
		must(t, err)
		if e.Type() == fs.ModeSymlink {
			all[name], err = fs.ReadLink(tree, name)
			return err
		}
		info, err := e.Info()
		must(t, err)
		var contents []byte
		if e.Type().IsRegular() {
			contents, _ = fs.ReadFile(tree, name)
		}
		all[name] = fmt.Sprintf("%v %d %s", info.Mode(), info.ModTime().UnixNano(), contents)
		return nil
	}))
	return all
}

func wantSame(t *testing.T, a, b string) {
	t.Helper()
	if x, y := picture(t, a), picture(t, b); !maps.Equal(x, y) {
		t.Errorf("%s is %v\n%s is %v", a, x, b, y)
	}
}

// syncChanges runs a sync from src to dst, and returns what it reports.
func syncChanges(t *testing.T, o Options) string {
	var changes []string
	o.Recursive, o.Changed = true, func(c Change) { changes = append(changes, c.Action+" "+c.Path) }
	must(t, New(nil, o).Sync(t.Context(), "src", "dst"))
	slices.Sort(changes)
	return strings.Join(changes, ", ")
}

func TestACopyStoppedAtAnyChangeIsFinishedByRunningItAgain(t *testing.T) {
	for stopAfter := 1; stopAfter <= 8; stopAfter++ { // it makes eight
		plant(t, "src/a", "src/b/c", "src/b/d/e", "src/f")
		must(t, os.Symlink("nowhere", "src/link"))
		ctx, stop := context.WithCancel(t.Context())
		left := stopAfter
		first := New(nil, Options{Recursive: true, Changed: func(Change) {
			if left--; left == 0 {
				stop()
			}
		}})
		first.Copy(ctx, []string{"src"}, "dst")
		stop()

		second := New(nil, Options{Recursive: true})
		must(t, second.Copy(t.Context(), []string{"src"}, "dst"))
		wantSame(t, "src", "dst")
		if copied := first.Totals().Copied + second.Totals().Copied; copied != 5 {
			t.Errorf("the two runs copied %d files, want 5", copied)
		}
	}
}

func TestCopyGoesIntoADirectoryThatIsNotItsOwnWork(t *testing.T) {
	plant(t, "src/a", "dst/other")
	when := time.Unix(1e9, 0)
	must(t, os.Chtimes("src", when, when), os.Chtimes("dst", when, when))
	for range 2 {
		must(t, New(nil, Options{Archive: true, Recursive: true}).Copy(t.Context(), []string{"src"}, "dst"))
		wantSame(t, "src", "dst/src")
	}
}

func TestSyncDoesOnlyWhatDiffers(t *testing.T) {
	plant(t, "src/grown", "src/kept", "src/private", "src/rotten", "src/sub/a")
	syncChanges(t, Options{})
	rotten, err := os.Stat("dst/rotten")
	must(t, err, os.WriteFile("src/grown", []byte("longer than it was"), 0), os.Chmod("src/private", 0o600),
		os.WriteFile("dst/rotten", []byte("SRC/ROTTEN"), 0), os.Chtimes("dst/rotten", time.Time{}, rotten.ModTime()),
		os.MkdirAll("dst/extra/deep", 0o755), os.WriteFile("dst/zzz", nil, 0o644),
		os.Mkdir("src/new", 0o755), os.WriteFile("src/new/b", nil, 0o644))

	const plain, thorough = "attrs dst/private, copy dst/grown, copy dst/new/b, mkdir dst/new", "copy dst/rotten, delete dst/extra, delete dst/zzz"
	before := picture(t, "dst")
	if got := syncChanges(t, Options{DryRun: true}); got != plain {
		t.Errorf("a dry run lists %s", got)
	}
	if syncChanges(t, Options{DryRun: true, Delete: true, Checksum: true}); !maps.Equal(before, picture(t, "dst")) {
		t.Error("a dry run changed something")
	}
	if got := syncChanges(t, Options{}); got != plain {
		t.Errorf("a plain run did %s", got)
	}
	if got := syncChanges(t, Options{Delete: true, Checksum: true}); got != thorough {
		t.Errorf("a thorough run did %s", got)
	}
	wantSame(t, "src", "dst")
}

func TestALinkAtTheDestinationIsNotWrittenThrough(t *testing.T) {
	plant(t, "src/dir/a", "src/file", "outside/victim")
	before := picture(t, "outside")
	must(t, os.Mkdir("dst", 0o755), os.Symlink("../outside", "dst/dir"), os.Symlink("../outside/victim", "dst/file"))
	syncChanges(t, Options{})
	wantSame(t, "src", "dst")
	if !maps.Equal(before, picture(t, "outside")) {
		t.Error("something outside the destination changed")
	}
}

func TestOneBadFileDoesNotStopTheRest(t *testing.T) {
	plant(t, "src/a", "src/z", "dst/a/precious")
	must(t, syscall.Mkfifo("src/pipe", 0o644))
	err := New(nil, Options{Recursive: true}).Copy(t.Context(), []string{"src/."}, "dst")
	if err == nil || !strings.HasPrefix(err.Error(), "2 files failed") {
		t.Errorf("got %v", err)
	}
	if got := picture(t, "dst"); got["z"] == "" || got["a/precious"] == "" {
		t.Errorf("dst is %v", got)
	}
}

func TestACopyThatLeftOutItsFirstFileIsStillContinued(t *testing.T) {
	plant(t, "src/b")
	must(t, syscall.Mkfifo("src/a", 0o644))
	for range 2 {
		if err := New(nil, Options{Recursive: true}).Copy(t.Context(), []string{"src"}, "dst"); err == nil {
			t.Error("a pipe was left out in silence")
		}
	}
	must(t, os.Remove("src/a"), os.WriteFile("dst/"+partialName("killed"), nil, 0o600))
	must(t, New(nil, Options{Recursive: true}).Copy(t.Context(), []string{"src"}, "dst"))
	wantSame(t, "src", "dst")
}

func TestX602AFileReplacesADirectoryUnlessThatHasExcludedFiles(t *testing.T) {
	o := Options{Recursive: true, Delete: true, Exclude: []string{"*.tmp"}}
	plant(t, "src/x", "dst/x/a", "dst/x/b/c")
	syncChanges(t, o)
	wantSame(t, "src", "dst")

	plant(t, "src/x", "dst/x/a", "dst/x/b/c.tmp")
	if err := New(nil, o).Sync(t.Context(), "src", "dst"); err == nil {
		t.Error("it succeeded, with an excluded file in the way")
	}
	_, err := os.Stat("dst/x/b/c.tmp")
	must(t, err)
}

func TestX700AFileDoesNotReplaceAnExcludedDirectory(t *testing.T) {
	plant(t, "src/build", "dst/build/result")
	o := Options{Recursive: true, Delete: true, Exclude: []string{"build/"}}
	if err := New(nil, o).Sync(t.Context(), "src", "dst"); err == nil {
		t.Error("it succeeded, with an excluded directory in the way")
	}
	_, err := os.Stat("dst/build/result")
	must(t, err)
}

func TestJ21ACopyThatStopsLeavesADirectoryReadOnly(t *testing.T) {
	plant(t, "src/a", "src/b", "dst/src/old")
	must(t, os.Chmod("dst/src", 0o555))
	defer func() { must(t, os.Chmod("dst/src", 0o755)) }()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	_ = New(nil, Options{Recursive: true, Changed: func(Change) { stop() }}).Copy(ctx, []string{"src"}, "dst") // it is stopped
	info, err := os.Stat("dst/src")
	if must(t, err); info.Mode().Perm() != 0o555 {
		t.Errorf("it now has the mode %v", info.Mode())
	}
}

func wantMode(t *testing.T, want fs.FileMode, names ...string) {
	t.Helper()
	for _, name := range names {
		info, err := os.Stat(name)
		if must(t, err); info.Mode()&^fs.ModeType != want {
			t.Errorf("%s has the mode %v, want %v", name, info.Mode(), want)
		}
	}
}

func TestJ21ACopyThatIsKilledAfterOneChangeOfModeIsMendedByTheNext(t *testing.T) {
	plant(t, "src/a", "dst/src/old")
	must(t, os.Chmod("dst/src", 0o555|widened))
	defer func() { must(t, os.Chmod("dst/src", 0o755)) }()
	must(t, New(nil, Options{Recursive: true}).Copy(t.Context(), []string{"src"}, "dst"))
	wantMode(t, 0o555, "dst/src")
}

func TestX3031ARepeatedCopyOpensNothingThatHasBeenClosed(t *testing.T) {
	plant(t, "src/sub/table", "dst/other")
	must(t, syscall.Mkfifo("src/progress", 0o600))
	copyAllButThePipe := func() {
		if err := New(nil, Options{Recursive: true}).Copy(t.Context(), []string{"src"}, "dst"); err == nil || !strings.Contains(err.Error(), "pipe") {
			t.Fatalf("the copy gave %v", err)
		}
	}
	copyAllButThePipe()
	wantMode(t, 0o750, "dst/src", "dst/src/sub")
	must(t, os.Chmod("dst/src", 0o700), os.Chmod("dst/src/sub", 0o700), os.Chmod("dst/src/sub/table", 0o600), os.WriteFile("src/sub/table", []byte("secret"), 0))
	copyAllButThePipe()
	wantMode(t, 0o700, "dst/src", "dst/src/sub")
	wantMode(t, 0o600, "dst/src/sub/table")
	if got, err := os.ReadFile("dst/src/sub/table"); string(got) != "secret" {
		t.Errorf("the copy has %q: %v", got, err)
	}
}

func TestX3533ARepeatedCopyReplacesItsOwnReadOnlyFile(t *testing.T) {
	plant(t, "src/object")
	must(t, syscall.Mkfifo("src/progress", 0o600), os.Chmod("src/object", 0o444))
	if os.Geteuid() == 0 { // who may write to anything
		const user = 1001
		must(t, os.Chown(".", user, user), os.Chown("src", user, user), os.Chown("src/object", user, user), syscall.Setresuid(user, user, 0))
		defer func() { must(t, syscall.Setresuid(0, 0, 0)) }()
	}
	_ = New(nil, Options{Recursive: true}).Copy(t.Context(), []string{"src"}, "dst") // it leaves the pipe out
	must(t, os.Remove("src/progress"), os.Chmod("dst/object", 0o400), os.Chtimes("src/object", time.Time{}, time.Now()))
	again := New(nil, Options{Recursive: true})
	if must(t, again.Copy(t.Context(), []string{"src"}, "dst")); again.Totals().Copied != 1 {
		t.Errorf("the second run did %+v", again.Totals())
	}
	wantMode(t, 0o400, "dst/object")
}
