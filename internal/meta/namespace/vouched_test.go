package namespace

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// vouchedBy makes a change, which must succeed.
func (c *client) vouchedBy(req *wire.Request) *Vouched {
	c.Helper()
	c.env.Now += 1000
	v := new(Vouched)
	c.update(func(tx kv.Txn) error {
		return Change(tx, Env{Env: c.env, Peer: c.peer, Vouched: v}, req).Failure.Err()
	})
	return v
}

// wantWaitFor checks that a change, and a retry of it, would wait for the files once these are the sites in sync.
func (g *returning) wantWaitFor(op any, now wire.Sites, paths ...string) {
	g.Helper()
	req := g.request(op)
	for _, attempt := range []string{"first attempt", "retry"} {
		v := g.vouchedBy(req)
		var inos []uint64
		for _, p := range paths {
			inos = append(inos, g.stat(p).Ino)
		}
		equal(g, "the files of the "+attempt, fmt.Sprint(v.Files), fmt.Sprint(inos))
		equal(g, "the safety of the "+attempt, v.Safe(now), false)
		req.Retry, g.env.Sites = true, now
	}
}

func TestY28ARestoreInAnOutageWaitsForASecondMachine(t *testing.T) {
	g := newReturning(t)
	g.stores[0][1] = g.stores[0][0] // so a save leaves one copy at each site
	g.keepTrash("d", time.Hour)
	made := g.create("d/deleted", 0o644)
	g.add("d/deleted", 100)
	g.ok(g.removeOf("d/deleted", false))
	g.leave()
	g.wantWaitFor(g.restoreOf(made, "d/deleted"), wire.SiteSet(0), "d/deleted")
}

func TestY29ARestoreAfterAReturnWaitsForTheOtherSite(t *testing.T) {
	g := newReturning(t)
	g.keepTrash("d", time.Hour)
	g.leave()
	made := g.create("d/deleted", 0o644)
	g.add("d/deleted", 100)
	g.ok(g.removeOf("d/deleted", false))
	g.rejoin()
	g.wantWaitFor(g.restoreOf(made, "d/deleted"), wire.BothSites, "d/deleted")
}

func TestY25ASnapshotsRestoreThatMeetsASitesDeathWaitsForAllItsFiles(t *testing.T) {
	g := newReturning(t)
	g.stores[0][1] = g.stores[0][0]
	g.project("p", 1<<30, 100)
	for _, p := range []string{"p/a", "p/b"} {
		g.create(p, 0o644)
		g.add(p, 100)
	}
	g.snap("s")
	g.overwrite("p/a", 1)
	g.overwrite("p/b", 1)
	g.wantWaitFor(g.restoreFromSOf(""), wire.SiteSet(0), "p/a", "p/b")
}

func TestY27ASnapshotWaitsForItsProject(t *testing.T) {
	g := newReturning(t)
	g.project("p", 1<<30, 100)
	g.leave()
	g.create("p/result", 0o644)
	g.add("p/result", 100)
	g.rejoin()
	g.wantWaitFor(g.snapOf(wire.SnapshotChange_CREATE, "s", 0), wire.BothSites)
}

func TestX3511ASnapshotInAnOutageWaitsForSecondCopies(t *testing.T) {
	g := newReturning(t)
	g.project("p", 1<<30, 100)
	g.create("p/older", 0o644)
	g.add("p/older", 100)
	g.leave()
	g.wantWaitFor(g.snapOf(wire.SnapshotChange_CREATE, "s", 0), wire.SiteSet(0))
}

func TestX3511TheWalkOfASnapshotFindsEachFileOfItsProject(t *testing.T) {
	g := newReturning(t)
	g.project("p", 1<<30, 1000)
	var want []uint64
	for _, dir := range []string{"p/a", "p/a/b", "p/c"} {
		g.create(dir, typeDir|0o777)
		for i := range 150 {
			p := fmt.Sprint(dir, "/f", i)
			g.create(p, 0o644)
			g.add(p, 100)
			want = append(want, g.stat(p).Ino)
		}
	}
	g.leave()
	got := g.filesOfNewSnapshot(func() { g.ok(g.removeOf("p/c/f7", false)) })
	slices.Sort(want)
	equal(t, "the files", fmt.Sprint(got), fmt.Sprint(want))
}

