package store

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	declines = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_store_declines_total", Help: "Uploads that were sent elsewhere, as the disk had too much queued.",
	})
	requests = monitor.New.NewCounterVec(prometheus.CounterOpts{
		Name: "twinfs_store_requests_total", Help: "Reads that this store has answered, and copies that it has been given.",
	}, []string{"kind", "outcome"})
	reads, writes = monitor.ByOutcome(requests, "read"), monitor.ByOutcome(requests, "write")

	writtenBytes = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_store_written_bytes_total", Help: "The size of the copies that this store has made durable.",
	})
	damagedCopies = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_store_damaged_copies_total", Help: "Times that a read or the scrub has found a damaged copy.",
	})
	scrubs = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_store_scrubs_total", Help: "Passes of the scrub over every copy.",
	})
)

func auditRefusal(peer auth.Identity, what string, err error) {
	if errors.Is(err, wire.Unauthorized) {
		audit.Refusal(peer.Holder(), func() string { return what }, err)
	}
}

// Ready implements monitor.Subject.
func (s *server) Ready() error {
	if err := diskhealth.Err(s.disk.Fault()); err != nil {
		return err
	}
	if !s.acknowledged.Load() {
		return errors.New("no primary is hearing from it")
	}
	return nil
}

// Figures implements monitor.Subject.
func (s *server) Figures(sheet monitor.Sheet) {
	space := s.disk.Space()
	sheet.Gauge("twinfs_store_capacity_bytes", "What the store can hold.", float64(space.Capacity))
	sheet.Gauge("twinfs_store_free_bytes", "Room for new copies.", float64(space.Free))
	sheet.Gauge("twinfs_store_stalled_seconds", "How long the disk has kept an operation waiting.", s.disk.Stalled().Seconds())
	sheet.Counter("twinfs_store_scrubbed_bytes_total", "Bytes that the scrub has verified.", float64(s.disk.Scrubbed()))
	if age, known := s.disk.ScrubAge(); known {
		sheet.Gauge("twinfs_store_scrub_age_seconds", "Every copy has been written or verified within this time.", age.Seconds())
	}
	sheet.Gauge("twinfs_store_scrub_period_seconds", "The time within which a pass of the scrub should end.", s.Dialer.Grid.Tuning.ScrubPeriod.Seconds())
	quarantine := s.disk.Quarantined()
	sheet.Gauge("twinfs_store_quarantined_files", "Files that the store could not account for, and has set aside.", float64(quarantine.Files))
	sheet.Gauge("twinfs_store_quarantined_bytes", "The size of the files that the store has set aside.", float64(quarantine.Bytes))
	diskhealth.Figures(sheet, s.disk.Fault())
}
