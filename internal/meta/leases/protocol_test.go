package leases_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The real rules, table and caches, joined by queues that deliver late, with clients that
// freeze and primaries that hand over. Every answer from a cache must be the one that the
// rules give at that very moment, and no change may wait for much more than a lease. A read that has
// waited for a slow primary must get what the rules gave at some moment since it began.
func TestACacheNeverGivesAnOldAnswer(t *testing.T) {
	var hits, waits, lateHits int
	var resumed uint64
	for seed := range uint64(300) {
		w := newWorld(t, seed)
		w.lags = seed >= 200
		for range 6000 {
			w.step()
		}
		hits, waits, lateHits = hits+w.hits, waits+w.waits, lateHits+w.lateHits
		for _, c := range w.clients {
			resumed += c.cache.Stats().Resumed
		}
	}
	if t.Logf("%d answers came from caches, and %d changes waited for a recall", hits, waits); hits < 10_000 || waits < 500 {
		t.Error("that is too few to show anything")
	}
	if t.Logf("%d callbacks outlived a primary", resumed); resumed < 2000 {
		t.Error("that is too few to show anything")
	}
	if t.Logf("%d answers came under a lease that was over", lateHits); lateHits < 500 {
		t.Error("that is too few to show anything")
	}
}

type world struct {
	*testing.T
	*rand.Rand
	seed       uint64
	changeRate int // in a thousand steps
	now        time.Duration
	keys       *kv.Memory
	env        namespace.Env
	table      *leases.Table[*change]
	trail      *leases.Trail
	lastEpoch  uint64 // of the last record
	clients    []*client
	inodes     []*wire.Ref // all that there have been
	dirs       []*wire.Ref

	session, secret, lastID uint64
	hits, waits, lateHits   int

	lags    bool // clients' streams are sometimes held up for longer than a lease
	reading []*read

	// These may replace a request that has been drawn, and look at an answer from a cache.
	redrawChange, redrawRead func(*wire.Request)
	onHit                    func(*wire.Request, *client)
}

// A read is one that waits for the primary.
type read struct {
	req    *wire.Request
	by     *client
	began  time.Time
	truths []*wire.Reply // all that the rules have said since
}

type change struct {
	req     *wire.Request
	by      *client
	began   time.Duration
	resumed bool
}

type client struct {
	number      uint64
	cache       *cache.Cache
	holder      *leases.Holder
	frozenUntil time.Duration
	deafUntil   time.Duration // it reads on meanwhile, from other servers
	// Messages in order, on the stream to the primary and back.
	up, down []func()
	// Answers to reads, which come from other servers in any order.
	answers []func()
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), seed: seed, keys: new(kv.Memory), now: time.Hour}
	w.changeRate = 1 << w.IntN(6)
	w.env.Env = catalog.Env{Now: 1_800_000_000e9, Sites: wire.BothSites, Seal: auth.NewSeal(make([]byte, 32))}
	w.env.Peer = auth.Identity{Role: auth.RoleAdmin, Name: "admin"}
	_ = w.keys.Update(func(tx kv.Txn) error {
		namespace.Format(tx, w.env.Now, namespace.OpenRoot)
		opened := namespace.Change(tx, w.env, &wire.Request{Op: &wire.Request_OpenSession{OpenSession: new(wire.OpenSession)}})
		w.session, w.secret = opened.Session, opened.Secret
		return nil
	})
	w.inodes = []*wire.Ref{{Ino: wire.RootIno}}
	w.dirs = w.inodes
	for i := range uint64(3) {
		room := []int64{12 << 10, 1 << 20}[w.IntN(2)]
		w.clients = append(w.clients, &client{number: i + 1, cache: cache.New(cache.Options{Bytes: room, Send: func() {}})})
	}
	w.elect()
	return w
}

func (w *world) clock() time.Time { return time.Unix(0, 0).Add(w.now) }

