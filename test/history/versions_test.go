package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestEarlierVersions(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms", "--set=grace=2s")
	c, p := g.Client(gridtest.South), g.Mount(gridtest.North)+"/p"
	succeed(t, os.Mkdir(p, 0o755))
	g.Run("versions", "on", "/p", "--keep", "1h")
	t.Run("through the mount", func(t *testing.T) { versionsThroughTheMount(t, p, g.Mount(gridtest.South)+"/p") })
	t.Run("through the Go client", func(t *testing.T) { versionsThroughTheClient(t, c) })
	t.Run("with no credential", func(t *testing.T) {
		script := `unset TWINFS_CONFIG; mkdir own; echo old > own/f; then=$(date +%FT%T.%N%z); echo new > own/f; mv own/f own/g
			$0 versions list own/g | grep -c own/g@; $0 versions rollback own --to $then -q | tail -1; cat own/f`
		if got := gridtest.Shell(t, p, strings.ReplaceAll(script, "$0", gridtest.Binary(t))); got != "1 in all: move back 1, revert 1 old" {
			t.Errorf("got %q", got)
		}
	})
	t.Run("a version is named as the mount shows it", func(t *testing.T) {
		g.Run("versions", "restore", gridtest.Shell(t, p, "echo old > typed; echo new > typed; echo $PWD/.twinfs-versions/typed@*"))
		if got, list := gridtest.Shell(t, p, "cat typed"), g.Run("versions", "list", "/p/typed"); got != "old" || !strings.Contains(list, " root ") {
			t.Errorf("it has %q, and the list is %s", got, list)
		}
	})
	t.Run("bad input", func(t *testing.T) {
		now := time.Now().Format(time.RFC3339Nano)
		for complaint, args := range map[string][]string{
			"give a time":      {"rollback", "/p", "--to", "yesterday"},
			"go back only to":  {"rollback", "/p", "--to", "30m"},
			"yet to come":      {"rollback", "/p", "--to", "2199-01-01"},
			"not kept here":    {"rollback", "/", "--to", now},
			"nothing had this": {"rollback", "/p/never", "--to", now},
			"not a version":    {"restore", "/p/notes"},
			"no such earlier":  {"restore", "/p/notes@2020-01-01T00.00.00.000Z"},
			"no such file":     {"list", "/p/never"},
			"not a project":    {"off", "/"},
		} {
			if out, err := g.Try(append([]string{"versions"}, args...)...); err == nil || !strings.Contains(out+err.Error(), complaint) {
				t.Errorf("%v: %s: %v", args, out, err)
			}
		}
	})
	t.Run("rollback", func(t *testing.T) {
		for i := range 2 {
			rollBackAtRandom(t, c, p, fmt.Sprint("tree", i), gridtest.Seed(t)+uint64(i))
		}
	})
	g.WaitHealthy()
	g.Run("fsck")
}

func versionsThroughTheMount(t *testing.T, here, there string) {
	gridtest.Shell(t, here, `echo one > notes; echo two > notes; echo three > tmp; mv tmp notes; echo four > notes
		mkdir -p run/deep; seq 100000 > run/deep/big; ln -s deep/big run/link; rm -r run`)
	for _, step := range [][2]string{
		{`ls -A`, "notes"},
		{`ls .twinfs-versions | cut -d@ -f1`, "notes notes notes run"},
		{`cat .twinfs-versions/notes@*`, "one two three"},
		{`tail -1 .twinfs-versions/run@*/link`, "100000"},
		{`cp -a .twinfs-versions/run@* back; seq 100000 | cmp - back/deep/big; readlink back/link`, "deep/big"},
	} {
		if got := gridtest.Shell(t, there, step[0]); got != step[1] {
			t.Errorf("%s: got %q, want %q", step[0], got, step[1])
		}
	}
	old, err := filepath.Glob(there + "/.twinfs-versions/notes@*")
	succeed(t, err)
	gridtest.Shell(t, there, "cp "+old[0]+" notes")
	if got := gridtest.Shell(t, here, "cat notes .twinfs-versions/notes@*"); got != "one one two three four" {
		t.Errorf("after a cp, the file and its versions are %q", got)
	}
	wantErrno(t, "writing", os.WriteFile(old[0], nil, 0o644), syscall.EROFS)
	wantErrno(t, "removing", syscall.Unlink(old[0]), syscall.EROFS)
	wantErrno(t, "making", os.WriteFile(there+"/.twinfs-versions/new", nil, 0o644), syscall.EROFS)
	for _, absent := range []string{"/../.twinfs-versions", "/.twinfs-versions/notes", "/.twinfs-versions/@2020-01-01", "/.twinfs-versions/@2199-01-01"} {
		_, err = os.Stat(there + absent)
		wantErrno(t, absent, err, syscall.ENOENT)
	}
}

