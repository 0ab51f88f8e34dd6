package client_test

import (
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
)

// walkOf lists a tree, but for what is inside the directories called "skip".
func walkOf(t trial, d *client.Dir) (paths []string) {
	for info, err := range d.ReadDir(t.ctx, ".") {
		t.must(err)
		paths = append(paths, d.Entry(info).Path())
		if info.IsDir() && info.Name() != "skip" {
			below, err := d.Entry(info).Dir(t.ctx)
			t.must(err)
			paths = append(paths, walkOf(t, below)...)
		}
	}
	return paths
}

func testListingAhead(t trial) {
	var group errgroup.Group
	group.SetLimit(64)
	for _, name := range strings.Fields("a/b/c/d a/skip/x/y a.1/z a-/skip/w empty") {
		t.must(t.near.MkdirAll(t.ctx, name, 0o755))
	}
	for i := range 300 { // more than a page, and than the window
		group.Go(func() error { return t.near.MkdirAll(t.ctx, fmt.Sprint("a/b/", i, strings.Repeat("/e", i%3)), 0o755) })
	}
	t.must(group.Wait())
	t.write("a/b/file", "")
	want := walkOf(t, t.far)
	for _, levels := range []int{math.MaxInt, 2, 0} {
		ahead, stop := t.far.ListingAhead(t.ctx, levels)
		for pass := range 2 {
			if got := walkOf(t, ahead); !slices.Equal(got, want) {
				t.Errorf("with %d levels, pass %d met %d paths, want %d", levels, pass, len(got), len(want))
			}
		}
		stop()
	}

	// The second level is listed ahead, and the third is not. Nor is one directory taken for another of its name.
	ahead, stop := t.far.ListingAhead(t.ctx, 2)
	defer stop()
	client.KeepAhead(ahead, math.MaxInt64)
	tree := ahead.FS(t.ctx)
	t.must(errOf(fs.ReadDir(tree, ".")))
	client.AwaitAhead(ahead)
	t.write("a/later", "")
	t.write("a/b/c/later", "")
	t.must(t.near.Remove(t.ctx, "empty"), t.near.MkdirAll(t.ctx, "empty/new", 0o755))
	for _, c := range []struct{ dir, want string }{{"a", "b skip"}, {"a/b/c", "d later"}, {"empty", "new"}} {
		entries, err := fs.ReadDir(tree, c.dir)
		var names []string
		for _, e := range entries {
			names = append(names, e.Name())
		}
		if got := strings.Join(names, " "); err != nil || got != c.want {
			t.Errorf("%s has %q (%v), want %q", c.dir, got, err, c.want)
		}
	}

	// One that has waited too long is asked for again.
	t.must(errOf(fs.ReadDir(tree, ".")))
	client.AwaitAhead(ahead)
	client.KeepAhead(ahead, 0)
	t.write("a/latest", "")
	if entries, err := fs.ReadDir(tree, "a"); len(entries) != 4 || err != nil {
		t.Errorf("a has %v (%v), want b, later, latest and skip", entries, err)
	}
}
