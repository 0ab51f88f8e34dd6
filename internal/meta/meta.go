// Package meta runs a metadata server: it connects the replication protocol, the
// database and the namespace's rules to real sockets, disks and time.
//
// Its parts, which serve puts together:
//   - The frontend (frontend.go) serves the clients' streams. It passes a read to the readers
//     (readers.go, read.go), a change to package primary, and anything else to handle.go.
//   - The driver (driver.go) runs the replica, and starts and stops the primary. The replica
//     acts through the host (host.go).
//   - A server that is far behind catches up from snapshots (snapshots.go), and first keeps a
//     checkpoint (checkpoints.go).
//
// Invariants:
//   - A read is current only if the lease holds after the work is done.
//   - The availability that readers see is published before the messages of the same
//     step go out. So a server never gives up a lease that it is still using.
//   - A stream that keeps to its window is read on, whatever its requests wait for. So no
//     KeepAlive, heartbeat, ping or returned lease waits for the sequencer or a commit.
//   - No answer rests on a record that might yet be cut, unless it is flagged.
//
// Lock order: driver.mu, then the database's locks or the lease table's, then a caller's.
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
	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/admin/backup"
	"github.com/twinfs/twinfs/internal/admin/salvage"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/starvation"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/primary"
	"github.com/twinfs/twinfs/internal/meta/rules"
	"github.com/twinfs/twinfs/internal/meta/transfer"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// DatabaseDir is the folder, within a server's data folder, that holds its database.
const DatabaseDir = "database"

// server is one run of a metadata server. It owns the parts, and answers the operator's questions about them.
type server struct {
	grid     *config.Grid
	holder   *voter.Process
	tasks    *tasks
	rules    *rules.Runner
	database *metadb.DB

	driver       *driver
	checkpointer *checkpointer
	link         *link
	stores       storeReports
	retirement   *retirement
	load         overloadGauge
	withheld     starvation.Gauge
	relay        *relay.Service
	pauses       *pauseGuard

	damagedDatabases atomic.Pointer[[]string]
	restore          atomic.Pointer[restoreState]
}

// tasks are the goroutines of one run of a server, which waits for them before it closes the database.
type tasks struct {
	sync.WaitGroup
	ctx  context.Context
	fail context.CancelCauseFunc // ends the run
}

func (t *tasks) start(run func(context.Context)) { t.Go(func() { run(t.ctx) }) }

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
		failure = serve(ctx, grid, holder, wall)
		switch {
		case errors.Is(failure, replication.ErrDiverged):
			return setAside(holder, salvage.Diverged, failure)
		case errors.Is(failure, metadb.ErrDamaged):
			return setAside(holder, damaged, failure)
		}
		return failure
	})
}

// closePatience bounds a tidy stop, which only shortens the next start, and takes many syncs.
const closePatience = 15 * time.Second

var errSlowClose = errors.New("the disk is too slow to close the database tidily, so the next start will replay its journal")

// testHookServing lets tests plant bugs in a running server.
var testHookServing = func(*server) {}

