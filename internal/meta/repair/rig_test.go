package repair

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	session   = 7
	file      = session<<32 | 1
	grace     = 30 * time.Second
	goneAfter = 2 * time.Minute
	roundTrip = 9 * time.Millisecond

	north1, north2, north3, south1, south2, south3 = 1, 2, 3, 4, 5, 6

	northOnly wire.Sites = 0b01
)

var siteNames = [2]string{"northgate", "southmere"}

// A rig is a Repairer with a primary and six stores in memory, so that minutes of
// timers pass in no time. The whole-grid tests run it with the real ones.
type rig struct {
	*testing.T
	seal *auth.Seal
	log  *slog.Logger // of the next Repairer
	stop func()
	bug  atomic.Pointer[func(*wire.StoreCommand)]

	orphanGrace time.Duration // of the next Repairer
	uncompared  atomic.Bool
	writing     atomic.Bool // the session relies on its uploads

	silentSince time.Time // under mu: since when some client has not reported, if one has not
	silentPins  bool      // under mu: that client has a handle that stays at its generation
	connectsAt  time.Time // under mu: until then, the primary takes every store to be out of reach

	mu         sync.Mutex
	repairer   *Repairer
	keys       kv.Memory
	epoch      uint64
	deposed    bool // nothing commits until the next promotion
	sites      wire.Sites
	holds      map[uint64]uint64
	pinned     bool // all of those
	files      map[uint64]*catalog.Contents
	disks      map[uint32]*disk
	number     uint64
	records    int
	mislays    int           // orders to destage that will never be answered
	destaging  time.Duration // how long the others take
	copying    time.Duration // how long an order to replicate takes
	verifying  time.Duration // and one to verify
	listing    time.Duration // how long a store takes to list its copies
	committing time.Duration // and a transaction
	views      int
	listed     int      // copies, by all stores
	copied     []uint64 // the inodes of the copies that repair made, in order
}

type disk struct {
	life, last uint64 // a life of zero has yet to register
	stamp      uint64
	findings   uint64
	fault      *wire.DiskFault
	off, full  bool
	capacity   uint64 // zero if it does not say
	times      *wire.StoreTimes
	lag        time.Duration // added to each order that has it give or take a copy
	copies     map[uint64]*held
}

type held struct {
	name   catalog.BlobName
	data   []byte
	rotten bool
	found  bool // the store knows that it is rotten
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		g := &rig{
			T: t, seal: auth.NewSeal(make([]byte, 32)), sites: wire.BothSites, stop: func() {}, log: slog.New(slog.DiscardHandler),
			holds: map[uint64]uint64{}, files: map[uint64]*catalog.Contents{}, disks: map[uint32]*disk{},
		}
		for id := uint32(north1); id <= south3; id++ {
			g.disks[id] = &disk{copies: map[uint64]*held{}}
		}
		g.must(g.keys.Update(func(tx kv.Txn) error { gate.Record(tx); return nil }))
		g.promote()
		defer func() { g.stop() }()
		test(g)
		g.locked(func() { g.must(catalog.Check(&g.keys)) })
	})
}

func (g *rig) locked(do func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	do()
}

func (g *rig) must(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

// promote replaces the Repairer, as a failover does.
func (g *rig) promote() {
	g.stop()
	r := newRepairer(g, siteNames, 0, config.Tuning{Grace: grace, OrphanGrace: g.orphanGrace, StoreGoneAfter: goneAfter}, g.log)
	r.client = g
	g.locked(func() { g.repairer, g.epoch, g.deposed = r, g.epoch+1, false })
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() { r.Run(ctx) })
	tasks.Go(func() {
		for more := true; more; more = wait.Sleep(ctx, time.Second) {
			for id := uint32(north1); id <= south3; id++ {
				g.beat(ctx, r, id)
			}
		}
	})
	g.stop = func() { cancel(); tasks.Wait() }
	time.Sleep(time.Second / 2)
}

func identity(id uint32) auth.Identity {
	return auth.Identity{Role: auth.RoleStore, Name: fmt.Sprint("store", id), Site: siteNames[(id-1)/3]}
}

