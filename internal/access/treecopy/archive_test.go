package treecopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

func contentsOf(t *testing.T, name string) string {
	t.Helper()
	data, err := os.ReadFile(name)
	must(t, err)
	return string(data)
}

// twins gives files the same time. Their names are of one length, and so are their contents.
func twins(t *testing.T, names ...string) {
	for _, name := range names {
		must(t, os.Chtimes(name, time.Time{}, time.Unix(1e9, 0)))
	}
}

func TestCopySkipsADifferentFileOnlyWhenAsked(t *testing.T) {
	plant(t, "a/f", "b/f")
	twins(t, "a/f", "b/f")
	must(t, os.Chmod("b/f", 0o600))
	for _, test := range []struct {
		Options
		want string
	}{{Options{SkipUnchanged: true}, "b/f"}, {Options{}, "a/f"}} {
		must(t, New(nil, test.Options).Copy(t.Context(), []string{"a/f"}, "b/f"))
		if got := picture(t, "b")["f"]; !strings.HasSuffix(got, test.want) || !strings.HasPrefix(got, "-rw-------") {
			t.Errorf("with %+v it is %s", test.Options, got)
		}
	}
}

func TestCopyDoesNotMergeIntoTheCopyOfAnotherTree(t *testing.T) {
	for _, finished := range []bool{true, false} {
		plant(t, "r1/f", "r2/f")
		twins(t, "r1/f", "r2/f", "r1", "r2")
		ctx, stop := context.WithCancel(t.Context())
		New(nil, Options{Recursive: true, Changed: func(c Change) {
			if c.Action == "copy" && !finished {
				stop()
			}
		}}).Copy(ctx, []string{"r1"}, "dst")
		stop()
		must(t, New(nil, Options{Recursive: true}).Copy(t.Context(), []string{"r2"}, "dst"))
		if got := contentsOf(t, "dst/f") + " " + contentsOf(t, "dst/r2/f"); got != "r1/f r2/f" {
			t.Errorf("the copies hold %s", got)
		}
	}
}

func TestSyncLeavesASnapshotAlone(t *testing.T) {
	plant(t, "src/changed", "src/closed", "src/kept")
	syncChanges(t, Options{})
	must(t, os.Mkdir("snapshot", 0o700))
	for _, name := range []string{"/changed", "/closed", "/kept"} {
		must(t, os.Link("dst"+name, "snapshot"+name))
	}
	before := picture(t, "snapshot")
	must(t, os.WriteFile("src/changed", []byte("new"), 0), os.Chmod("src/closed", 0o600))
	if got := syncChanges(t, Options{}); got != "copy dst/changed, copy dst/closed" {
		t.Errorf("it did %s", got)
	}
	wantSame(t, "src", "dst")
	if after := picture(t, "snapshot"); fmt.Sprint(after) != fmt.Sprint(before) {
		t.Errorf("the snapshot was %v, and is %v", before, after)
	}
}

func TestSyncMakesAndBreaksHardLinks(t *testing.T) {
	plant(t, "src/a", "src/b")
	twins(t, "src/a", "src/b")
	linked := func() bool {
		a, errA := os.Stat("dst/a")
		b, errB := os.Stat("dst/b")
		must(t, errA, errB)
		return os.SameFile(a, b)
	}
	syncChanges(t, Options{})
	must(t, os.Rename("src/b", "aside"), os.Link("src/a", "src/b"))
	if syncChanges(t, Options{}); !linked() {
		t.Error("the link was not made")
	}
	if got := syncChanges(t, Options{}); got != "" {
		t.Errorf("a second run did %s", got)
	}
	must(t, os.Rename("aside", "src/b"))
	if syncChanges(t, Options{}); linked() {
		t.Error("the link was not broken")
	}
}

