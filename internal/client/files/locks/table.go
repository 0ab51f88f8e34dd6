package locks

import (
	"math"
	"sync"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

type lockOwner struct {
	id    uint64
	flock bool
}

func ownerOf(l *wire.Lock) lockOwner { return lockOwner{l.Owner, l.Flock} }

func (o lockOwner) everything() *wire.Lock {
	return &wire.Lock{Kind: wire.Lock_UNLOCK, Flock: o.flock, Owner: o.id, End: math.MaxInt64}
}

// contendsWith reports whether two owners' locks can conflict.
func (o lockOwner) contendsWith(other lockOwner) bool {
	return o.flock == other.flock && o.id != other.id
}

func coversEverything(l *wire.Lock) bool { return l.Flock || l.Start == 0 && l.End >= math.MaxInt64 }

// lockState goes one way: requested ──▶ granted ──▶ lost.
type lockState int

const (
	lockRequested lockState = iota
	lockGranted
	lockLost // its epoch has ended, and its owner has not let go since
)

// A Table is the locks that this client may have on one file. The zero Table is ready for use.
type Table struct {
	ordering sync.Mutex // keeps requests in the order of their bookkeeping
	mu       sync.Mutex // comes after ordering and the file's own lock
	byOwner  map[lockOwner]*heldLock
}

// Expire marks the locks that went with an ended epoch, and reports whether there were any.
func (t *Table) Expire() (lost bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for owner, held := range t.byOwner {
		switch {
		case held.state == lockLost || !held.epoch.Ended():
		case held.state == lockGranted:
			held.state, lost = lockLost, true
		default:
			delete(t.byOwner, owner)
		}
	}
	return lost
}

// Check fails while some owner believes in a lock that it has lost.
func (t *Table) Check() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, held := range t.byOwner {
		if held.state == lockLost && !held.leaving {
			return ErrLost
		}
	}
	return nil
}

// leave returns the locks that were last taken through a Holder, to be released.
func (t *Table) leave(h *Holder) (own map[lockOwner]*heldLock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for owner, held := range t.byOwner {
		if held.holder == h {
			if own == nil {
				own = map[lockOwner]*heldLock{}
			}
			own[owner], held.leaving = held, true
		}
	}
	return own
}

// heldLock says that an owner may have locks on the file. The primary knows
// which. Each request for a lock replaces the owner's heldLock with a new one.
type heldLock struct {
	epoch     metaclient.LockEpoch
	holder    *Holder
	exclusive bool         // some of them may be
	barred    ranges.Range // spans every exclusive one that has been asked for
	state     lockState
	loss      func() error // see File.WatchLosses; as of the first of them
	guards    Guards       // that have been made of them
	// leaving is set once all are to be released. From then on it is not replaced, only
	// removed. The kernel gives the name of an owner that has gone to the next, without
	// waiting, and that one must neither inherit these locks nor lose its own with them.
	leaving bool
}

func (held *heldLock) bar(l *wire.Lock) {
	r := spanOf(l)
	if held.barred.To > 0 {
		r = ranges.Range{From: min(r.From, held.barred.From), To: max(r.To, held.barred.To)}
	}
	held.barred = r
}

// excludes reports whether another owner may have, or believe that it has, an exclusive lock that conflicts with l.
func (t *Table) excludes(l *wire.Lock) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for owner, held := range t.byOwner {
		if held.exclusive && owner.contendsWith(ownerOf(l)) && RangeOf(l).Overlaps(ranges.Set{held.barred}) {
			return true
		}
	}
	return false
}

// ErrLost is for work that relies on a lock which has been lost.
var ErrLost = wire.Errorf(wire.Unknown, "the file's locks were lost while the client was out of touch")

func (t *Table) heldBy(owner lockOwner) *heldLock {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byOwner[owner]
}

// toUnlock returns the locks that an unlock is for, if there are any.
func (t *Table) toUnlock(l *wire.Lock) *heldLock {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := t.byOwner[ownerOf(l)]
	if held != nil && coversEverything(l) {
		held.leaving = true
	}
	return held
}

func (t *Table) guardsOf(held *heldLock) Guards {
	t.mu.Lock()
	defer t.mu.Unlock()
	return held.guards
}