func (g *rig) beat(ctx context.Context, r *Repairer, id uint32) {
	var d disk
	var free uint64
	g.locked(func() { d, free = *g.disks[id], g.disks[id].free() })
	req := &wire.Upkeep{Op: &wire.Upkeep_Heartbeat{Heartbeat: &wire.StoreHeartbeat{
		Incarnation: d.life, Full: d.full, Disk: d.fault, Findings: d.findings, Capacity: d.capacity, Free: free, Times: d.times,
	}}}
	if d.life == 0 {
		req.Op = &wire.Upkeep_Register{Register: &wire.RegisterStore{Boot: rand.Uint64(), LastSerial: d.last, Stamp: d.stamp}}
	}
	if d.off {
		return
	}
	if reply, err := r.Handle(ctx, identity(id), req); err == nil && (reply.Register || d.life == 0) {
		g.locked(func() {
			g.disks[id].life, g.disks[id].stamp = reply.Incarnation, cmp.Or(reply.Incarnation, d.stamp)
		})
	}
}

func (g *rig) Epoch() uint64 { return g.epoch }

func (g *rig) Sites() (sites wire.Sites) {
	g.meetBug(nil)
	g.locked(func() { sites = g.sites })
	return sites
}

func (g *rig) View(_ context.Context, do func(kv.Reader) error) error {
	var keys *kv.Memory
	g.locked(func() { keys, g.views = g.keys.Clone(), g.views+1 })
	return do(keys)
}

func (g *rig) UpdateAhead(ctx context.Context, do func(kv.Txn, catalog.Env) error) error {
	return g.Update(ctx, do)
}

func (g *rig) Update(_ context.Context, do func(kv.Txn, catalog.Env) error) (err error) {
	var busy time.Duration
	g.locked(func() { busy = g.committing })
	time.Sleep(roundTrip + busy)
	g.locked(func() {
		if g.deposed {
			err = wire.Unreachable
			return
		}
		g.records++
		err = g.keys.Update(func(tx kv.Txn) error {
			return do(tx, catalog.Env{Now: time.Now().UnixNano(), Sites: g.sites, Seal: g.seal})
		})
	})
	return err
}

func (g *rig) Held(ino uint64) (version uint64, ok bool) {
	g.locked(func() { version, ok = g.holds[ino] })
	return version, ok
}

func (g *rig) Changes() (uint64, time.Duration) { return 0, 0 }

func (g *rig) Unreported() (d time.Duration) {
	g.locked(func() {
		if !g.silentSince.IsZero() {
			d = time.Since(g.silentSince)
		}
	})
	return d
}

func (g *rig) Membership() *wire.Membership { return nil }
func (g *rig) Milestone() *wire.Milestone   { return nil }

func (g *rig) Uncompared() bool { return g.uncompared.Load() }

func (g *rig) Retains(_ context.Context, _ uint32, d catalog.Dead) bool {
	version, held := g.Held(d.Ino)
	return held && (version < d.Version || d.Orphan && d.ID.Session == session)
}

func (g *rig) Pins(catalog.Dead) (pinned bool) {
	g.locked(func() { pinned = g.pinned })
	return pinned
}

func (g *rig) UnreportedPins() (d time.Duration) {
	g.locked(func() {
		if g.silentPins {
			d = time.Since(g.silentSince)
		}
	})
	return d
}

func (g *rig) ReliesOn(id uint64, _ uint32, _ time.Duration) bool {
	return id == session && g.writing.Load()
}

func (g *rig) Close() error { return nil }

// Pick offers a full store if there is no other, as a real client does, since its listing may lag.
func (g *rig) Pick(ctx context.Context, site int, not ...uint32) (*wire.StoreInfo, error) {
	if store, err := g.PickSound(ctx, site, not...); err != wire.NoSpace {
		return store, err
	}
	return g.pick(site, not, true)
}

func (g *rig) PickSound(_ context.Context, site int, not ...uint32) (*wire.StoreInfo, error) {
	return g.pick(site, not, false)
}