// elect starts an epoch. Each client hears of it only when its stream gets that far.
func (w *world) elect() {
	w.env.Committed.Epoch++
	epoch := w.env.Committed.Epoch
	if w.trail == nil || w.IntN(8) == 0 { // the new primary has restarted
		w.trail = leases.NewTrail()
	}
	w.commit(nil)
	w.table = leases.New[*change](w.now, leases.Config{
		Epoch: epoch, Trail: w.trail, First: w.env.Committed.Seq, Resumable: func() {}, Limits: leases.Limits{Holder: 24, Account: 40, Total: 60},
	})
	for _, c := range w.clients {
		c.holder, c.up = w.table.Join(fmt.Sprint(c.number), false, func() {}), nil
		c.down = append(c.down, func() { c.cache.Reset(epoch) })
	}
}

func (w *world) commit(touched []uint64) {
	at := &w.env.Committed
	at.Seq++
	w.trail.Note(w.lastEpoch, []*wire.Record{{Epoch: at.Epoch, Seq: at.Seq, Touched: &wire.Touched{Boot: 1, Subjects: touched}}})
	w.lastEpoch = at.Epoch
}

func (w *world) step() {
	w.now += time.Duration(w.IntN(8000)) * time.Microsecond
	w.table.Tick(w.now)
	for _, resumed := range w.table.Resume() {
		resumed.resumed = true
		w.run(resumed)
	}
	c := w.clients[w.IntN(len(w.clients))]
	if reply := w.table.Outbox(c.holder); reply != nil {
		c.down = append(c.down, func() { c.cache.Receive(w.clock(), reply) })
	}
	deliver(&c.up, 0)
	switch n := w.IntN(1000); {
	case n < 1:
		w.now = max(w.now, w.table.Close(w.now))
		if reply := w.table.Outbox(c.holder); reply != nil && w.IntN(2) == 0 {
			c.down = append(c.down, func() { c.cache.Receive(w.clock(), reply) })
		}
		w.elect()
	case n < 2:
		c.frozenUntil = w.now + time.Duration(w.IntN(3000))*time.Millisecond
	case w.now < c.frozenUntil: // it hears nothing, and so goes on trusting its cache
		w.read(c, false)
	case w.lags && n >= 995:
		c.deafUntil = w.now + time.Duration(w.IntN(3000))*time.Millisecond
	case n < 2+w.changeRate || w.lastID < 12:
		w.change(c)
	case n < 300 && w.now >= c.deafUntil:
		deliver(&c.down, 0)
		w.reading = slices.DeleteFunc(w.reading, func(r *read) bool { return r.by == c && w.retry(r) })
	case n < 500 && len(c.answers) > 0:
		deliver(&c.answers, w.IntN(len(c.answers)))
	default:
		w.read(c, true)
	}
	w.transmit(c)
}

func deliver(queue *[]func(), i int) {
	if i < len(*queue) {
		message := (*queue)[i]
		*queue = slices.Delete(*queue, i, i+1)
		message()
	}
}

func (w *world) transmit(c *client) {
	if req := c.cache.Outbox(); req != nil && req.Epoch == w.table.Epoch {
		c.up = append(c.up, func() { w.table.Handle(w.now, w.now+1400*time.Millisecond, c.holder, req) })
	}
}

func (w *world) name() []byte { return []byte{"abcd"[w.IntN(4)]} }

// recent favours the last few, or most would be gone.
func (w *world) recent(refs []*wire.Ref) *wire.Ref {
	if w.IntN(4) == 0 {
		return refs[0]
	}
	return refs[len(refs)-1-w.IntN(min(len(refs), 6))]
}

func (w *world) caller() *wire.Caller {
	return []*wire.Caller{{}, {}, {Uid: 1, Gid: 1, GroupsLeftOut: true}, {Uid: 1, Gid: 1, Groups: []uint32{0}}}[w.IntN(4)]
}

