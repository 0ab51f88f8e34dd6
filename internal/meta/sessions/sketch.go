package sessions

import (
	"cmp"
	"iter"
	"math"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// sketchOrder is the logarithm of the number of a sketch's bits.
const sketchOrder = 15

// A sketch stands in a fixed 4 KiB for a list of holds that could not be kept, since the opens in it
// have succeeded. It may name more files than the list, and older layouts, but never fewer. So it
// keeps no file from being deleted, and only retains copies, which count against its users.
type sketch struct {
	hold
	inodes [1 << sketchOrder / 64]uint64 // a Bloom filter with one hash
}

func sketchOf(holds []*wire.Hold) *sketch {
	s := &sketch{hold: hold{version: math.MaxUint64}}
	for _, h := range holds {
		if h == nil {
			continue // it failed its check
		}
		s.version, s.until = min(s.version, h.Version), max(s.until, cmp.Or(h.Until, math.MaxUint64))
		s.pinned = s.pinned || h.Pinned
		s.add(user{h.Uid, !h.OnlyReads})
		word, bit := placeInSketch(h.Ino)
		s.inodes[word] |= bit
	}
	return s
}

func placeInSketch(ino uint64) (word, bit uint64) {
	hash := ino * 0x9e3779b97f4a7c15 >> (64 - sketchOrder) // Fibonacci hashing
	return hash / 64, 1 << (hash % 64)
}

// KeepSketch is Keep for a list whose signatures have not been checked. The last list stands beside it.
func (m *Manager) KeepSketch(id uint64, holds []*wire.Hold) {
	s := m.heard(id)
	s.reporting.Lock()
	defer s.reporting.Unlock()
	if !s.gone {
		m.keepSketch(id, s, holds[:min(len(holds), maxHolds)])
	}
}

// keepSketch counts as a report, so that the session is not ended for want of one. It vouches for
// no time, so Unreported stays long. The caller holds s.reporting.
func (m *Manager) keepSketch(id uint64, s *session, holds []*wire.Hold) {
	sketch := sketchOf(holds)
	m.mu.Lock()
	defer m.mu.Unlock()
	if s.report == unreported {
		m.silent--
	}
	m.sketches[id], s.report, s.pinning = sketch, holdsFiles, s.pinning || sketch.pinned
}

// holdsOn yields what each session holds of an inode, or may. The caller holds m.mu.
func (m *Manager) holdsOn(ino uint64) iter.Seq2[uint64, hold] {
	return func(yield func(uint64, hold) bool) {
		for id, h := range m.holds[ino] {
			if !yield(id, h) {
				return
			}
		}
		word, bit := placeInSketch(ino)
		for id, s := range m.sketches {
			if s.inodes[word]&bit != 0 && !yield(id, s.hold) {
				return
			}
		}
	}
}
