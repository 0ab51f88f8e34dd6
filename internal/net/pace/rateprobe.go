package pace

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	probeTries = 3 // of each size, since the first finds buffers and windows cold
	leastProbe = 32 << 10
	mostProbe  = 256 << 10
	// After a probe that took this long, the next would be in the journal's way.
	longProbe = 2 * time.Millisecond
	// probeError is added to each time, so that noise cannot pass for great speed.
	probeError    = 250 * time.Microsecond
	probePatience = 5 * time.Second
)

// probeRate gives a new coordinator its first guess, since searching up from nothing
// would slow the first large save on a fast link. It costs up to 1.5 MiB, which a
// site's standby coordinator does not spend.
func (c *Coordinator) probeRate(ctx context.Context) {
	preferred := c.dialer.Grid.Metas()[2*c.site+1]
	if !c.dialer.Grid.Tuning.Pace || preferred.Name != c.dialer.Cred.Identity().Name {
		return
	}
	conns, _ := dialSite(c.dialer, c.dialer.Grid.Sites[1-c.site]) // the prober reports a failure
	defer closeAll(conns)
	for len(conns) > 0 && wait.Sleep(ctx, idleProbeGap) {
		for _, conn := range conns {
			if rate, err := c.probeRateVia(ctx, conn); err == nil {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.governor.startAt(rate)
				c.log.Debug("probed the link's rate", "mbit_at_least", int(rate*8e-6))
				return
			}
		}
	}
}

func (c *Coordinator) probeRateVia(ctx context.Context, conn *grpc.ClientConn) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	stream, err := wire.NewPacingClient(conn).Echo(ctx)
	if err != nil {
		return 0, err
	}
	return probedRate(func(bytes int) (time.Duration, error) {
		if err := stream.Send(&wire.Probe{Padding: make([]byte, bytes), Sent: int64(c.now())}); err != nil {
			return 0, err
		}
		p, err := stream.Recv()
		return time.Duration(p.GetArrived() - p.GetSent()), err
	})
}

// probedRate returns a rate that the link surely has, from how much longer a padded
// probe takes than an empty one. The padding doubles, as TCP's first windows do.
func probedRate(delayOf func(bytes int) (time.Duration, error)) (rate float64, err error) {
	least := func(bytes int) time.Duration {
		least := never
		for i := 0; i < probeTries && err == nil; i++ {
			var delay time.Duration
			delay, err = delayOf(bytes)
			least = min(least, delay)
		}
		return least
	}
	base := min(least(0), least(0))
	for bytes, took := leastProbe, time.Duration(0); err == nil && bytes <= mostProbe && took < longProbe; bytes *= 2 {
		took = max(least(bytes)-base, 0)
		rate = max(rate, float64(bytes)/(took+probeError).Seconds())
	}
	return rate * 3 / 4, err
}
