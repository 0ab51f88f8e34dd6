package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	session = 7
	ino     = session<<32 | 1
	small   = 5000
	large   = 1<<20 + 12345
)

// A rig is real stores on disks in memory, a client at site 0, and a stand-in for
// the metadata servers that only registers and lists.
type rig struct {
	t       testing.TB
	grid    *testgrid.Grid
	seal    *auth.Seal
	nodes   []*node // by store id
	user    *transport.Dialer
	client  *storeclient.Client
	primary *storeclient.Client
	retired bool // stores that start know the old protocol to be

	sites    atomic.Uint32
	blobs    atomic.Uint64
	metaDown atomic.Bool
	skew     atomic.Int64 // of the primary's clock
	crossed  atomic.Int64 // bulk bytes sent between the sites

	linkFull, keptWaiting atomic.Bool // nothing may cross; something has tried to

	holdNext atomic.Bool  // the next large upload never crosses
	heldTurn atomic.Int64 // that upload's

	slowReports atomic.Bool // they are heard, but never answered

	mu      sync.Mutex
	reports []*wire.ReportCopy
}

type node struct {
	rig          *rig
	info         *wire.StoreInfo
	fs           *vfs.MemFS
	capacity     int64
	timeout      time.Duration
	stop         func()
	wrap         func(net.Conn) net.Conn // if set, for each connection that it accepts
	incarnation  atomic.Uint64
	stamp        atomic.Uint64                  // of its last registration
	given, shown atomic.Pointer[wire.Milestone] // by the primary, and by the last registration
	forget       atomic.Bool                    // the next heartbeat is told to register again
	frozen       atomic.Bool
	readsHang    atomic.Bool  // on its disk
	readTakes    atomic.Int64 // nanoseconds
	commitTakes  atomic.Int64 // likewise, for a large copy
	received     atomic.Int64
	packSyncs    atomic.Int64
	syncTakes    atomic.Int64 // nanoseconds, for a pack

	idleBeats, busyBeats atomic.Int64 // heartbeats without a time for streams, and with one

	freezesAtCommit atomic.Bool // once, between a large copy's last byte and its receipt

	noRoomForMilestones    atomic.Bool // not even in place
	noRoomForNewMilestones atomic.Bool
}

// alone keeps a rig from running beside the others. On a busy machine they can starve its stores until a
// client gives one up and tries again, which matters to a test that follows a single attempt.
type alone struct{ testing.TB }

// newRig starts a store at each of the given sites.
func newRig(t testing.TB, sites ...uint32) *rig {
	if t, ok := t.(*testing.T); ok {
		t.Parallel()
	}
	r := &rig{t: t, grid: testgrid.New(t)}
	r.seal = r.grid.Seal()
	r.sites.Store(uint32(wire.BothSites))
	unused := r.grid.Stores()
	for id, site := range sites {
		i := slices.IndexFunc(unused, func(n config.Node) bool { return n.Site == r.grid.Sites[site] })
		info := &wire.StoreInfo{Id: uint32(id), Name: unused[i].Name, Site: site, Address: unused[i].Address, Free: 1 << 40}
		r.nodes = append(r.nodes, &node{rig: r, info: info, fs: vfs.NewCrashableMem()})
		unused = slices.Delete(unused, i, i+1)
	}
	r.grid.Issue(auth.RoleUser, "ada")
	r.user = r.grid.Dialer("ada")
	r.client = r.newClient(r.user, time.Minute)
	r.primary = r.newClient(r.grid.Dialer(r.grid.Metas()[0].Name), time.Minute)
	// As in a real grid, a store listens before anyone is told of it. Otherwise the
	// first to start could find the last one dead, and pass it over for a moment.
	var listeners []net.Listener
	for _, n := range r.nodes {
		listeners = append(listeners, n.listen())
	}
	for i, n := range r.nodes {
		n.serve(listeners[i])
		t.Cleanup(func() { n.stop() })
	}
	return r
}

func (r *rig) newClient(d *transport.Dialer, patience time.Duration) *storeclient.Client {
	c := storeclient.New(storeclient.Options{
		Dialer: d, Patience: patience, Pacer: r,
		Stores: func(context.Context) ([]*wire.StoreInfo, error) { return r.stores(), nil },
		Sites:  func() wire.Sites { return wire.Sites(r.sites.Load()) },
		Report: func(_ context.Context, report *wire.ReportCopy) { r.report(report) },
	})
	r.t.Cleanup(func() { c.Close() })
	return c
}

