package leases

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// claimWait bounds the wait for a new hold to be confirmed, which should take one round trip.
const claimWait = wire.CacheLease / 4

var errClosed = wire.Errorf(wire.Unreachable, "the client is closed")

// A Call is a change that has been started.
type Call interface {
	Done() <-chan struct{}
	Wait(context.Context) (*wire.Reply, error)
}

// Config is what a Keeper needs of the rest of the client. None of its functions is called under the Keeper's lock, but for the last three.
type Config struct {
	Scope Scope // of the leases that it asks for; but see HeedChoices
	Cache *cache.Cache
	Log   *slog.Logger

	// Start queues a change, as it is. Changes reach the primary in the order in which they were started.
	Start func(context.Context, *wire.Request) Call
	// Do makes a change, and ends what is in its way.
	Do func(context.Context, *wire.Request) (*wire.Reply, error)
	// Query sends a read once. With current, it waits for an answer that is not stale.
	Query func(ctx context.Context, req *wire.Request, current bool) (*wire.Reply, error)
	// Session returns the open session, and its lock epoch as of a check that the caller has lost no lock.
	Session func(context.Context) (s Session, lockEpoch uint64, err error)
	// WhileQueued calls f with the changes that have no outcome yet, and lets no other be queued
	// meanwhile. It does nothing if the client has no primary that could give a lease.
	WhileQueued func(f func(pending iter.Seq[*wire.Request]))

	Spawn   func(func(context.Context)) bool // runs work that ends with the client; false once that has stopped
	HasRoom func(bytes int) bool             // in the backlog of changes
	Sites   func() wire.Sites                // that a save must reach
}

// A Keeper runs a client's leases in real time. It is safe for concurrent use.
type Keeper struct {
	Config
	behind atomic.Bool // see WritesBehind

	mu wait.Latch
	machine
	onUnsafe func() (safe func()) // see WhileUnsafe
	onSafe   func()               // nil unless some change is unsafe
}

// A machine is the leases of both scopes.
type machine struct {
	*table
	names   *names
	trees   *trees
	watches *watches
}

func newMachine(c Config, now, leaseNow func() time.Time) machine {
	t := &table{now: now, leaseNow: leaseNow, cache: c.Cache, hasRoom: c.HasRoom, losses: new(Losses), log: c.Log}
	files := newFiles{byIno: map[uint64]*newFile{}, byName: map[uint64]map[string][]*newFile{}}
	holds := map[uint64]*hold{}
	return machine{
		table: t,
		watches: &watches{
			table: t, byDir: map[uint64]*watch{}, files: map[uint64]*watchedInode{}, flights: flights{busy: map[watchKey]int{}},
			nameWatches: nameWatches{crowdedAt: crowdedAfter, namesByDir: map[uint64]*nameWatch{}, overlaps: map[uint64]int{}},
		},
		names: &names{table: t, newFiles: files, holds: holds, filling: map[uint64]*filling{}},
		trees: &trees{table: t, sites: c.Sites, holds: holds, everywhere: c.Scope == Everything, users: map[uint32]*user{}},
	}
}

// changing is told of each change as it is queued.
func (m machine) changing(req *wire.Request) *Flight {
	m.names.changing(req)
	m.trees.changing(req)
	return m.watches.begin(req, !m.trees.isChosen(req.Caller, req.Refs()[0].GetIno()))
}

// leasesOf returns those of a scope that are not over.
func (m machine) leasesOf(scope Scope) (leases []*lease) {
	if scope == NewNames {
		for _, h := range m.names.holds {
			leases = append(leases, h.lease)
		}
		return leases
	}
	for _, d := range m.trees.delegations {
		leases = append(leases, d.lease)
	}
	return leases
}

// makeWay ends the lease for which a request was refused with Held, or returns the request that does.
func (m machine) makeWay(req *wire.Request, refusal *wire.Reply) step {
	if recall := refusal.GetRecall(); recall != nil {
		return m.trees.makeWay(req, recall)
	}
	return m.names.makeWay(req, refusal.GetAttr().Ref())
}

