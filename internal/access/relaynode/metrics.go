package relaynode

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	servedBytes = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_relay_served_bytes_total", Help: "Blocks that this relay has sent to its clients.",
	})
	fetchedBytes = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_relay_fetched_bytes_total", Help: "Blocks that this relay has had from the stores.",
	})
	discardedBlocks = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_relay_discarded_blocks_total", Help: "Cached blocks that a client has found to be bad.",
	})
	diskErrors = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_relay_disk_errors_total", Help: "Times that the cache's disk has failed, hung or lacked a block's file.",
	})
)

// Ready implements monitor.Subject.
func (s *server) Ready() error {
	if !s.directory.inTouch() {
		return wire.Errorf(wire.Unreachable, "%s reaches no metadata server", s.Name)
	}
	return nil
}

// Figures implements monitor.Subject.
func (s *server) Figures(sheet monitor.Sheet) {
	connections, bytes := s.forwarder.Totals()
	sheet.Gauge("twinfs_relay_connections", "Connections that this relay is forwarding.", float64(connections))
	sheet.Counter("twinfs_relay_forwarded_bytes_total", "What those connections have carried, both ways.", float64(bytes))
	sheet.Gauge("twinfs_relay_cache_bytes", "The memory that cached blocks take.", float64(s.cache.used()))
	used, pinned := s.cache.shelf.totals()
	sheet.Gauge("twinfs_relay_disk_bytes", "The room that cached blocks take on the relay's disk.", float64(used))
	sheet.Gauge("twinfs_relay_pinned_bytes", "The room there that users' pins have claimed.", float64(pinned))
}
