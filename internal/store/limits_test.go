package store

import (
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestOnePersonsGrowingUploadsTakeOnlyAShareOfAStore(t *testing.T) {
	r := newRig(alone{t}, 0, 1)
	for _, n := range r.nodes {
		n.stop()
		n.capacity = 64 << 20
		n.start()
	}
	// Only a centre acts for several people. Under a user's own credential, every uid is that user.
	r.grid.Issue(auth.RoleCentre, "harwell")
	r.user = r.grid.Dialer("harwell")
	r.client = r.newClient(r.user, time.Minute)
	// grow reports whether an upload of the given user had to wait until it was whole.
	grow := func(uid uint32, size int, meanwhile func()) (postponed bool) {
		data, refused := random(size), make(chan struct{})
		source := newSpool(data, size-1)
		u := r.upload(source)
		u.Grant = func() *wire.Grant { return r.grant(func(g *wire.Grant) { g.Uid = uid }) }
		u.Postponed = sync.OnceFunc(func() { close(refused) })
		var writer sync.WaitGroup
		defer writer.Wait()
		before := r.nodes[1].received.Load()
		writer.Go(func() {
			if _, err := r.client.Upload(t.Context(), u); err != nil {
				t.Error(err)
			}
		})
		defer source.finish()
		r.eventually("the upload is refused, or has gone through", func() bool {
			select {
			case <-refused:
				postponed = true
			case <-time.After(time.Millisecond):
			}
			return postponed || r.nodes[1].received.Load()-before > int64(size-1<<20)
		})
		meanwhile()
		return postponed
	}
	if !grow(1, 32<<20, func() {
		if grow(2, 3<<20, func() {}) {
			t.Error("another user's upload had to wait")
		}
	}) {
		t.Error("one user's open file took half the store")
	}
	if grow(1, 3<<20, func() {}) {
		t.Error("a refused upload still counts")
	}
	if grow(2, 3<<20, func() {}) {
		t.Error("a finished upload still counts")
	}
}
