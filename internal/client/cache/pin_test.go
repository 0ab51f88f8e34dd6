package cache

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAPinPutsOffEveryWordThatWouldLetItsSubjectChange(t *testing.T) {
	subjects := []uint64{uint64(wire.InodeSubject(1 << 40))}
	frees := func(word *wire.LeaseRequest) bool { return word.GetSurrender() || len(word.GetReleased()) > 0 }
	for name, news := range map[string]*wire.LeaseReply{"recall": {Epoch: 1, Recalled: subjects}, "revocation": {Epoch: 1, Revoked: true}, "reset": nil} {
		c, now := New(Options{Bytes: 1 << 20, Send: func() {}}), time.Now()
		c.Reset(1)
		c.Claim(now, &wire.Dependencies{AsOf: &wire.Position{Epoch: 1}, Subjects: subjects, Common: 1}, func() {})
		asked := c.Outbox()
		c.Receive(now, &wire.LeaseReply{Epoch: 1, Renewal: asked.Renewal, Term: int64(wire.CacheLease), Verdicts: []*wire.CallbackReply{{Id: asked.Wanted[0].Id}}})
		watch, _ := c.Watch(wire.Subject(subjects[0]))
		_, release := c.Pin(now, watch)
		if news != nil {
			c.Receive(now, news)
		}
		if frees(c.Outbox()) || news == nil && frees(c.Reset(2)) {
			t.Errorf("a %s is answered under a pin", name)
		}
		if _, again := c.Pin(now, watch); again != nil {
			t.Errorf("a pin is given after a %s", name)
		}
		if release(); news != nil && !frees(c.Outbox()) {
			t.Errorf("a %s is never answered", name)
		}
	}
}
