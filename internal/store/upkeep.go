package store

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk"
)

const (
	heartbeatEvery = time.Second
	heartbeatLate  = 500 * time.Millisecond
	retryEvery     = 200 * time.Millisecond
	upkeepTimeout  = 10 * time.Second
	tendEvery      = time.Second

	damageReports = 128 // in flight
	damageQueue   = 16 << 10
	damageMemory  = 5 * time.Second // for which a copy is not reported again

	// capacityFile, in the data folder, overrides the capacity while it exists.
	capacityFile = "capacity"
)

// about adds the jitter that keeps a thousand stores from acting in step.
func about(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2+1) }

// sleepAbout reports whether about d went by before ctx ended.
func sleepAbout(ctx context.Context, d time.Duration) bool { return wait.Sleep(ctx, about(d)) }

func (s *server) upkeep(ctx context.Context, req *wire.Upkeep) (*wire.UpkeepReply, error) {
	ctx, cancel := context.WithTimeout(ctx, upkeepTimeout)
	defer cancel()
	asked := time.Now()
	reply, err := s.Meta.Do(ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: req}})
	if err != nil {
		return nil, err
	}
	// A reading that was held up, as by a pause, would lengthen grants by as much.
	if answer := reply.GetUpkeep(); answer.GetNow() != 0 && time.Since(asked) < upkeepTimeout {
		s.clocks.Learn(gridclock.Reading{Clock: answer.Clock, Now: answer.Now})
	}
	// Learning the epoch early shortens a deposed primary's reach.
	// A faulty disk is left alone, lest it hold up the heartbeats that say so.
	if s.disk.Fault() == nil {
		if err := s.disk.Fence(reply.GetUpkeep().GetEpoch()); wire.KindOf(err) != wire.OldEpoch {
			s.choreFailed(ctx, "the epoch could not be recorded", err)
		}
	}
	return reply.GetUpkeep(), nil
}

func (s *server) listStores(ctx context.Context) ([]*wire.StoreInfo, error) {
	return s.stores.Refresh(ctx, s.Meta)
}

func (s *server) stayRegistered(ctx context.Context) {
	for s.register(ctx) {
		for again := false; !again && s.awaitHeartbeat(ctx); {
			// A heartbeat vouches for the incarnation's copies, so none is sent once the disk may be another.
			again = !s.disk.Active() || s.heartbeat(ctx)
		}
	}
}

// awaitHeartbeat returns once the next is due, or reports false if ctx ends first.
func (s *server) awaitHeartbeat(ctx context.Context) bool {
	select {
	case <-time.After(wait.Coarse(about(heartbeatEvery))):
	case <-s.PrimaryChanged:
	case <-s.revocations.wanted:
	case <-ctx.Done():
		return false
	}
	return true
}

// heartbeat reports whether the store must register again.
func (s *server) heartbeat(ctx context.Context) bool {
	space := s.disk.Space()
	sent, received := transport.Crossed()
	credentials, fault, milestone := s.revocations.toAsk(), s.disk.Fault(), s.milestones.last()
	answered := s.sendWordWhileLate(ctx)
	reply, err := s.upkeep(ctx, &wire.Upkeep{Op: &wire.Upkeep_Heartbeat{Heartbeat: &wire.StoreHeartbeat{
		Incarnation: cmp.Or(s.identity.Load(), new(identity)).incarnation, Findings: s.disk.Findings(), Capacity: uint64(space.Capacity), Free: uint64(space.Free), Full: space.Full,
		LinkSent: sent - s.reported.sent, LinkReceived: received - s.reported.received, Credentials: credentials,
		Disk: fault, Care: s.care(), Fetched: s.fetched.Swap(0), Milestone: milestone, HeldBack: cmp.Or(transport.HeldBack(), s.heldBack.Recent()),
		Times: s.times(),
	}}})
	answered()
	s.reported.sent, s.reported.received = sent, received
	s.acknowledged.Store(err == nil && !reply.GetRegister())
	if err != nil {
		s.Log.Debug("a heartbeat failed", "error", err)
		return false
	}
	s.milestones.learn(milestone, reply.GetMilestone())
	s.revocations.heard(credentials, reply.GetRevoked(), reply.GetRevocationMark())
	return reply.GetRegister()
}

