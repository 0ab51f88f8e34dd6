package store

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk"
)

const (
	// auditEvery is the pause between comparisons of the disk's index with its files.
	auditEvery = 5 * time.Second
	// stallLimit is how long the disk may keep an operation waiting before clients are told.
	stallLimit = time.Second
)

// watchDisk keeps the disk's Fault, and so the heartbeat, as fresh as a real write and read.
func (s *server) watchDisk(ctx context.Context) {
	for ctx.Err() == nil {
		s.disk.Check(ctx)
		wait.Sleep(ctx, wait.Lull(diskhealth.ProbeEvery))
	}
}

// checkDisk says why clients should go elsewhere. A disk that only cannot be written
// still serves reads.
func (s *server) checkDisk() error {
	fault := s.disk.Fault()
	if fault == nil || fault.Kind == wire.DiskFault_FULL || fault.Kind == wire.DiskFault_READ_ONLY {
		return nil
	}
	return wire.Errorf(wire.Unreachable, "%v", diskhealth.Err(fault))
}

// fitToRegister is false for a closed disk too, which would pass for an empty one.
func (s *server) fitToRegister() bool {
	fault := s.disk.Fault()
	return s.disk.ID() != 0 && (fault == nil || fault.Kind == wire.DiskFault_FULL)
}

func (s *server) care() *wire.DiskCare {
	quarantine := s.disk.Quarantined()
	care := &wire.DiskCare{QuarantinedFiles: uint64(quarantine.Files), QuarantinedBytes: uint64(quarantine.Bytes)}
	if age, known := s.disk.ScrubAge(); known {
		seconds := uint64(age.Seconds())
		care.ScrubAgeSeconds = &seconds
	}
	return care
}

func (s *server) audit(ctx context.Context) {
	for ctx.Err() == nil {
		s.choreFailed(ctx, "the audit of the disk's files stopped", s.disk.Audit(ctx))
		wait.Sleep(ctx, wait.Lull(auditEvery))
	}
}

func (s *server) scrub(ctx context.Context) {
	tuning := s.Dialer.Grid.Tuning
	pace := disk.ScrubPace{Period: tuning.ScrubPeriod, MinRate: tuning.ScrubRate, Rest: tuning.ScrubRest}
	for pace.MinRate > 0 && ctx.Err() == nil {
		if err := s.disk.Scrub(ctx, pace); err != nil {
			s.choreFailed(ctx, "the scrub stopped", err)
			wait.Sleep(ctx, wait.Lull(auditEvery))
		} else {
			scrubs.Inc()
		}
	}
}

// choreFailed logs an error, unless the disk's fault has already said it all.
func (s *server) choreFailed(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil && s.disk.Fault() == nil && !errors.Is(err, wire.Unreachable) {
		s.Log.Warn(what, "error", err)
	}
}
