package namespace

import (
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// returning is a grid whose second site comes and goes, and is never sent what it missed.
// Each generation is known by its size.
type returning struct {
	*client
	stores      [2][2]*catalog.Store
	checkpoints []kv.Reader
	lastBlob    uint64
}

func newReturning(t *testing.T) *returning {
	g := &returning{client: newGrid(t).root}
	for i, name := range []string{"north1", "north2", "south1", "south2"} {
		g.update(func(tx kv.Txn) (err error) {
			g.stores[i/2][i%2], err = catalog.Register(tx, name, i/2, &wire.RegisterStore{Boot: 1, Address: name + ":1"})
			return err
		})
	}
	g.create("d", typeDir|0o755)
	g.create("d/f", 0o644)
	g.add("d/f", 100)
	return g
}

func (g *returning) leave() {
	g.checkpoints = slices.Insert(g.checkpoints, 0, kv.Reader(g.keys.Clone()))
	g.env.Sites = wire.SiteSet(0)
}

func (g *returning) rejoin() { g.env.Sites = wire.BothSites }

// add appends bytes that are on the stores of the sites in sync.
func (g *returning) add(p string, size uint64) { g.addTo(g.ref(p), size) }

func (g *returning) addTo(file *wire.Ref, size uint64) {
	holders := g.stores[0][:]
	if g.env.Sites == wire.BothSites {
		holders = slices.Concat(holders, g.stores[1][:1])
	}
	upload := &wire.Upload{Id: &wire.BlobID{Session: g.session, Number: g.next()}, Size: size}
	g.lastBlob = upload.Id.Number
	for _, store := range holders {
		receipt := &wire.Receipt{Ino: file.Ino, Blob: upload.Id, Size: size, Copy: &wire.Copy{Store: store.ID, Serial: store.Began() | g.next()}}
		g.env.Seal.SealReceipt(receipt)
		upload.Receipts = append(upload.Receipts, receipt)
	}
	g.ok(&wire.Save{File: file, Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Kind: wire.Edit_APPEND, Length: size}}})
}

func (g *returning) overwrite(p string, size uint64) {
	g.ok(&wire.Save{File: g.ref(p), Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}})
	g.add(p, size)
}

func (g *returning) put(p string, size uint64) {
	g.create(p, 0o644)
	g.add(p, size)
}

func (g *returning) ask(c *client, op any) *wire.Reply {
	g.Helper()
	reply := ReadStale(append([]kv.Reader{g.keys}, g.checkpoints...), 1, Env{Env: g.env, Peer: c.peer}, c.request(op))
	equal(g, "the flag", reply.Stale, true)
	return reply
}

