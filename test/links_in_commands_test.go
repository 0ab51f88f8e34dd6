package test

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1340ASlashAfterALinkNamesItsDirectory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c, edit, read := startHistoryGrid(t)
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
