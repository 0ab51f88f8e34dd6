package store

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/lag"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// gauges time the disk's work. Small puts do not queue behind a stream's sync, so each has its own.
type gauges struct{ puts, streams, reads lag.Gauge }

// decline refuses an upload that is likely to wait for longer than its sender would need to go elsewhere.
func decline(h *wire.UploadHeader, g *lag.Gauge) error {
	if h.GetPatience() <= 0 {
		return nil
	}
	if expected := g.Expected(); expected > time.Duration(h.GetPatience()) {
		declines.Inc()
		return wire.Errorf(wire.Declined, "the disk takes %v", expected.Round(time.Millisecond))
	}
	return nil
}

// times returns those since the last heartbeat.
func (s *server) times() *wire.StoreTimes {
	return &wire.StoreTimes{
		Puts: int64(s.gauges.puts.Take()), Streams: int64(s.gauges.streams.Take()), Reads: int64(s.gauges.reads.Take()),
		Forwards: s.others.TakeTimes(),
	}
}
