package namespace

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (g *grid) keepTrash(p string, keep time.Duration) {
	change := g.root.projectOf(p)
	change.TrashNanos, change.Shortens = new(int64(keep)), true
	g.root.ok(change)
}

func (g *grid) expireTrash() {
	var due []uint64
	g.must(Expired(g.keys, g.env.Now, func(ino uint64) bool { due = append(due, ino); return true }))
	for _, ino := range due {
		g.finish(func(tx kv.Txn) (bool, error) { return Expire(tx, g.env, ino) })
	}
}

// trash returns the paths in the trash, with spaces between them.
func (c *client) trash(dir string) string {
	var paths []string
	for query := (&wire.TrashQuery{Dir: c.ref(dir)}); ; {
		page := c.ok(query).Trash
		for _, f := range page.Files {
			paths = append(paths, string(f.Path))
		}
		if query.From = page.Next; page.Next == nil {
			return strings.Join(paths, " ")
		}
	}
}

func (c *client) restoreOf(f *wire.Reply, to string) *wire.TrashChange {
	at := c.removeOf(to, false)
	return &wire.TrashChange{Ino: f.Attr.Ino, Dir: at.Dir, Name: at.Name}
}

func TestTheTrashKeepsFilesAndCountsThemUntilTheyExpire(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepTrash("p", time.Hour)
	dir, inner, old := c.create("p/dir", typeDir|0o755), c.write("p/dir/f", "123"), c.write("p/f", "45")
	c.write("p/new", "6")
	c.ok(c.removeOf("p/dir/f", false))
	c.ok(c.removeOf("p/dir", true))
	g.env.Now += int64(time.Minute)
	c.ok(c.renameOf("p/new", "p/f"))
	g.expireTrash()
	g.reclaimAll()
	equal(t, "the trash", c.trash("p"), "/p/dir/f /p/dir /p/f")
	g.projectUses("p", 6, 5)

	c.refused(wire.Exists, c.restoreOf(old, "p/f"))
	c.ok(c.restoreOf(dir, "elsewhere"))
	equal(t, "the trash", c.trash(""), "/elsewhere/f /p/f")
	equal(t, "the size", c.ok(c.restoreOf(inner, "elsewhere/f")).Attr.Size, 3)
	c.refused(wire.NotFound, c.restoreOf(inner, "twice"))
	g.projectUses("p", 3, 3)

	g.keepTrash("p", 0)
	c.ok(c.removeOf("p/f", false))
	g.env.Now += int64(59 * time.Minute)
	g.expireTrash()
	equal(t, "the trash", c.trash("p"), "/p/f")
	g.env.Now += int64(time.Minute)
	g.expireTrash()
	g.projectUses("p", 0, 1)
	g.reclaimAll()
	c.refused(wire.Gone, &wire.GetAttr{File: old.Attr.Ref()})
}

func TestTheTrashIsOnlyForThoseWhoCouldHaveDeleted(t *testing.T) {
	c := newCampus(t)
	ada, m := c.ada, c.mallory
	c.keepTrash("", time.Hour)
	c.adoptAll()
	shared := ada.create("shared", typeDir|0o777)
	hers, taken, own := ada.write("shared/hers", "x"), ada.write("shared/taken", "x"), m.write("shared/own", "x")
	ada.ok(ada.removeOf("shared/hers", false))
	ada.ok(ada.removeOf("private/inside", false))
	m.ok(m.removeOf("shared/taken", false))
	ada.ok(ada.removeOf("shared/own", false))
	equal(t, "Mallory's trash", m.trash(""), "/shared/taken /shared/own")
	m.refused(wire.NotFound, m.restoreOf(hers, "mine"))
	m.refused(wire.NotFound, &wire.TrashChange{Ino: c.inside.Ino, Discard: true})
	m.refused(wire.AccessDenied, m.restoreOf(own, "private/own"))

	ada.ok(&wire.Rename{FromDir: ada.ref(""), FromName: []byte("shared"), ToDir: c.private.Ref(), ToName: []byte("shared")})
	equal(t, "Mallory's trash, once she is shut out", m.trash(""), "")
	m.refused(wire.NotFound, m.restoreOf(taken, "mine"))
	ada.ok(&wire.TrashChange{Ino: taken.Attr.Ino, Dir: shared.Attr.Ref(), Name: []byte("taken")})
}

func TestALongTrashComesInPages(t *testing.T) {
	g := newGrid(t)
	c := g.root
	for _, p := range []string{"p", "q"} {
		g.project(p, 0, 0)
		g.keepTrash(p, time.Hour)
		for i := range MaxPage + 10 {
			c.create(p+"/"+string(numbered(i)), 0o644)
			c.ok(c.removeOf(p+"/"+string(numbered(i)), false))
		}
	}
	equal(t, "the files in one trash", len(strings.Fields(c.trash("q"))), MaxPage+10)
	equal(t, "the files in both", len(strings.Fields(c.trash(""))), 2*(MaxPage+10))
}

