// Package transfer carries a copy of the database, which the protocol calls a snapshot, to a server that the journal no
// longer reaches. It compresses the chunks, and when both of a site's servers need the
// state from the other site, it brings it across the link once: the site's first
// server fetches it, and passes each chunk on to the second, which subscribes to it.
//
// Invariants:
//   - A subscriber gets a copy that the server which it named began after it asked, and
//     that covers all it lacks. So it gets nothing that it could not have fetched itself.
//   - Relaying only saves bytes. A subscriber that is late, slow or cut off fetches for itself,
//     and neither server holds up the other for more than a bounded time.
//
// There are no locks.
//
// Why it is built this way:
//   - journal/058-snapshot-transfer.md
package transfer

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// rendezvous is how long each of a site's servers waits for the other.
	rendezvous = 2 * time.Second
	// lagAllowed is how long a subscriber may refuse chunks before it is left behind.
	lagAllowed = 10 * time.Second
	// stallAllowed is how long a subscriber waits for a chunk. The first server's disk may hang.
	stallAllowed = 30 * time.Second
	// queuedChunks smooths out the pauses in which an importer waits for its disk.
	queuedChunks = 256
)

var errLeftBehind = wire.Errorf(wire.Unreachable, "the site's other server is not passing the state on")

// A Source gives a copy's chunks one by one, as they are on the wire.
type Source func() (*wire.StateChunk, error)

// A Relay is where a server that fetches meets one that would subscribe.
type Relay struct{ waiting chan *subscriber }

type subscriber struct {
	from   membership.ID
	since  uint64
	chunks chan *wire.StateChunk // closed by the crossing
	gone   chan struct{}         // closed by the subscriber
}

// New returns a relay with nobody waiting.
func New() *Relay { return &Relay{waiting: make(chan *subscriber)} }

// Relay sends a server the chunks that this one is about to fetch from another.
func (f *Relay) Subscribe(ctx context.Context, from membership.ID, since uint64, send func(*wire.StateChunk) error) error {
	r := &subscriber{from: from, since: since, chunks: make(chan *wire.StateChunk, queuedChunks), gone: make(chan struct{})}
	defer close(r.gone)
	select {
	case f.waiting <- r:
	case <-time.After(rendezvous):
		return errLeftBehind
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		select {
		case chunk, ok := <-r.chunks:
			if !ok {
				return errLeftBehind
			}
			if err := send(chunk); err != nil || chunk.Last {
				return err
			}
		case <-time.After(stallAllowed):
			return errLeftBehind
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// A Transfer is one fetch of the state, with a subscriber or without. It must be closed.
type Transfer struct {
	// Since is what to ask for, so that the copy serves the subscriber too.
	Since      uint64
	subscriber *subscriber
}

// Begin begins a fetch from a server. If a subscriber is expected it waits a while for one.
func (f *Relay) Begin(ctx context.Context, from membership.ID, since uint64, expected bool) *Transfer {
	c := &Transfer{Since: since}
	if !expected {
		return c
	}
	select {
	case c.subscriber = <-f.waiting:
		// A server with an empty disk would make the other take the whole state too.
		if c.subscriber.from == from && (c.subscriber.since == 0) == (since == 0) {
			c.Since = min(since, c.subscriber.since)
		} else {
			c.Close()
		}
	case <-time.After(rendezvous):
	case <-ctx.Done():
	}
	return c
}

// Share returns the source's chunks, having passed each to the subscriber.
func (c *Transfer) Share(ctx context.Context, source Source) Source {
	return func() (*wire.StateChunk, error) {
		chunk, err := source()
		if err != nil || c.subscriber == nil {
			return chunk, err
		}
		select {
		case c.subscriber.chunks <- chunk:
		case <-c.subscriber.gone:
			c.Close()
		case <-time.After(lagAllowed):
			c.Close()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		return chunk, nil
	}
}

// Close tells the subscriber that no more chunks will come.
func (c *Transfer) Close() {
	if c.subscriber != nil {
		close(c.subscriber.chunks)
		c.subscriber = nil
	}
}