func serve(stop context.Context, grid *config.Grid, holder *voter.Process, wall func() time.Time) error {
	// The server outlives stop for as long as it takes to hand over.
	ctx, fail := context.WithCancelCause(context.WithoutCancel(stop))
	defer fail(nil)
	clocks := rules.Clocks{Now: holder.Now, Wall: wall, Grid: gridclock.NewAsker(holder.Dialer)}
	s := &server{
		grid: grid, holder: holder, tasks: &tasks{ctx: ctx, fail: fail}, stores: storeReports{grid: grid},
		rules:  &rules.Runner{Clocks: clocks, Seal: holder.Dialer.Cred.Seal(), Site: holder.ID.Site(), Log: holder.Log},
		driver: &driver{holder: holder, fail: fail, news: wait.NewNotifier()},
	}
	restored, err := backup.Resume(holder, DatabaseDir)
	if err != nil {
		return err
	}
	saved, err := holder.LoadMembership()
	if err != nil {
		return err
	}
	s.database, err = metadb.Open(holder.FS, filepath.Join(holder.Node.Data, DatabaseDir), metadb.Options{
		CacheBytes: grid.Tuning.Cache(), JournalBytes: grid.Tuning.JournalBytes, Log: holder.Log,
		OnSynced: func() { s.driver.step((*replication.Replica).Synced) }, OnError: fail, NearlyFull: holder.Disk.Full,
	})
	if err != nil {
		return err
	}
	defer context.AfterFunc(stop, func() { time.AfterFunc(closePatience, func() { s.database.Abandon(errSlowClose) }) })()
	var stopLink func()
	s.link, stopLink = startLink(holder, s.tasks)
	defer stopLink()

	s.retirement = &retirement{latch: holder.Dialer.Cred.Gate(), database: s.database, driver: s.driver}
	perClient, names := newClientLimits(), &auditNames{database: s.database}
	if err := s.retirement.load(); err != nil {
		fail(err)
	} else if err := s.startReplica(saved, restored.Last(), perClient.Limits); err != nil {
		fail(err)
	} else {
		s.startFrontend(perClient, names)
		s.startUpkeep()
		s.tasks.Go(func() { s.attendToRestore(ctx, restored) })
		s.tasks.Go(func() { s.retireOn(stop) })
		unwatch := holder.Watch(s)
		testHookServing(s)
		fail(holder.Run(ctx, s.deliver, s.driver.tick))
		unwatch()
	}

	s.driver.setReplica(nil)
	s.tasks.Wait()
	names.close()
	err = s.database.Close()
	cause := context.Cause(ctx)
	switch {
	case cause == context.Canceled:
		return err
	case errors.Is(cause, err):
		return cause
	}
	return errors.Join(cause, err) // a reader may have met damage first, which only the database can name
}

// startReplica joins the replication protocol, which may come to make this server primary.
func (s *server) startReplica(saved *wire.MembershipLog, restored *wire.Position, limits primary.Limits) error {
	holder, keepers, trail := s.holder, s.newKeepers(), leases.NewTrail()
	s.driver.startPrimary = func(epoch uint64) *primary.Primary {
		p := primary.New(s.tasks.ctx, epoch, primary.Config{
			Replica: s.driver, DB: s.database, Trail: trail, Rules: s.rules, Limits: limits, Dialer: holder.Dialer,
			Tuning: s.grid.Tuning, Log: holder.Log, Spawn: s.tasks.Go, Fail: s.tasks.fail,
		})
		s.tasks.Go(p.Run)
		return p
	}
	h := &host{
		driver: s.driver, holder: holder, database: s.database, clocks: s.rules.Clocks, link: s.link, tasks: s.tasks, openRoot: s.grid.Tuning.OpenRoot,
		snapshots: &snapshots{holder: holder, database: s.database, relay: transfer.New(), link: s.link, tasks: s.tasks},
	}
	wire.RegisterStateServer(holder.Server, h.snapshots)
	c := replication.Config{ID: holder.ID, Boot: holder.Boot, Saved: saved, Names: holder.Names(), Log: holder.Log, EndCacheLeases: s.driver.endCacheLeases}
	s.tasks.start(keepers.closeIdle)
	c.OneMachine, c.Past, c.Stores = holder.OneMachine, s.askOfPast(saved), keepers
	s.tasks.start(s.load.run)
	s.tasks.start(s.withheld.Run)
	c.Withheld = &s.withheld
	c.Overloaded, c.OutOfRoom, c.Backup = s.load.overloaded, holder.OutOfRoom, restored
	c.Flagged = func() bool { return s.driver.flagged.Swap(false) }
	r, err := replication.New(c, watchedJournal{s.database, holder.Disk, trail}, h, holder.Now())
	if err == nil {
		s.driver.setReplica(r)
	}
	return err
}

