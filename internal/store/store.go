// Package store is the server that keeps copies of blobs. It knows nothing of
// files or commits: clients upload and read on the authority of grants, and the
// primary tells it what to copy and delete.
//
// Invariants:
//   - A receipt is given only for a copy that is durable, and only while the store
//     is registered.
//   - Reads depend on nothing but the store's own disk, once it knows the grant's clock.
//   - A command from an older epoch than one already seen does nothing.
//   - What a peer can make the store hold is bounded, for each person and in
//     all. A forwarded request never waits for the budget that its first hop holds,
//     so stores that forward to one another cannot deadlock.
//
// No lock is held while another is taken, but for the two in milestone.go.
//
// Why it is built this way:
//   - journal/060-many-stores-on-one-machine.md
package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/meta/catalog/storelist"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk"
)

const (
	defaultPeerTimeout = time.Minute
)

// Meta is the way to the metadata servers.
type Meta interface {
	Do(context.Context, *wire.Request) (*wire.Reply, error)
}

// Options configures Serve.
type Options struct {
	// Dialer has the store's credential and, in its grid, the tuning.
	Dialer *transport.Dialer
	Meta   Meta
	// AskFollower, if set, is a way to the primary that does not share the store's queue for the link.
	AskFollower func(context.Context, *wire.Request) (*wire.Reply, error)
	// Sites, if set, returns the sites that are in sync.
	Sites func() wire.Sites
	// TellPrimary, if set, passes on a receipt that a save waits for. It must not block.
	TellPrimary func(*wire.Receipt)
	// PrimaryChanged, if set, brings the next heartbeat forward. A new primary vouches for no store that it has not heard. And a site
	// that goes on alone may be lost at any moment, so its stores should have that milestone as soon as its clients can save.
	PrimaryChanged <-chan struct{}
	// FS is the real file system if nil.
	FS  vfs.FS
	Dir string
	// Claim, if set, checks and locks Dir each time that the disk is opened.
	Claim func() (io.Closer, error)
	// Address is where others reach the store. The default is the listener's.
	Address string
	// Capacity limits the bytes held. Zero leaves only the disk's limit.
	Capacity int64
	// PeerTimeout is how long a stream may wait for a peer that neither sends nor reads.
	PeerTimeout time.Duration
	Pacer       storeclient.Pacer
	Log         *slog.Logger
}

// Run serves as the named store until ctx ends.
func Run(ctx context.Context, grid *config.Grid, name string, fs vfs.FS, log *slog.Logger) error {
	node, dialer, err := transport.NodeDialer(grid, name, config.RoleStore)
	if err != nil {
		return err
	}
	l, err := transport.Listen(node)
	if err != nil {
		return err
	}
	primaryChanged := wait.NewNotifier()
	router := metaclient.New(metaclient.Options{Dialer: dialer, OnPrimary: primaryChanged.Notify, Log: log})
	defer router.Close()
	pacer, stopPacing := pace.Start(dialer, log)
	defer stopPacing()
	return Serve(ctx, l, Options{
		Dialer: dialer, Meta: router, Sites: router.Sites, AskFollower: router.AskFollower, TellPrimary: router.SendReceipt, FS: fs, Dir: node.Data, Address: node.Address,
		Capacity: grid.Tuning.StoreCapacity, Pacer: pacer, PrimaryChanged: primaryChanged, Log: log,
		Claim: func() (io.Closer, error) {
			return grid.ClaimForNode(dialer.Cred.Gate(), fs, node)
		},
	})
}

type server struct {
	Options
	seal   *auth.Seal
	disk   *disk.Disk
	others *storeclient.Client
	clocks *gridclock.Asker
	stores storelist.Copy
	tasks  sync.WaitGroup

	identity atomic.Pointer[identity] // nil until the first registration
	damage   chan disk.Name
	orders   orders
	stamped  atomic.Bool // the stamp may be on the disk

	milestones milestones

	acknowledged atomic.Bool                     // the primary answered the last heartbeat
	reported     struct{ sent, received uint64 } // of the link's bytes; for the heartbeat alone
	fetched      atomic.Uint64                   // bytes of copies, since the last heartbeat

	heldBack transport.Finding // a client's

	limits         peerLimits
	growingBytes   *limits.Pool // of first and second hops alike, since nothing waits for it
	arrivingBytes  *limits.Pool // likewise, of whole uploads
	capacity       atomic.Int64 // as last measured
	uploadCount    uploadCount
	longReads      atomic.Int64 // in hand, with or without a turn
	gauges         gauges
	unhashed       chan struct{} // see digester
	attempts       attempts
	junctions      junctions
	revocations    *revocations
	repair, urgent *semaphore.Weighted // memory for commands
}

