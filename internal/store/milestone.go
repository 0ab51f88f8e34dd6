package store

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// milestones is what the store remembers of the grid's history: the last membership and the last commit that a
// primary told it of. Voters that have all gone back in time learn from it that they have. See package membership.
type milestones struct {
	file sync.Mutex // held from reading or writing the file until saved says what it has
	// failing means that the last write failed, as on a disk that was full before it had the slots.
	failing atomic.Bool

	mu      sync.Mutex
	latest  *wire.Milestone // nil if it has been told of none
	saved   *wire.Milestone // as the file was last read or written
	written chan struct{}   // closed when saved changes; nil if nobody waits for that
	news    wait.Notifier   // they differ
}

func (m *milestones) last() *wire.Milestone {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.latest
}

// update changes the milestone in memory, has it written in the background, and returns it.
func (m *milestones) update(change func(held *wire.Milestone) *wire.Milestone) *wire.Milestone {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.latest = change(m.latest); !m.latest.EqualVT(m.saved) || m.failing.Load() {
		m.news.Notify()
	}
	return m.latest
}

// learn takes a primary's answer to a request that showed it a milestone.
func (m *milestones) learn(shown, next *wire.Milestone) {
	m.update(func(held *wire.Milestone) *wire.Milestone { return membership.Learned(held, shown, next) })
}

// onDisk returns the saved milestone, and a channel that is closed once there is another.
func (m *milestones) onDisk() (*wire.Milestone, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.written == nil {
		m.written = make(chan struct{})
	}
	return m.saved, m.written
}

func (m *milestones) setSaved(saved *wire.Milestone) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.saved = saved; m.written != nil {
		close(m.written)
		m.written = nil
	}
}

// remember carries out an order, and returns what the disk then has. A store need not
// be registered for this: after a power cut no primary can register it until it has.
func (s *server) remember(ctx context.Context, order *wire.Remember) (*wire.Milestone, error) {
	if !s.fitToRegister() {
		return nil, wire.Errorf(wire.Unreachable, "the store's disk takes no writes")
	}
	latest := s.milestones.update(func(held *wire.Milestone) *wire.Milestone { return membership.Remembered(held, order) })
	// Even if it has this milestone: the primary may be asking whether its site could record the next one alone.
	if s.milestones.failing.Load() {
		return nil, wire.Errorf(wire.Unreachable, "the store cannot write its milestone")
	}
	for {
		saved, changed := s.milestones.onDisk()
		if membership.Covers(saved, order.Milestone) || !membership.Covers(latest, order.Milestone) {
			return saved, nil
		}
		select {
		case <-changed:
			latest = s.milestones.last()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// loadMilestone takes the disk's word if that is new, as after a start or a change of disks.
func (s *server) loadMilestone() {
	m := &s.milestones
	m.file.Lock()
	defer m.file.Unlock()
	defer m.news.Notify() // so that the slots are allocated before they are needed
	found := milestoneDisk{s.FS, s.Dir}.read()
	if saved, _ := m.onDisk(); !found.EqualVT(saved) {
		m.setSaved(found)
		m.update(func(held *wire.Milestone) *wire.Milestone { return membership.Learned(held, held, found) })
	}
}

// saveMilestones writes in the background, so that a slow disk holds up no heartbeat.
// What could not be written is tried again after the next heartbeat or order.
func (s *server) saveMilestones(ctx context.Context) {
	for m := &s.milestones; ; {
		select {
		case <-ctx.Done():
			return
		case <-m.news:
		}
		if s.fitToRegister() {
			err := s.saveMilestone()
			m.failing.Store(err != nil)
			s.choreFailed(ctx, "the membership could not be recorded", err)
		}
	}
}

func (s *server) saveMilestone() error {
	m := &s.milestones
	m.file.Lock()
	defer m.file.Unlock()
	disk := milestoneDisk{s.FS, s.Dir}
	if err := disk.allocate(); err != nil {
		return err
	}
	latest := m.last()
	if saved, _ := m.onDisk(); latest.EqualVT(saved) {
		return nil
	}
	if err := disk.write(latest); err != nil {
		return err
	}
	m.setSaved(latest)
	return nil
}
