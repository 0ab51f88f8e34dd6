package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestACentreReadsAtBothSitesWhileACrowdIsAtOne(t *testing.T) {
	r, _, _ := newRigWithLanes(t)
	data := random(long)
	saved := r.save(data)
	blob := storeclient.BlobOf(saved)
	centre := *r.user
	centre.Place = "centre"
	r.client = r.newClient(&centre, time.Minute)

	// The crowd asks for more than its windows hold, and takes none of it.
	crowd := r.raw(0)
	for range 36 {
		_, err := crowd.Read(t.Context(), &wire.ReadCopy{Grant: r.grant(nil), Copy: nameIn(saved.Receipts[0]), Length: long})
		r.check(err)
	}
	var stop atomic.Bool
	busy := make(chan struct{})
	go func() { // so that the client has a read at the first store, and pings it
		defer close(busy)
		for !stop.Load() {
			_, _ = r.read(blob) // the reads below are the ones that are checked
		}
	}()
	defer func() { stop.Store(true); <-busy }()
	r.crossed.Store(0)
	r.eventually("the other site serves a whole read", func() bool {
		r.expectBytes(blob, data)
		return r.crossed.Load() >= long
	})

	r.linkFull.Store(true)
	r.eventually("a spare read is declined", func() bool {
		r.expectBytes(blob, data)
		return r.keptWaiting.Load()
	})
	r.expectBytes(blob, data)
}
