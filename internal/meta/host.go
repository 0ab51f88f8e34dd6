package meta

import (
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// standing is a replication.Standing, published for goroutines that take no lock.
type standing struct {
	replication.Standing
	// edition rises when anything but the end of the lease changes.
	edition uint64
}

type outgoing struct {
	to      membership.ID
	message *wire.PeerMessage
}

// step gives the replica one input, and carries out what follows from it.
func (s *server) step(input func(*replication.Replica, time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replica == nil {
		return
	}
	now := s.holder.Now()
	bug := invariant.Run(func() {
		input(s.replica, now)
		if err := s.replica.Err(); err != nil {
			s.fail(err)
		}
		s.publish(now)
		s.commits.advance(s.replica.AtBothSites())
	})
	if bug != nil {
		s.abandonReplica(bug)
		return
	}
	for _, out := range s.outbox {
		s.holder.Send(out.to, out.message)
	}
	clear(s.outbox)
	s.outbox = s.outbox[:0]
}

// abandonReplica stops a server whose replica was left half way through a step. It takes no
// further input, and nothing that the step produced is sent. To the others that is a crash.
func (s *server) abandonReplica(bug error) {
	s.replica, s.outbox = nil, nil
	old := s.standing.Load()
	s.standing.Store(&standing{replication.Standing{Epoch: old.Epoch, Primary: old.Primary, Sites: old.Sites}, old.edition + 1})
	s.fail(bug)
}

// request is step for an input that can be refused, as all are by a server that is stopping.
func (s *server) request(input func(*replication.Replica, time.Duration) error) error {
	var err error = wire.WrongServer
	s.step(func(r *replication.Replica, now time.Duration) { err = input(r, now) })
	return err
}

// publish brings the office and the standing into line with the replica.
func (s *server) publish(now time.Duration) {
	o, epoch := s.office.Load(), s.replica.Office()
	if o != nil && o.epoch != epoch {
		o.end()
		o = nil
		s.office.Store(nil)
	}
	if o == nil && epoch != 0 {
		o = newOffice(s, epoch)
		s.office.Store(o)
		s.lastLeases = o.leases
		s.tasks.Go(o.run)
	}

	old, next := s.standing.Load(), s.replica.Standing(now)
	if old == nil {
		s.standing.Store(&standing{next, 0})
		return
	}
	renewed := old.Standing
	renewed.Until = next.Until
	switch {
	case old.Standing == next:
	case renewed == next:
		s.standing.Store(&standing{next, old.edition})
	default:
		s.standing.Store(&standing{next, old.edition + 1})
		s.subscribers.news.Notify()
	}
}

// host is the server as the replica sees it. Its methods run under server.mu.
type host server

func (h *host) Send(to membership.ID, m *wire.PeerMessage) {
	if m.Append.GetBeat() {
		steady := (*server)(h).steadyTime()
		m.Append.GrantClock, m.Append.GrantTime = steady.Clock, steady.Now
	}
	h.outbox = append(h.outbox, outgoing{to, m})
}

func (h *host) SaveMembership(log *wire.MembershipLog) error { return h.holder.SaveMembership(log) }

func (h *host) WallTime() time.Time { return h.wall() }

func (h *host) HasStore(site int) bool {
	o := h.office.Load()
	return o != nil && o.repairer.HasStore(site)
}

func (h *host) OpenEpoch(r *wire.Membership) ([]byte, error) {
	view := h.database.View(metadb.Latest)
	tx := kv.NewDraft(view)
	mode := uint32(namespace.ClosedRoot)
	if h.grid.Tuning.OpenRoot {
		mode = namespace.OpenRoot
	}
	namespace.Format(tx, time.Now().UnixNano(), mode)
	last, _ := h.database.Last()
	namespace.Forsake(tx, replication.ForcedSince(r, last), 1-int(r.ForcedSite))
	return tx.Changes(), view.Close()
}

func (h *host) Fetch(follower membership.ID, from uint64, maxBytes int) {
	s := (*server)(h)
	s.tasks.Go(func() {
		records, err := s.readBehind(follower, from, maxBytes)
		if err != nil && !errors.Is(err, metadb.ErrTrimmed) {
			s.log.Error("cannot read old records; the follower will fetch the state instead", "from", from, "error", err)
		}
		s.step(func(r *replication.Replica, now time.Duration) { r.Fetched(now, follower, from, records) })
	})
}