func (r *rig) Wait(ctx context.Context, flow pace.Flow, bytes int) error {
	if flow.Turn != 0 && r.holdNext.Swap(false) {
		r.heldTurn.Store(flow.Turn)
	}
	if r.linkFull.Load() || flow.Turn != 0 && flow.Turn == r.heldTurn.Load() {
		r.keptWaiting.Store(true)
		<-ctx.Done()
		return ctx.Err()
	}
	r.crossed.Add(int64(bytes))
	return nil
}

func (r *rig) Piece() int { return 100 << 10 }

func (r *rig) End(pace.Flow) {}

func (r *rig) stores() (stores []*wire.StoreInfo) {
	for _, n := range r.nodes {
		stores = append(stores, n.info)
	}
	return stores
}

func (r *rig) report(report *wire.ReportCopy) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reports = append(r.reports, report)
}

func (r *rig) awaitReport(c *wire.Copy) {
	r.eventually("the copy is reported", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return slices.ContainsFunc(r.reports, func(report *wire.ReportCopy) bool { return report.Copy.EqualVT(c) })
	})
}

func (n *node) Do(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	r := n.rig
	reply := &wire.UpkeepReply{Store: n.info.Id, Epoch: 1, Now: time.Now().UnixNano() + r.skew.Load(), Milestone: n.given.Load()}
	switch upkeep := req.GetUpkeep(); {
	case r.metaDown.Load():
		return nil, wire.ReadOnly
	case upkeep.GetRegister() != nil:
		n.stamp.Store(upkeep.GetRegister().Stamp)
		n.shown.Store(upkeep.GetRegister().Milestone)
		reply.Incarnation = n.incarnation.Add(1)
	case upkeep.GetHeartbeat() != nil:
		if reply.Register = n.forget.Swap(false); upkeep.GetHeartbeat().GetTimes().GetStreams() > 0 {
			n.busyBeats.Add(1)
		} else {
			n.idleBeats.Add(1)
		}
	case upkeep.GetReport() != nil:
		if r.report(upkeep.GetReport()); r.slowReports.Load() {
			<-ctx.Done()
		}
	}
	return &wire.Reply{Upkeep: reply, Stores: r.stores()}, nil
}

func (n *node) start() { n.serve(n.listen()) }

func (n *node) listen() net.Listener {
	l, err := net.Listen("tcp", n.info.Address)
	n.rig.check(err)
	return l
}

func (n *node) serve(l net.Listener) {
	r := n.rig
	ctx, cancel := context.WithCancel(context.Background())
	o := Options{Dialer: r.grid.Dialer(n.info.Name), Meta: n, FS: errorfs.Wrap(n.fs, errorfs.InjectorFunc(n.meddle)), Dir: "/data", Capacity: n.capacity, PeerTimeout: n.timeout, Pacer: r}
	if r.retired {
		r.check(o.Dialer.Cred.Gate().Retire())
	}
	if b, ok := r.t.(*testing.B); ok {
		o.FS, o.Dir = nil, b.TempDir()
	}
	done := make(chan error, 1)
	go func() { done <- Serve(ctx, listener{l, n}, o) }()
	n.stop = sync.OnceFunc(func() {
		n.frozen.Store(false)
		n.readsHang.Store(false)
		cancel()
		if err := <-done; err != nil {
			r.t.Error(err)
		}
	})
	// A command with a put shows both that it serves and, by its result, that it is registered.
	r.eventually("the store serves", func() bool {
		reply, err := r.primary.Command(r.t.Context(), n.info, &wire.StoreCommand{Epoch: 1, Put: []*wire.InodeBlob{{Blob: &wire.Blob{}}}})
		if err != nil {
			return errors.Is(err, wire.OldEpoch)
		}
		return r.metaDown.Load() || reply.Results[0].Receipt != nil
	})
}

