package commands

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1340ASlashAfterALinkNamesItsDirectory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c, edit, read := gridtest.StartHistoryGrid(t)
	g.Run("mkdir", "-p", "/p/runs/7", "/p/runs/out", "/p/out")
	g.Run("versions", "on", "/p")
	succeed(t, c.Symlink(t.Context(), "runs/7", "/p/latest"))
	for _, name := range []string{"/p/out/f", "/p/runs/out/f", "/p/runs/7/f"} {
		edit(name, name)
		g.Run("rm", name)
	}
	for _, dir := range []string{"/p/latest/", "/p/latest/."} {
		for _, family := range []string{"trash", "versions"} {
			if listed := g.Run(family, "list", dir); !strings.Contains(listed, "/f") {
				t.Errorf("`twinfs %s list %s` printed:\n%s", family, dir, listed)
			}
		}
	}
	if output, err := g.Try("trash", "restore", "/p/latest/"); read("/p/runs/7/f") != "/p/runs/7/f" {
		t.Errorf("nothing was restored: %v: %s", err, output)
	}
	wantRefusal(t, g, "check the path", "trash", "empty", "/p/nope/..")
	g.Run("trash", "empty", "/p/latest/../out")
	if left := g.Run("trash", "list", "/p"); !strings.Contains(left, "/p/out/f") || strings.Contains(left, "/p/runs/out/f") {
		t.Errorf("the trash has:\n%s", left)
	}
}

func TestX1341ALinkOnAMountLeadsWhereItDoesForTheKernel(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t)
	edit := func(name, text string) { succeed(t, writeInPlace(t.Context(), c, name, []byte(text), 0o644)) }
	mount, local := g.Mount(gridtest.North), t.TempDir()
	g.Run("mkdir", "-p", "/p/runs/7/out", "/p/only-on-the-grid", local)
	g.Run("versions", "on", "/")
	for name, target := range map[string]string{
		"latest": mount + "/p/runs/7", "local": local, "dangling": "/p/only-on-the-grid", "loop": "loop", "gone": "nothing",
	} {
		succeed(t, os.Symlink(target, mount+"/p/"+name))
	}
	kept := []string{local + "/f", "/p/only-on-the-grid/f"}
	for _, name := range kept {
		edit(name, "old")
	}
	time.Sleep(1500 * time.Millisecond) // a history begins at a whole second
	then := time.Now().Format(time.RFC3339Nano)
	for _, name := range kept {
		edit(name, "new")
	}

	edit("/p/runs/7/out/f", "precious")
	g.Run("rm", "/p/runs/7/out/f")
	for _, dir := range []string{"/p/latest/", "/p/latest/out"} {
		if listed := g.Run("trash", "list", mount+dir); !strings.Contains(listed, "/p/runs/7/out/f") {
			t.Errorf("the trash of %s has:\n%s", dir, listed)
		}
	}
	if output, err := g.Try("trash", "restore", mount+"/p/latest/out/f"); gridtest.TextOf(t, c, "/p/runs/7/out/f") != "precious" {
		t.Errorf("nothing was restored: %v: %s", err, output)
	}

	for _, link := range []string{"/p/local", "/p/dangling", "/p/loop"} {
		wantRefusal(t, g, "symbolic link", "versions", "discard", mount+link)
		wantRefusal(t, g, "symbolic link", "trash", "empty", mount+link+"/f")
	}
	wantRefusal(t, g, "symbolic link", "versions", "rollback", mount+"/p/local", "--to", then)
	wantRefusal(t, g, "symbolic link", "versions", "rollback", mount+"/p/dangling", "--to", then)
	for _, name := range kept {
		if gridtest.TextOf(t, c, name) != "new" || !strings.Contains(g.Run("versions", "list", name), "f@") {
			t.Errorf("%s was rolled back, or has lost its versions", name)
		}
	}

	// A link's own past is still within reach.
	g.Run("trash", "list", mount+"/p/local")
	g.Run("rm", "/p/gone")
	succeed(t, c.Symlink(t.Context(), "nowhere", "/p/gone"))
	g.Run("versions", "rollback", mount+"/p/gone", "--to", then)
	if target, err := c.Readlink(t.Context(), "/p/gone"); target != "nothing" {
		t.Errorf("after its rollback, the link leads to %q (%v)", target, err)
	}
}

func TestX1472TheTrashPastABrokenLinkIsNotSaidToBeEmpty(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c, edit, _ := gridtest.StartHistoryGrid(t)
	g.Run("mkdir", "-p", "/p/runs/7")
	g.Run("trash", "on", "/p")
	succeed(t, c.Symlink(t.Context(), "runs/7", "/p/latest"))
	edit("/p/runs/7/f", "precious")
	g.Run("rm", "-r", "/p/runs/7")
	wantRefusal(t, g, "symbolic link", "trash", "list", "/p/latest/f")
	wantRefusal(t, g, "symbolic link", "trash", "empty", "/p/latest/f")
	g.Run("trash", "list", "/p/latest")
	g.Run("trash", "list", "/p/never/was")
	if listed := g.Run("trash", "list", "/p/runs/7/f"); !strings.Contains(listed, "/p/runs/7/f") {
		t.Errorf("the trash has:\n%s", listed)
	}
}
