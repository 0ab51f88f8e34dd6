package disk

import (
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

var errSuspended = wire.Errorf(wire.Unreachable, "the store is not registered")

// serials numbers new copies. The high bits are an incarnation, which the primary grants only
// once, so no serial is used twice even if the disk forgets what it held.
type serials struct {
	mu      sync.Mutex
	last    uint64          // in this incarnation; zero between incarnations
	pending map[uint64]bool // of large copies, from before their files have names until they are logged
}

func (s *serials) begin(incarnation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = incarnation << wire.IncarnationShift
}

func (s *serials) suspend() { s.begin(0) }

// incarnation returns zero between incarnations.
func (s *serials) incarnation() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last >> wire.IncarnationShift
}

// number gives serials to a job's new packed copies. It fails if the job has a new
// copy that is not of this incarnation.
func (s *serials) number(records []record) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range records {
		switch r := &records[i]; {
		case r.op == opPack && s.last == 0, r.op == opFile && r.Serial>>wire.IncarnationShift != s.last>>wire.IncarnationShift:
			return errSuspended
		case r.op == opPack:
			s.last++
			r.Serial = s.last
		}
	}
	return nil
}

// reserve returns a serial for a large copy, which is pending until it is released.
func (s *serials) reserve() (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == 0 {
		return 0, errSuspended
	}
	s.last++
	s.pending[s.last] = true
	return s.last, nil
}

func (s *serials) release(serial uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.pending, serial)
}

func (s *serials) isPending(serial uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending[serial]
}

// lowWater returns a serial below which no file is still to come.
func (s *serials) lowWater() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	lowWater := s.last
	for serial := range s.pending {
		lowWater = min(lowWater, serial)
	}
	return lowWater
}
