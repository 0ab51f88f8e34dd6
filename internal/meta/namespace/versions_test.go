package namespace

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (g *grid) keepVersions(p string, keep time.Duration) {
	change := g.root.projectOf(p)
	change.TrashNanos, change.Versions, change.Shortens = new(int64(keep)), new(true), true
	g.root.ok(change)
	g.adoptAll()
}

func (g *grid) expireHistory() {
	var due []Due
	g.must(ExpiredHistory(g.keys, g.env.Now, func(d Due) bool { due = append(due, d); return true }))
	for _, d := range due {
		g.finish(func(tx kv.Txn) (bool, error) { return ExpireHistory(tx, g.env, d) })
	}
	everything := catalog.Span{Through: 1 << 62}
	for place := catalog.NextRelease(g.keys, everything); place != 0; place = catalog.NextRelease(g.keys, everything) {
		g.update(func(tx kv.Txn) error { return catalog.Release(tx, place) })
	}
}

// overwrite does as a mount does: it truncates, and then saves.
func (c *client) overwrite(p, text string) {
	c.Helper()
	c.ok(&wire.Save{File: c.ref(p), Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}})
	c.ok(c.appendOf(c.ref(p), nil, text))
}

func (c *client) historyOf(p string) (entries []*wire.HistoryEntry) {
	c.Helper()
	for query := (&wire.HistoryQuery{Dir: c.ref(path.Dir("/" + p)), Name: []byte(path.Base(p))}); ; {
		page := c.ok(query).History
		if entries, query.From = append(entries, page.Entries...), page.Next; page.Next == nil {
			return entries
		}
	}
}

func textOf(layout *wire.Layout) (text string) {
	for _, e := range layout.Extents {
		text += string(layout.Blobs[e.Blob].Inline[e.BlobOffset:][:e.Length])
	}
	return text
}

// versionsOf returns what a file once held, with spaces between.
func (c *client) versionsOf(p string) string {
	c.Helper()
	var texts []string
	for _, v := range c.historyOf(p)[0].Versions {
		texts = append(texts, textOf(c.ok(&wire.OpenVersion{File: c.ref(p), Version: v.Until}).Layout))
	}
	return strings.Join(texts, " ")
}

func TestVersionsAreKeptAndCountedUntilTheyExpire(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	c.write("p/f", "one")
	c.overwrite("p/f", "three")
	g.projectUses("p", 8, 2)
	g.env.Now += int64(time.Minute)
	c.ok(c.appendOf(c.ref("p/f"), nil, "!"))
	g.projectUses("p", 9, 2) // an append displaces nothing
	equal(t, "the versions", c.versionsOf("p/f"), "one three")

	first, before := c.historyOf("p/f")[0].Versions[0], c.stat("p/f")
	reverted := c.ok(&wire.VersionChange{File: c.ref("p/f"), Version: first.Until})
	equal(t, "the contents", textOf(reverted.Layout), "one")
	equal(t, "the generation", reverted.Attr.Generation, before.Generation+1)
	equal(t, "the time", reverted.Attr.Mtime, first.Attr.Mtime)
	equal(t, "the versions", c.versionsOf("p/f"), "one three three!")
	c.refused(wire.NotFound, &wire.VersionChange{File: c.ref("p/f"), Version: first.Until + 1})
	c.refused(wire.Invalid, &wire.VersionChange{File: c.ref("p"), Version: first.Until})
	g.check()

	g.env.Now += int64(59*time.Minute + time.Second)
	g.expireHistory()
	equal(t, "the versions", c.versionsOf("p/f"), "three three!")
	g.env.Now += int64(time.Minute)
	g.expireHistory()
	g.projectUses("p", 3, 2)
	equal(t, "what the restore replaced", c.versionsOf("p/f"), "three!")
	g.pass(7 * 24 * time.Hour)
	g.expireHistory()
	equal(t, "the keys that are left", g.count(versionTable)+g.count(expiryTable)+g.count('V')+g.count('R')+g.count('W'), 0)
}

