// Package ferry carries an exported state to a metadata server that the journal no
// longer reaches. It compresses the chunks, and when both of a site's servers need the
// state from the other site, it brings it across the link once: the site's first
// server fetches it, and passes each chunk on to the second, which rides along.
//
// Invariants:
//   - A rider gets an export that the server which it named began after it asked, and
//     that covers all it lacks. So it gets nothing that it could not have fetched itself.
//   - Riding only saves bytes. A rider that is late, slow or cut off fetches for itself,
//     and neither server holds up the other for more than a bounded time.
//
// There are no locks.
package ferry

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/roster"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// boarding is how long each of a site's servers waits for the other.
	boarding = 2 * time.Second
	// lagAllowed is how long a rider may refuse chunks before it is left behind.
	lagAllowed = 10 * time.Second
	// stallAllowed is how long a rider waits for a chunk. The first server's disk may hang.
	stallAllowed = 30 * time.Second
	// queuedChunks smooths out the pauses in which an importer waits for its disk.
	queuedChunks = 256
)

var errLeftBehind = wire.Errorf(wire.Unreachable, "the site's other server is not passing the state on")

// A Source gives an export's chunks one by one, as they are on the wire.
type Source func() (*wire.StateChunk, error)

// A Ferry is where a server that fetches meets one that would ride.
type Ferry struct{ quay chan *rider }

type rider struct {
	from   roster.Seat
	since  uint64
	chunks chan *wire.StateChunk // closed by the crossing
	gone   chan struct{}         // closed by the rider
}

// New returns a ferry with nobody waiting.
func New() *Ferry { return &Ferry{quay: make(chan *rider)} }

// Ride sends a server the chunks that this one is about to fetch from another.
func (f *Ferry) Ride(ctx context.Context, from roster.Seat, since uint64, send func(*wire.StateChunk) error) error {
	r := &rider{from: from, since: since, chunks: make(chan *wire.StateChunk, queuedChunks), gone: make(chan struct{})}
	defer close(r.gone)
	select {
	case f.quay <- r:
	case <-time.After(boarding):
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

// A Crossing is one fetch of the state, with a rider or without. It must be closed.
type Crossing struct {
	// Since is what to ask for, so that the export serves the rider too.
	Since uint64
	rider *rider
}

// Board begins a fetch from a server. If a rider is expected it waits a while for one.
func (f *Ferry) Board(ctx context.Context, from roster.Seat, since uint64, expected bool) *Crossing {
	c := &Crossing{Since: since}
	if !expected {
		return c
	}
	select {
	case c.rider = <-f.quay:
		// A server with an empty disk would make the other take the whole state too.
		if c.rider.from == from && (c.rider.since == 0) == (since == 0) {
			c.Since = min(since, c.rider.since)
		} else {
			c.Close()
		}
	case <-time.After(boarding):
	case <-ctx.Done():
	}
	return c
}

// Share returns the source's chunks, having passed each to the rider.
func (c *Crossing) Share(ctx context.Context, source Source) Source {
	return func() (*wire.StateChunk, error) {
		chunk, err := source()
		if err != nil || c.rider == nil {
			return chunk, err
		}
		select {
		case c.rider.chunks <- chunk:
		case <-c.rider.gone:
			c.Close()
		case <-time.After(lagAllowed):
			c.Close()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		return chunk, nil
	}
}

// Close tells the rider that no more chunks will come.
func (c *Crossing) Close() {
	if c.rider != nil {
		close(c.rider.chunks)
		c.rider = nil
	}
}
