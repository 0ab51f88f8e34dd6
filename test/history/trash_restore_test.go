package history

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// docs/quotas.md: "Of each name it takes the file that was deleted last".
func TestT12ARestoreTakesTheFileThatWasDeletedLast(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--both-kinds")
	c := g.Client(gridtest.North)
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	const names, saves = 20, 4
	for _, mount := range []string{"northgate", "northgate-behind"} { // the first is the control
		dir := g.Mount(mount) + "/p/" + mount
		succeed(t, os.Mkdir(dir, 0o755))
		for n := range names {
			for s := range saves {
				succeed(t, os.WriteFile(fmt.Sprint(dir, "/f", n, ".", s), fmt.Append(nil, "save ", s), 0o644))
			}
		}
		for n := range names {
			for s := range saves {
				succeed(t, os.Rename(fmt.Sprint(dir, "/f", n, ".", s), fmt.Sprint(dir, "/f", n)))
			}
			succeed(t, os.Remove(fmt.Sprint(dir, "/f", n)))
		}
		handle, err := os.Open(dir)
		succeed(t, err)
		succeed(t, handle.Sync())
		succeed(t, handle.Close())

		g.Run("trash", "restore", "/p/"+mount)
		var wrong []string
		for n := range names {
			got, err := c.ReadFile(t.Context(), fmt.Sprint("/p/", mount, "/f", n))
			if succeed(t, err); string(got) != fmt.Sprint("save ", saves-1) {
				wrong = append(wrong, fmt.Sprintf("f%d has %q", n, got))
			}
		}
		if len(wrong) > 0 {
			t.Errorf("on %s each name had \"save %d\" last, but after the restore %s", mount, saves-1, strings.Join(wrong, ", "))
		}
	}
}

// A job has made an empty directory again since the tree was removed.
func TestT13ARestoreBringsBackOrCountsEveryFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	c, ctx := g.Client(gridtest.North), t.Context()
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	const files = 50
	for _, top := range []string{"/p/control", "/p/run"} {
		succeed(t, c.MkdirAll(ctx, top+"/out", 0o755))
		for i := range files {
			succeed(t, c.WriteFile(ctx, fmt.Sprint(top, "/out/", i), []byte("result"), 0o644))
		}
		g.Run("rm", "-r", top+"/out")
		if top != "/p/control" {
			g.Run("mkdir", top+"/out")
		}

		done, err := c.Restore(ctx, top, client.RestoreOptions{})
		var inTrash int64
		for _, err := range c.Trash(ctx, top) {
			succeed(t, err)
			inTrash++
		}
		if err == nil && inTrash > done.Left {
			t.Errorf("%s: the restore succeeded, with %d restored and %d left; but %d are left in the trash", top, done.Files, done.Left, inTrash)
		}
	}
}

func TestT13ATreeGoesOnlyIntoADirectoryThatIsAsPrivate(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	gridtest.PutText(t, c, "/p/out/sub/f", "secret")
	succeed(t, c.Chmod(t.Context(), "/p/out", 0o700))
	g.Run("rm", "-r", "/p/out")
	succeed(t, c.Mkdir(t.Context(), "/p/out", 0o755))
	if done, err := c.Restore(t.Context(), "/p", client.RestoreOptions{}); err == nil || done != (client.Restored{Left: 3}) {
		t.Errorf("the restore gave %+v, %v; want it to leave 3 files and fail", done, err)
	}
	succeed(t, c.Chmod(t.Context(), "/p/out", 0o700))
	g.Run("trash", "restore", "/p/out")
	if got := gridtest.TextOf(t, c, "/p/out/sub/f"); got != "secret" {
		t.Errorf("the file has %s", got)
	}
}

func TestX53ARestoreReachesFilesWithVeryLongPaths(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	deep := "/p/top" + strings.Repeat("/"+strings.Repeat("x", 250), 20) + "/f"
	gridtest.PutText(t, c, deep, "precious")
	g.Run("rm", "-r", "/p/top")
	g.Run("trash", "restore", "/p/top")
	if gridtest.TextOf(t, c, deep) != "precious" {
		t.Error("the restore succeeded, and the deepest file is not back")
	}
}