func versionsThroughTheClient(t *testing.T, c *client.Client) {
	ctx, large := t.Context(), bytes.Repeat([]byte("large "), 100<<10)
	succeed(t, c.WriteFile(ctx, "/p/put", large, 0o644))
	f, err := c.OpenFile(ctx, "/p/put", os.O_WRONLY, 0)
	succeed(t, err)
	_, err = f.WriteAt([]byte("LARGE"), 0)
	succeed(t, errors.Join(err, f.Close(), c.WriteFile(ctx, "/p/put", []byte("small"), 0o644)))
	versions, err := c.EarlierVersions(ctx, "/p/put")
	if succeed(t, err); len(versions) != 2 {
		t.Fatalf("the versions are %+v", versions)
	}
	oldest := "/p/" + versions[1].Label
	f, err = c.OpenEarlier(ctx, oldest)
	succeed(t, err)
	read, err := io.ReadAll(f)
	succeed(t, errors.Join(err, f.Close(), c.RestoreEarlier(ctx, oldest)))
	restored, err := c.ReadFile(ctx, "/p/put")
	if succeed(t, err); !bytes.Equal(read, large) || !bytes.Equal(restored, large) {
		t.Errorf("read %.20q, and restored %.20q", read, restored)
	}
	if n, err := c.DiscardVersions(ctx, "/p/put"); n != 2 || err != nil {
		t.Errorf("discarded the versions of %d files: %v", n, err)
	}
	if versions, err = c.EarlierVersions(ctx, "/p/put"); len(versions) > 0 || err != nil {
		t.Errorf("the versions are still %+v: %v", versions, err)
	}
}

// pathsBelow describes every path below a directory.
func pathsBelow(t *testing.T, top string) map[string]string {
	t.Helper()
	tree := map[string]string{}
	succeed(t, filepath.WalkDir(top, func(p string, d fs.DirEntry, err error) error {
		var data []byte
		var target string
		switch {
		case err != nil:
		case d.Type().IsRegular():
			data, err = os.ReadFile(p)
		case !d.IsDir():
			target, err = os.Readlink(p)
		}
		tree[strings.TrimPrefix(p, top)] = fmt.Sprint(d.Type(), string(data), target)
		return err
	}))
	return tree
}

// churn makes changes at random among a few names. Many fail, which is no matter.
func churn(t *testing.T, random *rand.Rand, top string, changes int) {
	for range changes {
		paths := slices.Sorted(maps.Keys(pathsBelow(t, top)))
		old, fresh := top+paths[random.IntN(len(paths))], top+paths[random.IntN(len(paths))]
		if info, err := os.Lstat(fresh); err == nil && info.IsDir() {
			fresh += "/" + string(rune('a'+random.IntN(4)))
		}
		data := fmt.Append(nil, random.Uint32())
		switch random.IntN(10) {
		case 0, 1:
			os.WriteFile(fresh, data[:random.IntN(len(data))], 0o644)
		case 2:
			if f, err := os.OpenFile(old, os.O_WRONLY|os.O_APPEND, 0); err == nil {
				f.Write(data)
				f.Close()
			}
		case 3, 4:
			os.Mkdir(fresh, 0o755)
		case 5, 6:
			syscall.Rename(old, fresh)
		case 7:
			os.Link(old, fresh)
		case 8:
			os.Symlink("nowhere/"+string(data), fresh)
		case 9:
			if old != top {
				os.RemoveAll(old)
			}
		}
	}
}