// New returns a Keeper that has no leases yet.
func New(c Config) *Keeper {
	k := &Keeper{Config: c, machine: newMachine(c, time.Now, leaseclock.Now)}
	k.behind.Store(c.Scope == Everything)
	return k
}

// HeedChoices has a Keeper of the scope NewNames write behind for the users who have chosen that, in the trees that they have chosen.
// It first calls prepare, once and under no lock, and stays strict if that fails.
func (k *Keeper) HeedChoices(prepare func() error) {
	k.mu.Lock()
	defer k.unlock()
	k.trees.onChosen = sync.OnceValue(func() error {
		err := prepare()
		if err == nil {
			k.behind.Store(true)
		}
		return err
	})
}

// unlock starts the errands that the machine has asked for.
func (k *Keeper) unlock() {
	for len(k.errands) > 0 {
		e := k.errands[0]
		k.errands = k.errands[1:]
		switch {
		case k.Spawn(func(ctx context.Context) { k.runErrand(ctx, e) }):
		case e.tend != nil:
			k.abandon(e.tend)
		default:
			e.done(nil, errClosed)
		}
	}
	k.noteSafety()
	k.mu.Unlock()
}

// run takes a call's steps until there is one that does not wait.
func (k *Keeper) run(ctx context.Context, first func() step) step {
	k.mu.Lock()
	s := first()
	for s.resume != nil {
		changed := s.on.nextChange()
		k.unlock()
		var timeout <-chan time.Time
		if s.limit > 0 {
			timeout = time.After(s.limit)
		}
		select {
		case <-changed:
		case <-timeout:
		case <-ctx.Done():
			return failWith(gaveUp(ctx))
		}
		k.mu.Lock()
		s = s.resume()
	}
	k.unlock()
	return s
}

func gaveUp(ctx context.Context) error {
	return wire.Errorf(wire.KindOf(ctx.Err()), "stopped waiting for earlier changes to be committed: %v", ctx.Err())
}

func (k *Keeper) runErrand(ctx context.Context, e errand) {
	var reply *wire.Reply
	var err error
	switch {
	case e.tend != nil:
		k.keepTending(ctx, e.tend)
		return
	case e.req == nil:
		limited, cancel := context.WithTimeout(ctx, e.limit)
		err = commit(limited, e.flush, false)
		cancel()
	case e.req.Class() == wire.Read:
		if reply, err = k.Query(ctx, e.req, e.current); err == nil && e.unlocked != nil {
			err = e.unlocked(reply)
		}
	default:
		reply, err = k.Do(ctx, e.req)
	}
	k.mu.Lock()
	defer k.unlock()
	e.done(reply, err)
}

