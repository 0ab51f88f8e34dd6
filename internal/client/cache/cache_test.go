package cache

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The protocol as a whole is tested against the primary's table, in package leases.

func TestASurrenderIsNotLostWhenThePrimaryLeavesOfficeAtOnce(t *testing.T) {
	c, now := New(Options{Bytes: 1 << 20, Send: func() {}}), time.Now()
	c.Reset(1)
	c.Use(now)
	c.Receive(now, &wire.LeaseReply{Epoch: 1, Renewal: c.Outbox().Renewal, Term: int64(wire.CacheLease)})
	c.Receive(now, &wire.LeaseReply{Epoch: 1, Revoked: true})
	if last := c.Reset(0); !last.GetSurrender() || last.Epoch != 1 {
		t.Errorf("the last word for the primary is %v, so it would wait out the lease", last)
	}
}

func TestRecalledAnswersDoNotPileUp(t *testing.T) {
	c, now := New(Options{Bytes: 1 << 30, Send: func() {}}), time.Now()
	c.Reset(1)
	fill := func(ino uint64) (subjects []uint64) {
		subjects = []uint64{uint64(wire.InodeSubject(ino))}
		c.Fill(now, &wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: &wire.Ref{Ino: ino}}}}, &wire.Reply{
			Attr: &wire.Attr{Ino: ino}, Dependencies: &wire.Dependencies{AsOf: &wire.Position{Epoch: 1}, Subjects: subjects, Common: 1},
		})
		return subjects
	}
	const lasting = 100
	for ino := range uint64(lasting) {
		fill(1 + ino)
	}
	for ino := range uint64(100 * lasting) {
		c.Receive(now, &wire.LeaseReply{Epoch: 1, Recalled: fill(1 + lasting + ino)})
	}
	if items, callbacks := len(c.items), c.Stats().Callbacks; items > 2*lasting || callbacks != lasting {
		t.Errorf("it has %d items and %d callbacks, of which %d can be used", items, callbacks, lasting)
	}
}

func TestX400ARevokedCacheStillAnswersTheRecallOfAnAccountOnceItHasDrained(t *testing.T) {
	c, now := New(Options{Bytes: 1 << 20, Send: func() {}}), time.Now()
	c.Reset(1)
	account := []uint64{uint64(wire.AccountSubject([]byte("ada")))}
	claim := c.Claim(now, &wire.Dependencies{AsOf: &wire.Position{Epoch: 1}, Subjects: account, Common: 1}, func() {})
	c.Receive(now, &wire.LeaseReply{Epoch: 1, Recalled: account, Revoked: true})
	if said := c.Outbox(); !said.Surrender || len(said.Released) > 0 {
		t.Errorf("before it had drained it said %v", said)
	}
	claim.Release()
	if said := c.Outbox(); len(said.GetReleased()) != 1 {
		t.Errorf("once it had drained it said %v", said)
	}
}

func TestX162AClaimIsReportedToEachPrimaryUntilItsWorkIsDone(t *testing.T) {
	c, now := New(Options{Bytes: 1 << 20, Send: func() {}}), time.Now()
	c.Reset(1)
	hold := []uint64{uint64(wire.HoldSubject(10))}
	claim := c.Claim(now, &wire.Dependencies{AsOf: &wire.Position{Epoch: 1}, Subjects: hold, Common: 1}, func() {})
	c.Reset(0)
	c.Reset(2)
	c.Receive(now, &wire.LeaseReply{Epoch: 2, Recalled: hold})
	if said := c.Outbox(); !slices.Equal(said.Unfinished, hold) || len(said.Finished) > 0 {
		t.Errorf("before it had drained it said %v", said)
	}
	claim.Release()
	if said := c.Outbox(); !slices.Equal(said.GetFinished(), hold) {
		t.Errorf("once it had drained it said %v", said)
	}
	c.Receive(now, &wire.LeaseReply{Epoch: 2, Recalled: hold})
	if said := c.Outbox(); !slices.Equal(said.GetFinished(), hold) {
		t.Errorf("to the recall of what it does not have it said %v", said)
	}
}