func TestAStaleReadShowsTheNewestGenerationThatItsSiteHas(t *testing.T) {
	for name, story := range map[string]struct {
		meanwhile func(*returning)
		want      uint64
	}{
		"overwritten": {func(g *returning) { g.overwrite("d/f", 7) }, 100},
		"appended to": {func(g *returning) { g.add("d/f", 7) }, 100},
		"renamed over": {func(g *returning) {
			g.put("new", 7)
			g.ok(g.renameOf("new", "d/f"))
			g.reclaimAll()
		}, 100},
		"removed and made again": {func(g *returning) {
			g.ok(g.removeOf("d/f", false))
			g.reclaimAll()
			g.put("d/f", 7)
		}, 100},
		"its directory replaced": {func(g *returning) {
			g.ok(g.removeOf("d/f", false))
			g.ok(g.removeOf("d", true))
			g.reclaimAll()
			g.create("d", typeDir|0o755)
			g.put("d/f", 7)
		}, 100},
		"overwritten with bytes that are in the record": {func(g *returning) {
			g.ok(&wire.Save{File: g.ref("d/f"), Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}})
			g.ok(g.appendOf(g.ref("d/f"), nil, "short"))
		}, 5},
		"saved at both sites since": {func(g *returning) {
			g.overwrite("d/f", 7)
			g.rejoin()
			g.overwrite("d/f", 8)
		}, 8},
		"saved at both sites between two absences": {func(g *returning) {
			g.rejoin()
			g.overwrite("d/f", 8)
			g.leave()
			g.overwrite("d/f", 9)
		}, 8},
		"overwritten in each of two absences": {func(g *returning) {
			g.overwrite("d/f", 7)
			g.rejoin()
			g.leave()
			g.overwrite("d/f", 9)
		}, 100},
		"renamed, then appended to": {func(g *returning) {
			g.rejoin()
			g.ok(g.renameOf("d/f", "elsewhere"))
			g.checkpoints = nil
			g.leave()
			g.ok(g.renameOf("elsewhere", "d/f"))
			g.add("d/f", 7)
		}, 100},
	} {
		t.Run(name, func(t *testing.T) {
			g := newReturning(t)
			g.leave()
			story.meanwhile(g)
			lookup := lookupOf("d/f")
			lookup.Open = true
			found := g.ask(g.client, lookup)
			equal(t, "names resolved", found.Resolved, 2)
			for way, attr := range map[string]*wire.Attr{
				"the path":    found.Attr,
				"the name":    g.ask(g.client, &wire.Lookup{Dir: g.ref("d"), Names: lookup.Names[1:]}).Attr,
				"the listing": g.ask(g.client, &wire.ReadDir{Dir: g.ref("d"), Attrs: true}).Entries[0].Attr,
				"the inode":   g.ask(g.client, &wire.GetAttr{File: found.Attr.Ref()}).Attr,
				"an open":     g.ask(g.client, &wire.Open{File: found.Attr.Ref(), Read: true}).Attr,
			} {
				equal(t, "the size by "+way, attr.GetSize(), story.want)
			}
			equal(t, "extents", len(found.Layout.GetExtents()), 1)
		})
	}
}

func TestAnOlderStateUndoesNoRemovalAndWidensNoAccess(t *testing.T) {
	g := newReturning(t)
	g.put("removed", 1)
	g.create("private", typeDir|0o700)
	g.put("private/f", 100)
	g.leave()
	g.ok(g.removeOf("removed", false))
	g.overwrite("d/f", 7)
	g.ok(g.chmodOf("d/f", 0o600))
	g.ok(g.renameOf("private", "moved"))
	g.create("private", typeDir|0o755)
	g.put("private/f", 7)

	stranger, lookup := g.as(1000, 1000), lookupOf("d/f")
	lookup.Open = true
	failsWith(t, g.ask(stranger, lookupOf("removed")).Failure.Err(), wire.NotFound)
	equal(t, "a grant", g.ask(stranger, lookup).Grant, nil)
	failsWith(t, g.ask(stranger, &wire.Open{File: g.ref("d/f"), Read: true}).Failure.Err(), wire.AccessDenied)
	equal(t, "the size", g.ask(stranger, &wire.Lookup{Dir: g.ref("private"), Names: lookup.Names[1:]}).Attr.GetSize(), 7)
}

// The newest copy at the site is in doubt from when its store restarts until its disk has been listed.
func TestAStaleReadUndoesNoSaveThatItsSiteTookPartIn(t *testing.T) {
	for name, missesAnother := range map[string]bool{"the newest save": false, "one between two absences": true} {
		t.Run(name, func(t *testing.T) {
			g := newReturning(t)
			g.leave()
			g.overwrite("d/f", 7)
			g.rejoin()
			g.overwrite("d/f", 8)
			g.update(func(tx kv.Txn) error {
				_, err := catalog.Register(tx, "south1", 1, &wire.RegisterStore{Boot: 2, Stamp: 1, LastSerial: g.stores[1][0].Began() | g.next()})
				return err
			})
			if missesAnother {
				g.leave()
				g.overwrite("d/f", 9)
			}
			equal(t, "the size", g.ask(g.client, lookupOf("d/f")).Attr.GetSize(), 8)
		})
	}
}

