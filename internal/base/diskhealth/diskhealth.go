// Package diskhealth is how any node finds out, and says, that its disk is failing,
// full, read-only or hung.
//
// A node learns of a fault from its own I/O, which it passes to Note, and from a probe
// that writes, syncs and reads a small file each second, so that an idle node learns too.
// What the node does about a fault is its own affair.
//
// Invariants:
//   - A fault is cleared only by a probe that began after it was noted.
//   - Fault never waits for the disk.
package diskhealth

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// ProbeEvery is the pause between probes.
	ProbeEvery = time.Second
	// HangLimit is how long a probe may take. A disk that is merely busy stays well within it.
	HangLimit = 10 * time.Second

	// stallLimit is how long a probe may take before the disk is under suspicion.
	stallLimit = 250 * time.Millisecond

	probeBytes = 4 << 10
)

// diskErrnos are what Linux gives for a disk or file system that is failing, full or read-only.
var diskErrnos = []error{
	syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EUCLEAN, syscall.EBADMSG,
	syscall.ENODEV, syscall.ENXIO, syscall.ENODATA, syscall.EREMOTEIO, syscall.ESTALE,
}

// errProbe marks an error that Broken gave.
var errProbe = errors.New("the probe failed")

// FromDisk reports whether an error is the disk's, and not the program's or the network's.
func FromDisk(err error) bool {
	// The errno itself is sought, since a wire.Kind passes for one too.
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains(diskErrnos, error(errno)) || errors.Is(err, errProbe)
}

// Classify turns an error from a disk into a fault, and nil into nil.
func Classify(err error) *wire.DiskFault {
	if err == nil {
		return nil
	}
	kind := wire.DiskFault_FAILING
	switch {
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		kind = wire.DiskFault_FULL
	case errors.Is(err, syscall.EROFS):
		kind = wire.DiskFault_READ_ONLY
	case errors.Is(err, config.ErrForeignDisk):
		kind = wire.DiskFault_FOREIGN
	case invariant.Broken(err):
		kind = wire.DiskFault_BUG
	}
	return wire.NewDiskFault(kind, err.Error())
}

// Err words a fault as the reason why a node is not ready. It is nil for no fault.
func Err(fault *wire.DiskFault) error {
	if fault == nil {
		return nil
	}
	return fmt.Errorf("its disk is %s: %s", fault.Kind.Word(), fault.Reason)
}

// Figures reports a node's fault, or that it has none.
func Figures(sheet monitor.Sheet, fault *wire.DiskFault) {
	for number := range wire.DiskFault_Kind_name {
		kind := wire.DiskFault_Kind(number)
		sheet.Flag("twinfs_disk_fault", "1 for what is wrong with the node's disk, if anything is.",
			fault != nil && fault.Kind == kind, "kind", kind.Word())
	}
}

// A Monitor knows the health of one node's disk.
type Monitor struct {
	// These may be set before the first probe.
	Space Space
	Check func() error // begins each probe, and says whether the disk is the right one

	Ballast *Ballast

	fs  vfs.FS
	dir string
	log *slog.Logger

	full atomic.Bool // as fault says, for callers on a hot path

	mu      sync.Mutex
	fault   *wire.DiskFault
	cause   error     // of the fault
	noted   uint64    // how many faults have been noted
	probing time.Time // when the probe that is under way began, or zero
}

// New returns the monitor of the disk that holds a node's data folder.
func New(fs vfs.FS, dir string, log *slog.Logger) *Monitor {
	ballast := NewBallast(fs, dir)
	return &Monitor{Check: func() error { return nil }, Ballast: ballast, fs: ballast.Backing(), dir: dir, log: log}
}

// Run probes the disk until ctx ends. If the disk hangs, so does Run.
func (m *Monitor) Run(ctx context.Context) {
	for m.Probe(); wait.Sleep(ctx, ProbeEvery); {
		m.Probe()
	}
}

// Fault returns what is wrong with the disk, or nil.
func (m *Monitor) Fault() *wire.DiskFault {
	m.mu.Lock()
	defer m.mu.Unlock()
	if waited := time.Since(m.probing); !m.probing.IsZero() && waited > HangLimit {
		return wire.NewDiskFault(wire.DiskFault_HUNG, "it has not answered for "+human.Duration(waited))
	}
	return m.fault
}

// Full reports whether the disk is down to its reserve.
func (m *Monitor) Full() bool { return m.full.Load() }

// Broken returns the cause if the disk is known not to take writes. One that is full or
// slow may yet take some.
func (m *Monitor) Broken() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.fault == nil || m.fault.Kind == wire.DiskFault_FULL {
		return nil
	}
	return probeError{m.cause}
}

type probeError struct{ error }

func (e probeError) Unwrap() []error { return []error{e.error, errProbe} }

// Stalled reports whether a probe is taking longer than one should. The disk may only be busy.
func (m *Monitor) Stalled() bool { return m.Waited() > stallLimit }

// Waited returns how long the probe that is under way has taken, or zero if none is.
func (m *Monitor) Waited() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.probing.IsZero() {
		return 0
	}
	return time.Since(m.probing)
}

// Note records an error that the disk gave. It ignores nil.
func (m *Monitor) Note(err error) {
	fault := Classify(err)
	if fault == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.fault == nil || m.fault.Kind != fault.Kind {
		m.log.Error("the disk is "+fault.Kind.Word(), "error", err)
	}
	m.fault, m.cause = fault, err
	m.full.Store(fault.Kind == wire.DiskFault_FULL)
	m.noted++
}

// Time runs some work on the disk that should be quick, and counts the disk as hung if
// it is not. Time, Probe and Run are for one caller at a time.
func (m *Monitor) Time(work func() error) error {
	m.setProbing(time.Now())
	defer m.setProbing(time.Time{})
	return work()
}

func (m *Monitor) setProbing(since time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.probing = since
}

// Probe tries the disk once, and records the outcome.
func (m *Monitor) Probe() error {
	m.mu.Lock()
	noted := m.noted
	m.mu.Unlock()

	err := m.Time(func() error {
		err := m.Check()
		if err == nil {
			err = m.writeAndRead()
		}
		if err == nil {
			err = m.checkSpace()
		}
		m.Note(err)
		return err
	})

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.noted == noted && m.fault != nil {
		m.log.Info("the disk works again")
		m.fault, m.cause = nil, nil
		m.full.Store(false)
	}
	return err
}

// writeAndRead opens the file afresh, which shows up a folder that has gone or turned
// read-only, and overwrites it in place, which spares the file system a commit of its own.
func (m *Monitor) writeAndRead() (err error) {
	file, err := m.fs.OpenReadWrite(m.fs.PathJoin(m.dir, config.ProbeFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	written, read := make([]byte, probeBytes), make([]byte, probeBytes)
	rand.Read(written)
	// A vfs.File may change the bytes that it is given.
	if _, err := file.WriteAt(bytes.Clone(written), 0); err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	durable.DropCache(file)
	if _, err := file.ReadAt(read, 0); err != nil {
		return err
	}
	if !bytes.Equal(read, written) {
		return errors.New("it gave back other bytes than it had just synced")
	}
	return nil
}
