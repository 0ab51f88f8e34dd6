package pace

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	busyProbeGap = 2 * time.Millisecond
	idleProbeGap = 200 * time.Millisecond
	busyFor      = time.Second // after an ask
	// probesPerStep are sent between adjustments. The least delayed of them counts.
	probesPerStep = 3
	// echoPatience is counted in probes sent, so that a pause of this process is not
	// held against the other.
	echoPatience = 1500 * time.Millisecond
)

// Echo implements wire.PacingServer.
func (c *Coordinator) Echo(stream wire.Pacing_EchoServer) error {
	for err := onlyServers(stream.Context()); ; {
		var p *wire.Probe
		if err == nil {
			p, err = stream.Recv()
		}
		if err != nil {
			return err
		}
		p.Arrived, p.Padding = int64(c.now()), nil
		c.mu.Lock()
		p.Lateness = int64(c.governor.lateness)
		c.mu.Unlock()
		err = stream.Send(p)
	}
}

// probe measures the delay to whichever of the other site's servers answers. If
// neither does, that site has no journal to protect.
func (c *Coordinator) probe(ctx context.Context) {
	conns, err := dialSite(c.dialer, c.dialer.Grid.Sites[1-c.site])
	if err != nil {
		c.log.Error("the link cannot be measured, and will not be paced", "error", err)
	}
	defer closeAll(conns)
	for {
		heard := false
		for _, conn := range conns {
			heard = c.probeVia(ctx, conn) || heard
		}
		c.mu.Lock()
		c.blind = !heard
		c.mu.Unlock()
		if !wait.Sleep(ctx, idleProbeGap) {
			return
		}
	}
}

// probeVia returns when the server stops answering, and reports whether it ever did.
func (c *Coordinator) probeVia(ctx context.Context, conn *grpc.ClientConn) (heard bool) {
	ctx, cancel := context.WithCancel(ctx)
	var prober sync.WaitGroup
	defer prober.Wait()
	defer cancel()
	connecting := time.AfterFunc(echoPatience, cancel)
	stream, err := wire.NewPacingClient(conn).Echo(ctx)
	connecting.Stop()
	if err != nil {
		return false
	}
	var silence atomic.Int64
	prober.Go(func() {
		defer cancel()
		c.sendProbes(ctx, stream, &silence)
	})
	for ; ; heard = true {
		p, err := stream.Recv()
		if err != nil {
			return heard
		}
		silence.Store(0)
		c.mu.Lock()
		if !heard {
			c.blind = false
			c.governor.forget()
		}
		now, sent := c.now(), time.Duration(p.Sent)
		c.governor.observe(time.Duration(p.Arrived)-sent, now-sent)
		c.governor.farLateness = time.Duration(p.Lateness)
		if c.window.room(now) <= 0 {
			c.asked.Notify()
		}
		c.window.echo(now, sent, c.governor.emptyTrip())
		c.mu.Unlock()
	}
}

func (c *Coordinator) sendProbes(ctx context.Context, stream wire.Pacing_EchoClient, silence *atomic.Int64) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	due := never
	for sent := 1; stream.Send(&wire.Probe{Sent: int64(c.now())}) == nil; sent++ {
		gap := idleProbeGap
		c.mu.Lock()
		now := c.now()
		if now-c.lastAsk <= busyFor || !c.queue.empty() {
			gap = busyProbeGap
		}
		c.governor.woke(now - due)
		due = now + gap
		if sent%probesPerStep == 0 && c.governor.adjust(now, c.demand) {
			c.demand = demand{}
		}
		c.mu.Unlock()
		timer.Reset(gap)
		select {
		case <-timer.C:
		case <-c.woken:
		case <-ctx.Done():
			return
		}
		if time.Duration(silence.Add(int64(gap))) > echoPatience {
			return
		}
	}
}