func TestABusyFileHasFewVersionsAndStillKeepsAnAccident(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", 1000*time.Minute)
	file := c.write("p/log", "x").Attr.Ref()
	for range 600 {
		g.env.Now += int64(time.Second)
		c.ok(c.appendOf(file, nil, "x"))
	}
	if n := g.count(versionTable); n < quickEdits+10 || n > quickEdits+20 {
		t.Errorf("ten minutes of appends left %d versions", n)
	}
	c.overwrite("p/log", "oops")
	versions := c.historyOf("p/log")[0].Versions
	equal(t, "the last version's size", versions[len(versions)-1].Attr.Size, 601)

	for range maxVersions + 10 {
		c.ok(&wire.VersionChange{File: file})
		c.ok(c.appendOf(file, nil, "x"))
	}
	equal(t, "the versions", g.count(versionTable), maxVersions)
}

func TestAVersionIsNoMoreReadableThanItWasOrThanItsFileIs(t *testing.T) {
	c := newCampus(t)
	ada, m := c.ada, c.mallory
	c.keepVersions("", time.Hour)
	file := ada.write("f", "secret").Attr.Ref()
	version := func(i int) int64 { return ada.historyOf("f")[0].Versions[i].Until }
	ada.ok(ada.chmodOf("f", 0o622))
	m.overwrite("f", "blind")
	ada.ok(ada.chmodOf("f", 0o666))
	ada.overwrite("f", "public")
	m.overwrite("f", "hers")
	m.refused(wire.AccessDenied, &wire.OpenVersion{File: m.ref("f"), Version: version(0)})
	m.refused(wire.AccessDenied, &wire.VersionChange{File: m.ref("f"), Version: version(0)})
	m.refused(wire.AccessDenied, &wire.OpenVersion{File: m.ref("f"), Version: version(1)}) // the directory may have been closed then
	for _, open := range []any{&wire.OpenVersion{File: m.ref("f"), Version: version(2)}, &wire.Open{File: m.ref("f"), Read: true}} {
		equal(t, "whether the stores are to ask for passes", m.ok(open).Grant.NeedsPass, true)
	}
	m.refused(wire.NotPermitted, &wire.VersionChange{File: m.ref("f"), Discard: true})
	ada.ok(ada.chmodOf("f", 0o644))
	m.refused(wire.AccessDenied, &wire.VersionChange{File: m.ref("f"), Version: version(2)})
	ada.ok(ada.chmodOf("f", 0o600))
	m.refused(wire.AccessDenied, &wire.OpenVersion{File: m.ref("f"), Version: version(2)})
	equal(t, "Ada's versions", ada.versionsOf("f"), "secret blind public")

	reader := *ada
	reader.peer.Scopes, _ = auth.NewScopes(map[string]auth.Access{"/": auth.Read})
	reader.refused(wire.AccessDenied, &wire.OpenVersion{File: file, Version: version(0)})
	equal(t, "what a token that only reads is shown", len(reader.historyOf("f")), 0)

	ada.ok(&wire.VersionChange{File: file, Discard: true})
	equal(t, "Ada's versions", ada.versionsOf("f"), "")
}

func TestAFormerEntryLeadsOnlyWhereALookUpWould(t *testing.T) {
	c := newCampus(t)
	ada, m := c.ada, c.mallory
	c.keepVersions("", time.Hour)
	ada.create("shared", typeDir|0o777)
	m.write("shared/moved", "x")
	ada.write("shared/hers", "x")
	ada.ok(ada.renameOf("shared/moved", "private/moved"))
	ada.ok(ada.removeOf("shared/hers", false))
	if e := m.historyOf("shared/moved")[0]; e.Attr != nil || e.NowDir != nil {
		t.Errorf("Mallory is shown %v", e)
	}
	equal(t, "the entries for a right guess", len(m.historyOf("shared/hers")), 0)
	if e := m.ok(&wire.HistoryQuery{Dir: m.ref("shared")}).History.Entries[0]; e.Attr != nil || e.Name != nil || e.By != 0 || e.Versions != nil {
		t.Errorf("Mallory is shown %v", e)
	}
	equal(t, "where Ada's is", string(ada.historyOf("shared/moved")[0].NowName), "moved")
	equal(t, "the deleted file", textOf(ada.ok(&wire.Open{File: ada.historyOf("shared/hers")[0].Attr.Ref(), Read: true}).Layout), "x")
}

