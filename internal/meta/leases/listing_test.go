package leases_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const subdirectories = 1000

var root = &wire.Ref{Ino: wire.RootIno}

func subdirectory(i int) []byte { return fmt.Appendf(nil, "%04d", i) }

// wideWorld returns a world whose root is full of subdirectories, and a client with room for them.
func wideWorld(t *testing.T) (*world, *client) {
	w := newWorld(t, 0)
	c := w.clients[0]
	w.table.Limits, c.cache = leases.DefaultLimits, cache.New(cache.Options{Bytes: 1 << 26, Send: func() {}})
	deliver(&c.down, 0)
	for i := range subdirectories {
		w.lastID++
		create := &wire.Create{Dir: root, Name: subdirectory(i), Ino: wire.FirstIno(w.session) + w.lastID, Mode: syscall.S_IFDIR | 0o755}
		w.run(&change{req: &wire.Request{Id: w.lastID, Session: w.session, Secret: w.secret, Op: &wire.Request_Create{Create: create}}, by: c, began: w.now})
	}
	w.now += time.Second
	return w, c
}

// readPromptly makes a read with no delay anywhere, and reports whether the cache answered it.
func (w *world) readPromptly(c *client, req *wire.Request) (hit bool) {
	cached := c.cache.Answer(w.clock(), w.clock(), req)
	fetched := []*wire.Request{cached.Listing}
	if cached.Reply != nil {
		w.compare(req, cached.Reply, namespace.Read(w.keys, w.env, req))
	} else {
		wider, listing := c.cache.Widen(w.clock(), req)
		fetched = append(fetched, wider, listing)
	}
	for _, sent := range fetched {
		if sent != nil {
			c.cache.Fill(w.clock(), sent, namespace.Read(w.keys, w.env, sent))
		}
	}
	w.transmit(c)
	deliver(&c.up, 0)
	if reply := w.table.Outbox(c.holder); reply != nil {
		c.cache.Receive(w.clock(), reply)
	}
	return cached.Reply != nil
}

func listRoot(attrs bool) *wire.Request {
	return &wire.Request{Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: root, Attrs: attrs}}}
}

func TestO14AListingTakesFewCallbacksUnlessItIsForAttributes(t *testing.T) {
	w, c := wideWorld(t)
	w.readPromptly(c, listRoot(false))
	if hit, taken := w.readPromptly(c, listRoot(false)), w.table.Stats().Callbacks; !hit || taken > wire.LeanSubjects+8 {
		t.Errorf("a listing of names took %d callbacks, and was cached: %v", taken, hit)
	}
	if first, second := w.readPromptly(c, listRoot(true)), w.readPromptly(c, listRoot(true)); first || !second {
		t.Errorf("of two listings with attributes, the cache answered the first: %v, and the second: %v", first, second)
	}
}

func TestO14AWalkOfALargeDirectoryIsAnsweredFromItsListing(t *testing.T) {
	for _, test := range []struct {
		order              string
		stride, mostMisses int
	}{{"by name", 1, 0}, {"scattered", 377, 4}} {
		w, c := wideWorld(t)
		w.readPromptly(c, listRoot(false))
		misses := 0
		for i := range subdirectories {
			lookup := &wire.Lookup{Dir: root, Names: [][]byte{subdirectory(i * test.stride % subdirectories)}}
			if !w.readPromptly(c, &wire.Request{Op: &wire.Request_Lookup{Lookup: lookup}}) {
				misses++
			}
		}
		if misses > test.mostMisses {
			t.Errorf("%s, %d look-ups went to a server", test.order, misses)
		}
	}
}