func TestExcludedFilesAreNeitherCopiedNorDeleted(t *testing.T) {
	plant(t, "src/a.tmp", "src/build/o", "src/d/b.tmp", "src/d/build", "src/d/logs/x/y", "src/logs/x/y", "src/z",
		"dst/c.tmp", "dst/gone/deep/file", "dst/old/d.tmp", "dst/old/e")
	syncChanges(t, Options{Delete: true, Exclude: []string{"*.tmp", "build/", "/logs/**"}})
	var names []string
	for name := range picture(t, "dst") {
		names = append(names, name)
	}
	slices.Sort(names)
	if got := strings.Join(names, " "); got != ". c.tmp d d/build d/logs d/logs/x d/logs/x/y logs old old/d.tmp z" {
		t.Errorf("dst has %s", got)
	}
	if err := New(nil, Options{Exclude: []string{"["}}).Sync(t.Context(), "src", "dst"); err == nil {
		t.Error("a malformed pattern was accepted")
	}
}

func TestALinkSwappedInDuringACopyIsNotFollowed(t *testing.T) {
	for _, name := range []string{"src/f", "src/d"} {
		plant(t, "src/f", "src/d/f", "secret/f")
		l := newLocator(nil, localSide{new(Options)})
		defer l.close()
		from, errFrom := l.source(t.Context(), name, false)
		to, errTo := l.dest(t.Context(), "dst", false)
		target := map[bool]string{false: "../secret/f", true: "../secret"}[from.isDir()]
		must(t, errFrom, errTo, os.RemoveAll(name), os.Symlink(target, name))
		err := New(nil, Options{Recursive: true}).run(t.Context(), func(*locator) ([]pair, error) { return []pair{{from, to}}, nil })
		if _, made := os.Lstat("dst"); !errors.Is(err, errChanged) || made == nil {
			t.Errorf("copying %s gave %v", name, err)
		}
	}
}

func TestTheSmallestHolesAreFilledFirst(t *testing.T) {
	plant(t, "f")
	w, err := os.OpenFile("f", os.O_WRONLY, 0)
	must(t, err)
	defer w.Close()
	for _, at := range []int64{1 << 20, 1 << 30} {
		_, err := w.WriteAt([]byte("x"), at)
		must(t, err)
	}
	fd, err := unix.Open("f", unix.O_RDONLY, 0)
	must(t, err)
	f, err := localSide{new(Options)}.newFile(fd, "f")
	must(t, err)
	defer f.close()
	if spans, _, _ := dataOf(t.Context(), f, 3); len(spans) != 3 {
		t.Skip("the file system does not show holes")
	}
	if spans, filled, err := dataOf(t.Context(), f, 2); err != nil || !filled || len(spans) != 2 || spans[1].start != 1<<30 {
		t.Errorf("got %v, %v, %v", spans, filled, err)
	}
}

// It tries every caller against random modes and ACLs.
func TestGivingUpAnACLOrAGroupGivesNobodyARight(t *testing.T) {
	const oldGroup, newGroup, namedGroup = 0, 1, 2
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		perm := func() uint16 { return uint16(random.IntN(8)) }
		before := attrs{mode: fs.FileMode(random.IntN(0o1000))}
		if random.IntN(4) > 0 {
			before.access = acl.List{
				{Tag: acl.Owner}, {Tag: acl.User, ID: 1, Perm: perm()}, {Tag: acl.OwningGroup, Perm: perm()},
				{Tag: acl.Group, ID: namedGroup, Perm: perm()}, {Tag: acl.Mask}, {Tag: acl.Other},
			}.WithMode(uint32(before.mode))
		}
		for _, after := range []struct {
			attrs
			gid uint32
		}{{before.withoutACLs(), oldGroup}, {before.withoutGroup(), newGroup}, {before.withoutACLs().withoutGroup(), newGroup}} {
			for caller := range uint32(16) {
				uid, inGroup := caller>>3, func(gid uint32) bool { return caller>>gid&1 != 0 }
				for want := range uint32(8) {
					if after.wholeACL().Permits(uid, inGroup, after.gid, want) && !before.wholeACL().Permits(uid, inGroup, oldGroup, want) {
						t.Fatalf("caller %04b gains %o as %+v becomes %+v", caller, want, before, after)
					}
				}
			}
		}
	}
}
