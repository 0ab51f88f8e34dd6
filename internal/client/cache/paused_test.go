package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// The bubble's clock is the host's. The guest's stands still through the pause.
func TestX4110ACacheAnswersNothingAfterAHiddenPause(t *testing.T) {
	knownbug.Open(t, "X4110")
	synctest.Test(t, func(t *testing.T) {
		c, guest := New(Options{Bytes: 1 << 20, Send: func() {}}), time.Now()
		req := &wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: &wire.Ref{Ino: 1}}}}
		c.Reset(1)
		c.Fill(guest, req, &wire.Reply{
			Attr: &wire.Attr{Ino: 1}, Dependencies: &wire.Dependencies{AsOf: &wire.Position{Epoch: 1}, Subjects: []uint64{uint64(wire.InodeSubject(1))}, Common: 1},
		})
		c.Use(guest)
		c.Receive(guest, &wire.LeaseReply{Epoch: 1, Verdicts: []*wire.CallbackReply{{Id: 1}}, Renewal: 1, Term: int64(wire.CacheLease)})
		if c.Answer(guest, guest, req).Reply == nil {
			t.Fatal("it has no answer before the pause")
		}
		time.Sleep(time.Minute)
		if reply := c.Answer(guest, guest, req).Reply; reply != nil {
			t.Errorf("it answers %v under a lease that the primary saw end long ago", reply)
		}
	})
}
