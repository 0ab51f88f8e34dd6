package meta

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/admission"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/fairqueue"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/receipts"
	"github.com/twinfs/twinfs/internal/meta/repair"
	"github.com/twinfs/twinfs/internal/meta/sessions"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An office is everything that a server does as primary, for one epoch.
type office struct {
	*server
	*sessions.Manager
	epoch     uint64
	began     time.Time
	ctx       context.Context
	end       context.CancelFunc
	repairer  *repair.Repairer
	admission *admission.Controller
	receipts  receipts.Table
	linkUse   [membership.Witness]atomic.Pointer[wire.LinkUse] // by member
	// The clients' changes that have been answered, and their nanoseconds.
	changes, changesTook atomic.Int64
	// storeStreams has, by name, the context of the stream on which each store last
	// showed that its disk is the one that the catalog describes.
	storeStreams sync.Map

	jobs              *fairqueue.Queue[job]
	draft             kv.Draft    // the sequencer's own
	numbered, batches chan *batch // to be announced; to be confirmed

	leases    *leases.Table[*job]
	resumable wait.Notifier // rings when a recall has ended
	resumed   []*job        // the sequencer's own: those that it runs before any in the queue
}

func newOffice(s *server, epoch uint64) *office {
	o := &office{server: s, epoch: epoch, began: time.Now(), jobs: fairqueue.New[job](), numbered: make(chan *batch, batchQueue), batches: make(chan *batch, batchQueue)}
	o.ctx, o.end = context.WithCancel(s.ctx)
	_, last := s.database.Last()
	o.resumable = wait.NewNotifier()
	o.leases = leases.New[*job](s.holder.Now(), leases.Config{Epoch: epoch, First: last, Resumable: o.resumable.Notify})
	o.admission = admission.New(s.grid.Tuning)
	o.Manager = sessions.New(o, s.grid.Tuning, s.log)
	o.repairer = repair.New(o, s.holder.Dialer, s.grid.Tuning, s.log)
	return o
}

func (o *office) run() {
	var duties sync.WaitGroup
	duties.Go(o.sequence)
	duties.Go(o.announce)
	duties.Go(o.confirm)
	duties.Go(o.regulate)
	duties.Go(func() { o.Manager.Run(o.ctx) })
	duties.Go(func() { o.repairer.Run(o.ctx) })
	for member := range membership.Witness {
		duties.Go(func() { o.surveyLink(member) })
	}
	duties.Wait()
}

// Epoch implements repair.Primary.
func (o *office) Epoch() uint64 { return o.epoch }

// Sites implements repair.Primary.
func (o *office) Sites() wire.Sites { return o.standing.Load().Sites }

// Changes implements repair.Primary.
func (o *office) Changes() (uint64, time.Duration) {
	return uint64(o.changes.Load()), time.Duration(o.changesTook.Load())
}

// View reads the committed state. It fails unless the lease held throughout.
func (o *office) View(ctx context.Context, do func(kv.Reader) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	view := o.database.View(metadb.Committed)
	err := o.runOwn(func() error { return do(view) })
	if err := view.Close(); err != nil {
		return err
	}
	if !o.leased() {
		return wire.WrongServer
	}
	return err
}

// leasedAfterStep is leased, once the step that is under way has published what it
// did. A drop is made known only after the commits that it lets through.
func (o *office) leasedAfterStep() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.leased()
}

func (o *office) leased() bool {
	now, s := o.holder.Now(), o.standing.Load()
	return s.Role == wire.Standing_PRIMARY && s.Epoch == o.epoch && s.Current(now)
}

