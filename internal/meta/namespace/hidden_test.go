package namespace

import (
	"bytes"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *client) cut(p string, size uint64) *wire.Reply {
	c.Helper()
	return c.ok(&wire.Save{File: c.ref(p), Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE, Offset: size}}})
}

// speakProtocol5 makes the grid one that is in the middle of an upgrade.
func (g *grid) speakProtocol5() {
	g.update(func(tx kv.Txn) error { tx.Delete(kv.ProtocolTable.Key()); return nil })
}

func TestG6WhatWasCutOffIsHiddenOnlyFromThoseWhoOpenLater(t *testing.T) {
	g := newGrid(t)
	g.speakProtocol5()
	c := g.root
	c.create("f", 0o600)
	c.ok(c.appendOf(c.ref("f"), nil, "public secret"))
	before := c.ok(&wire.Open{File: c.ref("f"), Read: true})
	saved := c.cut("f", 6)
	after := c.ok(&wire.Open{File: c.ref("f"), Read: true})
	for name, test := range map[string]struct {
		reply  *wire.Reply
		hidden bool
	}{
		"the save":                  {saved, true},
		"a later open":              {after, true},
		"a later open's renewal":    {c.ok(&wire.Open{File: c.ref("f"), Held: after.Grant}), true},
		"an earlier open's renewal": {c.ok(&wire.Open{File: c.ref("f"), Held: before.Grant}), false},
	} {
		blob, grant := test.reply.Layout.Blobs[0], test.reply.Grant
		if textOf(test.reply.Layout) != "public" || wire.Checksum(0, blob.Inline) != blob.Checksum || grant.Hides(blob.Id, 0, 6) {
			t.Errorf("%s cannot read the file: %v", name, test.reply)
		}
		if bytes.Contains(blob.Inline, []byte("secret")) || grant != nil && grant.Hides(blob.Id, 5, 2) != test.hidden {
			t.Errorf("%s should have the rest hidden: %v, but got %v", name, test.hidden, test.reply)
		}
	}

	if !g.env.Seal.CheckGrant(after.Grant) {
		t.Error("a grant that hides something is refused")
	}
	for name, tamper := range map[string]func(*wire.Grant){
		"stripped": func(g *wire.Grant) { g.Hidden, g.HiddenSeal = nil, nil },
		"narrowed": func(g *wire.Grant) { g.Hidden[len(g.Hidden)-1]-- },
		"unmarked": func(g *wire.Grant) { g.Hidden, g.HiddenSeal, g.Expires = nil, nil, g.Expires-1 },
	} {
		forged := after.Grant.CloneVT()
		if tamper(forged); g.env.Seal.CheckGrant(forged) {
			t.Errorf("a grant that was %s is accepted", name)
		}
	}
}

func TestG6WhatWasCutOffIsInNoReplyOnceProtocol5IsRetired(t *testing.T) {
	c := newGrid(t).root
	c.create("f", 0o600)
	c.ok(c.appendOf(c.ref("f"), nil, "public secret"))
	saved := c.cut("f", 6)
	after := c.ok(&wire.Open{File: c.ref("f"), Read: true})
	renewed := c.ok(&wire.Open{File: c.ref("f"), Held: after.Grant})
	for name, reply := range map[string]*wire.Reply{"the save": saved, "a later open": after, "its renewal": renewed} {
		blob := reply.Layout.Blobs[0]
		if textOf(reply.Layout) != "public" || wire.Checksum(0, blob.Inline) != blob.Checksum || bytes.Contains(blob.Inline, []byte("secret")) {
			t.Errorf("%s gave %v", name, reply)
		}
	}
}

func TestX210AllThatIsGoneFromAFileWithManyGapsIsHidden(t *testing.T) {
	c := newGrid(t).root
	c.create("f", 0o600)
	const gaps = 300
	c.ok(c.appendOf(c.ref("f"), nil, string(bytes.Repeat([]byte("-S"), gaps))))
	for i := range uint64(gaps) {
		c.ok(&wire.Save{File: c.ref("f"), Edits: []*wire.Edit{{Kind: wire.Edit_ZERO, Offset: 2*i + 1, Length: 1}}})
	}
	if n := bytes.Count(c.ok(&wire.Open{File: c.ref("f"), Read: true}).Layout.Blobs[0].Inline, []byte("S")); n > 0 {
		t.Errorf("%d bytes that were erased can be read", n)
	}
}

