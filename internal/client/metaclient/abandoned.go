package metaclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// withdraw keeps a change whose caller has left from beginning, since it could undo what that caller
// does next, from anywhere. It keeps its place in the queue, where a change that does nothing stands in for it.
func (d *dispatcher) withdraw(c *Call) {
	if c.withdrawn {
		return
	}
	c.withdrawn = true
	d.abandoned.add(c.req.Caller, c.done)
	switch l := c.at; {
	case l == nil:
	case len(l.out.withdrawn.ids()) < wire.MaxWithdrawn:
		l.out.withdrawn.add(c.id)
		l.out.ping = true
		l.out.ready.Notify()
	default:
		d.closeStream(l, nil)
	}
}

// withdrawals are the ids for Requests.Withdrawn. They are changed under dispatcher.mu, and read without it.
type withdrawals struct{ sorted atomic.Pointer[[]uint64] }

func (w *withdrawals) ids() []uint64 {
	if ids := w.sorted.Load(); ids != nil {
		return *ids
	}
	return nil
}

func (w *withdrawals) add(id uint64) {
	at, _ := slices.BinarySearch(w.ids(), id)
	w.sorted.Store(new(slices.Insert(slices.Clone(w.ids()), at, id)))
}

func (w *withdrawals) remove(id uint64) {
	w.sorted.Store(new(slices.DeleteFunc(slices.Clone(w.ids()), func(other uint64) bool { return other == id })))
}

// An abandonedChange has lost its caller, who has usually been killed, and may begin before the primary
// hears of that. If the caller's locks were released meanwhile, it would take effect when
// they were already somebody else's.
type abandonedChange struct {
	uid  uint32
	done <-chan struct{}
}

func (a abandonedChange) over() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// abandonedChanges lists those that may still be in flight. Its lock is taken last.
type abandonedChanges struct {
	mu   sync.Mutex
	list []abandonedChange
}

func (a *abandonedChanges) add(caller *wire.Caller, done <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.list = append(slices.DeleteFunc(a.list, abandonedChange.over), abandonedChange{caller.GetUid(), done})
}

// await returns once a user's abandoned changes have their outcomes, or ctx ends.
func (a *abandonedChanges) await(ctx context.Context, caller *wire.Caller) {
	a.awaitListed(ctx, caller)
	a.awaitListed(ctx, caller) // a change that another goroutine was making is listed anew as it is withdrawn
}

func (a *abandonedChanges) awaitListed(ctx context.Context, caller *wire.Caller) {
	a.mu.Lock()
	a.list = slices.DeleteFunc(a.list, abandonedChange.over)
	abandoned := slices.Clone(a.list)
	a.mu.Unlock()
	for _, change := range abandoned {
		if change.uid == caller.GetUid() {
			select {
			case <-change.done:
			case <-ctx.Done():
			}
		}
	}
}