func (w *world) change(c *client) {
	w.lastID++
	req := &wire.Request{Id: w.lastID, Session: w.session, Secret: w.secret, Caller: new(wire.Caller)}
	dir, file, mode := w.recent(w.dirs), w.recent(w.inodes), []uint32{0o777, 0o755, 0o750, 0o705, 0o700}[w.IntN(5)]
	switch n := w.IntN(12); {
	case n < 4 || w.lastID < 12:
		kind := []uint32{syscall.S_IFREG, syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK}[w.IntN(4)]
		req.Op = &wire.Request_Create{Create: &wire.Create{
			Dir: dir, Name: w.name(), Ino: wire.FirstIno(w.session) + w.lastID, Mode: kind | mode, Target: w.name(), Exclusive: true,
		}}
	case n < 5:
		req.Op = &wire.Request_Remove{Remove: &wire.Remove{Dir: dir, Name: w.name(), Directory: w.IntN(3) == 0}}
	case n < 7:
		req.Op = &wire.Request_Rename{Rename: &wire.Rename{
			FromDir: dir, FromName: w.name(), ToDir: w.recent(w.dirs), ToName: w.name(), Exchange: w.IntN(4) == 0,
		}}
	case n < 9:
		req.Op = &wire.Request_Link{Link: &wire.Link{File: file, Dir: dir, Name: w.name()}}
	case n < 10:
		req.Op = &wire.Request_SetAttr{SetAttr: &wire.SetAttr{File: file, Change: &wire.AttrChange{Mode: &mode}}}
	case n < 11:
		req.Op = &wire.Request_SetXattr{SetXattr: &wire.SetXattr{File: file, Name: []byte("security.label"), Value: w.name()}}
	default:
		req.Op = &wire.Request_Save{Save: &wire.Save{File: file, Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE, Offset: w.lastID}}}}
	}
	if w.redrawChange != nil {
		w.redrawChange(req)
	}
	if w.IntN(2) == 0 { // it is only ever a hint
		c.cache.Changing(w.clock(), req)
		w.transmit(c)
	}
	c.up = append(c.up, func() { w.run(&change{req: req, by: c, began: w.now}) })
}

type gate struct {
	namespace.Callbacks
	w *world
	c *change
}

func (g gate) AdmitTargets([]namespace.Target) bool { return true }

func (g gate) Admit(touched []wire.Subject) error {
	record := g.w.env.Committed.Seq + 1
	if !g.w.table.Admit(g.w.now, leases.Change[*change]{Job: g.c, Touched: touched, Record: record, By: g.c.by.number, Resumed: g.c.resumed}) {
		return wire.Recalling
	}
	return nil
}

func (w *world) run(c *change) {
	w.env.Now++
	env := w.env
	env.Callbacks = gate{w: w, c: c}
	draft := kv.NewDraft(w.keys)
	reply := namespace.Change(draft, env, c.req)
	if err := w.keys.Apply(draft.Changes()); err != nil {
		w.Fatal(err)
	}
	w.commit(w.table.TakeTouched())
	for _, r := range w.reading {
		r.truths = append(r.truths, namespace.Read(w.keys, w.env, r.req))
	}
	if c.resumed {
		w.waits++
	}
	// One that finds other subjects when it is resumed may wait for those too.
	if waited := w.now - c.began; waited > 2*wire.CacheLease+50*time.Millisecond {
		w.Fatalf("seed %d: %v waited for %v", w.seed, c.req, waited)
	}
	if reply.Created {
		w.inodes = append(slices.Clip(w.inodes), reply.Attr.Ref())
		if isDir(reply.Attr) {
			w.dirs = append(slices.Clip(w.dirs), reply.Attr.Ref())
		}
	}
}

