package history

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A rollback that cannot know what a directory held must leave it, and fail.
func TestT7ARollbackLeavesADissolvedProjectThatKeptNoHistory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c, edit, read := gridtest.StartHistoryGrid(t)
	for _, top := range []string{"/control", "/dissolved"} {
		g.Run("mkdir", "-p", top+"/sub")
		g.Run("quota", "set", "project", top+"/sub", "--bytes", "1TiB")
		g.Run("versions", "on", top)
		edit(top+"/sub/replaced", "old")
		edit(top+"/sub/deleted", "old")
		then := time.Now().Format(time.RFC3339Nano)
		succeed(t, c.Put(t.Context(), top+"/sub/replaced", strings.NewReader("new"), client.PutOptions{}))
		g.Run("rm", top+"/sub/deleted")
		if top == "/dissolved" {
			g.Run("quota", "dissolve", top+"/sub")
			gridtest.Eventually(t, "the files to be counted", func() error {
				if q := gridtest.ProjectAt(t, c, top); q.Counting {
					return client.ErrChanged
				}
				return nil
			})
		}

		output, err := g.Try("versions", "rollback", top, "--to", then)
		replaced, deleted := read(top+"/sub/replaced"), read(top+"/sub/deleted")
		if err == nil && (replaced != "old" || deleted != "old") || replaced != "old" && replaced != "new" {
			t.Errorf("%s: the rollback returned %v; sub/replaced has %s and sub/deleted has %s, though both had \"old\" then. It printed:\n%s",
				top, err, replaced, deleted, output)
		}
	}
}

// Contents that lasted for more than a thousandth of the keeping time were not "changing too fast".
func TestT8AGapInAFilesHistoryIsNotFilledWithOlderContents(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, _, edit, read := gridtest.StartHistoryGrid(t)
	g.Run("mkdir", "-p", "/p/tree", "/p/scratch", "/scratch")
	g.Run("versions", "on", "/p", "--keep", "10m")
	for _, scratch := range []string{"/p/scratch", "/scratch"} { // the first is the control
		name := "/p/tree/" + strings.ReplaceAll(scratch, "/", "_")
		edit(name, "draft")
		edit(name, "final")
		time.Sleep(1500 * time.Millisecond) // the spacing is a second
		then := time.Now().Format(time.RFC3339Nano)
		g.Run("mv", name, scratch+"/f")
		edit(scratch+"/f", "final, and more")
		g.Run("mv", scratch+"/f", name)

		output, err := g.Try("versions", "rollback", name, "--to", then)
		if got := read(name); got != "final" && (err == nil || got != "final, and more") {
			t.Errorf("edited in %s: the rollback returned %v, and gave the file %q; it had \"final\" then. It printed:\n%s", scratch, err, got, output)
		}
	}
}

func TestT9OnlyItsOwnerCanDestroyAFilesVersions(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, root, _, _ := gridtest.StartHistoryGrid(t)
	for _, line := range []string{
		"user add ada", "user add bob --home /bob", "credential issue user/ada", "credential issue user/bob", "mkdir /p", "versions on /p",
	} {
		g.Run(strings.Fields(line)...)
	}
	succeed(t, root.Chmod(t.Context(), "/p", 0o777))
	ada := g.ClientOf("ada", gridtest.North)
	for name, steps := range map[string][]string{
		"control":   {"rm /p/control"},
		"moved":     {"mv /p/moved /bob/", "rm /bob/moved"},
		"discarded": {"rm /p/discarded", "trash empty /p/discarded"},
	} {
		for _, text := range []string{"first", "second"} {
			succeed(t, writeInPlace(t.Context(), ada, "/p/"+name, []byte(text), 0o600))
		}
		for _, step := range steps {
			g.Try(append([]string{"--credential=bob"}, strings.Fields(step)...)...) // it may refuse
		}
		if versions, err := root.EarlierVersions(t.Context(), "/p/"+name); len(versions) == 0 {
			t.Errorf("Bob, who cannot read or write Ada's file, ran %q, and not even root can get back any version of it (%v)", steps, err)
		}
	}
}

// rollBackIntoAGap edits a file so many times, then once outside its project, and lengthens the keeping time.
func rollBackIntoAGap(t *testing.T, drafts int) {
	g, _, edit, read := gridtest.StartHistoryGrid(t)
	g.Run("mkdir", "/p", "/scratch")
	g.Run("versions", "on", "/p", "--keep", "10m")
	for range drafts {
		edit("/p/f", "draft")
	}
	edit("/p/f", "final")
	time.Sleep(1500 * time.Millisecond)
	then := time.Now()
	time.Sleep(1500 * time.Millisecond)
	g.Run("mv", "/p/f", "/scratch/f")
	edit("/scratch/f", "a mistake")
	g.Run("mv", "/scratch/f", "/p/f")
	g.Run("versions", "on", "/p", "--keep", "90d")

	output, err := g.Try("versions", "rollback", "/p", "--to", then.Format(time.RFC3339Nano))
	if got := read("/p/f"); got == "draft" || err == nil && got != "final" {
		t.Errorf("the rollback (%v, %q) gave the file %q; it had \"final\" then", err, output, got)
	}
}