// startFrontend offers the services that clients and administrators call.
func (s *server) startFrontend(limits clientLimits, names *auditNames) {
	holder, clocks := s.holder, s.rules.Clocks
	f := &frontend{
		driver: s.driver, database: s.database, rules: s.rules, stores: &s.stores, administer: s.administer,
		limits: limits, now: holder.Now, tasks: s.tasks, names: names, subscribers: newSubscribers(s.driver.news),
		successors: holder.Dialer.Cred.Successors, retirement: s.retirement,
		readers: &readers{driver: s.driver, database: s.database, rules: s.rules, turns: limits.Turns, listingTurns: limits.listings, now: holder.Now, tasks: s.tasks},
	}
	f.keepAlives.overloaded = func() bool { return f.readers.turnstile.crowded() && s.load.overloaded() }
	f.reports = &reports{holder: holder, driver: s.driver, channels: map[membership.ID]*grpc.ClientConn{}}
	s.tasks.start(f.reports.closeAfter)
	s.pauses = newPauseGuard(holder.ID, holder.Now, func() time.Duration { return s.driver.Availability().Until },
		func() bool { return s.driver.Availability().Listed == wire.SiteSet(holder.ID.Site()) })
	s.pauses.ask = f.reports.clockOf
	f.pauses = s.pauses
	wire.RegisterReportsServer(holder.Server, f.reports)
	f.readers.start()
	s.tasks.Go(func() { f.subscribers.run(s.tasks.ctx, holder.Now) })
	s.relay = &relay.Service{Server: holder.Server, Dialer: holder.Dialer, Serves: s.forwardsTo, Find: s.findNode}
	wire.RegisterForwarderServer(holder.Server, s.relay)
	wire.RegisterStoreDirectoryServer(holder.Server, storeDirectory{s})
	wire.RegisterMetaServer(holder.Server, f)
	holder.Server.Announce(s.driver.standing)
	wire.RegisterIssuerServer(holder.Server, certs.NewIssuer(s.grid, holder.Dialer.Cred, s.admitToCertificate, s.accessKey, certs.Clocks{Wall: clocks.Wall, Steady: clocks.Steady}, holder.Log))
	wire.RegisterClocksServer(holder.Server, gridclock.Service{Table: &clocks.Grid.Table, Wall: clocks.Wall})
	s.registerTools()
}

// forwardsTo reports whether a node is a store, or the one from which this server has a read lease. Nobody needs a detour to another.
func (s *server) forwardsTo(node config.Node) bool {
	if node.Role == config.RoleStore {
		return true
	}
	now := s.driver.Availability()
	return now.Current(s.holder.Now()) && now.Primary != s.holder.ID && s.holder.Names()[now.Primary] == node.Name
}

// startUpkeep starts what looks after the server's clock and disk.
func (s *server) startUpkeep() {
	s.tasks.start(s.rules.Clocks.Grid.Run)
	s.tasks.start(s.retirement.run)
	s.checkpointer = &checkpointer{
		database: s.database, site: s.holder.ID.Site(), log: s.holder.Log, wake: wait.NewNotifier(),
		leased: func() bool { return s.driver.Availability().Current(s.holder.Now()) },
	}
	s.tasks.start(s.checkpointer.run)
	s.damagedDatabases.Store(new(damagedDatabases(s.holder)))
	s.tasks.Go(s.listDamagedDatabases)
	s.tasks.Go(func() { s.database.Scrub(s.tasks.ctx, s.grid.Tuning.ScrubRate, s.grid.Tuning.ScrubRest) })
}

func (s *server) deliver(m *wire.PeerMessage) {
	s.pauses.hear(m)
	if len(m.Revocations) > 0 && s.driver.revocations.keep(s.holder, m.Revocations) != nil {
		return // without the list, this server must not take the order over
	}
	if at := m.Append.GetGrantTime(); at != 0 && m.Append.Epoch >= s.driver.Availability().Epoch {
		s.rules.Clocks.Grid.Follow(gridclock.Reading{Clock: m.Append.GrantClock, Now: at})
	}
	if m.Append == nil || s.checkpointer.admit(m.Append) {
		s.driver.commits.noteRecords(m.Append.GetRecords())
		s.driver.deliver(m)
	}
}

// handoverPatience is how long followers have to give back their read leases. One
// that has not by then is probably gone, as when a whole grid is being stopped. Its
// lease must then run out, which it does as well without this server as with it.
const handoverPatience = 4 * membership.Beat

// retireOn ends the server when stop ends, once it has handed over and been
// dropped, or it is clear that it will not be.
func (s *server) retireOn(stop context.Context) {
	select {
	case <-s.tasks.ctx.Done():
		return
	case <-stop.Done():
	}
	defer s.tasks.fail(nil)
	s.driver.step((*replication.Replica).Retire)
	for awaited, deadline := true, time.Now().Add(handoverPatience); awaited && time.Now().Before(deadline); {
		time.Sleep(membership.Tick)
		s.driver.step(func(r *replication.Replica, now time.Duration) { awaited = !r.Availability(now).LeftOut })
	}
}