// twoProjects has files that were saved in an outage, which has ended. Links from before there were projects span both.
func twoProjects(t *testing.T) *returning {
	g := newReturning(t)
	g.leave()
	g.create("p", typeDir|0o777)
	g.create("q", typeDir|0o777)
	for _, p := range []string{"p/result", "p/shared", "q/shared", "q/theirs"} {
		g.create(p, 0o644)
		g.add(p, 100)
	}
	g.ok(g.linkOf("p/shared", "q/link"))
	g.ok(g.linkOf("q/shared", "p/link"))
	g.ok(g.linkOf("q/theirs", "q/again"))
	for _, p := range []string{"p", "q"} {
		g.ok(g.projectOf(p))
		g.adoptAll()
	}
	g.rejoin()
	return g
}

func TestX3064ASnapshotWaitsForItsFilesWhateverBecomesOfThem(t *testing.T) {
	for _, c := range []struct {
		path, fate string
		meet       func(*returning)
	}{
		{"p/result", "left alone", func(*returning) {}},
		{"p/result", "moved away", func(g *returning) { g.ok(g.renameOf("p/result", "q/result")) }},
		{"p/result", "removed", func(g *returning) { g.ok(g.removeOf("p/result", false)); g.freeAll() }},
		{"p/shared", "unlinked", func(g *returning) { g.ok(g.removeOf("p/shared", false)) }},
		{"p/link", "left alone", func(*returning) {}},
		{"p/link", "unlinked", func(g *returning) { g.ok(g.removeOf("p/link", false)) }},
		{"p/link", "the last name", func(g *returning) { g.ok(g.removeOf("q/shared", false)) }},
	} {
		g := twoProjects(t)
		ino, req := g.stat(c.path).Ino, g.request(g.snapOf(wire.SnapshotChange_CREATE, "s", 0))
		first := g.vouchedBy(req)
		req.Retry = true
		retry := g.vouchedBy(req)
		c.meet(g)
		g.snap("later")
		for attempt, v := range []*Vouched{first, retry} {
			equal(t, fmt.Sprintf("attempt %d's waiting for %s, %s", attempt, c.path, c.fate), v.InSnapshot(g.keys, ino), true)
		}
	}
}

func TestX3060ASnapshotWaitsForNoFileThatItLacks(t *testing.T) {
	g := twoProjects(t)
	v := g.vouchedBy(g.request(g.snapOf(wire.SnapshotChange_CREATE, "s", 0)))
	g.ok(g.renameOf("d/f", "p/newcomer"))
	for _, p := range []string{"q/theirs", "p/newcomer"} {
		equal(t, "its waiting for "+p, v.InSnapshot(g.keys, g.stat(p).Ino), false)
	}
}

func TestY33NoAnswerToABackgroundSaveWaitsForACopy(t *testing.T) {
	g := newReturning(t)
	save := g.appendOf(g.ref("d/f"), nil, "a line")
	save.Background = true
	equal(t, "its being answered after a site's death", g.vouchedBy(g.request(save)).Safe(wire.SiteSet(0)), true)
}

func TestY26TheMarkFollowsNamesAndAttributes(t *testing.T) {
	for name, change := range map[string]func(*returning) any{
		"rename": func(g *returning) any { return g.renameOf("d/f", "d/g") },
		"link":   func(g *returning) any { return g.linkOf("d/f", "d/g") },
		"chmod":  func(g *returning) any { return g.chmodOf("d/f", 0o600) },
	} {
		g := newReturning(t)
		ask := &wire.GetAttr{File: g.ref("d/f"), Sites: true}
		g.leave()
		g.env.Parted = 1000
		equal(t, "the mark before a "+name, wire.Sites(g.ok(ask).Layout.Sites), wire.BothSites)
		g.ok(change(g))
		equal(t, "the mark after a "+name, wire.Sites(g.ok(ask).Layout.Sites), wire.SiteSet(0))
		g.rejoin()
		g.env.Parted = 0
		equal(t, "the mark after the site's return", wire.Sites(g.ok(ask).Layout.Sites), wire.BothSites)
	}
}

