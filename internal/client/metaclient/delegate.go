package metaclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file decides which directories to ask for, and brings them into a delegation's shadow.

const (
	// maxAsks is how many directories one change can need: two parents, what is moved and what is replaced.
	maxAsks = 4
	// atWorkWithin is how soon after one change a user must make another for a delegation to be
	// worth asking for. It costs others a recall, so a lone change is no reason.
	atWorkWithin = 2 * time.Second
	// refusedFor is how long a directory that was refused is not asked for again.
	refusedFor = 5 * time.Second
	maxRefused = 4096
	// A delegation that gets in its own user's way after fewer changes than this has cost more trips than it saved.
	worthwhile                = 16
	firstBackOff, lastBackOff = 125 * time.Millisecond, 8 * time.Second

	// A directory's entries are fetched as they are needed, in pages that grow while each follows the last.
	firstPage = 32
)

// An askPolicy says when it is worth asking for a directory for a user.
type askPolicy struct {
	changed [2]time.Time // when they made their last change, and the one before
	nextAsk time.Time
	backOff time.Duration
	refused map[uint64]time.Time
}

func (p *askPolicy) noteChange() { p.changed = [2]time.Time{time.Now(), p.changed[0]} }

func (p *askPolicy) mayAsk(session *Session, dir uint64) bool {
	now := time.Now()
	return (now.Sub(p.changed[1]) < atWorkWithin || session.Numbered(dir)) && !now.Before(p.nextAsk) && now.Sub(p.refused[dir]) > refusedFor
}

func (p *askPolicy) noteRefusal(dir uint64) {
	if len(p.refused) >= maxRefused {
		clear(p.refused)
	}
	p.refused[dir] = time.Now()
}

func (p *askPolicy) noteEnd(d *delegation) {
	if d.committed >= worthwhile || !d.inTheWay {
		p.backOff = 0
		return
	}
	p.backOff = min(max(2*p.backOff, firstBackOff), lastBackOff)
	p.nextAsk = time.Now().Add(p.backOff)
}

// ask starts to add directories to a user's delegation, which it begins if need be, and to learn
// whom the caller acts as.
func (w *writeBehind) ask(u *user, session *Session, caller *wire.Caller, dirs ...*wire.Ref) {
	w.askThen(u, session, caller, dirs, func(context.Context, *delegation) {})
}

func (w *writeBehind) askThen(u *user, session *Session, caller *wire.Caller, dirs []*wire.Ref, then func(context.Context, *delegation)) {
	first := u.delegation == nil
	if first {
		u.delegation, w.atWork[u] = &delegation{
			id: session.NewIno(), session: session, caller: caller, used: time.Now(), news: wait.NewNotifier(),
			dirs: map[uint64]*delegatedDir{}, joining: map[uint64]bool{}, rights: map[string]*right{}, passed: map[uint64]Deferred{},
		}, true
		w.cache.Use(leaseclock.Now()) // the primary delegates only to clients that it knows to cache
	}
	d, key := u.delegation, callerKey(caller)
	if d.rights[key] == nil {
		d.rights[key] = new(right)
	}
	for _, dir := range dirs {
		d.joining[dir.Ino] = true
	}
	d.asking++
	op := &wire.Delegate{Id: d.id, First: first, Dirs: dirs}
	req := &wire.Request{Session: session.id, LockEpoch: session.LockEpoch().Number, Caller: caller, Op: &wire.Request_Delegate{Delegate: op}}
	running := w.spawn(func(ctx context.Context) {
		sent := time.Now()
		reply, err := w.start(ctx, req).Wait(ctx)
		w.mu.Lock()
		defer w.mu.Unlock()
		if first && err == nil && reply.Dependencies != nil {
			d.state, d.shadow = max(d.state, active), namespace.NewShadow(reply.Delegation)
			d.setClock(sent, time.Unix(0, reply.Delegation.Now), time.Now())
			w.stats.Delegations++
		}
		w.take(u, d, req, reply, err)
		then(ctx, d)
		d.asking--
		d.news.Notify()
		if first {
			w.unlocked(func() { w.run(ctx, u, d) })
		}
	})
	if !running { // the client is closed
		d.state, d.lost, u.delegation, u.nextAsk = over, errClosed, nil, time.Now().Add(lastBackOff)
		delete(w.atWork, u)
	}
}

// take acts on the outcome of a Delegate.
func (w *writeBehind) take(u *user, d *delegation, req *wire.Request, reply *wire.Reply, err error) {
	defer d.announce()
	dirs, given := req.GetDelegate().Dirs, reply.GetDelegation().GetDirs()
	for i, dir := range dirs {
		delete(d.joining, dir.Ino)
		if i >= len(given) || given[i].Inode == nil {
			u.noteRefusal(dir.Ino)
			continue
		}
		d.shadow.Add(dir, given[i])
		d.dirs[dir.Ino] = &delegatedDir{grant: given[i].Grant, name: string(given[i].Path)}
		if parent, name := d.shadow.Name(dir.Ino); len(given[i].Path) == 0 {
			d.dirs[dir.Ino].parent, d.dirs[dir.Ino].name = d.dirs[parent], string(name)
		}
	}
	if reply.GetDependencies() == nil {
		// The answer to a request that was sent again says nothing of what it did.
		d.mayExist = d.mayExist || errors.Is(err, wire.Unknown) || err == nil && reply.Delegation == nil
		d.end()
		return
	}
	d.mayExist = true
	if r := d.rights[callerKey(req.Caller)]; r.who == nil {
		r.who, r.claim = reply.Delegation.Principal, w.cache.Claim(leaseclock.Now(), reply.Dependencies, d.news.Notify)
	}
}

