package cache

import (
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
