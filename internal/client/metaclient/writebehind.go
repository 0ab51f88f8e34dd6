package metaclient

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client that writes behind answers changes from a shadow of the directories that are delegated to
// it, and sends them on afterwards. Each of its users has at most one delegation, and to each other
// they are like strangers. Every request takes one of three ways:
//
//   - The shadow answers it, while the lease holds and the primary keeps up.
//   - It is about something in the shadow, but needs a server, as a save or an open does. It
//     names the delegation, and follows the changes that it could notice.
//   - It does not name the delegation. If it meets that all the same the server refuses it, and the
//     delegation is ended. So a mistake in choosing this way costs only time.
//
// No change of a user's is made before all that they were answered earlier, or before they have been told
// of a loss. So what is lost, if anything, is their last changes. See journal/105-write-behind.md.

const (
	// maxShadowed bounds the bytes in all shadows. It has room for some 250,000 plain files.
	maxShadowed = 100 << 20
	// starvedAfter is how often a request is refused with Held before writing behind is suspended until
	// it is done. Else the client's other calls could begin a new delegation each time that it had ended one.
	starvedAfter = 2
)

// writeBehind is the delegations of a client's users. A nil one writes nothing behind. Its lock comes
// before the cache's, and is not held while calling the dispatcher.
type writeBehind struct {
	start   startFunc
	query   func(ctx context.Context, req *wire.Request, current bool) (*wire.Reply, error)
	session func(context.Context) (*Session, error)
	sites   func() wire.Sites
	hasRoom func(bytes int) bool // in the backlog
	cache   *cache.Cache
	spawn   func(func(context.Context)) bool
	log     *slog.Logger
	losses  atomic.Uint64 // how often changes have been given up

	mu     sync.Mutex
	users  map[uint32]*user
	atWork map[*user]bool // those who have a delegation
	lost   []*wire.LostChange
	stats  WriteBehindStats

	suspensions int // while there are any, servers answer all changes
}

// WriteBehindStats are the figures of a client that writes behind.
type WriteBehindStats struct{ Answered, Lost, Delegations uint64 }

type user struct {
	delegation *delegation // nil if they have none
	loss       loss
	askPolicy
}

func (w *writeBehind) userOf(caller *wire.Caller) *user {
	u := w.users[caller.GetUid()]
	if u == nil {
		u = &user{askPolicy: askPolicy{refused: map[uint64]time.Time{}}}
		w.users[caller.GetUid()] = u
	}
	return u
}

func (w *writeBehind) delegations() int { return max(len(w.atWork), 1) }

func (w *writeBehind) unlocked(do func()) {
	w.mu.Unlock()
	defer w.mu.Lock()
	do()
}

// await returns when a delegation has changed, or after at most limit if that is not zero.
func (w *writeBehind) await(ctx context.Context, d *delegation, limit time.Duration) (err error) {
	if d.changed == nil {
		d.changed = make(chan struct{})
	}
	changed := d.changed
	var timeout <-chan time.Time
	if limit > 0 {
		timeout = time.After(limit)
	}
	w.unlocked(func() {
		select {
		case <-changed:
		case <-timeout:
		case <-ctx.Done():
			err = gaveUp(ctx)
		}
	})
	return err
}

// awaitUntil waits for a condition on a delegation. It fails if that can make no headway.
func (w *writeBehind) awaitUntil(ctx context.Context, d *delegation, done func() bool) error {
	for !done() {
		switch {
		case d.lost != nil && len(d.queue) == 0 && d.state == over:
			return d.lost
		case d.stalled != nil && len(d.queue) > 0:
			return wire.Errorf(wire.ReadOnly, "earlier changes have yet to reach the primary: %v", d.stalled)
		}
		if err := w.await(ctx, d, 0); err != nil {
			return err
		}
	}
	return nil
}

func (w *writeBehind) awaitCommit(ctx context.Context, d *delegation, number uint64) error {
	return w.awaitUntil(ctx, d, func() bool { return d.committed >= number })
}

// awaitEnd ends a delegation. It fails if that loses changes that the caller may have built on.
func (w *writeBehind) awaitEnd(ctx context.Context, d *delegation) error {
	d.end()
	return w.awaitUntil(ctx, d, func() bool { return d.state == over && d.lost == nil })
}

// awaitOthers waits for what other users have been answered, if a request names an inode of theirs.
// The kernel shares those, so it may be one that no server has heard of.
func (w *writeBehind) awaitOthers(ctx context.Context, u *user, req *wire.Request) error {
	var met []*delegation
	for other := range w.atWork {
		if other != u && other.delegation.meets(req) {
			met = append(met, other.delegation)
		}
	}
	for _, d := range met {
		if err := w.awaitCommit(ctx, d, d.answered()); err != nil && err != d.lost {
			return err
		}
	}
	return nil
}