func TestADirectoryThatBecomesAProjectKeepsItsTrash(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepTrash("p", time.Hour)
	inner := c.create("p/inner", typeDir|0o755).Attr.Ref()
	c.write("p/inner/before", "1")
	c.write("p/inner/after", "2")
	c.ok(c.removeOf("p/inner/before", false))
	c.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: inner, MaxFiles: new(int64(10))})
	g.adoptAll()
	c.ok(c.removeOf("p/inner/after", false))
	equal(t, "the trash", c.trash("p/inner"), "/p/inner/before /p/inner/after")
}

// The files are under a trash before the inner project is dissolved, and after. So they must be meanwhile too.
func TestN5ATreeKeepsItsTrashWhileItsProjectIsDissolved(t *testing.T) {
	for _, adopted := range []bool{true, false} {
		t.Run(fmt.Sprint("adopted=", adopted), func(t *testing.T) {
			g := newGrid(t)
			g.project("outer", 0, 0)
			g.keepVersions("outer", 24*time.Hour)
			g.project("outer/inner", 1<<30, 0) // it inherits both
			ada := g.root.as(1, 10)
			ada.write("outer/inner/removed", "a thesis")
			ada.write("outer/inner/overwritten", "results")

			dissolve := g.root.projectOf("outer/inner")
			dissolve.Dissolve = true
			g.root.ok(dissolve)
			if adopted {
				g.adoptAll()
			}
			ada.ok(ada.removeOf("outer/inner/removed", false))
			ada.overwrite("outer/inner/overwritten", "a mistake")
			g.adoptAll()
			g.reclaimAll()

			equal(t, "the trash", ada.trash("outer"), "/outer/inner/removed")
			equal(t, "the versions", ada.versionsOf("outer/inner/overwritten"), "results")
		})
	}
}

func TestN5ADissolvedProjectLeavesNoTrashForItsSuccessor(t *testing.T) {
	g := newGrid(t)
	g.project("p", 0, 0)
	g.keepTrash("p", time.Hour)
	g.project("p/inner", 0, 0)
	dissolve := g.root.projectOf("p/inner")
	dissolve.Dissolve = true
	g.root.ok(dissolve)
	g.keepTrash("p", 0)
	g.root.ok(g.root.projectOf("p/inner"))
	g.root.write("p/inner/f", "x")
	g.root.ok(g.root.removeOf("p/inner/f", false))
	equal(t, "the trash", g.root.trash("p"), "")
}

func TestT9AnothersFileCannotBeRestoredToWhereNothingIsKept(t *testing.T) {
	g := newGrid(t)
	g.project("p", 0, 0)
	g.keepTrash("p", time.Hour)
	g.root.create("elsewhere", typeDir|0o777)
	ada, bob := g.root.as(1, 10), g.root.as(2, 20)
	f := ada.write("p/f", "a thesis")
	bob.ok(bob.removeOf("p/f", false))
	bob.refused(wire.NotPermitted, bob.restoreOf(f, "elsewhere/f"))
	bob.ok(bob.restoreOf(f, "p/g"))
	ada.ok(ada.renameOf("p/g", "elsewhere/f"))
}

func TestX52ATruncationIsNotRefusedForAFormerProjectsQuota(t *testing.T) {
	g := newGrid(t)
	g.project("p", 10, 0)
	g.keepVersions("p", time.Hour)
	c := g.root
	c.write("p/f", "12345")
	c.ok(c.appendOf(c.ref("p/f"), nil, "6"))
	c.ok(c.renameOf("p/f", "f"))
	c.write("p/full", "1234567890")
	c.ok(&wire.Save{File: c.ref("f"), Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}})
}

// The file had a second name before there was a project, and that is all that is left to remove.
func TestX103AnothersFileIsNotDestroyedThroughANameOutsideItsProject(t *testing.T) {
	g := newGrid(t)
	g.root.create("p", typeDir|0o777)
	elsewhere := g.root.create("elsewhere", typeDir|0o777)
	ada, bob := g.root.as(1, 10), g.root.as(2, 20)
	f := ada.write("p/f", "a draft")
	ada.ok(&wire.Link{File: f.Attr.Ref(), Dir: elsewhere.Attr.Ref(), Name: []byte("f")})
	g.root.ok(g.root.projectOf("p"))
	g.keepVersions("p", time.Hour)
	g.adoptAll()
	ada.overwrite("p/f", "a thesis")

	bob.ok(bob.removeOf("p/f", false))
	bob.ok(bob.removeOf("elsewhere/f", false))
	g.reclaimAll()
	equal(t, "the trash", ada.trash(""), "/elsewhere/f")
	ada.ok(ada.restoreOf(f, "p/f"))
	equal(t, "the versions", ada.versionsOf("p/f"), "a draft")
}

