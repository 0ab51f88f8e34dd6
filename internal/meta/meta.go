// Package meta runs a metadata server: it connects the replication protocol, the
// database and the namespace's rules to real sockets, disks and time.
//
// A read is answered from the database by any server. A change goes to the primary's
// office, whose sequencer runs the rules, numbers the result and answers once it
// is committed.
//
// To follow a request, start at calls.go. A read goes on to readers.go and read.go, a
// change to office.go and sequencer.go, and anything else to handle.go. host.go is the
// replica's side: its clock, its messages, and the start and end of an office.
//
// Invariants:
//   - A read is current only if the lease holds after the work is done.
//   - The standing that readers see is published before the messages of the same
//     step go out. So a server never gives up a lease that it is still using.
//   - A stream that keeps to its window is read on, whatever its requests wait for. So no
//     KeepAlive, heartbeat, ping or returned lease waits for the sequencer or a commit.
//   - No answer rests on a record that might yet be cut, unless it is flagged.
//
// Lock order: server.mu, then the database's locks or the lease table's, then a caller's.
package meta

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/admin/salvage"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/catalog/storelist"
	"github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/snapshot"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// DatabaseDir is the folder, within a server's data folder, that holds its database.
const DatabaseDir = "database"

// server is one life of a metadata server.
type server struct {
	wire.UnimplementedMetaServer
	wire.UnimplementedStateServer

	grid         *config.Grid
	holder       *voter.Process
	database     *metadb.DB
	relay        *snapshot.Relay
	checkpointer checkpointer
	log          *slog.Logger

	wall   func() time.Time // the time of day, which may be wrong and may step
	clocks *gridclock.Asker

	coordinator *pace.Coordinator
	pacer       *pace.Pacer

	ctx   context.Context
	fail  context.CancelCauseFunc
	tasks sync.WaitGroup

	reads     chan []call
	readsCold coldness
	limits    clientLimits
	stores    [2]storeNews

	storeDisks       storeDisks
	damagedDatabases atomic.Pointer[[]string]

	editions    storelist.Editions
	subscribers *subscribers
	lockHolders lockHolders
	commits     commitWatch
	streams     atomic.Uint64 // ever opened

	standing atomic.Pointer[standing]
	office   atomic.Pointer[office] // nil unless it is primary

	mu         sync.Mutex
	replica    *replication.Replica // nil before it starts and after it stops
	lastLeases *leases.Table[*job]  // of the present office, or the last
	outbox     []outgoing
	lags       [membership.Witness]lagGauge
}

// Run serves until ctx ends. A primary hands over before it returns. While its disk
// does not work, or after it has found its own state broken, the server stands aside.
func Run(ctx context.Context, grid *config.Grid, name string, fs vfs.FS, log *slog.Logger) error {
	return run(ctx, grid, name, fs, log, time.Now)
}

func run(ctx context.Context, grid *config.Grid, name string, fs vfs.FS, log *slog.Logger, wall func() time.Time) error {
	o := voter.Options{Grid: grid, Name: name, Role: config.RoleMeta, FS: fs, Space: wantedSpace(grid.Tuning), Log: log}
	var failure error // of the last run
	return voter.Supervise(ctx, o, func(ctx context.Context, holder *voter.Process) error {
		if last := failure; badSector(holder, last) {
			failure = nil
			return setAside(holder, damaged, last)
		}
		switch failure = serve(ctx, grid, holder, wall); {
		case errors.Is(failure, replication.ErrDiverged):
			return setAside(holder, salvage.Diverged, failure)
		case errors.Is(failure, metadb.ErrDamaged):
			return setAside(holder, damaged, failure)
		}
		return failure
	})
}

// testHookServing lets tests plant bugs in a running server.
var testHookServing = func(*server) {}