func TestX211WhoeverMayOnlyWriteSeesNoChecksum(t *testing.T) {
	ada := scopedGrid(t)
	ada.create("pin", 0o200)
	saved := ada.ok(ada.appendOf(ada.ref("pin"), nil, "1234"))
	for _, reply := range []*wire.Reply{saved, ada.ok(&wire.Open{File: ada.ref("pin"), Write: true})} {
		if l := reply.Layout; l.Blobs[0].Checksum != 0 || !l.Withheld {
			t.Errorf("a writer was shown %v", l)
		}
	}
}

// In protocol 5, a layout that uses what its holder's grant hides must come with an amended grant.
func TestX243AnOlderClientIsShownNoLayoutThatItsGrantHides(t *testing.T) {
	c := newCampus(t)
	ada := c.ada
	c.speakProtocol5()
	c.keepVersions("", time.Hour)
	ada.create("f", 0o600)
	ada.ok(ada.appendOf(ada.ref("f"), nil, "first second"))
	ada.cut("f", 5)
	opened := ada.ok(&wire.Open{File: ada.ref("f"), Read: true, Write: true})
	ada.ok(ada.revertOf("f", len(ada.historyOf("f")[0].Versions)-1))
	for name, reply := range map[string]*wire.Reply{
		"a save": ada.ok(&wire.Save{File: ada.ref("f"), Grant: opened.Grant}),
		"a lock": ada.ok(&wire.SetLock{File: ada.ref("f"), Grant: opened.Grant, Lock: &wire.Lock{Kind: wire.Lock_SHARED, Flock: true}}),
	} {
		if l := reply.Layout; textOf(l) != "first second" || !l.Withheld || !l.WithGrant || len(reply.Grant.GetHidden()) > 0 {
			t.Errorf("%s gave %v", name, reply)
		}
	}
	again := ada.ok(&wire.Open{File: ada.ref("f"), Held: opened.Grant})
	if again.Layout.Withheld || textOf(again.Layout) != "first second" || len(again.Grant.Hidden) > 0 {
		t.Errorf("asking again gave %v", again)
	}
}

// Mallory may read a version from before the secret, and passes its grant off as an open of the file from then.
func TestX242AVersionsGrantUncoversNothingThatTheFileHadLater(t *testing.T) {
	c := newCampus(t)
	ada, m := c.ada, c.mallory
	c.keepVersions("", time.Hour)
	ada.create("f", 0o600)
	ada.ok(ada.chmodOf("f", 0o666))
	ada.ok(ada.appendOf(ada.ref("f"), nil, "old"))
	m.overwrite("f", "new")
	version := ada.historyOf("f")[0].Versions[0].Until
	ada.ok(ada.chmodOf("f", 0o600))
	ada.ok(ada.appendOf(ada.ref("f"), nil, "public secret"))
	ada.cut("f", 9)
	ada.ok(ada.chmodOf("f", 0o644))

	earlier := m.ok(&wire.OpenVersion{File: m.ref("f"), Version: version}).Grant
	for _, blob := range m.ok(&wire.Open{File: m.ref("f"), Held: earlier}).Layout.Blobs {
		if bytes.Contains(blob.Inline, []byte("secret")) {
			t.Errorf("Mallory was shown %q", blob.Inline)
		}
	}
}

// Nobody keeps the weaker grant of protocol 5 by renewing it.
func TestX210EveryGrantToReadNeedsAPassOnceProtocol5IsRetired(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.speakProtocol5()
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	c.write("p/f", "one")
	c.overwrite("p/f", "two")
	old := c.ok(&wire.Open{File: c.ref("p/f"), Read: true}).Grant
	if old.NeedsPass {
		t.Fatal("a store of protocol 5 would refuse the grant")
	}
	g.update(func(tx kv.Txn) error { gate.Record(tx); return nil })
	for name, grant := range map[string]*wire.Grant{
		"an open":   c.ok(&wire.Open{File: c.ref("p/f"), Read: true}).Grant,
		"a renewal": c.ok(&wire.Open{File: c.ref("p/f"), Held: old}).Grant,
		"a listing": c.ok(&wire.ReadDir{Dir: c.ref("p"), Attrs: true, Open: true}).Entries[0].Grant,
		"a version": c.ok(&wire.OpenVersion{File: c.ref("p/f"), Version: c.historyOf("p/f")[0].Versions[0].Until}).Grant,
	} {
		if !grant.GetNeedsPass() || !g.env.Seal.CheckGrant(grant) {
			t.Fatalf("%s gave %v", name, grant)
		}
		if grant.NeedsPass = false; g.env.Seal.CheckGrant(grant) {
			t.Errorf("the grant of %s can be stripped of its need", name)
		}
	}
}