func TestX106AGapIsNotTakenForSamplingOnceTheKeepingTimeIsLonger(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	rollBackIntoAGap(t, 1)
}

func TestX107NorIsAGapInAFileThatHasManyVersions(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	rollBackIntoAGap(t, 30)
}

func TestX109ARollbackRemovesANewFileThatWasMadeOutsideAnyProject(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c, edit, read := gridtest.StartHistoryGrid(t)
	g.Run("mkdir", "/p", "/scratch")
	g.Run("versions", "on", "/p")
	edit("/scratch/old", "precious")
	time.Sleep(1500 * time.Millisecond) // a history begins at a whole second
	then := time.Now().Format(time.RFC3339Nano)
	edit("/scratch/new", "a mistake")
	g.Run("mv", "/scratch/new", "/p")
	g.Run("versions", "rollback", "/p", "--to", then)
	if _, err := c.Stat(t.Context(), "/p/new"); err == nil {
		t.Error("the new file is still there")
	}

	g.Run("mv", "/scratch/old", "/p")
	if output, err := g.Try("versions", "rollback", "/p", "--to", then); err == nil || read("/p/old") != "precious" {
		t.Errorf("the rollback (%v, %q) did not leave a file that is older than that time", err, output)
	}
}

func TestX642ARollbackOfANameBringsBackTheDirectoryThatHadIt(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, _, edit, read := gridtest.StartHistoryGrid(t)
	g.Run("mkdir", "/p", "/p/results", "/p/staging")
	g.Run("versions", "on", "/p")
	edit("/p/results/f", "results")
	edit("/p/staging/f", "a draft")
	time.Sleep(1500 * time.Millisecond) // a history begins at a whole second
	then := time.Now().Format(time.RFC3339Nano)
	edit("/p/staging/f", "staged")
	g.Run("mv", "/p/results", "/p/old")
	g.Run("mv", "/p/staging", "/p/results")
	output, err := g.Try("versions", "rollback", "/p/results", "--to", then)
	if got := read("/p/results/f"); got != "results" {
		t.Errorf("the file has %q", got)
	}
	if err == nil || !strings.Contains(output+err.Error(), "/p/results.aside-") {
		t.Errorf("the rollback (%v, %q) does not say what it left", err, output)
	}
}

// Two directories are swapped, and a project is then made around one, so that neither can be moved back.
func TestX1261ARollbackThatCannotMoveADirectoryBackLeavesItItsName(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, _, edit, read := gridtest.StartHistoryGrid(t)
	g.Run("mkdir", "-p", "/p/d", "/p/inner/d")
	g.Run("versions", "on", "/p")
	edit("/p/d/f", "was outside")
	edit("/p/inner/d/f", "was inside")
	time.Sleep(1500 * time.Millisecond) // a history begins at a whole second
	then := time.Now().Format(time.RFC3339Nano)
	g.Run("mv", "/p/d", "/p/swapping")
	g.Run("mv", "/p/inner/d", "/p/d")
	g.Run("mv", "/p/swapping", "/p/inner/d")
	g.Run("quota", "set", "project", "/p/inner", "--bytes", "1TiB")
	gridtest.Eventually(t, "the files to be counted", func() error {
		if gridtest.ProjectAt(t, g.Client(gridtest.North), "/p/inner").Counting {
			return client.ErrChanged
		}
		return nil
	})
	output, err := g.Try("versions", "rollback", "/p", "--to", then)
	if names := g.Run("find", "/p"); err == nil || strings.Contains(names, "aside") {
		t.Fatalf("the rollback (%v, %q) left:\n%s", err, output, names)
	}
	if got := read("/p/d/f"); got != "was inside" {
		t.Errorf("the file has %q", got)
	}
}

// A save would wait ten minutes for them. The rollback reports those files, and goes on.
func TestX4322ARollbackDoesNotWaitLongForStoresThatAreDown(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=3", "--rtt=1ms")
	c := g.Client(gridtest.North)
	g.Run("mkdir", "-p", "/p/out")
	g.Run("versions", "on", "/p")
	for i := range 30 {
		succeed(t, c.WriteFile(t.Context(), fmt.Sprint("/p/out/", i), make([]byte, 200_000), 0o644))
	}
	time.Sleep(1500 * time.Millisecond) // a history begins at a whole second
	then := time.Now()
	succeed(t, c.Rename(t.Context(), "/p/out", "/p/old"))
	g.Kill("northgate-store1", gridtest.South)
	g.WaitFor("one site", func(r *status.Report) bool { return r.Mode == status.SingleSite })
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	_, err := g.Client(gridtest.North).Rollback(ctx, "/p", then, client.RollbackOptions{})
	succeed(t, err)
	_, err = c.Stat(t.Context(), "/p/out/0")
	succeed(t, err)
}