// fetchEntries brings a page of a delegated directory into the shadow, and reports whether it could.
func (w *writeBehind) fetchEntries(ctx context.Context, d *delegation, caller *wire.Caller, ref *wire.Ref, from []byte) bool {
	dir := d.dirs[ref.Ino]
	limit := uint32(firstPage)
	if dir.next == string(from) || len(from) <= 1 {
		limit = min(max(4*dir.page, 8*firstPage), namespace.MaxPage)
	}
	list := &wire.ReadDir{Dir: ref, After: from, Limit: limit, Stored: true}
	req := &wire.Request{Session: d.session.id, Caller: caller, Delegated: &wire.Delegated{Id: d.id}, Op: &wire.Request_ReadDir{ReadDir: list}}
	var reply *wire.Reply
	var err error
	w.unlocked(func() { reply, err = w.query(ctx, req, false) })
	if err != nil || reply.Stale || d.state != active {
		return false
	}
	d.shadow.AddEntries(ref.Ino, from, reply.StoredEntries, reply.More)
	if n := len(reply.StoredEntries); n > 0 {
		dir.page, dir.next = limit, string(reply.StoredEntries[n-1].Name)+"\x00"
	}
	return true
}

// A user who is removing a tree has its directories asked for ahead, since each would otherwise
// cost two round trips. As in reading ahead, each removal earns credit, and each entry fetched spends it.
const (
	creditPerRemoval = 16
	maxCredit        = 1 << 14
	leastCredit      = 2 * creditPerRemoval
	dirsPerAsk       = 16
	asksAhead        = 8 // in flight
)

type lookAhead struct {
	credit int
	next   []*wire.Ref // the directories to ask for, the first last
	caller *wire.Caller
	asking int
}

func (a *lookAhead) earn() { a.credit = min(a.credit+creditPerRemoval, maxCredit) }

func (a *lookAhead) push(dirs []*wire.Ref) {
	slices.Reverse(dirs)
	a.next = append(a.next, dirs...)
}

// lookAhead is told of each open. One of a subdirectory, by a user who has been removing, has
// that asked for, with those that follow it and all beneath them.
func (w *writeBehind) lookAhead(u *user, d *delegation, caller *wire.Caller, ref *wire.Ref) {
	if a := &d.ahead; a.credit >= leastCredit && d.shadow.Subdirectory(ref.Ino) && !d.joining[ref.Ino] {
		a.caller = caller
		a.push(d.shadow.SubdirectoriesFrom(ref.Ino, a.credit))
	}
	w.askAhead(u, d)
}

func (w *writeBehind) askAhead(u *user, d *delegation) {
	for a := &d.ahead; d.state == active && a.credit > 0 && a.asking < asksAhead && len(a.next) > 0; {
		var dirs []*wire.Ref
		for len(dirs) < dirsPerAsk && len(a.next) > 0 {
			dir := a.next[len(a.next)-1]
			a.next = a.next[:len(a.next)-1]
			wanted := d.shadow.Subdirectory(dir.Ino) && !d.joining[dir.Ino] && u.mayAsk(d.session, dir.Ino)
			if wanted && !slices.ContainsFunc(dirs, dir.EqualVT) {
				dirs = append(dirs, dir)
			}
		}
		if len(dirs) == 0 {
			return
		}
		a.asking, a.credit = a.asking+1, a.credit-len(dirs)
		w.askThen(u, d.session, a.caller, dirs, func(ctx context.Context, d *delegation) { w.goDeeper(ctx, u, d, dirs) })
	}
}

// goDeeper fetches the first entries of directories that were asked for ahead, and asks for those beneath.
func (w *writeBehind) goDeeper(ctx context.Context, u *user, d *delegation, dirs []*wire.Ref) {
	a := &d.ahead
	var fetches sync.WaitGroup
	for _, dir := range dirs {
		if d.has(dir) && !d.shadow.Listed(dir.Ino) {
			fetches.Go(func() {
				w.mu.Lock()
				defer w.mu.Unlock()
				w.fetchEntries(ctx, d, a.caller, dir, nil)
			})
		}
	}
	w.unlocked(fetches.Wait)
	for _, dir := range slices.Backward(dirs) {
		if d.has(dir) {
			entries, subdirs := d.shadow.Contents(dir.Ino)
			a.credit -= entries
			a.push(subdirs)
		}
	}
	a.asking--
	w.askAhead(u, d)
}