// sendWordWhileLate tells the primary through a follower that the store is running, until answered is called.
// Where uploads overfill a machine's own queue for the link, TCP can take seconds to get a heartbeat through.
// See journal/711-silence-in-a-storm.md.
func (s *server) sendWordWhileLate(ctx context.Context) (answered func()) {
	id := s.identity.Load()
	if s.AskFollower == nil || id == nil || !s.Dialer.Retired() {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	late := time.AfterFunc(heartbeatLate, func() {
		defer close(done)
		for ok := true; ok && s.disk.Active() && s.disk.Fault() == nil; ok = wait.Sleep(ctx, heartbeatLate) {
			word := &wire.Upkeep{Op: &wire.Upkeep_StillRunning{StillRunning: id.incarnation}}
			_, _ = s.AskFollower(ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: word}}) // at worst the store counts as silent
		}
	})
	return func() {
		if cancel(); !late.Stop() {
			<-done
		}
	}
}

// noteDamage drops what does not fit: the primary finds it in the inventory.
func (s *server) noteDamage(name disk.Name) {
	select {
	case s.damage <- name:
	default:
	}
}

// reportDamage sends many reports at once. Each waits for a commit, and until it
// has one the grid counts the copy as sound.
func (s *server) reportDamage(ctx context.Context) {
	var reports errgroup.Group
	reports.SetLimit(damageReports)
	defer reports.Wait()
	recent, since := map[disk.Name]bool{}, time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case name := <-s.damage:
			if time.Since(since) > damageMemory {
				recent, since = map[disk.Name]bool{}, time.Now()
			}
			if recent[name] {
				continue
			}
			recent[name] = true
			damagedCopies.Inc()
			s.Log.Warn("a copy is damaged", "inode", name.Ino, "serial", name.Serial)
			reports.Go(func() error {
				for !s.reportOwn(ctx, name) {
					if !sleepAbout(ctx, heartbeatEvery) {
						return nil
					}
				}
				return nil
			})
		}
	}
}

// reportOwn reports whether the primary heard.
func (s *server) reportOwn(ctx context.Context, name disk.Name) bool {
	id := s.identity.Load()
	if id == nil {
		return false
	}
	report := &wire.ReportCopy{Ino: name.Ino, Blob: idOf(name.Blob), Copy: &wire.Copy{Store: id.store, Serial: name.Serial}}
	// If the disk cannot say, the report still serves for a copy that the primary knows.
	if listed, _, _ := s.disk.List(name.Serial-1, name.Serial, 1); len(listed) == 1 && listed[0].Name == name {
		report.Size, report.Checksum = uint64(listed[0].Size), listed[0].Checksum
	}
	_, err := s.upkeep(ctx, &wire.Upkeep{Op: &wire.Upkeep_Report{Report: report}})
	return err == nil || wire.KindOf(err) == wire.Invalid || wire.KindOf(err) == wire.NotFound
}

// reportOther passes on what a fetch found. A store is believed about its own
// copies, so only the disk's word on those is passed on.
func (s *server) reportOther(ctx context.Context, report *wire.ReportCopy) {
	if id := s.identity.Load(); id == nil || id.store == report.Copy.GetStore() {
		return
	}
	if _, err := s.upkeep(ctx, &wire.Upkeep{Op: &wire.Upkeep_Report{Report: report}}); err != nil {
		s.Log.Debug("a bad copy could not be reported", "error", err)
	}
}

func (s *server) tend(ctx context.Context) {
	for wait.Sleep(ctx, wait.Lull(tendEvery)) {
		s.loadCapacity()
		s.unstamp()
		s.choreFailed(ctx, "dead space could not be reclaimed", s.disk.Tend(ctx))
	}
}

func (s *server) loadCapacity() {
	capacity := s.Capacity
	if file, err := s.FS.Open(s.FS.PathJoin(s.Dir, capacityFile)); err == nil {
		defer file.Close()
		text, _ := io.ReadAll(io.LimitReader(file, 64)) // a short read fails to parse
		if capacity, err = config.ParseSize(strings.TrimSpace(string(text))); err != nil {
			s.Log.Warn("the capacity file is ignored", "error", err)
			capacity = s.Capacity
		}
	}
	s.disk.SetCapacity(capacity)
	s.capacity.Store(s.disk.Space().Capacity)
}