// change makes a change in order with those that its user has been answered.
func (w *writeBehind) change(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	if req.Effects().Is(wire.Housekeeping) {
		return w.start(ctx, req).Wait(ctx)
	}
	if namespace.CanTry(req) && req.Session == 0 {
		if reply, err := w.answerChange(ctx, req); reply != nil || err != nil {
			return reply, err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for {
		d, under, err := w.order(ctx, req)
		if err != nil {
			return nil, err
		}
		var reply *wire.Reply
		w.unlocked(func() { reply, err = w.start(ctx, req.With(under)).Wait(ctx) })
		if under == nil {
			return reply, err
		}
		d.noteOutcome(req, reply, err)
		if !errors.Is(err, wire.OutOfOrder) {
			return reply, err
		}
		if err := w.awaitCommit(ctx, d, under.Follows); err != nil {
			return nil, err
		}
	}
}

// answerChange returns neither a reply nor an error if a server must make the change.
func (w *writeBehind) answerChange(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	session, err := w.session(ctx)
	if err != nil {
		return nil, err
	}
	lockEpoch := session.LockEpoch().Number
	if checker, ok := ctx.(LockChecker); ok {
		if err := checker.CheckLocks(); err != nil {
			return nil, err
		}
	}
	if create := req.GetCreate(); create != nil {
		create = create.CloneVT()
		create.Hold = false
		if create.Ino == 0 {
			create.Ino = session.NewIno()
		}
		req = &wire.Request{Caller: req.Caller, Op: &wire.Request_Create{Create: create}}
		if !session.Numbered(create.Ino) {
			return nil, nil
		}
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	u := w.userOf(req.Caller)
	u.noteChange()
	d, trial, err := w.tryChange(ctx, u, session, req)
	switch {
	case trial == nil:
		return nil, err
	case trial.Reply.Failure != nil:
		return trial.Reply, trial.Reply.Failure.Err()
	}
	d.push(req, trial, lockEpoch)
	w.stats.Answered++
	w.askAhead(u, d)
	reply := trial.Reply
	if reply.Created && reply.Attr.Mode&syscall.S_IFMT == syscall.S_IFREG {
		reply.Grant, reply.Layout = session.Grant(), &wire.Layout{Sites: uint32(w.sites())}
		reply.Leased = &wire.LeasedRanges{Bounds: ranges.Set{ranges.All}.Bounds(), Appends: true}
	}
	return reply, nil
}

// tryChange returns a trial whose answer may be given just now, or else none.
func (w *writeBehind) tryChange(ctx context.Context, u *user, session *Session, req *wire.Request) (*delegation, *namespace.Trial, error) {
	namesDirs := req.GetSetAttr() == nil && req.GetSetXattr() == nil
	var leaseless time.Time
	for asks := 0; ; {
		if err := u.loss.refuseChange(req); err != nil {
			return nil, nil, err
		}
		d, need := u.delegation, req.Refs()[0]
		var r *right
		if d != nil {
			r = d.rights[callerKey(req.Caller)]
		}
		var err error
		switch {
		case w.suspensions > 0:
			return nil, nil, nil
		case d != nil && (d.state > active || d.session != session):
			err = w.awaitEnd(ctx, d)
		case d != nil && (d.state == beginning || r != nil && r.who == nil):
			err = w.await(ctx, d, 0)
		case r == nil && d != nil && d.has(need):
			w.ask(u, session, req.Caller)
		default:
			trial := &namespace.Trial{Verdict: namespace.NeedsDir, Dir: need}
			if r != nil {
				trial = d.shadow.Try(r.who, d.now(), req)
			}
			switch verdict := trial.Verdict; {
			case verdict == namespace.NeedsDir && d != nil && d.joining[trial.Dir.Ino], verdict == namespace.Busy:
				err = w.await(ctx, d, 0)
			case verdict == namespace.NeedsDir && namesDirs && asks < maxAsks && u.mayAsk(session, trial.Dir.Ino):
				asks++
				w.ask(u, session, req.Caller, trial.Dir)
			case verdict == namespace.NeedsEntries:
				if fetched := w.fetchEntries(ctx, d, req.Caller, trial.Dir, trial.From); !fetched {
					return nil, nil, nil
				}
			case verdict != namespace.Answered:
				return nil, nil, nil
			case !d.hasRoom() || !w.hasRoom(answeredSize*int(d.answered()-d.sent)+req.SizeVT()):
				if len(d.queue) == 0 {
					return nil, nil, nil // the backlog is of other changes
				}
				err = w.awaitCommit(ctx, d, d.committed+1)
			case d.isCurrent(r):
				return d, trial, nil
			default: // the lease is being asked for, or has run out
				leaseless = cmp.Or(leaseless, time.Now())
				if r.claim.Lost() || time.Since(leaseless) > lateAfter {
					d.end()
					return nil, nil, nil
				}
				err = w.await(ctx, d, time.Millisecond)
			}
		}
		if err != nil {
			return nil, nil, err
		}
	}
}

// order returns once a change that a server is to decide may be sent, with what it is to say of
// the delegation, if anything. A change to one of its inodes need not wait for the commits before it,
// since the server keeps it behind them. That is what makes a close cost one round trip.
func (w *writeBehind) order(ctx context.Context, req *wire.Request) (*delegation, *wire.Delegated, error) {
	u := w.userOf(req.Caller)
	if err := w.awaitOthers(ctx, u, req); err != nil {
		return nil, nil, err
	}
	if err := u.loss.refuseChange(req); err != nil {
		return nil, nil, err
	}
	d := u.delegation
	if d == nil {
		return nil, nil, nil
	}
	follows := d.answered()
	if !d.meets(req) {
		return nil, nil, w.awaitCommit(ctx, d, follows)
	}
	if err := w.awaitUntil(ctx, d, func() bool { return d.sent >= follows }); err != nil {
		return nil, nil, err
	}
	named := d.state <= draining && d.lost == nil && (altersInode(req) || req.GetTakeRanges() != nil)
	if named && altersInode(req) {
		named = d.shadow.BeginChange(req.Refs()[0].Ino)
	}
	if !named {
		d.inTheWay = d.inTheWay || d.state == active
		return nil, nil, w.awaitEnd(ctx, d)
	}
	// The inode may have been changed again during the wait. A directory's mode bears on any change within it.
	last, isFile := d.shadow.LastChange(req.Refs()[0].Ino)
	if !isFile {
		last = d.answered()
	}
	under := &wire.Delegated{Id: d.id, Follows: max(follows, last)}
	if under.Follows <= d.committed {
		under.Follows = 0 // which holds even if the delegation has ended
	}
	return d, under, nil
}

// altersInode reports whether a change alters one inode, and shows the result in its reply.
func altersInode(req *wire.Request) bool { return req.GetSave() != nil || req.GetSetAttr() != nil }

// noteOutcome follows a change that order has let name the delegation.
func (d *delegation) noteOutcome(req *wire.Request, reply *wire.Reply, err error) {
	if altersInode(req) {
		var attr *wire.Attr
		if err == nil {
			attr = reply.Attr
		}
		d.shadow.EndChange(req.Refs()[0].Ino, attr)
		if req.GetSave() != nil && err == nil {
			delete(d.passed, req.Refs()[0].Ino)
		}
		d.stamp = max(d.stamp, attr.GetCtime())
		d.used = time.Now()
		d.announce()
	}
	if errors.Is(err, wire.Unknown) || reply.GetVacate() {
		d.end()
	}
}

// beforeLock returns a request for a lock or an unlock as it is to be sent, once its user's changes are made.
func (w *writeBehind) beforeLock(ctx context.Context, req *wire.Request) (*wire.Request, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	u := w.userOf(req.Caller)
	d, err := u.delegation, w.awaitOthers(ctx, u, req)
	if d == nil || err != nil {
		return req, err
	}
	return req.With(&wire.Delegated{Id: d.id}), w.awaitCommit(ctx, d, d.answered())
}

// A route says how a read is to be answered.
type route struct {
	answer   *wire.Reply   // from the shadow; or else
	req      *wire.Request // for a server
	uncached bool          // and not by way of the cache
}

// route fails with ReadOnly if the read could notice changes that cannot be made just now.
func (w *writeBehind) route(ctx context.Context, req *wire.Request) (route, error) {
	if w == nil {
		return route{req: req}, nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	u := w.userOf(req.Caller)
	if err := w.awaitOthers(ctx, u, req); err != nil {
		return route{}, err
	}
	d, ref := u.delegation, req.Refs()[0]
	if d == nil || ref == nil {
		return route{req: req}, nil
	}
	if req.GetOpen() != nil && d.state == active {
		w.lookAhead(u, d, req.Caller, ref)
	}
	if err := w.awaitUntil(ctx, d, func() bool { return !d.joining[ref.Ino] }); err != nil {
		return route{}, err
	}
	if !d.has(ref) {
		return route{req: req}, nil
	}
	trial := w.tryRead(ctx, u, d, req)
	if trial.Verdict == namespace.Answered {
		return route{answer: trial.Reply}, nil
	}
	// The way to a directory outside the delegation cannot change without a recall, so it may be cached.
	leaves := trial.Verdict == namespace.NeedsDir && len(req.GetLookup().GetNames()) == 1
	last, isFile := d.shadow.LastChange(ref.Ino)
	if !isFile && !leaves {
		last = d.answered()
	}
	if err := w.awaitCommit(ctx, d, last); err != nil && err != d.lost {
		return route{}, err
	}
	return route{req: req.With(&wire.Delegated{Id: d.id}), uncached: !leaves}, nil
}

func (w *writeBehind) tryRead(ctx context.Context, u *user, d *delegation, req *wire.Request) *namespace.Trial {
	forServer := &namespace.Trial{Verdict: namespace.ForServer}
	for {
		r := d.rights[callerKey(req.Caller)]
		if r == nil && d.state == active {
			w.ask(u, d.session, req.Caller) // for the next time
		}
		if !d.isCurrent(r) {
			return forServer
		}
		trial := d.shadow.Try(r.who, d.stamp, req)
		switch {
		case trial.Verdict == namespace.NeedsEntries:
			if fetched := w.fetchEntries(ctx, d, req.Caller, trial.Dir, trial.From); !fetched {
				return forServer
			}
		case trial.Verdict == namespace.Answered && req.GetOpen() != nil:
			trial.Reply.Grant = d.grantFor(req.Refs()[0].Ino)
			if trial.Reply.Grant == nil {
				return forServer
			}
			return trial
		default:
			return trial
		}
	}
}

// grantFor returns the grant for an open that the shadow has allowed, or nil if a server had better answer.
// For a file it would say where the contents are, so it is spared only if it would have to wait.
func (d *delegation) grantFor(ino uint64) *wire.Grant {
	last, isFile := d.shadow.LastChange(ino)
	switch {
	case !isFile:
		return d.dirs[ino].grant
	case last > d.committed && d.session.Numbered(ino):
		return d.session.Grant()
	}
	return nil
}

// makeWay is for a request that a delegation was in the way of. It reports false if that is not this client's.
func (w *writeBehind) makeWay(ctx context.Context, req *wire.Request, recall *wire.EndDelegation) (own bool, err error) {
	if w == nil {
		return false, nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var owner *user
	for u := range w.atWork {
		if u.delegation.id == recall.Id {
			owner = u
		}
	}
	if owner == nil {
		return false, nil
	}
	d := owner.delegation
	if owner == w.userOf(req.Caller) {
		// The shadow may only have been lacking what the request names.
		if err := w.awaitUntil(ctx, d, func() bool { return !d.joining[recall.Dir] }); err != nil {
			return true, err
		}
		if dir := (&wire.Ref{Ino: recall.Dir}); recall.Name != nil && d.has(dir) && !d.meets(req) {
			w.fetchEntries(ctx, d, req.Caller, d.shadow.Ref(dir.Ino), recall.Name)
		}
		if d.meets(req) {
			return true, nil
		}
		d.inTheWay = d.inTheWay || d.state == active
	} else {
		owner.noteRefusal(recall.Dir) // the primary cannot tell that two are at work there
	}
	if err := w.awaitEnd(ctx, d); err != d.lost {
		return true, err
	}
	return true, nil
}

// LetPass reports whether a change to a file's attributes may go ahead of the save of its bytes. If so,
// that save is sent and awaited before the delegation ends.
func (r *Router) LetPass(caller *wire.Caller, file *wire.Ref, save Deferred) bool {
	w := r.behind
	if w == nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	d := w.userOf(caller).delegation
	if d == nil || d.state != active || !d.has(file) {
		return false
	}
	d.passed[file.Ino] = save
	return true
}

// lostLately returns the changes that the grid's status is to name.
func (w *writeBehind) lostLately() []*wire.LostChange {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lost = slices.DeleteFunc(w.lost, func(c *wire.LostChange) bool { return time.Since(time.Unix(0, c.Time)) > wire.LostShownFor })
	return slices.Clone(w.lost)
}

// WriteBehindStats returns the figures, which are zero unless the client writes behind.
func (r *Router) WriteBehindStats() WriteBehindStats {
	if r.behind == nil {
		return WriteBehindStats{}
	}
	r.behind.mu.Lock()
	defer r.behind.mu.Unlock()
	return r.behind.stats
}
