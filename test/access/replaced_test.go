package access

import (
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Links make a listing slow, as each is followed.
func TestX4045AListingMissesNothingOfAFolderThatIsReplaced(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const links = 300
	w := newWorld(t, time.Hour)
	ctx, ada := t.Context(), w.ClientOf("ada", gridtest.North)
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	build := func(dir string) {
		succeed(t, ada.Mkdir(ctx, dir, 0o755))
		succeed(t, ada.WriteFile(ctx, dir+"/data", nil, 0o644))
		var makers errgroup.Group
		makers.SetLimit(32)
		for i := range links {
			makers.Go(func() error { return ada.Symlink(ctx, "data", fmt.Sprint(dir, "/link", i)) })
		}
		succeed(t, makers.Wait())
	}
	build("/run")
	for range 10 {
		build("/next")
		var listers errgroup.Group
		for range 8 {
			listers.Go(func() error {
				r, err := south.try("PROPFIND /run", nil, "Depth: 1")
				if found := strings.Count(r.body, "/run/link"); err == nil && (r.StatusCode != 207 || found != links) {
					return fmt.Errorf("a listing gave %d, with %d of %d links", r.StatusCode, found, links)
				}
				return err
			})
		}
		north.want(204, "MOVE /next", "", "Destination: /run")
		succeed(t, listers.Wait())
	}
}

func TestX4160ASyncDeletesNothingByATreeThatHasBeenReplaced(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	ctx, c, mirror := t.Context(), g.Client(gridtest.North), t.TempDir()
	for _, top := range []string{"/run", "/next"} {
		succeed(t, c.MkdirAll(ctx, top+"/below", 0o755))
		succeed(t, c.WriteFile(ctx, top+"/below/f", []byte("kept"), 0o644))
	}
	options := treecopy.Options{Recursive: true, Delete: true}
	succeed(t, treecopy.New(c, options).Sync(ctx, "twinfs:/run", mirror))
	old, err := c.Lstat(ctx, "/run")
	succeed(t, err)
	replace := sync.OnceValue(func() error {
		return errors.Join(c.RenameWith(ctx, "/next", "/run", client.RenameOptions{Displace: old, Aside: "aside"}), c.Remove(ctx, "/aside/below/f"))
	})
	options.Admit = func(_ *client.Info, depth int) error {
		if depth == 0 {
			return nil
		}
		return replace()
	}
	if err := treecopy.New(c, options).Sync(ctx, "twinfs:/run", mirror); err == nil || !strings.Contains(err.Error(), "replaced") {
		t.Errorf("the sync gave %v", err)
	}
	if kept, err := os.ReadFile(mirror + "/below/f"); string(kept) != "kept" {
		t.Errorf("a file that both trees had is now %q: %v", kept, err)
	}
}

func TestX4281ACopyOfATreeThatIsReplacedFails(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	ctx, c := t.Context(), g.Client(gridtest.North)
	for i, story := range []struct {
		source, replaced string
		deletes          bool
	}{
		{"/a/b", "/a/b", false},
		{"/a/b/.", "/a/b", false},
		{"", "/a", false},
		{"/a/b", "/a", false},
		{"/a/b", "/a", true},
	} {
		top, mirror := fmt.Sprint("/", i), t.TempDir()
		for _, tree := range []string{top, top + "-next"} {
			succeed(t, c.MkdirAll(ctx, tree+"/a/b/below", 0o755))
			succeed(t, c.WriteFile(ctx, tree+"/a/b/below/f", []byte("kept"), 0o644))
		}
		source, options := treecopy.Scheme+top+story.source, treecopy.Options{Delete: story.deletes}
		if story.deletes {
			succeed(t, treecopy.New(c, options).Sync(ctx, source, mirror))
		}
		old, err := c.Lstat(ctx, top+story.replaced)
		succeed(t, err)
		below, err := c.OpenDir(ctx, top+"/a/b/below")
		succeed(t, err)
		options.Admit = func(found *client.Info, _ int) error {
			if found.Name() != "below" {
				return nil
			}
			aside := client.RenameOptions{Displace: old, Aside: "aside"}
			return errors.Join(c.RenameWith(ctx, top+"-next"+story.replaced, top+story.replaced, aside), below.Remove(ctx, "f"))
		}
		if err := treecopy.New(c, options).Sync(ctx, source, mirror); err == nil || !strings.Contains(err.Error(), "was replaced") {
			t.Errorf("%+v: the copy gave %v", story, err)
		}
		if _, err := os.Stat(mirror + "/below/f"); story.deletes && err != nil {
			t.Errorf("%+v: a file that both trees had is gone: %v", story, err)
		}
	}
}

func TestX4281ButNotIfOnlyALinkToItIs(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	ctx, c := t.Context(), g.Client(gridtest.North)
	succeed(t, errors.Join(c.MkdirAll(ctx, "/run7/data", 0o755), c.MkdirAll(ctx, "/run8/data", 0o755),
		c.Symlink(ctx, "run7", "/latest"), c.Symlink(ctx, "run8", "/next")))
	repoint := sync.OnceValue(func() error { return c.Rename(ctx, "/next", "/latest") })
	options := treecopy.Options{Admit: func(*client.Info, int) error { return repoint() }}
	succeed(t, treecopy.New(c, options).Sync(ctx, "twinfs:/latest/data", t.TempDir()))
}

func TestX4224X4226ASyncFromADotOrAMountDeletesNothingByAReplacedTree(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	ctx, c, mount := t.Context(), g.Client(gridtest.North), g.Mount(gridtest.South)
	for i, story := range []struct{ root, source string }{
		{treecopy.Scheme, "/a/."}, {mount, "/a/."}, {mount, "/a"}, {mount, "/a/b"},
	} {
		top, mirror := fmt.Sprint("/", i), t.TempDir()
		for _, tree := range []string{top + "/a", top + "/next"} {
			succeed(t, c.MkdirAll(ctx, tree+"/b/below", 0o755))
			succeed(t, c.WriteFile(ctx, tree+"/b/below/f", []byte("kept"), 0o644))
		}
		copied := mirror + strings.TrimPrefix("/a/b/below/f", path.Clean(story.source))
		succeed(t, os.MkdirAll(path.Dir(copied), 0o700))
		succeed(t, os.WriteFile(copied, nil, 0o644))
		old, err := c.Lstat(ctx, top+"/a")
		succeed(t, err)
		options := treecopy.Options{Delete: true, NumericIDs: true}
		options.Changed = func(change treecopy.Change) { // its mode is put right after it is entered, and before it is listed
			if change.Action == "attrs" && path.Base(change.Path) == "below" {
				aside := client.RenameOptions{Displace: old, Aside: "aside"}
				if err := errors.Join(c.RenameWith(ctx, top+"/next", top+"/a", aside), c.Remove(ctx, top+"/aside/b/below/f")); err != nil {
					t.Error(err)
				}
			}
		}
		if err := treecopy.New(c, options).Sync(ctx, story.root+top+story.source, mirror); err == nil {
			t.Errorf("%+v: the sync succeeded", story)
		}
		if _, err := os.Stat(copied); err != nil {
			t.Errorf("%+v: a file that both trees had is gone: %v", story, err)
		}
	}
}

// The gateway is paused in the middle of its copies, and goes on when the old tree has been emptied.
func TestX4223ACopyFindsAFileOfATreeThatIsReplaced(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, ada := t.Context(), w.ClientOf("ada", gridtest.North)
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	succeed(t, ada.MkdirAll(ctx, "/source/a/b", 0o755))
	succeed(t, ada.WriteFile(ctx, "/source/a/b/file", nil, 0o644))
	north.want(201, "COPY /source", "", "Destination: /tree")
	for round := 0; round < 20 && !t.Failed(); round++ {
		north.want(201, "COPY /source", "", "Destination: /next")
		var copiers errgroup.Group
		var replaced atomic.Bool
		for i := range 16 {
			copiers.Go(func() error {
				for !replaced.Load() {
					if r, err := south.try("COPY /tree/a/b/file", nil, fmt.Sprint("Destination: /copy", i)); err == nil && r.StatusCode == 404 {
						return fmt.Errorf("in round %d, a copy got 404: %s", round, r.body)
					}
				}
				return nil
			})
		}
		time.Sleep(time.Duration(round) * 10 * time.Millisecond)
		w.Run("lab", "pause", "southmere-gateway")
		north.want(204, "MOVE /next", "", "Destination: /tree")
		replaced.Store(true)
		w.Run("lab", "resume", "southmere-gateway")
		succeed(t, copiers.Wait())
	}
}
