package metaclient

import (
	"context"
	"errors"
	"hash/maphash"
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
// See journal/directory-holds.md.

const (
	holdIdle     = 5 * time.Second // a hold that is not used for this long is ended
	holdAskEvery = 2 * time.Second // after one has been refused or ended
	maxHolds     = 4096            // directories that are tracked at once
	maxHeldNames = 1 << 18         // known for one of them
	maxDeferred  = 4096            // files that no server knows of
)

// holdState goes round: free, asking, held, ending, and free again. A refusal leads from
// asking straight back to free.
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
	missed   string // a name that a server has found free during the hold
	// examples are the attributes that servers have given to new files. So the rules for
	// owners, modes and default ACLs need no copy here.
	examples map[permissions]*wire.Attr
}

type permissions struct{ mode, umask uint32 }

var nameSeed = maphash.MakeSeed()

func (h *hold) take(name []byte) {
	if len(h.taken) >= maxHeldNames {
		clear(h.taken)
		h.complete, h.missed = false, ""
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

// A NewFile is one that the client has shown to its users, and has yet to hear the outcome of.
type NewFile interface {
	// Hasten sends the creation, unless that has been done.
	Hasten()
	// Done is closed once it is committed, or has failed.
	Done() <-chan struct{}
}

// holds is the client's holds and new files. Its lock comes after the Router's, and before the cache's.
type holds struct {
	news wait.Notifier

	mu       sync.Mutex
	dirs     map[uint64]*hold
	byName   map[uint64]map[string]NewFile // by directory
	byIno    map[uint64]NewFile
	deferred map[NewFile]bool
}

func newHolds() holds {
	return holds{
		news: wait.NewNotifier(), dirs: map[uint64]*hold{},
		byName: map[uint64]map[string]NewFile{}, byIno: map[uint64]NewFile{}, deferred: map[NewFile]bool{},
	}
}

func (t *holds) add(create *wire.Create, f NewFile) {
	dir := create.Dir.GetIno()
	if t.byName[dir] == nil {
		t.byName[dir] = map[string]NewFile{}
	}
	t.byName[dir][string(create.Name)], t.byIno[create.Ino] = f, f
	t.take(dir, create.Name)
}

// take keeps a directory's hold, if there is one, from showing a name as free.
func (t *holds) take(dir uint64, name []byte) {
	if h := t.dirs[dir]; h != nil && h.state != holdFree {
		h.take(name)
	}
}

// Defer returns the attributes, but for the number and times, that a plain create would give
// its file, if that may be answered before it is committed. EndCreate must then follow.
func (r *Router) Defer(caller *wire.Caller, create *wire.Create, f NewFile) *wire.Attr {
	t := &r.dirHolds
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.dirs[create.Dir.GetIno()]
	if len(t.deferred) >= maxDeferred || !h.answersFor(caller) || !h.session.Numbered(create.Ino) || !h.isFree(create.Name) {
		return nil
	}
	example := h.examples[permissions{create.Mode, create.Umask}]
	if example != nil {
		h.used, t.deferred[f] = time.Now(), true
		t.add(create, f)
	}
	return example
}

// BeginCreate notes a file that is being made in the usual way, so that a look-up of its name
// waits for the outcome. EndCreate must follow.
func (r *Router) BeginCreate(create *wire.Create, f NewFile) {
	t := &r.dirHolds
	t.mu.Lock()
	defer t.mu.Unlock()
	t.add(create, f)
}

// EndCreate says that a new file has its outcome.
func (r *Router) EndCreate(create *wire.Create, f NewFile, err error) {
	t, dir := &r.dirHolds, create.Dir.GetIno()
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
func (r *Router) CreateAndHold(ctx context.Context, session *Session, caller *wire.Caller, create *wire.Create) (*wire.Reply, error) {
	h, claim, asking := r.considerHold(session, caller, create)
	if asking {
		create = create.CloneVT()
		create.Hold = true
	}
	reply, err := r.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Create{Create: create}})

	t := &r.dirHolds
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case asking && err == nil && reply.Dependencies != nil:
		h.state, h.complete = holdHeld, h.complete && !reply.More
		for _, name := range reply.Names {
			h.take(name)
		}
		claim = r.cache.Claim(leaseclock.Now(), reply.Dependencies, t.news.Notify)
		h.claim = claim
		t.news.Notify()
	case asking:
		h.becomeFree()
	}
	// A change to the directory's mode or ACL since the claim began would have ended it.
	if err == nil && claim != nil && h.claim == claim && h.caller.EqualVT(caller) {
		h.examples[permissions{create.Mode, create.Umask}] = reply.Attr
	}
	return reply, err
}

// considerHold returns the directory's hold, its claim if it is held, and whether to ask for it.
func (r *Router) considerHold(session *Session, caller *wire.Caller, create *wire.Create) (h *hold, claim *cache.Claim, ask bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t, dir, now := &r.dirHolds, create.Dir.GetIno(), time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	h = t.dirs[dir]
	switch {
	case !r.caches, r.grantor.Load() == nil, h == nil && len(t.dirs) >= maxHolds:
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
		taken: map[uint64]struct{}{}, complete: true, examples: map[permissions]*wire.Attr{},
	}
	for _, c := range r.changes.pending {
		if in, name := nameGiven(c.req); in == dir {
			h.take(name)
		}
	}
	for name := range t.byName[dir] { // some of which have yet to be queued
		h.take([]byte(name))
	}
	r.cache.Use(leaseclock.Now()) // the primary gives holds only to clients that it knows to cache
	return h, nil, true
}

func (h *hold) becomeFree() {
	close(h.ended)
	*h = hold{used: h.used, nextAsk: time.Now().Add(holdAskEvery)}
}