// Update runs a transaction, and returns once it is committed. Even if ctx ends,
// it does not return while do may still be called.
func (o *office) Update(ctx context.Context, do func(kv.Txn, catalog.Env) error) error {
	var failed error
	ran, done := make(chan struct{}), make(chan error, 1)
	o.submit(&job{
		run: func(tx kv.Txn, env namespace.Env) {
			defer close(ran)
			draft := kv.NewDraft(tx)
			if failed = ctx.Err(); failed == nil {
				failed = o.runOwn(func() error { return do(draft, env.Env) })
			}
			if failed == nil {
				failed = namespace.CheckSize(draft)
			}
			if failed == nil {
				draft.MergeInto(tx)
			}
		},
		done: func(err error) { done <- err },
	})
	select {
	case err := <-done:
		return cmp.Or(err, failed)
	case <-ran:
	}
	select {
	case err := <-done:
		return cmp.Or(err, failed)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// maxRepairs is how often one save may wait for its base to be repaired.
const maxRepairs = 4

// change runs a client's change, and answers it once that is safe.
func (o *office) change(c call, repairs int) {
	// A retry goes through, as it may have happened already.
	if o.standing.Load().Full && !c.Retry && takesSpace(c.Request) {
		c.refuse(wire.Errorf(wire.NoSpace, "a metadata server's disk is nearly full"))
		return
	}
	var reply *wire.Reply
	var sites wire.Sites
	var provisional func(*wire.Position)
	if c.Provisional {
		provisional = func(record *wire.Position) { c.answerProvisionally(reply, sites, record) }
	}
	began := time.Now()
	o.submit(&job{
		from: c.from, who: c.person(), save: wire.SaveIn(c.Request), provisional: provisional,
		run: func(tx kv.Txn, env namespace.Env) {
			env.Peer, env.NoInline = c.from.peer, !o.admission.Take(c.Request)
			reply, sites = o.runChange(tx, env, c.Request), env.Sites
			reply.SequencedIn, reply.AwaitedReceipts = int64(time.Since(c.arrived)), int64(c.awaitedReceipts)
			if c.GetSetLock() != nil && reply.Failure == nil {
				o.Heard(c.Session) // so that a lock is good for the whole of session_timeout
			}
		},
		done: func(err error) {
			o.changesTook.Add(int64(time.Since(began)))
			o.changes.Add(1)
			switch {
			case err != nil:
				c.refuse(err)
			case errors.Is(reply.Failure.Err(), wire.NeedsRepair) && repairs > 0:
				o.tasks.Go(func() { o.repairFirst(c, reply.Attr.GetIno(), repairs-1) })
			case namespace.Overtaken(c.Request, reply, o.Sites()):
				o.tasks.Go(func() { o.copyFirst(c, reply) })
			case c.GetOpenSession() != nil && reply.Failure == nil:
				o.Keep(reply.Session, nil)
				c.from.session.Store(reply.Session)
				c.answer(reply)
			default:
				reply.Narrow(sites, o.Sites())
				c.answer(reply)
			}
		},
	})
}

func takesSpace(req *wire.Request) bool {
	return req.GetCreate() != nil || req.GetLink() != nil || len(req.GetSave().GetUploads()) > 0 ||
		len(req.GetSetXattr().GetValue()) > 0
}

// repairFirst copies the generation that a save builds on, then tries the save
// again: a change is not safe until what it leaves unchanged is safe too.
func (o *office) repairFirst(c call, ino uint64, repairs int) {
	ctx, cancel := o.during(c.from.ctx)
	defer cancel()
	if o.repairer.Urge(ctx, ino) != nil {
		// Another attempt at the same change may have worked meanwhile. The rules
		// know, so they have the last word.
		repairs = 0
	}
	o.change(c, repairs)
}

// copyFirst confirms a save once its contents have reached a site that joined while
// it was on its way.
func (o *office) copyFirst(c call, reply *wire.Reply) {
	ctx, cancel := o.during(c.from.ctx)
	defer cancel()
	sites := o.Sites()
	switch err := o.repairer.Urge(ctx, reply.Attr.GetIno()); {
	case err == nil:
		reply.Layout.Sites |= uint32(sites & o.Sites())
		c.answer(reply)
	case o.leased():
		c.refuse(wire.Errorf(wire.Unknown, "the save is at only one site so far: %v", err))
	default:
		c.from.turnedAway.Store(true)
		c.refuse(wire.Deposed)
	}
}

// during returns a context that ends with ctx or with the office.
func (o *office) during(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(o.ctx, cancel)
	return ctx, func() { stop(); cancel() }
}