func rollBackAtRandom(t *testing.T, c *client.Client, project, name string, seed uint64) {
	top := project + "/" + name
	random := rand.New(rand.NewPCG(seed, 0))
	want := func(what string, tree map[string]string, at string) {
		t.Helper()
		if got := pathsBelow(t, at); !maps.Equal(got, tree) {
			t.Fatalf("seed %d: %s:\n got %q\nwant %q", seed, what, got, tree)
		}
	}
	// rollBack is interrupted after so many steps, unless that is negative.
	rollBack := func(to time.Time, dryRun bool, interruptAfter int) (steps int) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		left, err := c.Rollback(ctx, "/p/"+name, to, client.RollbackOptions{DryRun: dryRun, Report: func(s client.RollbackStep) {
			if steps++; steps == interruptAfter {
				interrupt()
			}
			if s.Why != nil && ctx.Err() == nil {
				t.Errorf("seed %d: %+v", seed, s)
			}
		}})
		if ctx.Err() == nil && (left > 0 || err != nil) {
			t.Fatalf("seed %d: %d left: %v", seed, left, err)
		}
		return steps
	}
	succeed(t, os.Mkdir(top, 0o755))
	churn(t, random, top, 50)
	// An empty generation is not kept unless it has lasted for a second.
	time.Sleep(time.Second)
	first, then := pathsBelow(t, top), time.Now()
	churn(t, random, top, 50)
	time.Sleep(time.Second)
	second, later := pathsBelow(t, top), time.Now()
	want("the view of then", first, top+"/.twinfs-versions/@"+then.Format(time.RFC3339Nano))

	steps := rollBack(then, true, -1)
	want("after a dry run", second, top)
	rollBack(then, false, 1+random.IntN(steps+1))
	// What was in flight may yet happen, so this waits for a change that follows it.
	succeed(t, c.Chmod(t.Context(), "/p/"+name, 0o755))
	rollBack(then, false, -1)
	want("after a rollback", first, top)
	if steps := rollBack(then, false, -1); steps > 0 {
		t.Errorf("seed %d: running it again took %d steps", seed, steps)
	}
	rollBack(later, false, -1)
	want("after undoing it", second, top)
}

// With one site left, a version has a single copy, and repair makes no other until something asks for it.
func TestATreeIsRolledBackWhileASiteIsDown(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	ctx, c, large := t.Context(), g.Client(gridtest.South), bytes.Repeat([]byte("large "), 100<<10)
	g.Run("mkdir", "/p")
	g.Run("versions", "on", "/p", "--keep", "1h")
	succeed(t, c.WriteFile(ctx, "/p/f", large, 0o644))
	then := time.Now()
	f, err := c.OpenFile(ctx, "/p/f", os.O_WRONLY|os.O_TRUNC, 0)
	succeed(t, err)
	succeed(t, errors.Join(f.Truncate(0), f.Close()))
	g.Kill(gridtest.North)
	gridtest.Eventually(t, "a single-site save", func() error { return c.WriteFile(ctx, "/other", nil, 0o644) })

	if out := g.Run("versions", "rollback", "/p", "--to", then.Format(time.RFC3339Nano)); !strings.Contains(out, "revert 1") {
		t.Fatal(out)
	}
	if got, err := c.ReadFile(ctx, "/p/f"); !bytes.Equal(got, large) {
		t.Errorf("read %.20q: %v", got, err)
	}
	g.Start(gridtest.North)
	g.WaitHealthy()
	g.Run("fsck")
}

func TestX1080ARestoreThatFailsLeavesTheNameAsItWas(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	p := g.Mount(gridtest.North) + "/p"
	succeed(t, os.Mkdir(p, 0o755))
	g.Run("versions", "on", "/p", "--keep", "1h")
	c := g.Client(gridtest.North)
	for name, then := range map[string]string{"replaced": "echo current > new; mv new replaced", "removed": "rm removed"} {
		f, err := os.Create(p + "/" + name)
		succeed(t, err)
		for i := range int64(17_000) { // too many pieces to be put back at once
			_, err := f.WriteAt([]byte("x"), i*2)
			succeed(t, err)
		}
		succeed(t, f.Close())
		wanted := gridtest.Shell(t, p, fmt.Sprintf("echo middle > %[1]s; cd .twinfs-versions; ls -S %[1]s@* | head -1", name))
		show := fmt.Sprintf("ls -A; cat %s || true", name)
		before := gridtest.Shell(t, p, then+"; "+show)
		if err := c.RestoreEarlier(t.Context(), "p/"+wanted); err == nil || !strings.Contains(err.Error(), "too many pieces") {
			t.Fatalf("restoring %s: %v", wanted, err)
		}
		if after := gridtest.Shell(t, p, show); after != before {
			t.Errorf("%s: there was %q, and now %q", name, before, after)
		}
		if size := gridtest.Shell(t, p, "wc -c < .twinfs-versions/"+wanted); size != "33999" {
			t.Errorf("%s now has %s bytes", wanted, size)
		}
	}
}

