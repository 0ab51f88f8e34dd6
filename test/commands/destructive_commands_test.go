package commands

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// runIn runs a command from a working directory.
func runIn(g *gridtest.Grid, dir string, args ...string) (string, error) {
	cmd := g.Command(args...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func TestT1ARelativePathOnAMountNeverRemovesAnotherTree(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t)
	gridtest.PutText(t, c, "/results/thesis", "precious")
	gridtest.PutText(t, c, "/ada/run7/results/junk", "junk")
	here := g.Mount(gridtest.North) + "/ada/run7"

	// The control: for other commands the word means the directory that is here.
	if output, err := runIn(g, here, "versions", "list", "results/junk"); err != nil {
		t.Fatalf("versions list: %v: %s", err, output)
	}
	output, err := runIn(g, here, "rm", "-r", "results")
	if got := gridtest.TextOf(t, c, "/results/thesis"); got != "precious" {
		t.Errorf("in /ada/run7, `twinfs rm -r results` (%v, %q) removed /results: %s; /ada/run7/results/junk has %q",
			err, output, got, gridtest.TextOf(t, c, "/ada/run7/results/junk"))
	}
}

func TestT2AnEmptyPathOrADotIsNotTheWholeGrid(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	succeed(t, c.MkdirAll(t.Context(), "/p", 0o755))
	g.Run("versions", "on", "/p")
	for _, path := range []string{"/elsewhere", "", "."} { // the first is the control
		gridtest.PutText(t, c, "/p/deleted", "precious")
		succeed(t, c.Remove(t.Context(), "/p/deleted"))
		succeed(t, writeInPlace(t.Context(), c, "/p/notes", []byte("old"), 0o644))
		succeed(t, writeInPlace(t.Context(), c, "/p/notes", []byte("new"), 0o644))

		output, err := runIn(g, t.TempDir(), "trash", "empty", path)
		if !strings.Contains(g.Run("trash", "list", "/p"), "/p/deleted") {
			t.Errorf("`twinfs trash empty %q` (%v, %q) emptied the trash of /p", path, err, output)
		}
		output, err = runIn(g, t.TempDir(), "versions", "discard", path)
		if !strings.Contains(g.Run("versions", "list", "/p/notes"), "notes@") {
			t.Errorf("`twinfs versions discard %q` (%v, %q) discarded the versions in /p", path, err, output)
		}
	}
	if output, err := g.Try("find", "", "-type", "f"); err == nil {
		t.Errorf("`twinfs find \"\"` lists the whole grid: %q", output)
	}
}

func TestT3MovingALinkOntoItsTargetKeepsTheContents(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	gridtest.PutText(t, c, "/store/data.h5", "precious")
	succeed(t, c.Mkdir(t.Context(), "/run", 0o755))
	succeed(t, c.Symlink(t.Context(), "../store/data.h5", "/run/data.h5"))

	// The control: the command's namesake refuses.
	local := exec.Command("sh", "-c", "mkdir store run; echo precious > store/data.h5; ln -s ../store/data.h5 run/; mv run/data.h5 store/; cat store/data.h5")
	local.Dir = t.TempDir()
	if output, _ := local.CombinedOutput(); !strings.Contains(string(output), "precious") {
		t.Logf("this machine's mv does not refuse: %s", output)
	}

	_, err := g.Try("mv", "/run/data.h5", "/store/")
	if got := gridtest.TextOf(t, c, "/store/data.h5"); got != "precious" {
		t.Errorf("after `twinfs mv /run/data.h5 /store/` (%v), /store/data.h5 has %s", err, got)
	}
}

func TestT4TurningVersionsOnDoesNotShortenTheTrashUnasked(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	for project, command := range map[string][]string{
		"/control":  {"versions", "on", "--keep", "90d"},
		"/versions": {"versions", "on"},
		"/trash":    {"trash", "on"},
	} {
		gridtest.PutText(t, c, project+"/f", "precious")
		g.Run("trash", "on", project, "--keep", "90d")
		g.Run("rm", project+"/f")
		g.Try(append(command, project)...) // it may refuse
		var row struct{ Deleted, Expires time.Time }
		succeed(t, json.Unmarshal([]byte(g.Run("trash", "list", "--json", project)), &row))
		if days := row.Expires.Sub(row.Deleted).Hours() / 24; days < 89 {
			t.Errorf("after `twinfs %s %s`, a file that was to be kept for 90 days is kept for %.0f", strings.Join(command, " "), project, days)
		}
	}
}

func TestT5AClassOfCharactersProtectsWhatItMatches(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	for _, pattern := range []string{"run[0-9]", "run[[:digit:]]"} { // the first is the control
		gridtest.PutText(t, c, "/dest/run1", "precious")
		if output, err := g.Try("find", "/dest", "-type", "f", "!", "-name", pattern); err == nil && output != "" {
			t.Errorf("`twinfs find ! -name %s` lists %q", pattern, output)
		}
		output, err := g.Try("sync", "--delete", "--no-preserve=owner,group", "--exclude", pattern, t.TempDir(), "twinfs:/dest")
		if got := gridtest.TextOf(t, c, "/dest/run1"); got != "precious" {
			t.Errorf("`twinfs sync --delete --exclude %s` (%v, %q) deleted run1: %s", pattern, err, output, got)
		}
	}
}

// Between two paths of the grid these commands are refused. One of the paths may be written as a mount's.
func TestT6ACopyBetweenAMountAndItsGridIsNeverIntoItself(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t)
	mount := g.Mount(gridtest.North)
	t.Run("sync --delete", func(t *testing.T) {
		for _, source := range []string{"twinfs:/a/new", mount + "/a/new"} { // the first is the control
			for _, dir := range []string{"/a/new/x/y/z", "/a/new/z/y/x"} {
				gridtest.PutText(t, c, dir+"/g", "precious")
			}
			output, err := g.Try("sync", "--delete", source, "twinfs:/a")
			if got := gridtest.TextOf(t, c, "/a/new/z/y/x/g"); got != "precious" {
				t.Errorf("`twinfs sync --delete %s twinfs:/a` (%v, %q) deleted its own source; the copy has %s",
					source, err, output, gridtest.TextOf(t, c, "/a/z/y/x/g"))
			}
		}
	})
	t.Run("cp -r", func(t *testing.T) {
		for _, source := range []string{"twinfs:/b", mount + "/b"} { // the first is the control
			gridtest.PutText(t, c, "/b/f", "data")
			cmd := g.Command("cp", "-r", source, "twinfs:/b/backup")
			succeed(t, cmd.Start())
			ctx, ended := context.WithTimeout(t.Context(), gridtest.Patience)
			go func() { cmd.Wait(); ended() }()
			deep := "/b" + strings.Repeat("/backup", 20)
			for ctx.Err() == nil {
				if _, err := c.Stat(t.Context(), deep); err == nil {
					t.Errorf("`twinfs cp -r %s twinfs:/b/backup` is copying its own copy, and is 20 levels down", source)
					break
				}
				time.Sleep(20 * time.Millisecond)
			}
			cmd.Process.Signal(os.Kill)
			ended()
		}
	})
}