// Serve runs a store until ctx ends, and closes the listener.
func Serve(ctx context.Context, l net.Listener, o Options) error {
	defer l.Close()
	o.Address = cmp.Or(o.Address, l.Addr().String())
	o.PeerTimeout = cmp.Or(o.PeerTimeout, defaultPeerTimeout)
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	if o.Pacer == nil {
		o.Pacer = (*pace.Pacer)(nil)
	}
	s := &server{
		Options: o, revocations: newRevocations(),
		seal:   o.Dialer.Cred.Seal(),
		clocks: gridclock.NewAsker(o.Dialer),
		damage: make(chan disk.Name, damageQueue),
		limits: newPeerLimits(),
		repair: semaphore.NewWeighted(commandMemory),
		urgent: semaphore.NewWeighted(commandMemory),
	}
	s.milestones.news = wait.NewNotifier()
	s.unhashed = make(chan struct{}, maxUnhashed)
	s.junctions.all = map[junctionKey]*junction{}
	s.attempts.byBlob = map[disk.Blob]overlap{}
	s.growingBytes = limits.NewPool(0, func(auth.Role) limits.Limit { return growthLimit(s.capacity.Load()) })
	s.arrivingBytes = limits.NewPool(0, func(auth.Role) limits.Limit { return growthLimit(s.capacity.Load()) })
	var err error
	if s.disk, err = disk.Open(o.FS, o.Dir, disk.Options{Log: o.Log, Claim: o.Claim, OnDamage: s.noteDamage}); err != nil {
		return err
	}
	s.loadCapacity()
	s.loadMilestone()
	s.others = storeclient.New(storeclient.Options{Warm: true, Dialer: o.Dialer, Stores: s.listStores, Sites: o.Sites, Report: s.reportOther, Pacer: o.Pacer, Log: o.Log})
	return errors.Join(s.serve(ctx, l), s.others.Close(), s.disk.Close())
}

func (s *server) serve(ctx context.Context, l net.Listener) error {
	defer s.tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, task := range []func(context.Context){s.stayRegistered, s.saveMilestones, s.reportDamage, s.tend, s.scrub, s.clocks.Run} {
		s.tasks.Go(func() { task(ctx) })
	}
	s.tasks.Go(func() { s.watchDisk(ctx) })
	s.tasks.Go(func() { s.audit(ctx) })
	rpc := transport.NewServer(s.Dialer.Cred, grpc.WaitForHandlers(true), grpc.StaticStreamWindowSize(streamWindow()))
	wire.RegisterStoreServer(rpc, s)
	rpc.RegisterOnLanes(&wire.Store_ServiceDesc, s, wire.Store_Upload_FullMethodName, wire.Store_Lane_FullMethodName, wire.Store_Read_FullMethodName)
	wire.RegisterBlocksServer(rpc, blockServer{s})
	rpc.RegisterOnLanes(&wire.Blocks_ServiceDesc, blockServer{s}, wire.Blocks_Fetch_FullMethodName)
	s.tasks.Go(func() {
		<-ctx.Done()
		rpc.Stop()
	})
	defer monitor.Watch(s)()
	s.Log.Info("serving", "address", s.Address)
	if err := rpc.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}

// Ping implements wire.StoreServer.
func (s *server) Ping(context.Context, *wire.StorePing) (*wire.StorePing, error) {
	reply := &wire.StorePing{Uploads: uint32(s.uploadCount.open.Load()), Reads: uint32(s.longReads.Load()), Stalled: s.disk.Stalled() > stallLimit}
	return reply, transport.Error(s.checkDisk())
}

func blobOf(ino uint64, id *wire.BlobID) disk.Blob {
	return disk.Blob{Ino: ino, Session: id.GetSession(), Number: id.GetNumber()}
}

func nameOf(n *wire.CopyName) disk.Name {
	return disk.Name{Blob: blobOf(n.GetIno(), n.GetBlob()), Serial: n.GetSerial()}
}

func idOf(b disk.Blob) *wire.BlobID { return &wire.BlobID{Session: b.Session, Number: b.Number} }

// receipt seals the outcome of a write to the disk, which takes copies only once
// the store has an identity.
func (s *server) receipt(c disk.Copy, err error) (*wire.Receipt, error) {
	return s.receiptWith(nil, c, err)
}

// receiptWith is receipt for a copy that a client may bring to a save, which needs its digest.
func (s *server) receiptWith(digest []byte, c disk.Copy, err error) (*wire.Receipt, error) {
	writes[monitor.OutcomeOf(wire.FailureOf(err))].Inc()
	if err != nil {
		return nil, err
	}
	writtenBytes.Add(float64(c.Size))
	return s.sealReceipt(digest, c), nil
}

func (s *server) sealReceipt(digest []byte, c disk.Copy) *wire.Receipt {
	r := &wire.Receipt{
		Ino: c.Ino, Blob: idOf(c.Blob), Size: uint64(c.Size), Checksum: c.Checksum, Digest: digest,
		Copy: &wire.Copy{Store: s.identity.Load().store, Serial: c.Serial},
	}
	s.seal.SealReceipt(r)
	return r
}

func placed(r *wire.Receipt, err error) *wire.Placed {
	return &wire.Placed{Receipt: r, Failure: wire.FailureOf(err)}
}