// keepTending sends a lease's ordered changes, until the lease is over.
func (k *Keeper) keepTending(ctx context.Context, l *lease) {
	var inFlight []Call
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		k.mu.Lock()
		for len(inFlight) > 0 && hasEnded(inFlight[0]) {
			reply, err := inFlight[0].Wait(context.WithoutCancel(ctx))
			if inFlight = inFlight[1:]; !k.takeOutcome(l, reply, err) {
				inFlight = nil
			}
		}
		if ctx.Err() != nil {
			k.abandon(l)
		}
		unsent, again := k.tend(l)
		isOver := l.state == over
		if k.unlock(); isOver {
			return
		}
		if len(unsent) > 0 {
			for _, req := range unsent {
				inFlight = append(inFlight, k.Start(ctx, req))
			}
			k.mu.Lock()
			l.noteSent(len(unsent))
			k.unlock()
		}
		var outcome <-chan struct{}
		if len(inFlight) > 0 {
			outcome = inFlight[0].Done()
		}
		timer.Reset(again)
		select {
		case <-outcome:
		case <-l.news:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

func hasEnded(c Call) bool {
	select {
	case <-c.Done():
		return true
	default:
		return false
	}
}

var errNotYetMade = wire.Errorf(wire.Unreachable, "a new file of this client's cannot be committed just now")

// commit sends deferred work, and waits for its outcome or a setback. With orAhead it does not wait for the bytes behind deferred attributes.
func commit(ctx context.Context, work []deferral, orAhead bool) error {
	attempts := make([]Attempt, len(work))
	for i, w := range work {
		attempts[i] = w.Send()
	}
	for i, w := range work {
		if !orAhead {
			w.ahead = nil
		}
		select {
		case <-attempts[i].Done:
		case <-attempts[i].SetBack:
			if w.needed {
				return errNotYetMade
			}
		case <-w.ahead:
		case <-ctx.Done():
			return gaveUp(ctx)
		}
	}
	return nil
}

type strictKey struct{}

// Strictly returns a context whose changes are never written behind.
func Strictly(ctx context.Context) context.Context { return context.WithValue(ctx, strictKey{}, true) }

// Change sends a request that is no read. A change is kept in order with those that its user has been answered.
func (k *Keeper) Change(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	var s step
	switch {
	case !k.WritesBehind() || req.Class() != wire.Change || req.Effects().Is(wire.Housekeeping):
		return k.Start(ctx, req).Wait(ctx)
	case namespace.CanTry(req) && req.Session == 0 && ctx.Value(strictKey{}) == nil:
		session, lockEpoch, err := k.Session(ctx)
		if err = cmp.Or(err, k.closed.checkChange(req)); err != nil {
			return nil, err
		}
		job := JobOf(ctx)
		s = k.run(ctx, func() step { return k.trees.answer(session, lockEpoch, job, req) })
	default:
		s = k.run(ctx, func() step { return k.trees.order(req) })
	}
	for s.send != nil {
		var reply *wire.Reply
		err := k.closed.checkChange(req)
		if err == nil {
			reply, err = k.Start(ctx, s.send).Wait(ctx)
		}
		if s.outcome == nil {
			return reply, err
		}
		s = k.run(ctx, func() step { return s.outcome(reply, err) })
	}
	return s.reply, s.err
}

// A Route says how a read is to be answered.
type Route struct {
	Answer   *wire.Reply   // from a shadow; or else
	Request  *wire.Request // for a server
	Uncached bool          // and not by way of the cache
}

// Route fails with ReadOnly if the read could notice ordered changes that cannot be made just now.
func (k *Keeper) Route(ctx context.Context, req *wire.Request) (Route, error) {
	if !k.WritesBehind() {
		return Route{Request: req}, nil
	}
	s := k.run(ctx, func() step { return k.trees.route(req) })
	return Route{s.reply, s.send, s.uncached}, s.err
}

// BeforeLock returns a request for a lock or an unlock as it is to be sent, once its user's changes are made.
func (k *Keeper) BeforeLock(ctx context.Context, req *wire.Request) (*wire.Request, error) {
	if !k.WritesBehind() {
		return req, nil
	}
	s := k.run(ctx, func() step { return k.trees.beforeLock(req) })
	return s.send, s.err
}

// MakeWay is for a request that was refused with Held. It ends the lease if that is this client's, and otherwise returns the change that does.
func (k *Keeper) MakeWay(ctx context.Context, req *wire.Request, refusal *wire.Reply) (end *wire.Request, err error) {
	s := k.run(ctx, func() step { return k.makeWay(req, refusal) })
	return s.send, s.err
}

// Changing is told of each change as it is queued. If it returns a Flight, Changed must follow.
// Remote says that no server is near.
func (k *Keeper) Changing(req *wire.Request, remote bool) *Flight {
	if k.Scope == Nothing {
		return nil
	}
	k.mu.Lock()
	defer k.unlock()
	k.watches.remote = remote
	return k.changing(req)
}

// Search reports whether a look-up is of a name that a hold shows to be free. If not, it
// may return a function that is to be called if a server finds the name free.
func (k *Keeper) Search(req *wire.Request) (free bool, missed func()) {
	k.mu.Lock()
	defer k.unlock()
	free, h := k.names.search(req)
	if free || h == nil {
		return free, nil
	}
	return false, func() {
		k.mu.Lock()
		defer k.unlock()
		h.noteMiss(req.GetLookup().Names[0])
	}
}

// CommitNoticed returns once all the deferred work that a request could notice has its outcome, or has had a setback.
// It fails if the request names a file whose creation has had one. A listing goes on without that file.
func (k *Keeper) CommitNoticed(ctx context.Context, req *wire.Request) error {
	return k.commitNoticed(ctx, req, false)
}

func (k *Keeper) commitNoticed(ctx context.Context, req *wire.Request, needsAll bool) error {
	noticed := func() (attrs, creations []deferral) {
		k.mu.Lock()
		defer k.unlock()
		attrs, creations = k.names.noticedBy(req)
		for i := range creations {
			creations[i].needed = creations[i].needed || needsAll
		}
		return attrs, creations
	}
	// A file's attributes come first, as their save takes its creation along.
	attrs, creations := noticed()
	if err := cmp.Or(commit(ctx, attrs, false), commit(ctx, creations, false)); err != nil || len(creations) == 0 {
		return err
	}
	attrs, _ = noticed() // of the files that have only now been made
	return commit(ctx, attrs, false)
}

// CommitIn returns once all that is deferred in a directory has its outcome. It fails after a setback.
func (k *Keeper) CommitIn(ctx context.Context, dir uint64) error {
	return k.commitNoticed(ctx, &wire.Request{Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: &wire.Ref{Ino: dir}}}}, true)
}