func (n *node) meddle(op errorfs.Op) error {
	if op.Kind == errorfs.OpRename && strings.HasPrefix(op.Path, "/data/blobs/") && n.freezesAtCommit.Swap(false) {
		n.frozen.Store(true)
	}
	if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".pack") {
		n.packSyncs.Add(1)
		time.Sleep(time.Duration(n.syncTakes.Load()))
	}
	creates, overwrites := op.Kind == errorfs.OpCreate, op.Kind == errorfs.OpFileWriteAt
	if strings.Contains(op.Path, milestoneFile) && ((creates || overwrites) && n.noRoomForMilestones.Load() || creates && n.noRoomForNewMilestones.Load()) {
		return syscall.ENOSPC
	}
	if op.Kind == errorfs.OpRename && strings.HasPrefix(op.Path, "/data/blobs/") {
		time.Sleep(time.Duration(n.commitTakes.Load()))
	}
	if op.Kind == errorfs.OpFileReadAt {
		time.Sleep(time.Duration(n.readTakes.Load()))
	}
	for op.Kind == errorfs.OpFileReadAt && n.readsHang.Load() {
		time.Sleep(5 * time.Millisecond)
	}
	return nil
}

// powerCycle restarts the store with only what it had synced.
func (n *node) powerCycle() {
	synced := n.fs.CrashClone(vfs.CrashCloneCfg{})
	n.stop()
	n.fs = synced
	n.start()
}

func (n *node) files(dir string) (paths []string) {
	names, _ := n.fs.List(dir)
	for _, name := range names {
		if info, err := n.fs.Stat(dir + "/" + name); err == nil && info.IsDir() {
			paths = append(paths, n.files(dir+"/"+name)...)
		} else {
			paths = append(paths, dir+"/"+name)
		}
	}
	return paths
}

// contents reads under the file's lock, since the store appends its probe at any time.
func (n *node) contents(path string) []byte {
	file, err := n.fs.Open(path)
	n.rig.check(err)
	defer file.Close()
	stored, err := io.ReadAll(file)
	n.rig.check(err)
	return stored
}

// rot flips a bit near the end of data, wherever it is on the store's disk. An upload that was
// tried again may have left it there twice.
func (n *node) rot(data []byte) {
	for _, path := range append(n.files("/data/packs"), n.files("/data/blobs")...) {
		stored := n.contents(path)
		for end := 0; bytes.Contains(stored[end:], data); {
			end += bytes.Index(stored[end:], data) + len(data)
			at := end - 10
			file, err := n.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			n.rig.check(err)
			_, err = file.WriteAt([]byte{stored[at] ^ 1}, int64(at))
			n.rig.check(errors.Join(err, file.Close()))
		}
	}
}

type listener struct {
	net.Listener
	node *node
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil && l.node.wrap != nil {
		c = l.node.wrap(c)
	}
	return conn{c, l.node}, err
}

// While its node is frozen, a conn behaves as it would under SIGSTOP.
type conn struct {
	net.Conn
	node *node
}

func (c conn) thaw() {
	for c.node.frozen.Load() {
		time.Sleep(5 * time.Millisecond)
	}
}

func (c conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.thaw()
	c.node.received.Add(int64(n))
	return n, err
}

func (c conn) Write(p []byte) (int, error) {
	c.thaw()
	return c.Conn.Write(p)
}

func (r *rig) grant(change func(*wire.Grant)) *wire.Grant {
	g := &wire.Grant{Holder: r.user.Cred.Identity().Holder(), Session: session, Write: true, Expires: time.Now().Add(time.Hour).UnixNano(), Dated: time.Now().Unix()}
	if change != nil {
		change(g)
	}
	r.seal.SealGrant(g)
	return g
}

func (r *rig) upload(source storeclient.Source) storeclient.Upload {
	id := &wire.BlobID{Session: session, Number: r.blobs.Add(1)}
	return storeclient.Upload{Ino: ino, ID: id, Grant: func() *wire.Grant { return r.grant(nil) }, Source: source}
}

func (r *rig) save(data []byte) *wire.Upload {
	r.t.Helper()
	u, err := r.client.Upload(r.t.Context(), r.upload(whole(data)))
	r.check(err)
	return byStore(u)
}

// byStore sorts an upload's receipts, which are in any order if it took several attempts.
func byStore(u *wire.Upload) *wire.Upload {
	slices.SortFunc(u.Receipts, func(a, b *wire.Receipt) int { return cmp.Compare(a.Copy.Store, b.Copy.Store) })
	return u
}

// saving starts an upload, and returns a way to wait for it.
func (r *rig) saving(source storeclient.Source) func() *wire.Upload {
	var u *wire.Upload
	var err error
	var done sync.WaitGroup
	done.Go(func() { u, err = r.client.Upload(r.t.Context(), r.upload(source)) })
	return func() *wire.Upload {
		r.t.Helper()
		done.Wait()
		r.check(err)
		return byStore(u)
	}
}