func TestVersionsGoWithAFileThatIsDeletedForGood(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	file := c.write("p/f", "0")
	for range discardedPerStep + 1 {
		c.overwrite("p/f", "1")
	}
	c.ok(c.removeOf("p/f", false))
	c.ok(&wire.TrashChange{Ino: file.Attr.Ino, Discard: true})
	g.reclaimAll()
	g.projectUses("p", 0, 1)
	equal(t, "the keys that are left", g.count(versionTable)+g.count('F')+g.count('R')+g.count('W')+g.count('Y'), 0)
}

func TestVersionsStayApartWhenTheClockIsSetBack(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	c.write("p/f", "1")
	g.env.Now -= int64(time.Minute)
	c.overwrite("p/f", "2")
	c.overwrite("p/f", "3")
	c.ok(c.removeOf("p/f", false))
	e := c.historyOf("p/f")[0]
	if ms := int64(time.Millisecond); e.Versions[1].Until-e.Versions[0].Until < ms || e.Until-e.Versions[1].Until < ms {
		t.Errorf("the history is %v", e)
	}
}

func TestX107OnlySamplingExplainsAGapWhateverTheKeepingTimeBecomes(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 1<<30, 10)
	g.keepVersions("p", 1000*time.Hour)
	c.write("p/f", "x")
	edit := func(p string) {
		g.env.Now += int64(10 * time.Second)
		c.ok(c.appendOf(c.ref(p), nil, "x"))
	}
	gaps := func() (n int) {
		for _, v := range c.historyOf("p/f")[0].Versions {
			n += int(flag(1, v.Attr == nil))
		}
		return n
	}
	for range 2 * quickEdits {
		edit("p/f")
	}
	for _, keep := range []time.Duration{time.Hour, 2000 * time.Hour} {
		g.keepVersions("p", keep)
		equal(t, "the gaps that sampling left", gaps(), 0)
	}
	c.ok(&wire.Rename{FromDir: c.ref("p"), FromName: []byte("f"), ToDir: c.ref(""), ToName: []byte("f")})
	edit("f")
	c.ok(&wire.Rename{FromDir: c.ref(""), FromName: []byte("f"), ToDir: c.ref("p"), ToName: []byte("f")})
	edit("p/f")
	equal(t, "the gaps after an edit outside the project", gaps(), 1)
	g.check()
}

func TestX463AGapBeginsWhereSamplingEnded(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 1<<30, 10)
	g.keepVersions("p", 1000*time.Hour)
	c.write("p/f", "x")
	edit := func(p string) {
		g.env.Now += int64(10 * time.Second)
		c.ok(c.appendOf(c.ref(p), nil, "x"))
	}
	for range 2 * quickEdits {
		edit("p/f")
	}
	lastInside := g.env.Now
	c.ok(&wire.Rename{FromDir: c.ref("p"), FromName: []byte("f"), ToDir: c.ref(""), ToName: []byte("f")})
	edit("f")
	c.ok(&wire.Rename{FromDir: c.ref(""), FromName: []byte("f"), ToDir: c.ref("p"), ToName: []byte("f")})
	versions := c.historyOf("p/f")[0].Versions
	gap := versions[len(versions)-1]
	equal(t, "whether the last is a gap", gap.Attr == nil, true)
	equal(t, "how long after the last sampled save it begins", time.Duration(gap.From-lastInside).Round(time.Second), 0)
}