func (g *rig) pick(site int, not []uint32, evenFull bool) (*wire.StoreInfo, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Now().Before(g.connectsAt) {
		return nil, wire.Unreachable
	}
	for _, i := range rand.Perm(3) {
		if id := uint32(1 + 3*site + i); !slices.Contains(not, id) && !g.disks[id].off && (evenFull || !g.disks[id].full) {
			return &wire.StoreInfo{Id: id}, nil
		}
	}
	return nil, wire.NoSpace
}

func (g *rig) put(id uint32, name catalog.BlobName, data []byte) *wire.Placed {
	d := g.disks[id]
	if d.off || d.life == 0 {
		return &wire.Placed{Failure: wire.FailureOf(wire.Unreachable)}
	}
	d.last = max(d.last, d.life<<40) + 1
	d.copies[d.last] = &held{name: name, data: data}
	r := &wire.Receipt{
		Ino: name.Ino, Blob: name.ID.Wire(), Size: uint64(len(data)), Checksum: wire.Checksum(0, data),
		Copy: &wire.Copy{Store: id, Serial: d.last}, Digest: digestOf(data),
	}
	g.seal.SealReceipt(r)
	return &wire.Placed{Receipt: r}
}

func digestOf(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:]
}

func (g *rig) fetch(b *wire.Blob) ([]byte, error) {
	err := wire.Damaged
	for _, c := range b.Copies {
		if d := g.disks[c.Store]; d.off {
			err = wire.Unreachable
		} else if h := d.copies[c.Serial]; h != nil && !h.rotten {
			return h.data, nil
		}
	}
	if b.Inline != nil {
		return b.Inline, nil
	}
	return nil, err
}

func (g *rig) delay(store uint32, cmd *wire.StoreCommand) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case len(cmd.Verify) > 0:
		return roundTrip + g.verifying
	case len(cmd.Replicate) > 0:
		lag := g.disks[store].lag
		for _, item := range cmd.Replicate {
			for _, first := range item.Blob.Copies[:min(len(item.Blob.Copies), 1)] {
				lag = max(lag, g.disks[first.Store].lag)
			}
		}
		return roundTrip + g.copying + lag
	case cmd.List != nil:
		return roundTrip + g.listing
	case len(cmd.Put) == 0:
		return roundTrip
	case g.mislays > 0:
		g.mislays--
		return 1000 * time.Hour
	}
	return roundTrip + g.destaging
}