// nameGiven returns the name that a change may put into use, if any.
func nameGiven(req *wire.Request) (dir uint64, name []byte) {
	switch op := req.Op.(type) {
	case *wire.Request_Create:
		return op.Create.GetDir().GetIno(), op.Create.GetName()
	case *wire.Request_Link:
		return op.Link.GetDir().GetIno(), op.Link.GetName()
	case *wire.Request_Rename:
		return op.Rename.GetToDir().GetIno(), op.Rename.GetToName()
	case *wire.Request_TrashChange:
		return op.TrashChange.GetDir().GetIno(), op.TrashChange.GetName()
	}
	return 0, nil
}

// changing is told of each change as it is queued.
func (t *holds) changing(req *wire.Request) {
	if dir, name := nameGiven(req); dir != 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.take(dir, name)
	}
}

// commitNoticed returns once the new files that a request could notice have their outcomes.
func (t *holds) commitNoticed(ctx context.Context, req *wire.Request) error {
	t.mu.Lock()
	noticed := t.noticedBy(req)
	t.mu.Unlock()
	return commit(ctx, noticed)
}

func commit(ctx context.Context, files []NewFile) error {
	for _, f := range files {
		f.Hasten()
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

func (t *holds) noticedBy(req *wire.Request) (files []NewFile) {
	if len(t.byIno) == 0 {
		return nil
	}
	named := func(dir *wire.Ref, name []byte) {
		if f := t.byName[dir.GetIno()][string(name)]; f != nil {
			files = append(files, f)
		}
	}
	file := func(ref *wire.Ref) {
		if f := t.byIno[ref.GetIno()]; f != nil {
			files = append(files, f)
		}
	}
	fileOrDirectory := func(ref *wire.Ref) {
		file(ref)
		files = append(files, t.deferredIn(ref.GetIno())...)
	}
	switch op := req.Op.(type) {
	case *wire.Request_Lookup:
		if names := op.Lookup.GetNames(); len(names) == 1 {
			named(op.Lookup.Dir, names[0])
			break
		}
		for f := range t.deferred { // there is no telling where it leads
			files = append(files, f)
		}
	case *wire.Request_Create:
		if t.byIno[op.Create.GetIno()] == nil {
			named(op.Create.GetDir(), op.Create.GetName())
		}
	case *wire.Request_Remove:
		named(op.Remove.GetDir(), op.Remove.GetName())
	case *wire.Request_Rename:
		named(op.Rename.GetFromDir(), op.Rename.GetFromName())
		named(op.Rename.GetToDir(), op.Rename.GetToName())
	case *wire.Request_Link:
		file(op.Link.GetFile())
		named(op.Link.GetDir(), op.Link.GetName())
	case *wire.Request_TrashChange:
		named(op.TrashChange.GetDir(), op.TrashChange.GetName())
	case *wire.Request_ReadDir:
		fileOrDirectory(op.ReadDir.GetDir())
	case *wire.Request_GetAttr:
		fileOrDirectory(op.GetAttr.GetFile())
	case *wire.Request_SetAttr:
		fileOrDirectory(op.SetAttr.GetFile())
	case *wire.Request_SetXattr:
		fileOrDirectory(op.SetXattr.GetFile())
	case *wire.Request_Open:
		file(op.Open.GetFile())
	case *wire.Request_Access:
		file(op.Access.GetFile())
	case *wire.Request_GetXattr:
		file(op.GetXattr.GetFile())
	case *wire.Request_ListXattr:
		file(op.ListXattr.GetFile())
	case *wire.Request_TestLock:
		file(op.TestLock.GetFile())
	}
	return files
}

func (t *holds) deferredIn(dir uint64) (files []NewFile) {
	for _, f := range t.byName[dir] {
		if t.deferred[f] {
			files = append(files, f)
		}
	}
	return files
}

// search reports whether a look-up is of a name that a hold shows to be free. If not, it
// may return a function that is to be told if a server finds it so.
func (t *holds) search(req *wire.Request) (free bool, missed func()) {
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
		}
	}
}

// watchHolds ends the holds that have been recalled or are idle, until ctx ends.
func (r *Router) watchHolds(ctx context.Context) {
	t := &r.dirHolds
	for {
		var again <-chan time.Time
		t.mu.Lock()
		for dir, h := range t.dirs {
			switch idle := time.Since(h.used) > holdIdle; {
			case h.state == holdHeld && (idle || h.claim.Lost()):
				r.startEnding(h)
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
func (r *Router) startEnding(h *hold) {
	t := &r.dirHolds
	h.state = holdEnding
	h.claim.Release()
	files := t.deferredIn(h.dir.Ino)
	end := &wire.Request{Caller: h.caller, Op: &wire.Request_EndHold{EndHold: &wire.EndHold{Dir: h.dir, Vacate: true}}}
	r.workers.Go(func() {
		err := commit(r.ctx, files)
		if err == nil {
			_, err = r.Do(r.ctx, end)
		}
		if err != nil && !errors.Is(err, wire.Gone) {
			r.log.Debug("a hold on a directory is left for others to end", "directory", end.GetEndHold().Dir.Ino, "error", err)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		h.becomeFree()
	})
}

// endOwnHolds ends this client's hold on a directory, or on all if dir is zero. It reports
// whether there was any.
func (r *Router) endOwnHolds(ctx context.Context, dir uint64) (some bool) {
	t := &r.dirHolds
	var ends []chan struct{}
	t.mu.Lock()
	for ino, h := range t.dirs {
		if dir != 0 && ino != dir {
			continue
		}
		if h.state == holdHeld {
			r.startEnding(h)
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
