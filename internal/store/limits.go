package store

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// peerLimits bound what peers can make the store hold. Requests from clients and from
// servers draw on separate pools, since the first may be waiting for the second.
type peerLimits struct{ clients, servers pools }

type pools struct {
	// callBytes are counted by stream, and so by credential: making one user of a shared
	// stream wait would hold up those behind.
	callBytes  *limits.Pool
	topUpBytes *limits.Pool
	reads      *limits.Pool
	uploads    *limits.Pool
	// queued are the uploads that have a turn or wait for one. Each takes one of its credential's
	// calls, so a person who has more waits at the client.
	queued *limits.Pool
	// Uploads that are still being written can pause for hours. They have their own pool, so that
	// they never keep a closed file from being saved. One that finds no room is sent once it is whole.
	growing *limits.Pool
	// overdrafts let one whole upload of a person's go past the limit on unfinished bytes, so that a
	// blob of any size can be saved. One on its first hop waits for that, and so never for a second hop.
	overdrafts *limits.Pool
}

// clientUploads is how many whole blobs one person may be sending at once.
const clientUploads = 32

func newPeerLimits() peerLimits {
	pool := func(person, account, all int64) *limits.Pool {
		return limits.NewPool(all, limits.ForAll(limits.Limit{Person: person, Account: account}))
	}
	fresh := func(uploads int64) pools {
		return pools{
			callBytes:  pool(64<<20, 128<<20, 256<<20),
			topUpBytes: pool(128<<20, 256<<20, 512<<20),
			reads:      pool(128, 512, 1024),
			uploads:    pool(uploads, 4*uploads, 8*uploads),
			queued:     pool(2048, 0, 0),
			overdrafts: pool(1, 16, 0),
			growing:    pool(16*uploads, 64*uploads, 128*uploads),
		}
	}
	// First hops do not spread their second hops evenly, so those get more room.
	return peerLimits{clients: fresh(clientUploads), servers: fresh(2 * clientUploads)}
}

// growthLimit bounds the bytes of unfinished uploads, which no quota counts. It applies to
// growing ones and to whole ones apart, since the first can pause for hours.
func growthLimit(capacity int64) limits.Limit {
	return limits.Limit{Person: max(min(capacity/16, 8<<30), 1), Account: max(capacity/4, 1)}
}

// A growth counts one unfinished upload's bytes against its person.
type growth struct {
	pool  *limits.Pool
	who   limits.Person
	bytes int64

	overdrafts *limits.Pool // nil for a growing upload
	mayWait    bool
	overdrawn  bool
}

func (s *server) growthOf(peer auth.Identity, h *wire.UploadHeader) *growth {
	if h.Growing {
		return &growth{pool: s.growingBytes, who: personOf(h)}
	}
	return &growth{pool: s.arrivingBytes, who: personOf(h), overdrafts: s.limits.of(peer).overdrafts, mayWait: !isServer(peer)}
}

// add may fail with OverLimit at the limit. The client then sends the blob once it is whole,
// or has it fetched from its first hop.
func (g *growth) add(ctx context.Context, bytes int) (err error) {
	switch {
	case bytes == 0 || g.overdrawn:
	case g.pool.TryAcquire(g.who, int64(bytes)):
		g.bytes += int64(bytes)
	case g.mayWait:
		err = g.overdrafts.Acquire(ctx, g.who, 1)
		g.overdrawn = err == nil
	case g.overdrafts != nil && g.overdrafts.TryAcquire(g.who, 1):
		g.overdrawn = true
	default:
		err = wire.Errorf(wire.OverLimit, "the store has no more room for files that %v is still writing", g.who)
	}
	return err
}

func (g *growth) release() {
	g.pool.Release(g.who, g.bytes)
	if g.overdrawn {
		g.overdrafts.Release(g.who, 1)
	}
}

func (l *peerLimits) of(peer auth.Identity) *pools {
	if isServer(peer) {
		return &l.servers
	}
	return &l.clients
}

// tryOne takes one unit, or fails with OverLimit.
func tryOne(pool *limits.Pool, who limits.Person) (release func(), err error) {
	if !pool.TryAcquire(who, 1) {
		return nil, wire.Errorf(wire.OverLimit, "the store has no room for another upload of %v", who)
	}
	return func() { pool.Release(who, 1) }, nil
}

// A peerTimer runs while a stream waits for its peer.
type peerTimer struct {
	timer *time.Timer
	limit time.Duration
}

func (t peerTimer) during(wait func() error) error {
	t.timer.Reset(t.limit)
	defer t.timer.Stop()
	return wait()
}

// serveStream runs a stream's work, and ends the stream if the peer keeps it waiting too
// long. Only a handler's return can interrupt a blocked Send or Recv, so the work
// has a goroutine of its own.
func (s *server) serveStream(work func(peerTimer) error) error {
	t := peerTimer{time.NewTimer(s.PeerTimeout), s.PeerTimeout}
	t.timer.Stop()
	done := make(chan error, 1)
	s.tasks.Go(func() { done <- work(t) })
	select {
	case err := <-done:
		return transport.Error(err)
	case <-t.timer.C:
		return transport.Error(wire.Errorf(wire.Unreachable, "the stream was idle for %v", s.PeerTimeout))
	}
}