func (g *rig) Command(ctx context.Context, store *wire.StoreInfo, cmd *wire.StoreCommand) (*wire.StoreCommandReply, error) {
	g.meetBug(cmd)
	if !wait.Sleep(ctx, g.delay(store.Id, cmd)) {
		return nil, ctx.Err()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	d := g.disks[store.Id]
	// A disk that cannot be written cannot record an epoch, so it can only be looked at.
	readOnly := d.fault != nil && d.fault.Kind == wire.DiskFault_READ_ONLY
	if looks := readOnly && cmd.List != nil && cmd.Epoch == 0; d.off || cmd.Epoch != g.epoch && !looks {
		return nil, wire.Unreachable
	}
	if cmd.Incarnation != 0 && cmd.Incarnation != d.life {
		return nil, wire.Changed
	}
	reply := &wire.StoreCommandReply{LastSerial: d.last}
	fail := func(err error) { reply.Results = append(reply.Results, &wire.Placed{Failure: wire.FailureOf(err)}) }
	for _, item := range slices.Concat(cmd.Replicate, cmd.Put) {
		name := catalog.BlobName{Ino: item.Ino, ID: catalog.IDOf(item.Blob.Id)}
		data, err := g.fetch(item.Blob)
		if d.full {
			err = wire.NoSpace
		}
		if err != nil {
			fail(err)
			continue
		}
		reply.Results, g.copied = append(reply.Results, g.put(store.Id, name, data)), append(g.copied, item.Ino)
	}
	if c := cmd.Compose; c != nil {
		var data []byte
		for _, piece := range c.Pieces {
			source, _ := g.fetch(c.Sources[piece.Blob])
			data = append(data, source[piece.BlobOffset:][:piece.Length]...)
		}
		reply.Results = append(reply.Results, g.put(store.Id, catalog.BlobName{Ino: c.Ino, ID: catalog.IDOf(c.Id)}, data))
	}
	for _, name := range cmd.Delete {
		delete(d.copies, name.Serial)
		fail(nil)
	}
	for _, name := range cmd.Verify {
		data, err := g.fetch(&wire.Blob{Copies: []*wire.Copy{{Store: store.Id, Serial: name.Serial}}})
		if fail(err); err == nil && cmd.Digest {
			reply.Results[len(reply.Results)-1].Digest = digestOf(data)
		}
	}
	if cmd.List != nil {
		reply.Copies, reply.More = d.list(cmd.List)
		g.listed += len(reply.Copies)
	}
	return reply, nil
}

func (d *disk) list(req *wire.ListCopies) (copies []*wire.ListedCopy, more bool) {
	for _, serial := range slices.Sorted(maps.Keys(d.copies)) {
		if h := d.copies[serial]; serial > req.After && serial <= cmp.Or(req.Through, serial) {
			if len(copies) == int(req.Limit) {
				return copies, true
			}
			name := &wire.CopyName{Ino: h.name.Ino, Blob: h.name.ID.Wire(), Serial: serial}
			copies = append(copies, &wire.ListedCopy{Name: name, Size: uint64(len(h.data)), Checksum: wire.Checksum(0, h.data), Damaged: h.found})
		}
	}
	return copies, false
}

// upload puts text on the given stores, or inline if there are none.
func (g *rig) upload(ino uint64, text string, stores ...uint32) *wire.Upload {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.number++
	id, data := catalog.BlobID{Session: session, Number: g.number}, []byte(text)
	u := &wire.Upload{Id: id.Wire(), Size: uint64(len(data)), Checksum: wire.Checksum(0, data)}
	if len(stores) == 0 {
		u.Inline = data
	}
	for _, store := range stores {
		u.Receipts = append(u.Receipts, g.put(store, catalog.BlobName{Ino: ino, ID: id}, data).Receipt)
	}
	return u
}

func (g *rig) save(ino uint64, u *wire.Upload, first ...*wire.Edit) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.files[ino] = cmp.Or(g.files[ino], new(catalog.Contents))
	edits := append(first, &wire.Edit{Kind: wire.Edit_APPEND, Length: u.Size})
	return g.keys.Update(func(tx kv.Txn) error {
		return catalog.Save(tx, catalog.Env{Sites: g.sites, Seal: g.seal}, ino, session, g.files[ino], []*wire.Upload{u}, edits)
	})
}

// write replaces a file's contents.
func (g *rig) write(ino uint64, text string, stores ...uint32) *wire.Upload {
	g.Helper()
	u := g.upload(ino, text, stores...)
	g.must(g.save(ino, u, &wire.Edit{Kind: wire.Edit_TRUNCATE}))
	return u
}

func (g *rig) read(ino uint64) (text string, layout *wire.Layout) {
	g.Helper()
	g.mu.Lock()
	defer g.mu.Unlock()
	layout, err := catalog.Layout(&g.keys, catalog.Env{Sites: g.sites}, ino, *g.files[ino], 0)
	g.must(err)
	for _, e := range layout.Extents {
		data, err := g.fetch(layout.Blobs[e.Blob])
		g.must(err)
		text += string(data[e.BlobOffset:][:e.Length])
	}
	return text, layout
}

func (g *rig) power(on bool, stores ...uint32) {
	g.locked(func() {
		for _, id := range stores {
			g.disks[id].off = !on
		}
	})
}

func (g *rig) setSites(sites wire.Sites) { g.locked(func() { g.sites = sites }) }

func (g *rig) backlog() *wire.Backlog {
	backlog, err := g.repairer.Backlog(g.Context())
	g.must(err)
	return backlog
}

// wantCopies counts the copies on the running stores of each site.
func (g *rig) wantCopies(north, south int) {
	g.Helper()
	var got [2]int
	g.locked(func() {
		for id, d := range g.disks {
			if !d.off {
				got[(id-1)/3] += len(d.copies)
			}
		}
	})
	if got != [2]int{north, south} {
		g.Fatalf("the sites have %v copies, and should have %d and %d; backlog: %v", got, north, south, g.backlog())
	}
}

func (g *rig) copiesMade() (inos []uint64) {
	g.locked(func() { inos = slices.Clone(g.copied) })
	return inos
}
