package meta

import (
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/rules"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// host implements replication.Host. Its methods run under driver.mu.
type host struct {
	driver    *driver
	holder    *voter.Process
	database  *metadb.DB
	clocks    rules.Clocks
	link      *link
	snapshots *snapshots
	tasks     *tasks
	openRoot  bool // of a new file system
}

func (h *host) Send(to membership.ID, m *wire.PeerMessage) {
	if m.Append.GetBeat() {
		steady := h.clocks.Steady()
		m.Append.GrantClock, m.Append.GrantTime = steady.Clock, steady.Now
	}
	if m.Gossip.GetForcing() {
		m.Revocations = h.driver.revocations.last()
	}
	h.driver.outbox = append(h.driver.outbox, outgoing{to, m})
}

func (h *host) SaveMembership(log *wire.MembershipLog) {
	h.tasks.Go(func() {
		err := h.holder.SaveMembership(log)
		h.driver.step(func(r *replication.Replica, now time.Duration) { r.Saved(now, err) })
	})
}

func (h *host) WallTime() time.Time { return h.clocks.Wall() }

func (h *host) HasStore(site int) bool {
	p := h.driver.primary.Load()
	return p != nil && p.HasStore(site)
}

func (h *host) Serving() (machines wire.Spread, known bool) {
	if p := h.driver.primary.Load(); p != nil {
		return p.Serving()
	}
	return machines, false
}

func (h *host) Storeless() wire.Sites {
	if p := h.driver.primary.Load(); p != nil {
		return p.Storeless()
	}
	return 0
}

func (h *host) Stores() []replication.Store {
	if p := h.driver.primary.Load(); p != nil {
		return p.Keepers()
	}
	return nil
}

func (h *host) OpenEpoch(r *wire.Membership) ([]byte, error) {
	view := h.database.View(metadb.Latest)
	tx := kv.NewDraft(view)
	mode := uint32(namespace.ClosedRoot)
	if h.openRoot {
		mode = namespace.OpenRoot
	}
	namespace.Format(tx, time.Now().UnixNano(), mode)
	last, _ := h.database.Last()
	promotions := replication.ForcedSince(r, last)
	var revoking error
	if promotions > 0 {
		accounts.Distrust(tx, time.Now().UnixNano(), h.driver.promoter)
		revoking = revokeAgain(h.holder, tx)
	} else {
		h.driver.promoter = ""
	}
	err := namespace.RecoverFromForce(tx, promotions, r.ForcedEpoch)
	err = errors.Join(err, revoking, reconcile(h.holder.Dialer.Cred.Gate(), tx))
	steady := h.clocks.Steady()
	namespace.NoteTime(tx, steady.Clock, steady.Now)
	return tx.Changes(), errors.Join(err, view.Close())
}

func (h *host) Fetch(follower membership.ID, from uint64, maxBytes int) {
	h.tasks.Go(func() {
		records, err := h.readBehind(follower, from, maxBytes)
		if err != nil && !errors.Is(err, metadb.ErrTrimmed) {
			h.holder.Log.Error("cannot read old records; the follower will fetch the state instead", "from", from, "error", err)
		}
		h.driver.step(func(r *replication.Replica, now time.Duration) { r.Fetched(now, follower, from, records) })
	})
}

// readBehind reads old records for a follower, as fast as the link allows.
func (h *host) readBehind(to membership.ID, from uint64, maxBytes int) ([]*wire.Record, error) {
	if to.Site() != h.holder.ID.Site() {
		maxBytes = min(maxBytes, 2*h.link.pacer.Piece())
	}
	records, err := h.database.Read(from, maxBytes)
	size := 0
	for _, record := range records {
		size += record.SizeVT()
	}
	_ = h.link.paceCatchUp(h.tasks.ctx, to, size) // it fails only as the server stops
	return records, err
}

func (h *host) Restore(from membership.ID) {
	since := h.database.Committed()
	// A membership that lists this server is out of date, and says nothing of its neighbour.
	self, inSync := h.holder.ID, membership.InSync(h.driver.replica.Membership())
	together := from.Site() != self.Site() && (inSync.Has(self) || !inSync.Has(self.Neighbour()))
	h.tasks.Go(func() { h.restore(from, since, together) })
}

func (h *host) CopyNeighbour() {
	since := h.database.Committed()
	h.tasks.Go(func() {
		// As before any catch-up: the neighbour may know of generations that the site lacks.
		keepCheckpoint(h.database, h.holder.Log)
		h.restore(h.holder.ID.Neighbour(), since, false)
	})
}

func (h *host) restore(from membership.ID, since uint64, together bool) {
	began := time.Now()
	if err := h.snapshots.restore(from, since, together); err != nil {
		h.holder.Log.Warn("fetching the state failed", "error", err)
		wait.Sleep(h.tasks.ctx, membership.Lease/4)
	} else {
		h.holder.Log.Info("fetched the state", "since", since, "seq", h.database.Committed(), "took", time.Since(began))
	}
	h.driver.step((*replication.Replica).Restored)
}
