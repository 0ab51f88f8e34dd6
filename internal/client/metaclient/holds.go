package metaclient

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client that is alone in filling a directory may be given a hold on it. It can then answer
// a plain create itself, and commit the file together with its first save. Other clients are
// refused whatever could notice, until they have had the hold ended. This client's own
// requests are not, so each first commits the new files that it could notice.
// See journal/083-directory-leases.md.

const (
	holdIdle     = 5 * time.Second // a hold that is not used for this long is ended
	holdAskEvery = 2 * time.Second // after one has been refused or ended
	maxHolds     = 4096            // directories that are tracked at once
	maxHeldNames = 1 << 18         // known for one of them
	maxDeferred  = 4096            // files that no server knows of
)

// holdState is where a client stands with one directory:
//
//	free ──▶ asking ──▶ held ── recalled, or idle ──▶ ending
//	 ▲ ▲─ refused ─┘                                    │
//	 └────────────── its files are committed ───────────┘
type holdState int

const (
	holdFree holdState = iota
	holdAsking
	holdHeld
	holdEnding
)

// A hold is a directory in which this client has lately made files.
type hold struct {
	state   holdState
	used    time.Time
	nextAsk time.Time

	dir     *wire.Ref
	caller  *wire.Caller // the one for whom it answers
	session *Session
	claim   *cache.Claim
	ended   chan struct{} // closed when it next becomes free

	// taken has every name that this client may have given since it asked for the hold.
	// If complete is set, it also has all that were there before.
	taken    map[uint64]struct{}
	complete bool
	missed   string       // a name that a server has found free during the hold
	listing  *holdListing // set while listing the directory could still make taken complete
	// examples are the attributes that servers have given to new files. So the rules for
	// owners, modes and default ACLs need no copy here.
	examples map[permissions]*wire.Attr
	unseen   map[string]*unseenFile // by name
}

type permissions struct{ mode, umask uint32 }

var nameSeed = maphash.MakeSeed()

func (h *hold) take(name []byte) {
	if len(h.taken) >= maxHeldNames {
		clear(h.taken)
		h.complete, h.missed, h.listing = false, "", nil
	}
	h.taken[maphash.Bytes(nameSeed, name)] = struct{}{}
}

// answersFor reports whether the hold may be used just now, for a caller.
func (h *hold) answersFor(caller *wire.Caller) bool {
	return h != nil && h.state == holdHeld && h.caller.EqualVT(caller) && !h.session.Ended() && h.claim.Holds(leaseclock.Now())
}

// isFree reports whether a name surely is, given that the hold may be used.
func (h *hold) isFree(name []byte) bool {
	_, taken := h.taken[maphash.Bytes(nameSeed, name)]
	return !taken && wire.PlainName(name) && (h.complete || h.missed == string(name))
}

// A Deferred is a new file, or a change to its attributes, that the client has shown to its
// users and has yet to hear the outcome of.
type Deferred interface {
	// Send sends it, unless that has been done.
	Send()
	// Done is closed once it is committed, or has failed.
	Done() <-chan struct{}
}

// Holds is the client's holds and new files. Its lock comes after the dispatcher's, and before the cache's.
type Holds struct {
	cache *cache.Cache
	do    doFunc
	ask   askFunc
	// whileQueued calls f with the changes that have no outcome yet, and lets no other be queued
	// meanwhile. It does nothing if the client has no primary that could give a hold.
	whileQueued func(f func(pending iter.Seq[*wire.Request]))
	hasRoom     func(bytes int) bool             // in the backlog
	spawn       func(func(context.Context)) bool // runs work that ends with the Router
	log         *slog.Logger
	news        wait.Notifier

	mu       sync.Mutex
	dirs     map[uint64]*hold
	byName   map[uint64]map[string]Deferred // by directory
	byIno    map[uint64]Deferred
	deferred map[Deferred]bool
	unseen   map[uint64]*unseenFile // by inode
}

func newHolds(c *cache.Cache, do doFunc, ask askFunc, whileQueued func(func(iter.Seq[*wire.Request])),
	hasRoom func(int) bool, spawn func(func(context.Context)) bool, log *slog.Logger) *Holds {
	return &Holds{
		cache: c, do: do, ask: ask, whileQueued: whileQueued, hasRoom: hasRoom, spawn: spawn, log: log,
		news: wait.NewNotifier(), dirs: map[uint64]*hold{},
		byName: map[uint64]map[string]Deferred{}, byIno: map[uint64]Deferred{}, deferred: map[Deferred]bool{},
		unseen: map[uint64]*unseenFile{},
	}
}

