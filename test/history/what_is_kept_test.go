package history

import (
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestB1ADiscardEndsTheVersionsThatWereReplacedOrMovedAway(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	ctx := t.Context()
	for _, project := range []string{"/p", "/q"} {
		g.Run("mkdir", project)
		g.Run("versions", "on", project)
	}
	for _, text := range []string{"password", "blank"} {
		gridtest.PutText(t, c, "/p/settings", text)
		succeed(t, writeInPlace(ctx, c, "/p/moved", []byte(text), 0o644))
	}
	succeed(t, c.Rename(ctx, "/p/moved", "/q/moved"))
	succeed(t, writeInPlace(ctx, c, "/q/moved", []byte("later"), 0o644))
	gridtest.PutText(t, c, "/p/deleted", "1")
	succeed(t, c.Remove(ctx, "/p/deleted"))
	gridtest.PutText(t, c, "/p/deleted", "another file")
	want := func(dir, names string) {
		t.Helper()
		versions, err := c.EarlierIn(ctx, dir)
		var got []string
		for _, v := range versions {
			got = append(got, v.Name)
		}
		if succeed(t, err); strings.Join(got, " ") != names {
			t.Errorf("%s has versions of %q, want %q", dir, got, names)
		}
	}
	g.Run("versions", "discard", "/p/settings")
	want("/p", "deleted moved")
	g.Run("versions", "discard", "/p")
	want("/p", "deleted")
	want("/q", "moved")
	if q := gridtest.ProjectAt(t, c, "/p"); q.DeletedBytes != 1 {
		t.Errorf("the project is %+v", q)
	}
}

func TestQ25WhatAnEmptyStreamReplacesCanBeRestored(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	gridtest.PutText(t, c, "/dump", "Monday")
	g.Run("cp", "-", "twinfs:/dump")
	g.Run("trash", "restore", "/dump", "/last")
	if got := gridtest.TextOf(t, c, "/last"); got != "Monday" {
		t.Errorf("the last dump has %q", got)
	}
}

func TestX3046NoRestoreReplacesAGoodFileByALostOne(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "/p")
	g.Run("versions", "on", "/p")
	gridtest.PutText(t, c, "/p/f", strings.Repeat("old", 200_000))
	g.Run("snapshot", "create", "/p", "s")
	then := time.Now().Format(time.RFC3339Nano)
	stores := []string{"northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2"}
	g.Kill(stores...)
	g.Wipe(stores...)
	g.Start(stores...)
	g.WaitFor("the file to be missed", func(r *status.Report) bool { return r.Healthy() && r.StoresInSurvey == 0 && r.UnreachableFiles > 0 })
	gridtest.PutText(t, c, "/p/f", "new")
	versions, err := c.EarlierVersions(t.Context(), "/p/f")
	succeed(t, err)
	for _, command := range [][]string{
		{"snapshot", "restore", "/p", "--from", "s"}, {"versions", "rollback", "/p", "--to", then}, {"versions", "restore", "/p/" + versions[0].Label},
	} {
		if said, err := g.Try(command...); err == nil || gridtest.TextOf(t, c, "/p/f") != "new" {
			t.Fatalf("%q gave %v, and the file has %.80q: %s", command, err, gridtest.TextOf(t, c, "/p/f"), said)
		}
	}
}

func TestARestoreWhoseCopiesCannotFitDoesNotFillTheProject(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	g.Run("mkdir", "/p")
	g.Run("quota", "set", "project", "/p", "--bytes", "4KiB")
	g.Run("mkdir", "/p/data")
	text, names := strings.Repeat("x", 1024), []string{"/p/data/a", "/p/data/b", "/p/data/c"}
	for _, name := range names {
		gridtest.PutText(t, c, name, text)
	}
	g.Run("snapshot", "create", "/p", "s")
	succeed(t, c.Rename(t.Context(), "/p/data", "/p/renamed"))
	done, err := c.RestoreSnapshot(t.Context(), "/p", "s")
	if q := gridtest.ProjectAt(t, c, "/p"); q.Bytes != 3*1024 {
		t.Fatalf("the restore gave %+v and %v, and the project is %+v", done, err, q)
	}
	g.Run("quota", "set", "project", "/p", "--bytes", "6KiB")
	g.Run("snapshot", "restore", "/p", "--from", "s")
	for _, name := range names {
		if got := gridtest.TextOf(t, c, name); got != text {
			t.Errorf("%s has %.80q", name, got)
		}
	}
}

func TestX3495ADiscardSparesTheVersionsOfAFileThatPassedThrough(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	ctx := t.Context()
	g.Run("mkdir", "-p", "/p/scratch")
	g.Run("versions", "on", "/p")
	pass := func(texts ...string) {
		succeed(t, c.Rename(ctx, "/p/thesis", "/p/scratch/thesis"))
		for _, text := range texts {
			succeed(t, writeInPlace(ctx, c, "/p/scratch/thesis", []byte(text), 0o644))
		}
		succeed(t, c.Rename(ctx, "/p/scratch/thesis", "/p/thesis"))
	}
	for _, text := range []string{"first", "second"} {
		succeed(t, writeInPlace(ctx, c, "/p/thesis", []byte(text), 0o644))
	}
	pass()
	g.Run("versions", "discard", "/p/scratch")
	pass("third")
	wantRefusal(t, g, "older ones from elsewhere", "versions", "discard", "/p/scratch")
	if q := gridtest.ProjectAt(t, c, "/p"); q.DeletedBytes != int64(len("first"+"second")) {
		t.Errorf("the project is %+v", q)
	}
}