func (w *world) read(c *client, connected bool) {
	req, dir, file := &wire.Request{Caller: w.caller()}, w.recent(w.dirs), w.recent(w.inodes)
	switch w.IntN(12) {
	case 0:
		req.Op = &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: dir, Names: [][]byte{w.name(), w.name()}}}
	case 1, 2:
		req.Op = &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: file}}
	case 3:
		req.Op = &wire.Request_ReadDir{ReadDir: &wire.ReadDir{
			Dir: dir, Attrs: w.IntN(2) == 0, Limit: uint32(w.IntN(2) * 2), After: [][]byte{nil, nil, []byte("b")}[w.IntN(3)],
		}}
	case 4:
		req.Op = &wire.Request_Open{Open: &wire.Open{File: file, Read: true}}
	case 5:
		req.Op = &wire.Request_Access{Access: &wire.Access{File: file, Mask: []uint32{4, 1}[w.IntN(2)]}}
	case 6:
		req.Op = &wire.Request_GetXattr{GetXattr: &wire.GetXattr{File: file, Name: []byte("security.label")}}
	case 7:
		req.Op = &wire.Request_ReadLink{ReadLink: &wire.ReadLink{File: file}}
	default:
		req.Op = &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: dir, Names: [][]byte{w.name()}}}
	}
	if w.redrawRead != nil {
		w.redrawRead(req)
	}
	asked := w.clock()
	switch cached := c.cache.Answer(asked, asked, req); {
	case cached.Reply != nil:
		if w.hits++; w.onHit != nil {
			w.onHit(req, c)
		}
		w.compare(req, cached.Reply, namespace.Read(w.keys, w.env, req))
		return
	case cached.Await && w.lags:
		w.reading = append(w.reading, &read{req, c, asked, []*wire.Reply{namespace.Read(w.keys, w.env, req)}})
		return
	}
	wider, listing := c.cache.Widen(asked, req)
	for _, sent := range []*wire.Request{wider, listing} {
		if sent != nil && connected {
			reply := namespace.Read(w.keys, w.env, sent)
			c.answers = append(c.answers, func() { c.cache.Fill(asked, sent, reply) })
		}
	}
}

// retry reports whether a read has done with waiting.
func (w *world) retry(r *read) bool {
	cached := r.by.cache.Answer(r.began, w.clock(), r.req)
	if cached.Reply != nil {
		w.compare(r.req, cached.Reply, r.truths...)
		if !r.by.cache.Use(w.clock()) {
			w.lateHits++
		}
	}
	return !cached.Await
}

func (w *world) compare(req *wire.Request, cached *wire.Reply, truths ...*wire.Reply) {
	var want []string
	for _, truth := range truths {
		if req.GetReadDir() != nil && cached.More && truth.Failure == nil && len(cached.Entries) < len(truth.Entries) {
			truth.Entries, truth.More = truth.Entries[:len(cached.Entries)], true // a page may end anywhere
		}
		want = append(want, essence(req, truth))
	}
	if got := essence(req, cached); !slices.Contains(want, got) {
		w.Fatalf("seed %d: to %v the cache says\n%s\nand the rules\n%s", w.seed, req, got, want)
	}
}

func isDir(a *wire.Attr) bool { return a.GetMode()&syscall.S_IFMT == syscall.S_IFDIR }

// essence is all of a reply that its request's documentation promises to be current.
func essence(req *wire.Request, r *wire.Reply) string {
	attr := func(a *wire.Attr) string {
		if isDir(a) && req.GetGetAttr() == nil {
			a = a.CloneVT()
			a.Mtime, a.Ctime, a.Nlink = 0, 0, 0
		}
		return a.String()
	}
	text := fmt.Sprintln(r.Failure.Err(), attr(r.Attr), r.Resolved, r.Data, r.More)
	if req.GetOpen() != nil {
		text += fmt.Sprintln(r.Grant.GetRead(), r.Grant.GetWrite(), r.Layout, r.BeingWritten)
	}
	for _, e := range r.Entries {
		text += fmt.Sprintln(e.Name, e.Attr.Ino)
		if req.GetReadDir().GetAttrs() {
			text += attr(e.Attr)
		}
	}
	return text
}