func (r *rig) read(blob *wire.Blob) ([]byte, error) {
	p := make([]byte, blob.Size)
	return p, r.client.ReadAt(r.t.Context(), r.grant(nil), ino, blob, p, 0)
}

func (r *rig) expectBytes(blob *wire.Blob, want []byte) {
	r.t.Helper()
	if got, err := r.read(blob); err != nil || !bytes.Equal(got, want) {
		r.t.Fatalf("reading copies %v: wrong bytes, or %v", blob.Copies, err)
	}
}

func blobIn(receipt *wire.Receipt) *wire.Blob {
	return &wire.Blob{Id: receipt.GetBlob(), Size: receipt.GetSize(), Checksum: receipt.GetChecksum(), Copies: []*wire.Copy{receipt.GetCopy()}}
}

func nameIn(receipt *wire.Receipt) *wire.CopyName {
	return &wire.CopyName{Ino: receipt.Ino, Blob: receipt.Blob, Serial: receipt.Copy.Serial}
}

// expectCopies checks that the upload is on exactly these stores, and whole on each.
func (r *rig) expectCopies(u *wire.Upload, want []byte, stores ...uint32) {
	r.t.Helper()
	var got []uint32
	for _, receipt := range u.Receipts {
		if !r.seal.CheckReceipt(receipt) {
			r.t.Fatalf("receipt %v is not sealed", receipt)
		}
		r.expectBytes(blobIn(receipt), want)
		got = append(got, receipt.Copy.Store)
	}
	if slices.Sort(got); !slices.Equal(got, stores) {
		r.t.Fatalf("the copies are on stores %v, want %v", got, stores)
	}
}

func (r *rig) command(store int, cmd *wire.StoreCommand) *wire.StoreCommandReply {
	r.t.Helper()
	cmd.Epoch = max(cmd.Epoch, 1)
	reply, err := r.tryCommand(store, cmd)
	r.check(err)
	return reply
}

// tryCommand sends a command once, and waits for the store's own answer. A storeclient would give
// up a store that is slow, and leave it to the primary to ask again.
func (r *rig) tryCommand(store int, cmd *wire.StoreCommand) (*wire.StoreCommandReply, error) {
	channel := r.connect(r.grid.Dialer(r.grid.Metas()[0].Name), store)
	defer channel.Close()
	reply, err := wire.NewStoreClient(channel).Command(r.t.Context(), cmd)
	return reply, transport.FromError(err)
}

// raw returns a way to speak to a store as a modified client would.
func (r *rig) raw(store int) wire.StoreClient {
	return wire.NewStoreClient(r.connect(r.user, store))
}

func (r *rig) connect(from *transport.Dialer, store int) *grpc.ClientConn {
	to, _ := r.grid.Node(r.nodes[store].info.Name)
	channel, err := from.Dial(to)
	r.check(err)
	r.t.Cleanup(func() { channel.Close() })
	r.eventually("the store takes a connection", func() bool {
		channel.Connect()
		return channel.GetState() == connectivity.Ready
	})
	return channel
}

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) expectError(what string, err error, want wire.Kind) {
	r.t.Helper()
	if !errors.Is(transport.FromError(err), want) {
		r.t.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func (r *rig) eventually(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func random(size int) []byte {
	p := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(p)
	return p
}

// A spool is a source of which only a part has been written, until finish.
type spool struct {
	*bytes.Reader
	written int64
	final   chan struct{}
}

func newSpool(data []byte, written int) *spool {
	return &spool{bytes.NewReader(data), int64(written), make(chan struct{})}
}

func (s *spool) finish() { close(s.final) }

func (s *spool) Wait(ctx context.Context, have int64) (int64, bool, error) {
	select {
	case <-s.final:
		return s.Size(), true, nil
	default:
		if have < s.written {
			return s.written, false, nil
		}
	}
	select {
	case <-s.final:
		return s.Size(), true, nil
	case <-ctx.Done():
		return 0, false, ctx.Err()
	}
}

// A wholeSource has all its bytes from the start.
type wholeSource struct{ *bytes.Reader }

func whole(data []byte) storeclient.Source { return wholeSource{bytes.NewReader(data)} }

func (s wholeSource) Wait(context.Context, int64) (int64, bool, error) { return s.Size(), true, nil }
