package namespace

import (
	"math"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func TestX3550OnlyWhatAMisledClientDestroysOutlastsAShortage(t *testing.T) {
	for how, destroy := range map[string]func(*client, string) any{
		"removed":  func(c *client, p string) any { return c.removeOf(p, false) },
		"replaced": func(c *client, p string) any { c.create("next", 0o644); return c.renameOf("next", p) },
		"emptied": func(c *client, p string) any {
			return &wire.Save{File: c.ref(p), Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}}
		},
	} {
		g := newGrid(t)
		c := g.root.as(netOwner, netOwner)
		send := func(p string, misled bool) {
			req := c.request(destroy(c, p))
			req.Misled = misled
			_, err := c.send(req)
			g.must(err)
			g.pass(time.Minute)
		}
		g.absent(true)
		for p, text := range map[string]string{"scratch": "1", "before": "22", "unseen": "4444", "after": "88888888"} {
			c.write(p, text)
		}
		send("scratch", true)
		g.absent(false)
		send("before", false)
		send("unseen", true)
		send("after", false)
		g.trimSafetyNet(netOwner, 0)
		g.trimSafetyNet(netOwner, 0)
		net, err := quota.Load(g.keys.Get, quota.Project(quota.SafetyNet(netOwner)))
		g.must(err)
		equal(t, "the bytes left of the files that were "+how, net.Usage.Bytes, 4)
	}
}

func (c *client) removeMisled(p string) {
	req := c.request(c.removeOf(p, false))
	req.Misled = true
	_, err := c.send(req)
	c.must(err)
	c.pass(time.Minute)
}

func TestX3790SoDoesWhatHadOnlyMovedWithItsDirectory(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	for _, dir := range []string{"staged", "still", "later"} {
		c.create(dir, typeDir|0o755)
		c.write(dir+"/f", "1")
	}
	g.pass(time.Hour)
	g.absent(true)
	c.ok(c.renameOf("staged", "results"))
	g.absent(false)
	g.pass(time.Hour)
	c.ok(c.renameOf("later", "old"))
	for _, dir := range []string{"still", "results", "old"} {
		c.removeMisled(dir + "/f")
	}
	g.trimSafetyNet(netOwner, 0)
	equal(t, "the trash", c.trash(""), "/results/f")
}

func TestX4081SoDoesWhatPassesItsOwnersQuota(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	g.absent(true)
	c.write("unseen", "12345678")
	g.absent(false)
	c.removeMisled("unseen")
	g.root.ok(&wire.QuotaChange{Kind: wire.Quota_USER, Id: netOwner, MaxBytes: new(int64(4))})
	g.trimSafetyNet(netOwner, math.MaxInt64)
	equal(t, "the trash", c.trash(""), "/unseen")
}

func TestX4081AndWhatTwoOutagesLeave(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	g.root.ok(&wire.QuotaChange{Kind: wire.Quota_USER, Id: netOwner, MaxBytes: new(int64(10)), MaxFiles: new(int64(1))})
	for _, name := range []string{"monday", "tuesday"} {
		g.absent(true)
		c.write(name, "12345678")
		g.absent(false)
		c.removeMisled(name)
	}
	g.trimSafetyNet(netOwner, 0)
	equal(t, "the trash", c.trash(""), "/monday /tuesday")
}

func TestX4081ButWhatIsWrittenLaterGetsNoWayRoundTheQuota(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	g.root.ok(&wire.QuotaChange{Kind: wire.Quota_USER, Id: netOwner, MaxBytes: new(int64(10))})
	names := []string{"a", "b", "c", "d"}
	g.absent(true)
	for _, name := range names {
		c.create(name, 0o644)
	}
	g.absent(false)
	g.pass(time.Hour)
	for _, name := range names {
		c.ok(c.appendOf(c.ref(name), nil, "12345678"))
		c.removeMisled(name)
	}
	g.trimSafetyNet(netOwner, math.MaxInt64)
	equal(t, "the trash", c.trash(""), "/d")
}

func TestX4282AShortageSparesWhatAChangedLinkLedTo(t *testing.T) {
	knownbug.Open(t, "X4282")
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	c.write("unseen", "1")
	g.pass(time.Hour)
	g.absent(true)
	c.ok(&wire.Create{Dir: c.ref(""), Name: []byte("latest"), Mode: typeSymlink | 0o777, Target: []byte("unseen")})
	g.absent(false)
	c.removeMisled("unseen")
	equal(t, "the trash at first", c.trash(""), "/unseen")
	g.trimSafetyNet(netOwner, 0)
	equal(t, "the trash", c.trash(""), "/unseen")
}