func (t *Holds) add(create *wire.Create, f Deferred) {
	dir := create.Dir.GetIno()
	if t.byName[dir] == nil {
		t.byName[dir] = map[string]Deferred{}
	}
	t.byName[dir][string(create.Name)], t.byIno[create.Ino] = f, f
	t.take(dir, create.Name)
}

// take keeps a directory's hold, if there is one, from showing a name as free.
func (t *Holds) take(dir uint64, name []byte) {
	if h := t.dirs[dir]; h != nil && h.state != holdFree {
		h.take(name)
	}
}

// Defer returns the attributes, but for the number and times, that a plain create would give
// its file, if that may be answered before it is committed. EndCreate must then follow.
func (t *Holds) Defer(caller *wire.Caller, create *wire.Create, f Deferred) *wire.Attr {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.dirs[create.Dir.GetIno()]
	if len(t.deferred) >= maxDeferred || !h.answersFor(caller) || !h.session.Numbered(create.Ino) || !h.isFree(create.Name) {
		return nil
	}
	if !t.hasRoom(answeredSize * len(t.deferred)) {
		return nil
	}
	example := h.examples[permissions{create.Mode, create.Umask}]
	if example != nil {
		h.used, t.deferred[f] = time.Now(), true
		t.add(create, f)
		t.addUnseen(h, create)
	}
	return example
}

// BeginCreate notes a file that is being made in the usual way, so that a look-up of its name
// waits for the outcome. EndCreate must follow.
func (t *Holds) BeginCreate(create *wire.Create, f Deferred) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.add(create, f)
}

// EndCreate says that a new file has its outcome.
func (t *Holds) EndCreate(create *wire.Create, f Deferred, err error) {
	dir := create.Dir.GetIno()
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.dirs[dir]; h != nil && err != nil && t.deferred[f] {
		clear(h.examples) // so that the next program hears of it from open
	}
	if t.byName[dir][string(create.Name)] == f {
		delete(t.byName[dir], string(create.Name))
	}
	if len(t.byName[dir]) == 0 {
		delete(t.byName, dir)
	}
	delete(t.byIno, create.Ino)
	delete(t.deferred, f)
}

// CreateAndHold is Do for the creation of an empty regular file, by a client that could
// defer the next. It asks for a hold on the directory if that seems worth while.
func (t *Holds) CreateAndHold(ctx context.Context, session *Session, caller *wire.Caller, create *wire.Create) (*wire.Reply, error) {
	var h *hold
	var claim *cache.Claim
	var asking bool
	t.whileQueued(func(pending iter.Seq[*wire.Request]) { h, claim, asking = t.consider(session, caller, create, pending) })
	if asking {
		create = create.CloneVT()
		create.Hold = true
	}
	reply, err := t.do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Create{Create: create}})

	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case asking && err == nil && reply.Dependencies != nil:
		h.state = holdHeld
		if h.complete && reply.More {
			h.complete, h.listing = false, new(holdListing)
		}
		for _, name := range reply.Names {
			h.take(name)
		}
		claim = t.cache.Claim(leaseclock.Now(), reply.Dependencies, t.news.Notify)
		h.claim = claim
		t.news.Notify()
	case asking:
		h.becomeFree()
	}
	// A change to the directory's mode or ACL since the claim began would have ended it.
	if err == nil && claim != nil && h.claim == claim && h.caller.EqualVT(caller) {
		h.examples[permissions{create.Mode, create.Umask}] = reply.Attr
		t.addUnseen(h, create)
	}
	return reply, err
}

