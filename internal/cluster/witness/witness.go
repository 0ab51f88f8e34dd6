// Package witness runs the third site's voter. It keeps the membership and backs the
// write lease, and holds no part of the file system.
//
// It decides nothing itself: the rules are package membership's. One mutex guards the
// voter.
package witness

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// space is room for the membership's file, many times over.
var space = diskhealth.Space{Reserve: 1 << 20, Ballast: 256 << 10}

// Run serves until ctx ends. While its disk does not work, the witness stands aside.
func Run(ctx context.Context, grid *config.Grid, name string, fs vfs.FS, log *slog.Logger) error {
	return voter.Supervise(ctx, voter.Options{Grid: grid, Name: name, Role: config.RoleWitness, FS: fs, Space: space, Log: log}, serve)
}

func serve(ctx context.Context, holder *voter.Process) error {
	saved, err := holder.LoadMembership()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	w := &witness{holder: holder, stop: stop}
	w.voter, err = membership.New(membership.Config{ID: holder.ID, Boot: holder.Boot, Saved: saved, Log: holder.Log}, w, holder.Now())
	if err != nil {
		return err
	}
	defer holder.Watch(w)()
	err = holder.Run(ctx, w.deliver, w.tick)
	w.mu.Lock()
	w.stopped = true
	w.mu.Unlock()
	w.writes.Wait()
	return errors.Join(w.bug, w.voter.Err(), err)
}

type witness struct {
	holder *voter.Process
	stop   context.CancelFunc
	writes sync.WaitGroup

	mu      sync.Mutex
	voter   *membership.Voter
	bug     error // the voter was left half way through a step, and takes no more
	stopped bool  // it takes no more steps, and so begins no more writes
}

// Send implements membership.Host.
func (w *witness) Send(to membership.ID, m *wire.PeerMessage) { w.holder.Send(to, m) }

// SaveMembership implements membership.Host.
func (w *witness) SaveMembership(log *wire.MembershipLog) {
	w.writes.Go(func() {
		err := w.holder.SaveMembership(log)
		w.step(func() { w.voter.Saved(w.holder.Now(), err) })
	})
}

func (w *witness) deliver(m *wire.PeerMessage) { w.step(func() { w.voter.Step(w.holder.Now(), m) }) }

func (w *witness) tick() { w.step(func() { w.voter.Tick(w.holder.Now()) }) }

func (w *witness) step(input func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bug == nil && !w.stopped {
		w.bug = invariant.Run(input)
	}
	if w.bug != nil || w.voter.Err() != nil {
		w.stop()
	}
}

// Ready implements monitor.Subject.
func (w *witness) Ready() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.voter.Recovering() {
		return errors.New("it has restarted, and does not vote until it has caught up")
	}
	return nil
}

// Figures implements monitor.Subject.
func (w *witness) Figures(sheet monitor.Sheet) {
	w.mu.Lock()
	committed := w.voter.Committed()
	var heard [membership.Witness]bool
	for member := range membership.Witness {
		heard[member] = w.voter.Heard(w.holder.Now(), member)
	}
	w.mu.Unlock()
	sheet.Gauge("twinfs_epoch", "The membership's epoch.", float64(committed.GetEpoch()))
	for member, yes := range heard {
		sheet.Flag("twinfs_voter_heard", "1 if this server hears the voter.", yes, "voter", w.holder.Names()[member])
	}
}