func TestAnOlderStateBringsNoRemovedDirectoryBack(t *testing.T) {
	g := newReturning(t)
	dir := g.ref("d")
	g.leave()
	g.rejoin()
	g.ok(g.removeOf("d/f", false))
	g.ok(g.removeOf("d", true))
	g.reclaimAll()
	failsWith(t, g.ask(g.client, &wire.ReadDir{Dir: dir}).Failure.Err(), wire.Gone)
	failsWith(t, g.ask(g.client, &wire.Lookup{Dir: dir, Names: [][]byte{[]byte("f")}}).Failure.Err(), wire.Gone)
}

// The file "e/f" has 7 bytes that the site missed, and takes the place of "d/f" with the site in sync.
func TestAStaleReadUndoesNoRenameThatItsSiteTookPartIn(t *testing.T) {
	renameOver := func(g *returning) { g.ok(g.renameOf("e/f", "d/f")) }
	for name, story := range map[string]struct {
		meanwhile func(*returning)
		want      uint64
	}{
		"renamed over": {renameOver, 7},
		"linked": {func(g *returning) {
			g.ok(g.removeOf("d/f", false))
			g.ok(&wire.Link{File: g.ref("e/f"), Dir: g.ref("d"), Name: []byte("f")})
		}, 7},
		"its directory renamed": {func(g *returning) {
			g.ok(g.renameOf("d", "aside"))
			g.ok(g.renameOf("e", "d"))
		}, 7},
		"and replaced in a second absence": {func(g *returning) {
			renameOver(g)
			g.leave()
			g.put("new", 9)
			g.ok(g.renameOf("new", "d/f"))
		}, 9},
		"a file that the site once had": {func(g *returning) { g.ok(g.renameOf("had", "d/f")) }, 50},
	} {
		t.Run(name, func(t *testing.T) {
			g := newReturning(t)
			g.put("had", 50)
			g.leave()
			g.add("had", 1)
			g.create("e", typeDir|0o755)
			g.put("e/f", 7)
			g.rejoin()
			story.meanwhile(g)
			equal(t, "the size", g.ask(g.client, lookupOf("d/f")).Attr.GetSize(), story.want)
			equal(t, "the size listed", g.ask(g.client, &wire.ReadDir{Dir: g.ref("d"), Attrs: true}).Entries[0].Attr.GetSize(), story.want)

			g.ok(g.removeOf("d/f", false))
			g.reclaimAll()
			g.check()
		})
	}
}

// The site misses an append to "d/f", and is back in sync when the file's attributes change.
func TestAStaleReadUndoesNoChangeOfAttributesThatItsSiteTookPartIn(t *testing.T) {
	for name, isReplaced := range map[string]bool{"the file itself": false, "replaced in a second absence": true} {
		t.Run(name, func(t *testing.T) {
			g := newReturning(t)
			g.leave()
			g.add("d/f", 7)
			g.rejoin()
			owner, mtime := uint32(7), int64(12345)
			g.ok(&wire.SetAttr{File: g.ref("d/f"), Change: &wire.AttrChange{Uid: &owner, Mtime: &mtime}})
			g.ok(g.chmodOf("d/f", 0o600))
			if isReplaced {
				g.leave()
				g.put("new", 9)
				g.ok(g.renameOf("new", "d/f"))
			}
			found := g.ask(g.client, lookupOf("d/f")).Attr
			for way, attr := range map[string]*wire.Attr{
				"the path":    found,
				"the listing": g.ask(g.client, &wire.ReadDir{Dir: g.ref("d"), Attrs: true}).Entries[0].Attr,
				"the inode":   g.ask(g.client, &wire.GetAttr{File: found.Ref()}).Attr,
			} {
				equal(t, "the size by "+way, attr.GetSize(), 100)
				equal(t, "the mode by "+way, attr.GetMode(), typeFile|0o600)
				equal(t, "the owner by "+way, attr.GetUid(), owner)
				equal(t, "the mtime by "+way, attr.GetMtime(), mtime)
			}
			lookup := lookupOf("d/f")
			lookup.Open = true
			opened := g.ask(g.as(1000, 1000), lookup)
			equal(t, "a stranger's grant for it", opened.Grant != nil && opened.Attr.Ino == found.Ino, false)
			g.check()
		})
	}
}

