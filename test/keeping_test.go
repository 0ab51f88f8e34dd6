package test

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestB1ADiscardEndsTheVersionsThatWereReplacedOrMovedAway(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := startQuickGrid(t, "--mounts=0")
	ctx := t.Context()
	for _, project := range []string{"/p", "/q"} {
		g.Run("mkdir", project)
		g.Run("versions", "on", project)
	}
	for _, text := range []string{"password", "blank"} {
		putText(t, c, "/p/settings", text)
		succeed(t, writeInPlace(ctx, c, "/p/moved", []byte(text), 0o644))
	}
	succeed(t, c.Rename(ctx, "/p/moved", "/q/moved"))
	succeed(t, writeInPlace(ctx, c, "/q/moved", []byte("later"), 0o644))
	putText(t, c, "/p/deleted", "1")
	succeed(t, c.Remove(ctx, "/p/deleted"))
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
	if q := projectAt(t, c, "/p"); q.DeletedBytes != 1 {
		t.Errorf("the project is %+v", q)
	}
}

func TestQ25WhatAnEmptyStreamReplacesCanBeRestored(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := startQuickGrid(t, "--mounts=0")
	putText(t, c, "/dump", "Monday")
	g.Run("cp", "-", "twinfs:/dump")
	g.Run("trash", "restore", "/dump", "/last")
	if got := textOf(t, c, "/last"); got != "Monday" {
		t.Errorf("the last dump has %q", got)
	}
}
