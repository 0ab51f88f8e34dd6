package meta

import (
	"context"
	"strconv"
	"time"

	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// link is the server as a coordinator of the link between the sites, and as one of its senders.
type link struct {
	site        int
	coordinator *pace.Coordinator
	pacer       *pace.Pacer
}

func startLink(holder *voter.Process, tasks *tasks) (l *link, stop func()) {
	l = &link{site: holder.ID.Site(), coordinator: pace.NewCoordinator(holder.Dialer, holder.Log)}
	wire.RegisterPacingServer(holder.Server, l.coordinator)
	tasks.start(l.coordinator.Run)
	l.pacer, stop = pace.Start(holder.Dialer, holder.Log)
	return l, stop
}

// paceCatchUp waits until bytes may go to a server that is behind.
func (l *link) paceCatchUp(ctx context.Context, to membership.ID, bytes int) error {
	if to.Site() == l.site {
		return nil
	}
	return l.pacer.Wait(ctx, pace.Flow{Class: pace.Awaited}, bytes)
}

func (l *link) figures(sheet monitor.Sheet) {
	use, totals := l.coordinator.Use()
	for class, bytes := range totals.Bytes {
		sheet.Counter("twinfs_pace_permitted_bytes_total", "Bytes that this server let cross the link.", float64(bytes), "class", pace.Class(class).String())
	}
	sheet.Counter("twinfs_pace_full_seconds_total", "Time for which senders waited for the link.", totals.Full.Seconds())
	sheet.Gauge("twinfs_pace_rate_bytes_per_second", "What may be handed out; 0 while the link cannot be measured.", use.GetRate())
	sheet.Gauge("twinfs_pace_queue_seconds", "The delay that the link's queue adds, towards the other site.", time.Duration(use.GetQueueNanos()).Seconds())
	for _, share := range use.GetShares() {
		class, uid := pace.Class(share.Class).String(), strconv.FormatUint(uint64(share.User), 10)
		sheet.Gauge("twinfs_pace_share_bytes_per_second", "The heaviest users of each class, just now.", share.BytesPerSecond, "class", class, "uid", uid)
		sheet.Gauge("twinfs_pace_waiting_files", "Files of the heaviest users that are waiting for a turn on the link.", float64(share.WaitingFiles), "class", class, "uid", uid)
	}
}