// A copy that went by size and mtime would never be put right.
func TestOlderContentsDoNotShowTheMtimeOfASaveThatWasMissed(t *testing.T) {
	g := newReturning(t)
	before, mtime := g.ask(g.client, lookupOf("d/f")).Attr.Mtime, int64(12345)
	g.leave()
	g.add("d/f", 7)
	g.ok(&wire.SetAttr{File: g.ref("d/f"), Change: &wire.AttrChange{Mtime: &mtime}})
	g.rejoin()
	g.ok(g.chmodOf("d/f", 0o600))
	equal(t, "the mtime", g.ask(g.client, lookupOf("d/f")).Attr.GetMtime(), before)
}

// In each story "d/f" ends as a file of 9 bytes that the site lacks, and the old one must not stand in for it.
func TestAStaleReadGoesBackPastNothingThatItsSiteTookPartIn(t *testing.T) {
	replaceWhileAway := func(g *returning) {
		g.put("new", 9)
		g.ok(g.renameOf("new", "d/f"))
		g.rejoin()
	}
	for name, story := range map[string]func(*returning){
		"removed, and made again in a second absence": func(g *returning) {
			g.rejoin()
			g.ok(g.removeOf("d/f", false))
			g.leave()
			g.put("d/f", 9)
		},
		"its directory too": func(g *returning) {
			g.rejoin()
			g.ok(g.removeOf("d/f", false))
			g.ok(g.removeOf("d", true))
			g.leave()
			g.create("d", typeDir|0o755)
			g.put("d/f", 9)
		},
		"renamed away": func(g *returning) {
			g.rejoin()
			g.ok(g.renameOf("d/f", "aside"))
			g.leave()
			g.put("d/f", 9)
		},
		"the new file's mode changed": func(g *returning) {
			replaceWhileAway(g)
			g.ok(g.chmodOf("d/f", 0o600))
		},
		"the new file given an attribute": func(g *returning) {
			replaceWhileAway(g)
			g.ok(&wire.SetXattr{File: g.ref("d/f"), Name: []byte("user.a"), Value: []byte("b")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newReturning(t)
			g.leave()
			story(g)
			equal(t, "the size", g.ask(g.client, lookupOf("d/f")).Attr.GetSize(), 9)
			equal(t, "the size listed", g.ask(g.client, &wire.ReadDir{Dir: g.ref("d"), Attrs: true}).Entries[0].Attr.GetSize(), 9)
		})
	}
}

// While the site is away, "d/f" is moved aside and a new file of 9 bytes gets its name. A mount opens whatever stands in by its inode.
func TestAFileStandsInOnlyWithContentsThatTheNameHad(t *testing.T) {
	for name, story := range map[string]struct {
		meanwhile func(*returning)
		want      uint64
	}{
		"unchanged":                  {func(*returning) {}, 100},
		"changed with the site away": {func(g *returning) { g.add("aside", 7) }, 100},
		"changed in sync": {func(g *returning) {
			g.rejoin()
			g.overwrite("aside", 7)
		}, 9},
		"and again in a second absence": {func(g *returning) {
			g.rejoin()
			g.overwrite("aside", 7)
			g.leave()
			g.overwrite("aside", 8)
		}, 9},
	} {
		t.Run(name, func(t *testing.T) {
			g := newReturning(t)
			g.leave()
			g.ok(g.renameOf("d/f", "aside"))
			g.put("d/f", 9)
			story.meanwhile(g)
			found := g.ask(g.client, lookupOf("d/f")).Attr
			equal(t, "the size", found.GetSize(), story.want)
			equal(t, "the size once open", g.ask(g.client, &wire.Open{File: found.Ref(), Read: true}).Attr.GetSize(), story.want)
		})
	}
}

type gapped struct{ kv.Reader }

func (gapped) BeforeGap() bool { return true }

func TestK1AStaleReadCrossesAGapOnlyForAFileThatDidNotChangeInIt(t *testing.T) {
	g := newReturning(t)
	g.put("d/owed", 50)
	g.put("d/removed", 60)
	removed := g.ref("d/removed")
	g.leave()
	g.overwrite("d/owed", 7)
	g.rejoin()
	g.leave()
	g.checkpoints[0] = gapped{g.checkpoints[0]}
	g.rejoin()
	g.overwrite("d/f", 8)
	g.overwrite("d/removed", 8)
	g.env.Sites = wire.SiteSet(0) // it leaves with no checkpoint
	g.overwrite("d/f", 9)
	g.ok(g.removeOf("d/removed", false))
	g.reclaimAll()

	equal(t, "a file that is owed from before the gap", g.ask(g.client, lookupOf("d/owed")).Attr.Size, 50)
	equal(t, "a file that was saved in the gap", g.ask(g.client, lookupOf("d/f")).Attr.Size, 9)
	equal(t, "one that has been removed since", wire.KindOf(g.ask(g.client, &wire.Lookup{Dir: removed}).Failure.Err()), wire.Gone)
}

func TestX1097AFileThatHasReachedASiteIsNotMissedAgainWhenItsCopyIsInDoubt(t *testing.T) {
	g := newReturning(t)
	g.leave()
	g.put("new", 7)
	file, blob := g.ref("new"), &wire.BlobID{Session: g.session, Number: g.lastBlob}
	g.put("still owed", 9)
	g.rejoin()
	south := g.stores[1][0]
	receipt := &wire.Receipt{Ino: file.Ino, Blob: blob, Size: 7, Copy: &wire.Copy{Store: south.ID, Serial: south.Began() | g.next()}}
	g.env.Seal.SealReceipt(receipt)
	g.update(func(tx kv.Txn) error {
		_, err := catalog.AddCopies(tx, g.env, []*wire.Receipt{receipt}, catalog.NoAnswers)
		return err
	})
	equal(t, "the size once it has arrived", g.ask(g.client, lookupOf("new")).Attr.GetSize(), 7)
	g.ok(g.renameOf("new", "d/f"))
	g.update(func(tx kv.Txn) error {
		_, err := catalog.Register(tx, "south1", 1, &wire.RegisterStore{Boot: 2, Stamp: 1, LastSerial: south.Began() | g.next()})
		return err
	})
	equal(t, "the size", g.ask(g.client, lookupOf("d/f")).Attr.GetSize(), 7)
}

func TestX1161AFileThatLacksNothingAfterAnAbsenceIsNotMissedWhenItsCopyIsLost(t *testing.T) {
	g := newReturning(t)
	g.put("new", 9)
	file, blob := g.ref("new"), g.lastBlob
	g.leave()
	g.ok(&wire.Save{File: file, Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE, Offset: 7}}})
	g.put("still owed", 9)
	g.rejoin()
	g.ok(g.renameOf("new", "d/f"))
	south := g.stores[1][0]
	g.update(func(tx kv.Txn) error {
		name := catalog.BlobName{Ino: file.Ino, ID: catalog.BlobID{Session: g.session, Number: blob}}
		for serial := blob; serial < blob+4; serial++ { // one is its copy's
			if err := catalog.MarkDamaged(tx, name, &wire.Copy{Store: south.ID, Serial: south.Began() | serial}); err != nil {
				return err
			}
		}
		return nil
	})
	equal(t, "the size", g.ask(g.client, lookupOf("d/f")).Attr.GetSize(), 7)
}