// consider returns the directory's hold, its claim if it is held, and whether to ask for it.
func (t *Holds) consider(session *Session, caller *wire.Caller, create *wire.Create, pending iter.Seq[*wire.Request]) (h *hold, claim *cache.Claim, ask bool) {
	dir, now := create.Dir.GetIno(), time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	h = t.dirs[dir]
	switch {
	case h == nil && len(t.dirs) >= maxHolds:
		return nil, nil, false
	case h == nil:
		h = &hold{used: now}
		t.dirs[dir] = h
		t.news.Notify()
		// A hold costs others a recall, so one file in another's directory is no reason for it.
		if !session.Numbered(dir) {
			return h, nil, false
		}
	}
	h.used = now
	if h.state != holdFree || now.Before(h.nextAsk) {
		return h, h.claim, false
	}
	*h = hold{
		state: holdAsking, used: now, dir: create.Dir, caller: caller, session: session, ended: make(chan struct{}),
		taken: map[uint64]struct{}{}, complete: true, examples: map[permissions]*wire.Attr{}, unseen: map[string]*unseenFile{},
	}
	for req := range pending {
		if in, name := nameGiven(req); in == dir {
			h.take(name)
		}
	}
	for name := range t.byName[dir] { // some of which have yet to be queued
		h.take([]byte(name))
	}
	t.cache.Use(leaseclock.Now()) // the primary gives holds only to clients that it knows to cache
	return h, nil, true
}

func (h *hold) becomeFree() {
	close(h.ended)
	*h = hold{used: h.used, nextAsk: time.Now().Add(holdAskEvery)}
}

// nameGiven returns the name that a change may put into use, if any.
func nameGiven(req *wire.Request) (dir uint64, name []byte) {
	for _, p := range req.Effects().Parts {
		if p.Does(wire.GivesName) {
			return p.Ref.GetIno(), p.Name
		}
	}
	return 0, nil
}

// changing is told of each change as it is queued.
func (t *Holds) changing(req *wire.Request) {
	if dir, name := nameGiven(req); dir != 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.take(dir, name)
	}
}

// commitNoticed returns once all that is deferred, and that a request could notice, has its outcome.
func (t *Holds) commitNoticed(ctx context.Context, req *wire.Request) error {
	// A file's attributes come first, as their save takes its creation along.
	creations := t.creationsNoticedBy(req)
	if err := commit(ctx, t.attrsNoticedBy(req)); err != nil || len(creations) == 0 {
		return err
	}
	if err := commit(ctx, creations); err != nil {
		return err
	}
	return commit(ctx, t.attrsNoticedBy(req)) // of the files that have only now been made
}

// CommitIn returns once all that is deferred in a directory has its outcome.
func (t *Holds) CommitIn(ctx context.Context, dir uint64) error {
	return t.commitNoticed(ctx, &wire.Request{Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: &wire.Ref{Ino: dir}}}})
}

func commit(ctx context.Context, files []Deferred) error {
	for _, f := range files {
		f.Send()
	}
	for _, f := range files {
		select {
		case <-f.Done():
		case <-ctx.Done():
			return gaveUp(ctx)
		}
	}
	return nil
}

func (t *Holds) creationsNoticedBy(req *wire.Request) (files []Deferred) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.byIno) == 0 || t.byIno[req.GetCreate().GetIno()] != nil { // a creation does not wait for itself
		return nil
	}
	notice := func(f Deferred) {
		if f != nil {
			files = append(files, f)
		}
	}
	visit(req, visitor{
		name:      func(dir uint64, name []byte) { notice(t.byName[dir][string(name)]) },
		inode:     func(ino uint64) { notice(t.byIno[ino]) },
		directory: func(dir uint64) { files = append(files, t.deferredIn(dir)...) },
		anywhere:  func() { files = slices.AppendSeq(files, maps.Keys(t.deferred)) },
	})
	return files
}

// A visitor is told where a request could notice a new file.
type visitor struct {
	name      func(dir uint64, name []byte)
	inode     func(ino uint64)
	directory func(ino uint64) // all that is in it, if it is one
	anywhere  func()
}

func visit(req *wire.Request, v visitor) {
	e := req.Effects()
	if e.Is(wire.ReadsPath) {
		v.anywhere()
	}
	for _, p := range e.Parts {
		if p.Does(wire.ReadsName) {
			v.name(p.Ref.GetIno(), p.Name)
		}
		if p.Does(wire.ReadsInode) {
			v.inode(p.Ref.GetIno())
		}
		if p.Does(wire.ReadsEntries) {
			v.directory(p.Ref.GetIno())
		}
	}
}

func (t *Holds) deferredIn(dir uint64) (files []Deferred) {
	for _, f := range t.byName[dir] {
		if t.deferred[f] {
			files = append(files, f)
		}
	}
	return files
}