func TestX3110ARestoreThatIsRunAgainWaitsForWhatTheFirstLeftShort(t *testing.T) {
	g := newReturning(t)
	g.project("p", 1<<30, 100)
	g.leave()
	g.put("p/result", 100)
	g.snap("s")
	g.ok(g.removeOf("p/result", false))
	g.rejoin()
	for _, run := range []string{"first", "second"} {
		v := g.vouchedBy(g.request(g.restoreFromSOf("result")))
		equal(t, "the safety of the "+run+" restore", v.Safe(wire.BothSites), false)
	}
}

func TestX3111TheMarkFollowsTheNamesOfDirectoriesAbove(t *testing.T) {
	g := newReturning(t)
	g.leave()
	g.env.Parted = 1000
	g.ok(g.renameOf("d", "e"))
	equal(t, "the mark of e/f", wire.Sites(g.ok(&wire.GetAttr{File: g.ref("e/f"), Sites: true}).Layout.Sites), wire.SiteSet(0))
	open := &wire.Open{File: g.ref("e/f"), Read: true}
	equal(t, "the mark in its layout", wire.Sites(g.ok(open).Layout.Sites), wire.SiteSet(0))
	g.env.Parted = 2000
	equal(t, "its mark in the next outage", wire.Sites(g.ok(open).Layout.Sites), wire.BothSites)
}

func TestX3633AFlaggedMarkFollowsTheNamesOfDirectoriesAbove(t *testing.T) {
	g := newReturning(t)
	g.leave()
	g.env.Parted = 1000
	g.ok(g.renameOf("d", "e"))
	reply := ReadStale([]kv.Reader{g.keys}, 0, Env{Env: g.env, Peer: g.peer}, g.request(&wire.GetAttr{File: g.ref("e/f"), Sites: true}))
	g.must(reply.Failure.Err())
	equal(t, "the mark of e/f", wire.Sites(reply.Layout.Sites), wire.SiteSet(0))
	layout := ReadStale([]kv.Reader{g.keys}, 1, Env{Env: g.env, Peer: g.peer}, g.request(&wire.Open{File: g.ref("e/f"), Read: true})).Layout
	equal(t, "the mark in its layout", wire.Sites(layout.Sites), wire.SiteSet(0))
	equal(t, "the sites that have only its contents", wire.Sites(layout.Pathless), wire.SiteSet(1))
}

func TestX4022TheWalkOfASnapshotHasNoLimitOnDepth(t *testing.T) {
	g := newReturning(t)
	g.project("p", 1<<30, 10000)
	g.create("p/bottom", 0o644)
	g.add("p/bottom", 100)
	g.create("p/later", 0o644)
	g.add("p/later", 100)
	want := []uint64{g.stat("p/bottom").Ino, g.stat("p/later").Ino}
	dir := g.ref("p")
	for range maxWalked + 10 {
		dir = g.ok(&wire.Create{Dir: dir, Name: []byte("d"), Mode: typeDir | 0o755}).Attr.Ref()
	}
	move := g.renameOf("p/bottom", "p/f")
	move.ToDir = dir
	g.ok(move)
	g.leave()
	equal(t, "the files", fmt.Sprint(g.filesOfNewSnapshot(func() {})), fmt.Sprint(want))
}

func (g *returning) filesOfNewSnapshot(meanwhile func()) (files []uint64) {
	v := g.vouchedBy(g.request(g.snapOf(wire.SnapshotChange_CREATE, "s", 0)))
	meanwhile()
	for at, more := [][]byte(nil), true; more; more = at != nil {
		page, next, err := v.SnapshotFiles(g.keys, at)
		g.must(err)
		files, at = append(files, page...), next
	}
	slices.Sort(files)
	return files
}

func TestX4320ARestoreConfirmsAFileThatItsUserMayNotRead(t *testing.T) {
	g := newReturning(t)
	g.leave()
	made := g.create("d/private", 0o600)
	g.add("d/private", 100)
	g.rejoin()
	req := g.request(&wire.Save{File: made.Attr.Ref(), Brief: true, Restores: true})
	req.Caller = &wire.Caller{Uid: 4320, Gid: 4320}
	g.update(func(tx kv.Txn) error {
		if err := Change(tx, Env{Env: g.env, Peer: g.peer}, req).Failure.Err(); !errors.Is(err, wire.NeedsRepair) {
			t.Errorf("confirming a file that is at one site gave %v", err)
		}
		return nil
	})
}