func TestT1AnAmbiguousPathIsRefused(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t)
	mount := g.Mount(gridtest.North)
	gridtest.PutText(t, c, "/a/f", "precious")
	wantRefusal(t, g, "write twinfs:/a ", "rm", "-rf", mount+"/a")
	wantRefusal(t, g, "from the grid's root", "rm", "-r", "./a")
	wantRefusal(t, g, "from the grid's root", "rm", "-r", "testdata")
	wantRefusal(t, g, "empty", "mv", "/a/f", "")
	wantRefusal(t, g, "empty", "sync", "--delete", t.TempDir(), "twinfs:")
	wantRefusal(t, g, "same file", "cp", mount+"/a/f", "twinfs:/a/f")
	wantRefusal(t, g, "inside the other", "sync", "--delete", "--dry-run", "twinfs:/a", filepath.Dir(mount))
	wantRefusal(t, g, "inside the other", "sync", "twinfs:/a", mount)
	for _, pattern := range []string{"./a", "{a}", "**a", "- a"} {
		wantRefusal(t, g, "not a pattern", "sync", "--delete", "--exclude", pattern, t.TempDir(), "twinfs:/")
	}
	if got := gridtest.TextOf(t, c, "/a/f"); got != "precious" {
		t.Errorf("/a/f has %s", got)
	}
}

