package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// milestoneFile, in the data folder, names the last membership that a primary told the store of. A primary
// whose voters have all forgotten that one learns from it that the copies which it does not know are not waste.
const milestoneFile = "milestone"

// milestones is what the store remembers of the grid's history.
type milestones struct {
	mu     sync.Mutex
	latest *wire.Milestone // nil if it has been told of none
	saved  *wire.Milestone // as the file was last read or written
	news   wait.Notifier   // they differ
}

func (m *milestones) last() *wire.Milestone {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.latest
}

// learn takes a primary's answer to a request that showed it the last milestone.
func (m *milestones) learn(next *wire.Milestone) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if next != nil {
		m.latest = next
	}
	if !m.latest.EqualVT(m.saved) {
		m.news.Notify()
	}
}

func milestoneText(m *wire.Milestone) string {
	line := fmt.Sprintf("%d %d %d", m.Epoch, m.Version, m.Boot)
	return fmt.Sprintf("%s %d\n", line, wire.Checksum(0, []byte(line)))
}

// readMilestone returns nil if the disk has none that can be read.
func (s *server) readMilestone() *wire.Milestone {
	file, err := s.FS.Open(s.FS.PathJoin(s.Dir, milestoneFile))
	if err != nil {
		return nil
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, 128)) // a short read does not match
	found := new(wire.Milestone)
	if _, err := fmt.Sscan(string(text), &found.Epoch, &found.Version, &found.Boot); err != nil || string(text) != milestoneText(found) {
		return nil
	}
	return found
}

// loadMilestone takes the disk's word if that is new, as after a start or a change of disks.
func (s *server) loadMilestone() {
	m, found := &s.milestones, s.readMilestone()
	m.mu.Lock()
	defer m.mu.Unlock()
	if !found.EqualVT(m.saved) {
		m.latest, m.saved = cmp.Or(found, m.latest), found
	}
}

// saveMilestones writes in the background, so that a slow disk holds up no heartbeat.
// What could not be written is tried again after the next.
func (s *server) saveMilestones(ctx context.Context) {
	for m := &s.milestones; ; {
		select {
		case <-ctx.Done():
			return
		case <-m.news:
		}
		if s.disk.Active() {
			s.choreFailed(ctx, "the membership could not be recorded", s.saveMilestone())
		}
	}
}

func (s *server) saveMilestone() error {
	m := &s.milestones
	latest := m.last()
	if err := durable.Replace(s.FS, s.FS.PathJoin(s.Dir, milestoneFile), []byte(milestoneText(latest))); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.saved = latest
	return nil
}