// A job clears its directory, makes it again and fills it. Then some of the new files are removed by mistake.
func TestX100ARestoreTakesTheLastFileOfADirectoryThatWasMadeAgain(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	for top, restored := range map[string]string{"/p/a": "/p/a/out", "/p/b": "/p/b"} {
		for _, name := range []string{"f", "sub/f", "sub/g", "only-first"} {
			gridtest.PutText(t, c, top+"/out/"+name, "first")
		}
		g.Run("rm", "-r", top+"/out")
		gridtest.PutText(t, c, top+"/out/sub/g", "second")
		g.Run("rm", "-r", top+"/out/sub")
		for _, name := range []string{"f", "sub/f", "only-last"} {
			gridtest.PutText(t, c, top+"/out/"+name, "last")
			succeed(t, c.Remove(t.Context(), top+"/out/"+name))
		}
		g.Run("trash", "restore", restored)
		for name, want := range map[string]string{"f": "last", "sub/f": "last", "sub/g": "second", "only-first": "first", "only-last": "last"} {
			if got := gridtest.TextOf(t, c, top+"/out/"+name); got != want {
				t.Errorf("after a restore of %s, %s has %q, want %q", restored, name, got, want)
			}
		}
	}
}

// A mode of 0705 shuts out the directory's group, and so depends on which that is.
func TestX104ATreeDoesNotGoWhereAGroupIsNoLongerShutOut(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	gridtest.PutText(t, c, "/p/out/f", "secret")
	succeed(t, c.Chown(t.Context(), "/p/out", 0, 4711))
	succeed(t, c.Chmod(t.Context(), "/p/out", 0o705))
	g.Run("rm", "-r", "/p/out")
	succeed(t, c.Mkdir(t.Context(), "/p/out", 0o705))
	wantRefusal(t, g, "other permissions", "trash", "restore", "/p/out")
}

func TestX105NoCommandOfTheTrashPassesOverAVeryLongPath(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	deep := strings.Repeat("/"+strings.Repeat("x", 250), 20)
	for _, name := range []string{"/p/a/near", "/p/a" + deep + "/far", "/p/b" + deep + "/other", "/p/c" + deep + "/last"} {
		gridtest.PutText(t, c, name, "precious")
		succeed(t, c.Remove(t.Context(), name))
	}
	if output, err := g.Try("trash", "restore", "/p/a"); err == nil {
		t.Errorf("the restore left a file, and succeeded with %q", output)
	}
	if _, err := g.Try("trash", "restore", "/p/a"+deep); err != nil || gridtest.TextOf(t, c, "/p/a"+deep+"/far") != "precious" {
		t.Error("a restore of the file's own directory does not bring it back")
	}
	g.Run("trash", "empty", "/p/b")
	if left := g.Run("trash", "list", "/"); strings.Contains(left, "/other") || !strings.Contains(left, "/last") {
		t.Errorf("after that of /p/b was emptied, the trash has:\n%.300s", left)
	}
}

func TestU5ATreeComesBackWithoutItsSpentJournalsAndLocks(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, _ := gridtest.StartQuickGrid(t)
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	top := g.Mount(gridtest.North) + "/p"
	const commit = "echo undo > run/db-journal; echo rows >> run/db; rm run/db-journal; "
	// A date in the future stands for a write just before each deletion, and spares the test any haste.
	gridtest.Shell(t, top, "mkdir run; touch -d tomorrow run/refs.lock; rm run/refs.lock; echo > run/notes; "+commit+"touch -d tomorrow run/db; sleep 3; rm -r run")
	want := func(when, dir, names string) {
		t.Helper()
		if got := strings.Join(strings.Fields(gridtest.Shell(t, top, "ls "+dir)), " "); got != names {
			t.Errorf("%s, %s has %q, want %q", when, dir, got, names)
		}
	}
	want("once it is removed", ".twinfs-versions/run@*", "db notes")
	if said := g.Run("trash", "restore", "/p/run"); !strings.Contains(said, "left 2 files") {
		t.Errorf("the restore said %q", said)
	}
	want("after a restore", "run", "db notes")
	g.Run("rm", "/p/run/notes")
	g.Run("trash", "restore", "/p/run")
	want("after a restore in place", "run", "db notes")
	g.Run("trash", "restore", "/p/run", "--all")
	want("after a restore of all", "run", "db db-journal notes refs.lock")
}

