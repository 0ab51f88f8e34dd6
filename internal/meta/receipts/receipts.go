// Package receipts lets the primary match a save with the receipts that the stores send it.
// A client can then send its save along with the bytes, and the receipts need not go back to the
// client first. The save is not numbered until they have come, so nothing durable is ever in doubt.
//
// Invariants:
//   - Nothing here is trusted. The catalog checks these receipts as it does a client's, so
//     one that is lost or late costs only time.
//   - Each wait ends exactly once, and within Patience.
//   - Waiting takes nothing away: no client can spoil another's save by naming its blob.
//
// Why it is built this way:
//   - journal/095-receipts-go-to-the-primary.md
//   - journal/096-staged-saves.md
package receipts

import (
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// Patience is how long a save waits. It is far less than a recall may take, since the
	// save may be what ends a lease.
	Patience = 100 * time.Millisecond

	copies = 2 // that a save needs, in either mode
	// remembered is how many blobs' receipts are kept, at least. Twice as many may be.
	remembered = 8192
)

type blob struct{ session, number uint64 }

func blobOf(id *wire.BlobID) blob { return blob{id.GetSession(), id.GetNumber()} }

type waiter struct {
	timer *time.Timer // whoever stops it, or else its own function, ends the wait
	done  func([]*wire.Receipt)
}

// A Table is safe for concurrent use. The zero value is empty.
type Table struct {
	mu           sync.Mutex
	newer, older map[blob][]*wire.Receipt
	waiting      map[blob][]*waiter
}

func (t *Table) receipts(b blob) []*wire.Receipt {
	if found, ok := t.newer[b]; ok {
		return found
	}
	return t.older[b]
}

// Add takes a store's receipt, and ends the waits that it completes.
func (t *Table) Add(r *wire.Receipt) {
	found, ready := t.add(r)
	for _, w := range ready {
		if w.timer.Stop() {
			w.done(found)
		}
	}
}

func (t *Table) add(r *wire.Receipt) (found []*wire.Receipt, ready []*waiter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	b := blobOf(r.GetBlob())
	found = t.receipts(b)
	ofTry := slices.IndexFunc(found, func(other *wire.Receipt) bool { return other.GetRepeat() == r.GetRepeat() })
	if isPair(found) || r.GetRepeat() > wire.MaxRepeats {
		return nil, nil
	}
	if t.newer == nil || len(t.newer) >= remembered {
		t.newer, t.older = map[blob][]*wire.Receipt{}, t.newer
	}
	if ofTry < 0 {
		t.newer[b] = append(slices.Clip(found), r)
		return nil, nil
	}
	found, ready = []*wire.Receipt{found[ofTry], r}, t.waiting[b]
	t.newer[b] = found
	delete(t.waiting, b)
	return found, ready
}

// isPair reports whether a blob has both receipts of one try. Until then it has at most one of each.
func isPair(found []*wire.Receipt) bool {
	return len(found) == copies && found[0].GetRepeat() == found[1].GetRepeat()
}

// Await calls done with a blob's receipts once there are enough, which may be at once, or
// with none after Patience. done must not block, nor modify them.
func (t *Table) Await(id *wire.BlobID, done func([]*wire.Receipt)) {
	b := blobOf(id)
	t.mu.Lock()
	if found := t.receipts(b); isPair(found) {
		t.mu.Unlock()
		done(found)
		return
	}
	defer t.mu.Unlock()
	w := &waiter{done: done}
	w.timer = time.AfterFunc(Patience, func() {
		t.forget(b, w)
		done(nil)
	})
	if t.waiting == nil {
		t.waiting = map[blob][]*waiter{}
	}
	t.waiting[b] = append(t.waiting[b], w)
}

func (t *Table) forget(b blob, w *waiter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting[b] = slices.DeleteFunc(t.waiting[b], func(other *waiter) bool { return other == w })
	if len(t.waiting[b]) == 0 {
		delete(t.waiting, b)
	}
}
