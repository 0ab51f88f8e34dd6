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

func TestO14AReadWaitsForASlowPrimaryUntilItIsRefused(t *testing.T) {
	c, start := New(Options{Bytes: 1 << 20, Send: func() {}}), time.Now()
	at := func(ms int) time.Time { return start.Add(time.Duration(ms) * time.Millisecond) }
	req := &wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: &wire.Ref{Ino: 1}}}}
	expect := func(when string, began, now int, hit, await bool) {
		t.Helper()
		if got := c.Answer(at(began), at(now), req); (got.Reply != nil) != hit || got.Await != await {
			t.Errorf("%s, the cache says %+v", when, got)
		}
	}
	c.Reset(1)
	c.Fill(at(0), req, &wire.Reply{
		Attr: &wire.Attr{Ino: 1}, Dependencies: &wire.Dependencies{AsOf: &wire.Position{Epoch: 1}, Subjects: []uint64{uint64(wire.InodeSubject(1))}, Common: 1},
	})
	expect("while the primary may be prompt", 0, 0, false, false)
	expect("once the verdict is late", 500, 500, false, true)
	expect("after a second renewal has been asked for", 1500, 1500, false, true)
	c.Receive(at(3000), &wire.LeaseReply{Epoch: 1, Verdicts: []*wire.CallbackReply{{Id: 1}}, Renewal: 1, Term: int64(wire.CacheLease)})
	expect("for a read that began within the late lease", 500, 3000, true, false)
	expect("for a read that began after it", 1500, 3000, false, true)
	c.Receive(at(3500), &wire.LeaseReply{Epoch: 1, Renewal: 3})
	expect("after a refusal", 1500, 3500, false, false)
}

func TestAPinIsLostBeforeThePrimaryCanHearThatItsCallbackHasEnded(t *testing.T) {
	subject := uint64(wire.InodeSubject(1))
	read := &wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: &wire.Ref{Ino: 1}}}}
	for name, end := range map[string]func(*Cache, time.Time){
		"a recall":     func(c *Cache, now time.Time) { c.Receive(now, &wire.LeaseReply{Epoch: 1, Recalled: []uint64{subject}}) },
		"a revocation": func(c *Cache, now time.Time) { c.Receive(now, &wire.LeaseReply{Epoch: 1, Revoked: true}) },
		"a failover":   func(c *Cache, _ time.Time) { c.Reset(2) },
		"a change of its own": func(c *Cache, now time.Time) {
			c.Changing(now, &wire.Request{Op: &wire.Request_SetAttr{SetAttr: &wire.SetAttr{File: &wire.Ref{Ino: 1}}}})
		},
	} {
		c, now, lost := New(Options{Bytes: 1 << 20, Send: func() {}}), time.Now(), 0
		c.Reset(1)
		c.Fill(now, read, &wire.Reply{
			Attr: &wire.Attr{Ino: 1}, Dependencies: &wire.Dependencies{AsOf: &wire.Position{Epoch: 1}, Subjects: []uint64{subject}, Common: 1},
		})
		pin := func() *Pin { return c.Pin(now, func() { lost++ }, read) }
		if p := pin(); !p.End.IsZero() {
			t.Fatal("an answer was pinned before its callback was granted")
		}
		c.Receive(now, &wire.LeaseReply{Epoch: 1, Verdicts: []*wire.CallbackReply{{Id: 1}}, Renewal: 1, Term: int64(wire.CacheLease)})
		pin().Release()
		if p := pin(); !p.End.After(now) || p.Replies[0].Attr.Ino != 1 {
			t.Fatalf("the pin has %v until %v", p.Replies, p.End)
		}
		if end(c, now); lost != 1 {
			t.Errorf("after %s, %d pins were lost", name, lost)
		}
	}
}