func TestX3075ARemovalThatPausedComesBackWhole(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, _ := gridtest.StartQuickGrid(t)
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	const names = "Gemfile Gemfile.lock data db db-wal log"
	gridtest.Shell(t, g.Mount(gridtest.North)+"/p", "mkdir run; for f in "+names+"; do echo > run/$f; sleep 0.05; done; rm run/data run/*.lock run/*-wal; sleep 3; rm -r run")
	g.Run("trash", "restore", "/p/run")
	if got := strings.Join(strings.Fields(g.Run("ls", "/p/run")), " "); got != names {
		t.Errorf("the tree has %q, want %q", got, names)
	}
}

func TestX3490ARestoreLeavesTheJournalOfARebuiltDatabase(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, _ := gridtest.StartQuickGrid(t)
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	top := g.Mount(gridtest.North) + "/p"
	gridtest.Shell(t, top, "mkdir run; cd run; echo old >db; rm db; echo >notes; echo undo >db-journal; echo rows >db; rm db-journal; touch -d tomorrow db; rm notes")
	g.Run("trash", "restore", "/p/run")
	if got := gridtest.Shell(t, top, "ls run"); got != "db notes" {
		t.Errorf("the directory has %q", got)
	}
}

func TestX3497ARestoreNamesAHardLinkThatItLeavesOut(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	gridtest.PutText(t, c, "/p/best", "data")
	gridtest.Eventually(t, "a removal that did not stall", func() error { // or the link would pass for a program's own
		succeed(t, c.Mkdir(t.Context(), "/p/run", 0o755))
		succeed(t, c.Link(t.Context(), "/p/best", "/p/run/result"))
		began := time.Now()
		if succeed(t, c.RemoveAll(t.Context(), "/p/run")); time.Since(began) > time.Second {
			return os.ErrDeadlineExceeded
		}
		return nil
	})
	wantRefusal(t, g, "/p/run/result was one of several hard links", "trash", "restore", "/p/run")
}

func TestX3498ARestoreGivesNoOlderFileForOneThatWasNotKept(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	ctx := t.Context()
	for _, text := range []string{"first", "second"} {
		succeed(t, c.Recoverable().WriteFile(ctx, "/paper", []byte(text), 0o644))
	}
	succeed(t, c.Rename(ctx, "/paper", "/paper~"))
	gridtest.PutText(t, c, "/paper", "third")
	succeed(t, c.Remove(ctx, "/paper"))
	if _, err := g.Try("trash", "restore", "/paper"); err == nil && g.Run("cat", "/paper") != "third" || !strings.Contains(g.Run("trash", "list", "/"), "/paper") {
		t.Errorf("the restore gave %v, and the first draft has left the safety net", err)
	}
}

func TestX3499AnAttributeThatIsNoACLStopsNoRestoreInPlace(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	for _, day := range []string{"monday", "tuesday"} {
		succeed(t, c.RemoveAll(t.Context(), "/p/logs"))
		g.Run("mkdir", "/p/logs")
		succeed(t, c.SetXattr(t.Context(), "/p/logs", "user.s3.folder", []byte("1")))
		gridtest.PutText(t, c, "/p/logs/"+day, day)
	}
	g.Run("trash", "restore", "/p/logs")
	if got := g.Run("cat", "/p/logs/monday"); got != "monday" {
		t.Errorf("the file has %q", got)
	}
}

func TestX3630ARestoreNamesAHardLinkThatADirectoryWhichStaysHasLost(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "-p", "/p/run")
	g.Run("trash", "on", "/p")
	gridtest.PutText(t, c, "/p/best", "data")
	gridtest.PutText(t, c, "/p/run/log", "text")
	succeed(t, c.Link(t.Context(), "/p/best", "/p/run/result"))
	succeed(t, c.Remove(t.Context(), "/p/run/log"))
	succeed(t, c.Remove(t.Context(), "/p/run/result"))
	said, refusal := g.Try("trash", "restore", "/p/run")
	g.Run("cat", "/p/run/log")
	if _, err := c.Stat(t.Context(), "/p/run/result"); refusal == nil && err != nil {
		t.Errorf("the restore succeeded with %q, and then: %v", said, err)
	}
}

