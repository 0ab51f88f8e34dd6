package meta

import (
	"context"
	"strconv"
	"time"

	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const surveyEvery = 250 * time.Millisecond

// startPacing makes the server both a coordinator of the link and one of its senders.
func (s *server) startPacing() (stop func()) {
	s.coordinator = pace.NewCoordinator(s.holder.Dialer, s.log)
	wire.RegisterPacingServer(s.holder.Server, s.coordinator)
	s.tasks.Go(func() { s.coordinator.Run(s.ctx) })
	s.pacer, stop = pace.Start(s.holder.Dialer, s.log)
	return stop
}

// paceCatchUp waits until bytes may go to a server that is behind.
func (s *server) paceCatchUp(ctx context.Context, to membership.ID, bytes int) error {
	if to.Site() == s.holder.ID.Site() {
		return nil
	}
	return s.pacer.Wait(ctx, pace.Flow{Class: pace.Awaited}, bytes)
}

// readBehind reads old records for a follower, as fast as the link allows.
func (s *server) readBehind(to membership.ID, from uint64, maxBytes int) ([]*wire.Record, error) {
	if to.Site() != s.holder.ID.Site() {
		maxBytes = min(maxBytes, 2*s.pacer.Piece())
	}
	records, err := s.database.Read(from, maxBytes)
	size := 0
	for _, record := range records {
		size += record.SizeVT()
	}
	_ = s.paceCatchUp(s.ctx, to, size) // it fails only as the server stops
	return records, err
}

// surveyLink keeps one server's coordinator told of the policy, and notes what it
// has handed out.
func (o *office) surveyLink(member membership.ID) {
	conn, err := o.holder.Dialer.Dial(o.grid.Metas()[member])
	if err != nil {
		o.log.Error("the link's policy cannot be passed on", "error", err)
		return
	}
	defer conn.Close()
	ticker := time.NewTicker(surveyEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-o.ctx.Done():
			return
		}
		var policy *wire.LinkPolicy
		if o.View(o.ctx, func(r kv.Reader) (err error) { policy, err = catalog.LinkPolicy(r); return err }) != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(o.ctx, 8*surveyEvery)
		use, _ := wire.NewPacingClient(conn).Survey(ctx, policy) // the status shows a server that is down
		cancel()
		o.linkUse[member].Store(use)
	}
}

func (o *office) linkUses() (uses []*wire.LinkUse) {
	for member := range o.linkUse {
		if use := o.linkUse[member].Load(); len(use.GetShares()) > 0 {
			uses = append(uses, use)
		}
	}
	return uses
}

// fullLinkRate returns the rate of the link away from this site if it is full, or zero.
func (o *office) fullLinkRate() (rate float64) {
	for _, use := range o.linkUses() {
		if int(use.From) == o.holder.ID.Site() && use.Full >= pace.FullFrom {
			rate += use.Rate
		}
	}
	return rate
}

func (s *server) linkFigures(sheet monitor.Sheet) {
	use, totals := s.coordinator.Use()
	for class, bytes := range totals.Bytes {
		sheet.Counter("twinfs_pace_permitted_bytes_total", "Bytes that this server let cross the link.", float64(bytes), "class", pace.Class(class).String())
	}
	sheet.Counter("twinfs_pace_full_seconds_total", "Time for which senders waited for the link.", totals.Full.Seconds())
	sheet.Gauge("twinfs_pace_rate_bytes_per_second", "What may be handed out; 0 while the link cannot be measured.", use.GetRate())
	sheet.Gauge("twinfs_pace_queue_seconds", "The delay that the link's queue adds, towards the other site.", time.Duration(use.GetQueueNanos()).Seconds())
	for _, share := range use.GetShares() {
		labels := []string{"class", pace.Class(share.Class).String(), "uid", strconv.FormatUint(uint64(share.User), 10)}
		sheet.Gauge("twinfs_pace_share_bytes_per_second", "The heaviest users of each class, just now.", share.BytesPerSecond, labels...)
		sheet.Gauge("twinfs_pace_waiting_files", "Their files that are waiting for a turn.", float64(share.WaitingFiles), labels...)
	}
}