// CommitAnswered returns once all that has been answered so far has its outcome, or cannot be sent just now. It tells nobody of a loss.
func (k *Keeper) CommitAnswered(ctx context.Context) error {
	k.AwaitOrdered(ctx)
	var work []deferral
	k.mu.Lock()
	for _, l := range k.leasesOf(NewNames) {
		work = append(work, l.deferrals()...)
	}
	k.unlock()
	return commit(ctx, work, true)
}

// AwaitOrdered is CommitAnswered for the changes that were written behind.
func (k *Keeper) AwaitOrdered(ctx context.Context) {
	_ = k.Barrier(func() *wire.Caller { return nil }, 0, Sync, nil).Wait(ctx) // it fails only with ctx, which the caller can see
}

// BeginCreate notes a regular file that is being made, so that a look-up of its name waits for the outcome. If the creation is plain and may be
// answered before it is committed, BeginCreate returns the attributes, but for the number and times, that the file will have. EndCreate must follow.
func (k *Keeper) BeginCreate(caller *wire.Caller, create *wire.Create, creation Work, plain bool) *wire.Attr {
	k.mu.Lock()
	defer k.unlock()
	return k.beginCreate(caller, create, creation, plain)
}

// EndCreate says that a new file has its outcome.
func (k *Keeper) EndCreate(ino uint64, err error) {
	k.mu.Lock()
	defer k.unlock()
	k.names.endCreate(ino, err)
}

// Create sends a creation that BeginCreate did not answer. It asks for a hold on the directory if that seems worth while.
func (k *Keeper) Create(ctx context.Context, session Session, caller *wire.Caller, create *wire.Create) (*wire.Reply, error) {
	var h *hold
	var asks bool
	if k.Scope != Nothing {
		k.WhileQueued(func(pending iter.Seq[*wire.Request]) {
			k.mu.Lock()
			defer k.unlock()
			h, asks = k.considerHold(session, caller, create, pending)
		})
	}
	if asks {
		create = create.CloneVT()
		create.Hold = true
	}
	reply, err := k.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Create{Create: create}})
	if h != nil {
		k.mu.Lock()
		defer k.unlock()
		k.names.created(h, asks, caller, create, reply, err)
	}
	return reply, err
}

// IsUnseen reports whether a file is, just now, as its creation and DeferAttrs have left it.
func (k *Keeper) IsUnseen(ino uint64) bool {
	k.mu.Lock()
	defer k.unlock()
	return k.names.byIno[ino].isUnseen()
}

// ForgetUnseen says that a file has been saved or closed, and has no attributes left to commit.
func (k *Keeper) ForgetUnseen(ino uint64) {
	k.mu.Lock()
	defer k.unlock()
	k.names.uncover(k.names.byIno[ino])
}