func TestX1124ARestoreThatIsRefusedLeavesTheTrashAsItWas(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	p := g.Mount(gridtest.North) + "/p"
	succeed(t, os.Mkdir(p, 0o755))
	g.Run("versions", "on", "/p", "--keep", "1h")
	f, err := os.Create(p + "/f")
	succeed(t, err)
	for i := range int64(17_000) { // too many pieces to be put back at once
		_, err := f.WriteAt([]byte("x"), i*2)
		succeed(t, err)
	}
	succeed(t, f.Close())
	wanted := gridtest.Shell(t, p, "echo last > f; rm f; cd .twinfs-versions; ls -S f@* | head -1")
	if err := g.Client(gridtest.North).RestoreEarlier(t.Context(), "p/"+wanted); err == nil || !strings.Contains(err.Error(), "too many pieces") {
		t.Fatalf("restoring %s: %v", wanted, err)
	}
	g.Run("trash", "restore", "/p/f")
	if got := gridtest.Shell(t, p, "cat f"); got != "last" {
		t.Errorf("the file has %.20q", got)
	}
}

func TestX1125ARestoreThatCannotTakeTheNameLeavesTheTrashAsItWas(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	gridtest.Shell(t, g.Mount(gridtest.North), "mkdir -m 1777 p")
	g.Run("versions", "on", "/p", "--keep", "1h")
	g.Run("user", "add", "ada")
	g.Run("credential", "issue", "user/ada")
	ctx, ada := t.Context(), g.ClientOf("ada", gridtest.North)
	succeed(t, ada.WriteFile(ctx, "/p/f", []byte("hers"), 0o644))
	succeed(t, ada.Remove(ctx, "/p/f"))
	versions, err := ada.EarlierVersions(ctx, "/p/f")
	succeed(t, err)
	succeed(t, g.Client(gridtest.North).WriteFile(ctx, "/p/f", []byte("another's"), 0o644))
	if err := ada.RestoreEarlier(ctx, "/p/"+versions[0].Label); err == nil {
		t.Fatal("another's file was replaced in a sticky directory")
	}
	if trash := g.Run("trash", "list", "/p"); strings.Contains(trash, "aside") {
		t.Errorf("the trash has:\n%s", trash)
	}
}

func TestX1125ADeletedFilesVersionIsRestoredWhileASiteIsDown(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c, edit, read := gridtest.StartHistoryGrid(t)
	g.Run("mkdir", "/p")
	g.Run("versions", "on", "/p")
	first := strings.Repeat("first ", 100<<10)
	edit("/p/f", first)
	edit("/p/f", "second")
	g.Run("rm", "/p/f")
	versions, err := c.EarlierVersions(t.Context(), "/p/f")
	succeed(t, err)
	g.Kill(gridtest.South) // which leaves the version short of a copy
	edit("/p/f", "another")
	succeed(t, c.RestoreEarlier(t.Context(), "/p/"+versions[len(versions)-1].Label))
	if got := read("/p/f"); got != first {
		t.Errorf("the file has %.20q", got)
	}
}

func TestX1440WhatARestoreReplacesBecomesAnEarlierVersion(t *testing.T) {
	t.Parallel()
	g, c, edit, read := gridtest.StartHistoryGrid(t)
	g.Run("mkdir", "/p")
	g.Run("versions", "on", "/p")
	for _, text := range []string{"one", "two"} {
		edit("/p/f", text)
		time.Sleep(2 * time.Millisecond) // a label tells milliseconds apart
	}
	g.Run("rm", "/p/f")
	versions, err := c.EarlierVersions(t.Context(), "/p/f")
	succeed(t, err)
	edit("/p/f", "new work")
	time.Sleep(2 * time.Millisecond)
	succeed(t, c.RestoreEarlier(t.Context(), "/p/"+versions[len(versions)-1].Label))
	versions, err = c.EarlierVersions(t.Context(), "/p/f")
	succeed(t, err)
	succeed(t, c.RestoreEarlier(t.Context(), "/p/"+versions[0].Label))
	if got := read("/p/f"); got != "new work" {
		t.Errorf("the latest of the earlier versions had %q", got)
	}
}