func TestX50DotDotOnAMountMeansWhatItDoesToTheKernel(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t)
	gridtest.PutText(t, c, "/p/deep/er/f", "")
	g.Run("trash", "on", "/p")
	succeed(t, c.Symlink(t.Context(), "deep/er", "/p/link"))
	for _, name := range []string{"/p/x", "/p/deep/x"} {
		gridtest.PutText(t, c, name, "precious")
		succeed(t, c.Remove(t.Context(), name))
	}
	g.Run("trash", "empty", g.Mount(gridtest.North)+"/p/link/../x")
	if left := g.Run("trash", "list", "/p"); !strings.Contains(left, "/p/x") || strings.Contains(left, "/p/deep/x") {
		t.Errorf("the trash has:\n%s", left)
	}
}

func TestT4ATrashThatIsTurnedOnAgainKeepsItsTime(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "/p", "/new")
	g.Run("trash", "on", "/p", "--keep", "90d")
	g.Run("trash", "off", "/p")
	for project, days := range map[string]time.Duration{"/p": 90, "/new": 7} {
		if g.Run("trash", "on", project); gridtest.ProjectAt(t, c, project).Trash != days*24*time.Hour {
			t.Errorf("%s keeps files for %v, want %d days", project, gridtest.ProjectAt(t, c, project).Trash, days)
		}
	}
}

// A mount, like a working directory, stays with its directory when that is renamed from elsewhere.
func TestX101APathOnAMountIsNotTakenForWhatNowHasItsOldName(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t)
	g.Run("mkdir", "-p", "/p/run")
	g.Run("trash", "on", "/p")
	part := g.AddMount(gridtest.North, "--subdir=/p/run")
	here, err := os.Open(g.Mount(gridtest.North) + "/p/run")
	succeed(t, err)
	defer here.Close()
	workingDir := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), here.Fd())
	g.Run("trash", "list", part) // the control

	g.Run("mv", "/p/run", "/p/old")
	for dir, written := range map[string]string{"/": part, workingDir: "."} {
		gridtest.PutText(t, c, "/p/run/deleted", "precious")
		succeed(t, c.Remove(t.Context(), "/p/run/deleted"))
		output, err := runIn(g, dir, "trash", "empty", written)
		if !strings.Contains(g.Run("trash", "list", "/p"), "/p/run/deleted") {
			t.Errorf("`twinfs trash empty %s` (%v, %q), which is /p/old, emptied the trash of /p/run", written, err, output)
		}

		gridtest.PutText(t, c, "/p/old/new/x/y/f", "precious")
		output, err = runIn(g, dir, "sync", "--delete", written+"/new", "twinfs:/p/old")
		if gridtest.TextOf(t, c, "/p/old/new/x/y/f") != "precious" {
			t.Errorf("`twinfs sync --delete %s/new twinfs:/p/old` (%v, %q) deleted its own source", written, err, output)
		}
	}

	// The kernel has now found that the name is another's, and has no path for the directory.
	_, err = os.Stat(g.Mount(gridtest.North) + "/p/run")
	succeed(t, err)
	gridtest.PutText(t, c, "/results/thesis", "precious")
	if output, err := runIn(g, workingDir, "rm", "-r", "results"); gridtest.TextOf(t, c, "/results/thesis") != "precious" {
		t.Errorf("in /p/old, `twinfs rm -r results` (%v, %q) removed /results", err, output)
	}
}