const crashes = `db.execute("pragma cache_size=10"); db.execute("update t set v=1"); os._exit(0)`

// sqliteProject makes p/run/db in a project with a trash, runs more Python, and removes p/run with a pause.
func sqliteProject(t *testing.T, more string) (g *gridtest.Grid, top string) {
	gridtest.Need(t, "python3")
	t.Parallel()
	g, _ = gridtest.StartQuickGrid(t)
	g.Run("mkdir", "-p", "/p/run")
	g.Run("trash", "on", "/p")
	top = g.Mount(gridtest.North) + "/p"
	script := `
import os, sqlite3
db = sqlite3.connect("run/db")
db.execute("create table t(v, padding)")
db.executemany("insert into t values(0, ?)", [("x" * 1000,)] * 100)
db.commit()
`
	// A date in the future stands for a write just before the journal's deletion.
	gridtest.Shell(t, top, "python3 -c '"+script+more+"'; rm -f run/db-journal; touch -d tomorrow run/db; sleep 3; rm -r run")
	return g, top
}

func TestX3330TheJournalOfACrashIsNotTakenForThatOfACommit(t *testing.T) {
	gridtest.Long(t)
	g, top := sqliteProject(t, crashes)
	gridtest.Shell(t, top, "! cp -r .twinfs-versions/run@* copy")
	wantRefusal(t, g, "/p/run/db-journal stays in the trash", "trash", "restore", "/p/run")
	g.Run("trash", "restore", "/p/run/db-journal")
}

func TestX3330NorThatOfACommitForACrashs(t *testing.T) {
	gridtest.Long(t)
	g, top := sqliteProject(t, "")
	gridtest.Shell(t, top, "cp -r .twinfs-versions/run@* copy")
	g.Run("trash", "restore", "/p/run")
	if got := gridtest.Shell(t, top, "ls run"); got != "db" {
		t.Errorf("the directory has %q", got)
	}
}

func TestX3630GitsOwnLinksFailNoRestoreInPlace(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "git")
	t.Parallel()
	g, _ := gridtest.StartQuickGrid(t)
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	gridtest.Shell(t, g.Mount(gridtest.North)+"/p", "git init -q; echo text >f; git add f; rm f")
	g.Run("trash", "restore", "/p")
}

func TestX3911AnEarlierCommitVouchesForNoLaterJournal(t *testing.T) {
	gridtest.Long(t)
	for _, mode := range []string{"delete", "persist"} {
		t.Run(mode, func(t *testing.T) {
			g, _ := sqliteProject(t, `db.execute("pragma journal_mode=`+mode+`"); db.execute("update t set v=2"); db.commit()
if os.fork() == 0: `+crashes+`
os.wait(); os.remove("run/db-journal")`)
			wantRefusal(t, g, "/p/run/db-journal stays in the trash", "trash", "restore", "/p/run")
		})
	}
}

func TestX3928AJournalThatWasRolledBackIsSpent(t *testing.T) {
	gridtest.Long(t)
	g, _ := sqliteProject(t, "if os.fork() == 0: "+crashes+`
os.wait(); db.execute("select sum(v) from t").fetchall()`)
	g.Run("trash", "restore", "/p/run")
}

func TestX3926AnEarlierDirectoryHidesNoLostLink(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "-p", "/p/run")
	g.Run("trash", "on", "/p")
	succeed(t, c.RemoveAll(t.Context(), "/p/run"))
	g.Run("mkdir", "/p/run")
	gridtest.PutText(t, c, "/p/best", "data")
	gridtest.Eventually(t, "a removal that did not stall", func() error {
		gridtest.PutText(t, c, "/p/run/log", "text")
		succeed(t, c.Link(t.Context(), "/p/best", "/p/run/result"))
		began := time.Now()
		succeed(t, c.Remove(t.Context(), "/p/run/log"))
		if succeed(t, c.Remove(t.Context(), "/p/run/result")); time.Since(began) > time.Second {
			return os.ErrDeadlineExceeded
		}
		return nil
	})
	wantRefusal(t, g, "/p/run/result was one of several hard links", "trash", "restore", "/p/run")
}
