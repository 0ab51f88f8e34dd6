package pace

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// silentBeats is how long a coordinator may keep a sender waiting with no word.
	silentBeats = 6
	// returnEvery is how often a sender looks for the coordinator that it prefers.
	returnEvery = time.Second
	asksAtOnce  = 4096
)

// run keeps in touch with a coordinator until ctx ends.
func (p *Pacer) run(ctx context.Context) {
	defer p.goAlone()
	conns, err := dialSite(p.dialer.Resting(p.atRest), p.dialer.Site)
	if err != nil {
		p.log.Error("sending without pacing", "error", err)
		return
	}
	defer closeAll(conns)
	for {
		// A coordinator that has just failed is not asked again, which would double the pause.
		// All the site's senders still come to the same one, since each returns to a better.
		served := false
		for i, conn := range conns {
			served = p.session(ctx, conn, conns[:i]) || served
		}
		if !served {
			p.goAlone()
		}
		if !wait.Sleep(ctx, beat/4) || !served && !wait.Sleep(ctx, beat) {
			return
		}
	}
}

func (p *Pacer) atRest() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.alone && len(p.accounts) == 0
}

// session uses one coordinator until it fails or a better one answers. It reports
// whether this one ever did.
func (p *Pacer) session(ctx context.Context, conn *grpc.ClientConn, better []*grpc.ClientConn) (served bool) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	untilFails := func(task func()) { tasks.Go(func() { task(); cancel() }) }
	var heard atomic.Int64
	untilFails(func() { p.watch(ctx, &heard) })
	stream, err := wire.NewPacingClient(conn).Pace(ctx)
	for err == nil {
		var batch *wire.Permits
		if batch, err = stream.Recv(); err != nil {
			break
		}
		heard.Add(1)
		if !served {
			served = true
			p.begin()
			untilFails(func() { p.sendAsks(ctx, stream) })
			for _, other := range better {
				untilFails(func() { awaitReturn(ctx, other) })
			}
		}
		p.permit(batch)
	}
	if served {
		p.log.Debug("leaving a coordinator of the link", "server", conn.Target(), "error", transport.FromError(err))
	}
	return served
}

// watch returns when an answer is overdue. It counts beats, and not time, so that a
// pause of this process is not held against the coordinator.
func (p *Pacer) watch(ctx context.Context, heard *atomic.Int64) {
	var last int64
	for silent := 0; silent < silentBeats && wait.Sleep(ctx, beat); silent++ {
		if now, waiting := heard.Load(), p.age(); now != last || now > 0 && !waiting {
			last, silent = now, 0
		}
		if last > 0 && p.atRest() {
			select {
			case <-p.opened:
			case <-ctx.Done():
			}
		}
	}
}

func (p *Pacer) sendAsks(ctx context.Context, stream wire.Pacing_PaceClient) {
	for {
		for asks := range slices.Chunk(p.takeAsks(), asksAtOnce) {
			if stream.Send(&wire.Asks{Asks: asks}) != nil {
				return
			}
		}
		select {
		case <-p.changed:
		case <-ctx.Done():
			return
		}
	}
}

// awaitReturn returns once a server answers, or ctx ends.
func awaitReturn(ctx context.Context, conn *grpc.ClientConn) {
	for wait.Sleep(ctx, returnEvery) {
		brief, cancel := context.WithTimeout(ctx, beat)
		err := transport.Ping(brief, conn)
		cancel()
		if err == nil {
			return
		}
	}
}