// AwaitHold waits a little for the primary to confirm the hold that came with a file's creation.
func (k *Keeper) AwaitHold(ctx context.Context, ino uint64) {
	var claim *cache.Claim
	k.mu.Lock()
	if f := k.names.byIno[ino]; f != nil && f.covered && !f.used && !f.isUnseen() {
		claim = f.hold.rights[0].claim
	}
	if k.unlock(); claim != nil {
		select {
		case <-claim.Settled():
		case <-time.After(claimWait):
		case <-ctx.Done():
		}
	}
}

// DeferAttrs reports whether a change to a file's attributes may be answered before it is
// committed. If so, it is sent before anything could notice. ForgetUnseen must follow its outcome.
func (k *Keeper) DeferAttrs(ino uint64, attrs Work) bool {
	k.mu.Lock()
	defer k.unlock()
	return k.names.deferAttrs(ino, attrs)
}

// AttrsWentAhead says, once, that a file's deferred attributes have been committed without its bytes.
func (k *Keeper) AttrsWentAhead(ino uint64) {
	k.mu.Lock()
	defer k.unlock()
	if f := k.names.byIno[ino]; f != nil && f.attrs != nil {
		close(f.hold.deferred[f.attrs].ahead)
	}
}

// IsDeferredWork reports whether the end of a hold may be waiting for a request.
func (k *Keeper) IsDeferredWork(req *wire.Request) bool {
	k.mu.Lock()
	defer k.unlock()
	return k.names.isDeferredWork(req)
}

// LetPass reports whether a change to a file's attributes may go ahead of the save of its bytes. If so,
// that save is sent and awaited before the lease ends.
func (k *Keeper) LetPass(caller *wire.Caller, file *wire.Ref, save Work) bool {
	k.mu.Lock()
	defer k.unlock()
	return k.WritesBehind() && k.trees.letPass(caller, file, save)
}

// Suspend keeps any more changes from being written behind, until resume is called.
func (k *Keeper) Suspend() (resume func()) {
	count := func(more int) {
		k.mu.Lock()
		defer k.unlock()
		k.trees.suspensions += more
	}
	count(1)
	return func() { count(-1) }
}

// Drain ends the leases of the scope Everything, and is the barrier of an unmount. It waits for a primary until ctx ends,
// and then fails with Unreachable if some change may yet be made. Any other failure is a loss that no fsync has reported.
func (k *Keeper) Drain(ctx context.Context) error {
	var ending []*lease
	k.run(ctx, func() step { ending = k.leasesOf(Everything); return endAll(ending) })
	k.mu.Lock()
	defer k.unlock()
	unsafe := 0
	for _, l := range ending {
		unsafe += len(l.ordered)
	}
	if unsafe > 0 {
		return wire.Errorf(wire.Unreachable, "no primary has confirmed the last %d changes", unsafe)
	}
	return k.losses.unheardByUsers()
}

// Close gives back all leases, as far as that can be done before ctx ends.
func (k *Keeper) Close(ctx context.Context) {
	k.run(ctx, func() step { return endAll(slices.Concat(k.leasesOf(Everything), k.leasesOf(NewNames))) })
}

// HasLeases reports whether the client has a lease on any directory.
func (k *Keeper) HasLeases() bool {
	k.mu.Lock()
	defer k.unlock()
	return len(k.names.holds)+len(k.trees.delegations) > 0
}

// Losses returns the client's table of losses.
func (k *Keeper) Losses() *Losses { return k.losses }

// LostLately returns the changes that the grid's status is to name.
func (k *Keeper) LostLately() []*wire.LostChange {
	k.mu.Lock()
	defer k.unlock()
	return k.lostLately()
}

// Stats returns the figures.
func (k *Keeper) Stats() Stats {
	k.mu.Lock()
	defer k.unlock()
	return k.stats
}

// WritesBehind reports whether changes other than new files may be answered before they are committed. Once that is so, it stays so.
func (k *Keeper) WritesBehind() bool { return k.behind.Load() }