func TestX906TheTrashOfATreeIsListedWhereverThatHasGone(t *testing.T) {
	for _, dissolve := range []bool{false, true} {
		g := newGrid(t)
		c := g.root
		g.project("p", 0, 0)
		g.keepTrash("p", time.Hour)
		c.create("p/sub", typeDir|0o755)
		c.write("p/sub/f", "1")
		c.ok(c.removeOf("p/sub/f", false))
		change := c.projectOf("p/sub")
		if dissolve {
			change = c.projectOf("p")
			change.Dissolve = true
		}
		c.ok(change)
		g.adoptAll()
		c.ok(c.renameOf("p/sub", "moved"))
		equal(t, "the trash", c.trash("moved"), "/moved/f")
	}
}

func TestX907ADirectoryWithNoTrashStaysWhileItLeadsToOne(t *testing.T) {
	for _, turnOff := range []bool{false, true} {
		g := newGrid(t)
		ada, want := g.root.as(1000, 1000), "/home/w/x/p/f /home/w/x/p"
		g.root.create("home", typeDir|0o777)
		for _, p := range []string{"home/w", "home/w/x", "home/w/x/p"} {
			ada.create(p, typeDir|0o755)
		}
		g.keepTrash("home/w/x/p", time.Hour)
		g.adoptAll()
		ada.write("home/w/x/p/f", "1")
		ada.ok(ada.removeOf("home/w/x/p/f", false))
		if turnOff {
			g.keepTrash("home/w/x/p", 0)
			want = "/home/w/x/p/f"
		}
		for _, p := range []string{"home/w/x/p", "home/w/x", "home/w"} {
			ada.ok(ada.removeOf(p, true))
		}
		g.expireAfter(time.Minute)
		equal(t, "the trash", ada.trash("home"), want)
		for range 4 { // a level at a time
			g.expireAfter(time.Hour)
		}
		equal(t, "the inodes that are left", g.count(inodeTable), 2)
		equal(t, "the trails that are left", g.count(trailTable), 1) // the mark of home
	}
}

func TestX908TheTrashOfADirectoryThatWasMadeAgainIsListedInIt(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepTrash("p", time.Hour)
	dir, file := c.create("p/run", typeDir|0o755), c.write("p/run/f", "1")
	c.ok(c.removeOf("p/run/f", false))
	c.ok(c.removeOf("p/run", true))
	c.create("p/run", typeDir|0o777)
	equal(t, "the trash of one that lets in more", c.trash("p/run"), "")
	c.ok(c.chmodOf("p/run", 0o755))
	equal(t, "the trash", c.trash("p/run"), "/p/run/f")

	c.ok(&wire.TrashChange{Ino: dir.Attr.Ino, Discard: true})
	g.reclaimAll()
	equal(t, "the trash", c.trash("p/run"), "/p/run/f")
	c.ok(&wire.TrashChange{Ino: file.Attr.Ino, Discard: true})
	g.projectUses("p", 0, 2)
}

func TestX918TheTrashOfAVeryDeepDirectoryCanBeListed(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepTrash("p", time.Hour)
	dir := c.ref("p")
	for range MaxPage + 100 {
		create := c.createOf("d", typeDir|0o755)
		create.Dir = dir
		dir = c.ok(create).Attr.Ref()
	}
	create := c.createOf("f", 0o644)
	create.Dir = dir
	c.ok(create)
	c.ok(&wire.Remove{Dir: dir, Name: create.Name})
	equal(t, "the files on the first page", len(c.ok(&wire.TrashQuery{Dir: dir}).Trash.Files), 1)
}

func TestX1471ALinksRemovalIsRecordedThoughTheHistoryIsHalfFull(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 10)
	g.keepTrash("p", time.Hour)
	project := quota.Charge{Project: c.stat("p").Ino, Usage: quota.Usage{Records: 40_000}}
	move := func(from, to quota.Charge) {
		g.update(func(tx kv.Txn) error {
			return quota.Transact(tx, func(tx *quota.Txn) error { tx.Move(from, to); return nil })
		})
	}
	move(quota.Charge{}, project)
	c.write("p/config", "old")
	c.write("p/new", "new")
	c.ok(c.removeOf("p/config", false))
	for range 5 {
		g.env.Now += int64(time.Second)
		c.ok(c.linkOf("p/new", "p/config"))
		c.ok(c.removeOf("p/config", false))
	}
	move(project, quota.Charge{})
	equal(t, "the old file's being superseded", c.ok(&wire.TrashQuery{Dir: c.ref("p")}).Trash.Files[0].Superseded, true)
	account, err := quota.Load(g.keys.Get, quota.Project(project.Project))
	g.must(err)
	equal(t, "the records", account.Records, 2)
}