func serve(stop context.Context, grid *config.Grid, holder *voter.Process, wall func() time.Time) error {
	s := &server{grid: grid, holder: holder, log: holder.Log, reads: make(chan []call, readQueue), limits: newClientLimits()}
	s.relay, s.subscribers = snapshot.New(), newSubscribers()
	s.wall, s.clocks = wall, gridclock.NewAsker(holder.Dialer)
	// The server outlives stop for as long as it takes to hand over.
	s.ctx, s.fail = context.WithCancelCause(context.WithoutCancel(stop))
	defer s.fail(nil)

	saved, err := holder.LoadMembership()
	if err != nil {
		return err
	}
	s.database, err = metadb.Open(holder.FS, filepath.Join(holder.Node.Data, DatabaseDir), metadb.Options{
		CacheBytes: grid.Tuning.Cache(), JournalBytes: grid.Tuning.JournalBytes, Log: s.log,
		OnSynced: func() { s.step((*replication.Replica).Synced) }, OnError: s.fail, NearlyFull: holder.Disk.Full,
	})
	if err != nil {
		return err
	}
	s.checkpointer = checkpointer{
		database: s.database, site: holder.ID.Site(), log: s.log, wake: wait.NewNotifier(),
		leased: func() bool { return s.standing.Load().Current(holder.Now()) },
	}
	c := replication.Config{ID: holder.ID, Boot: holder.Boot, Saved: saved, Names: holder.Names(), Log: s.log, EndCacheLeases: s.endCacheLeases}
	r, err := replication.New(c, watchedJournal{s.database, s}, (*host)(s), holder.Now())
	if err != nil {
		return errors.Join(err, s.database.Close())
	}
	stopPacing := s.startPacing()
	defer stopPacing()
	s.setReplica(r)

	wire.RegisterMetaServer(holder.Server, s)
	wire.RegisterStateServer(holder.Server, s)
	wire.RegisterIssuerServer(holder.Server, certs.NewIssuer(grid, holder.Dialer.Cred, s.admitToCertificate, certs.Clocks{Wall: wall, Steady: s.steadyTime}, s.log))
	wire.RegisterClocksServer(holder.Server, gridclock.Service{Table: &s.clocks.Table, Wall: wall})
	s.registerTools()
	s.startReaders()
	s.tasks.Go(func() { s.subscribers.run(s.ctx, holder.Now) })
	s.tasks.Go(func() { s.clocks.Run(s.ctx) })
	s.tasks.Go(func() { s.checkpointer.run(s.ctx) })
	s.tasks.Go(func() { s.retireOn(stop) })
	s.damagedDatabases.Store(new(damagedDatabases(holder)))
	s.tasks.Go(s.listDamagedDatabases)
	s.tasks.Go(func() { s.database.Scrub(s.ctx, grid.Tuning.ScrubRate, grid.Tuning.ScrubRest) })
	unwatch := holder.Watch(s)
	testHookServing(s)
	s.fail(holder.Run(s.ctx, s.deliver, s.tick))

	unwatch()
	s.setReplica(nil)
	s.tasks.Wait()
	err = s.database.Close()
	if cause := context.Cause(s.ctx); cause != context.Canceled {
		return cause
	}
	return err
}

func (s *server) setReplica(r *replication.Replica) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replica = r; r != nil {
		s.publish(s.holder.Now())
	}
}

func (s *server) tick() {
	if o := s.office.Load(); o != nil {
		o.leases.Tick(s.holder.Now())
	}
	s.step((*replication.Replica).Tick)
}

func (s *server) deliver(m *wire.PeerMessage) {
	if at := m.Append.GetGrantTime(); at != 0 && m.Append.Epoch >= s.standing.Load().Epoch {
		s.clocks.Follow(gridclock.Reading{Clock: m.Append.GrantClock, Now: at})
	}
	if m.Append != nil && !s.checkpointer.admit(m.Append) {
		return
	}
	s.step(func(r *replication.Replica, now time.Duration) {
		if m.Ack != nil {
			s.noteLag(r, now, membership.ID(m.From))
		}
		r.Step(now, m)
	})
}

// handoverPatience is how long followers have to give back their read leases. One
// that has not by then is probably gone, as when a whole grid is being stopped. Its
// lease must then run out, which it does as well without this server as with it.
const handoverPatience = 4 * membership.Beat

// retireOn ends the server when stop ends, once it has handed over and been
// dropped, or it is clear that it will not be.
func (s *server) retireOn(stop context.Context) {
	select {
	case <-s.ctx.Done():
		return
	case <-stop.Done():
	}
	defer s.fail(nil)
	s.step((*replication.Replica).Retire)
	for awaited, deadline := true, time.Now().Add(handoverPatience); awaited && time.Now().Before(deadline); {
		time.Sleep(membership.Tick)
		s.step(func(r *replication.Replica, now time.Duration) { awaited = !r.Standing(now).LeftOut })
	}
}