// search reports whether a look-up is of a name that a hold shows to be free. If not, it
// may return a function that is to be told if a server finds it so.
func (t *Holds) search(req *wire.Request) (free bool, missed func()) {
	op := req.GetLookup()
	if len(op.GetNames()) != 1 {
		return false, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.dirs[op.Dir.GetIno()]
	switch {
	case !h.answersFor(req.Caller):
		return false, nil
	case h.isFree(op.Names[0]):
		return true, nil
	}
	claim := h.claim
	return false, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if h.claim == claim {
			h.missed = string(op.Names[0])
			t.listNextPage(h)
		}
	}
}

// watch ends the holds that have been recalled or are idle, until ctx ends.
func (t *Holds) watch(ctx context.Context) {
	for {
		var again <-chan time.Time
		t.mu.Lock()
		for dir, h := range t.dirs {
			switch idle := time.Since(h.used) > holdIdle; {
			case h.state == holdHeld && (idle || h.claim.Lost()):
				t.startEnding(h)
			case h.state == holdFree && idle:
				delete(t.dirs, dir)
			}
		}
		if len(t.dirs) > 0 {
			again = time.After(holdIdle / 4)
		}
		t.mu.Unlock()
		select {
		case <-t.news:
		case <-again:
		case <-ctx.Done():
			return
		}
		wait.Sleep(ctx, time.Millisecond) // news of many directories is dealt with together
	}
}

// startEnding commits the files that were made under a hold, and then gives it back. If that
// fails, whoever next needs the directory has the primary take it. It needs the table's lock.
func (t *Holds) startEnding(h *hold) {
	h.state = holdEnding
	files := append(h.deferredAttrs(), t.deferredIn(h.dir.Ino)...)
	end := &wire.Request{Caller: h.caller, Op: &wire.Request_EndHold{EndHold: &wire.EndHold{Dir: h.dir, Vacate: true}}}
	t.spawn(func(ctx context.Context) {
		err := commit(ctx, files)
		if err == nil {
			_, err = t.do(ctx, end)
		}
		if err != nil && !errors.Is(err, wire.Gone) {
			t.log.Debug("a hold on a directory is left for others to end", "directory", end.GetEndHold().Dir.Ino, "error", err)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		h.claim.Release()
		for _, f := range h.unseen {
			t.forgetUnseen(f)
		}
		h.becomeFree()
	})
}

// isDeferredWork reports whether the end of a hold may be waiting for a request. If such a one is refused,
// the hold has lapsed, and what is in its way is another session's.
func (t *Holds) isDeferredWork(req *wire.Request) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if create := req.GetCreate(); create != nil {
		return t.deferred[t.byIno[create.Ino]]
	}
	f := t.unseen[req.Refs()[0].GetIno()]
	return f != nil && f.attrs != nil && (req.GetSave() != nil || renewsGrant(req))
}

// renewsGrant reports whether a request is made through a file that is open already.
func renewsGrant(req *wire.Request) bool { return req.GetOpen().GetHeld() != nil }

// endOwn ends this client's hold on a directory, or on all if dir is zero. It reports
// whether there was any.
func (t *Holds) endOwn(ctx context.Context, dir uint64) (some bool) {
	var ends []chan struct{}
	t.mu.Lock()
	for ino, h := range t.dirs {
		if dir != 0 && ino != dir {
			continue
		}
		if h.state == holdHeld {
			t.startEnding(h)
		}
		if h.state == holdEnding {
			ends = append(ends, h.ended)
		}
	}
	t.mu.Unlock()
	for _, ended := range ends {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
	return len(ends) > 0
}

// One request may find so many directories held, one after another, and each of them so often.
const (
	maxHeldInTheWay = 4096
	maxHoldsEnded   = 8
)

// heldCounts are the refusals with Held that one request has met.
type heldCounts struct {
	total int
	byDir map[uint64]int
}

// count reports whether it is worth making way once more. To meet another directory is progress.
func (c *heldCounts) count(refusal *wire.Reply) bool {
	if c.byDir == nil {
		c.byDir = map[uint64]int{}
	}
	dir := cmp.Or(refusal.GetRecall().GetDir(), refusal.GetRecall().GetId(), refusal.GetAttr().GetIno())
	c.byDir[dir]++
	c.total++
	return c.byDir[dir] <= maxHoldsEnded && len(c.byDir) <= maxHeldInTheWay
}
