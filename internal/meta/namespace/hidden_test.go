package namespace

import (
	"bytes"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *client) cut(p string, size uint64) *wire.Reply {
	c.Helper()
	return c.ok(&wire.Save{File: c.ref(p), Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE, Offset: size}}})
}

func TestG6WhatWasCutOffIsInNoReply(t *testing.T) {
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

func TestX210EveryGrantToReadNeedsAPass(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	c.write("p/f", "one")
	c.overwrite("p/f", "two")
	old := c.ok(&wire.Open{File: c.ref("p/f"), Read: true}).Grant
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
