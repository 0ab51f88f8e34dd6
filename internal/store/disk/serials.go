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
	pending map[uint64]bool // of large copies, from before their files have names until they are logged; true once synced
	// foundHole is the hole that the log had when the disk was opened. It stands until an incarnation has been granted.
	foundHole uint64
}

func (s *serials) begin(incarnation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = incarnation << wire.IncarnationShift
	if incarnation != 0 {
		s.foundHole = 0
	}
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
	s.pending[s.last] = false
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
	_, pending := s.pending[serial]
	return pending
}

// synced notes that a pending copy's file is durable under its name.
func (s *serials) synced(serial uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending[serial] = true
}

// hole returns the lowest serial whose copy may not be on the disk yet, or zero. Every frame records
// the hole, and a disk vouches only for the serials below it. Otherwise:
//
//  1. A large copy gets serial 7, and its file is being synced.
//  2. A small copy gets serial 8, and is logged.
//  3. An operator takes a snapshot of the disk, which has copy 8 and lacks copy 7.
//  4. Copy 7 is saved, and the catalog compares its index with the disk through serial 8.
//  5. The snapshot is put back. Its last serial is 8, so the catalog goes on counting copy 7.
func (s *serials) hole() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	hole := s.foundHole
	for serial, synced := range s.pending {
		if !synced && (hole == 0 || serial < hole) {
			hole = serial
		}
	}
	return hole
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
