package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// stampFile, in the data folder, says in which incarnation the disk last ran. If that
// is the one that the primary knows, a restart costs a comparison of the newest copies
// only. It is there only while the disk has found nothing wrong with itself. Without
// it the whole inventory is compared, so it is always safe to remove.
const stampFile = "incarnation"

// An identity is what a registration gave the store.
type identity struct {
	store       uint32
	incarnation uint64
}

// orders keeps the work that the primary meant for one incarnation out of the next.
type orders struct {
	mu          sync.RWMutex // held for reading while such work is done
	incarnation uint64       // zero while the store is registering
}

func (o *orders) set(incarnation uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.incarnation = incarnation
}

// within runs do, if the given incarnation lasts from its start to its end. Zero
// stands for any.
func (s *server) within(incarnation uint64, do func() error) error {
	if incarnation == 0 {
		return do()
	}
	s.orders.mu.RLock()
	defer s.orders.mu.RUnlock()
	over := wire.Errorf(wire.Changed, "incarnation %d of the store is over", incarnation)
	if s.orders.incarnation != incarnation || !s.disk.Active() {
		return over
	}
	if err := do(); err != nil || s.disk.Active() {
		return err
	}
	return over
}

// register begins a new incarnation, and reports false if ctx ended first.
func (s *server) register(ctx context.Context) bool {
	s.orders.set(0)
	var req *wire.RegisterStore
	var described [2]uint64
	for complaint := ""; ctx.Err() == nil; sleepAbout(ctx, retryEvery) {
		if !s.fitToRegister() {
			s.heartbeat(ctx) // which says why
			sleepAbout(ctx, heartbeatEvery)
			continue
		}
		// The same request gets the same answer, for as long as it describes the disk.
		last := s.disk.Suspend()
		if now := [2]uint64{s.disk.ID(), s.disk.Findings()}; req == nil || now != described || last != req.LastSerial {
			s.loadMilestone()
			req, described = &wire.RegisterStore{Boot: wire.NewBoot(), Address: s.Address, LastSerial: last, Stamp: s.readStamp()}, now
			req.Milestone = s.milestones.last()
		}
		space := s.disk.Space()
		req.Capacity, req.Free, req.Full = uint64(space.Capacity), uint64(space.Free), space.Full
		reply, err := s.upkeep(ctx, &wire.Upkeep{Op: &wire.Upkeep_Register{Register: req.CloneVT()}})
		if err == nil {
			err, req = s.begin(reply, req, described), nil
		}
		if err == nil {
			return true
		}
		if err.Error() != complaint && ctx.Err() == nil {
			complaint = err.Error()
			s.Log.Warn("not registered yet, so serving only reads", "error", err)
		}
	}
	return false
}

// begin starts the incarnation that the primary has granted.
func (s *server) begin(reply *wire.UpkeepReply, req *wire.RegisterStore, described [2]uint64) error {
	incarnation := reply.GetIncarnation()
	s.identity.Store(&identity{reply.GetStore(), incarnation})
	if s.disk.Suspend() != req.LastSerial || [2]uint64{s.disk.ID(), s.disk.Findings()} != described {
		return errors.New("the disk changed while the store was registering")
	}
	if err := durable.Replace(s.FS, s.FS.PathJoin(s.Dir, stampFile), []byte(s.stamp(incarnation))); err != nil {
		s.Log.Warn("the disk could not be stamped, so the next start will compare its whole inventory", "error", err)
	}
	s.stamped.Store(true)
	if err := s.disk.Begin(incarnation); err != nil {
		return err
	}
	s.milestones.learn(req.Milestone, reply.GetMilestone())
	s.orders.set(incarnation)
	s.acknowledged.Store(true)
	s.Log.Info("registered", "store", reply.GetStore(), "incarnation", incarnation)
	return nil
}

// stamp names the store and the disk too, lest the file be moved or outlive the data.
func (s *server) stamp(incarnation uint64) string {
	return fmt.Sprintf("%d %s %016x\n", incarnation, s.Dialer.Cred.Identity().Name, s.disk.ID())
}

// readStamp returns zero unless the disk can be trusted to be as it was left.
func (s *server) readStamp() (incarnation uint64) {
	file, err := s.FS.Open(s.FS.PathJoin(s.Dir, stampFile))
	if err != nil {
		return 0
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, 1024)) // a short read does not match
	if _, err := fmt.Sscan(string(text), &incarnation); err != nil || string(text) != s.stamp(incarnation) || s.disk.Findings() != 0 {
		return 0
	}
	return incarnation
}

// unstamp removes the stamp once the disk has found something wrong, since the primary
// may not hear of that before the store stops.
func (s *server) unstamp() {
	if !s.stamped.Load() || s.disk.Findings() == 0 {
		return
	}
	err := s.FS.Remove(s.FS.PathJoin(s.Dir, stampFile))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		s.stamped.Store(durable.SyncDirVia(s.FS.OpenDir, s.Dir) != nil)
	}
}
