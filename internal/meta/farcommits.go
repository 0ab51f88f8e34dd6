package meta

import (
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client at the far site need not wait for the primary to hear of a commit. The primary sends
// it each reply as soon as the record is numbered, marked as provisional. The client then asks
// a server at its own site, which finds out by itself, to say when that record is committed.
// The ordinary reply still follows, so a fault here costs only time.

// maxAwaited bounds the records that one stream waits for.
const maxAwaited = 1024

// commitWatch is a far server's list of the streams that wait to hear of a commit.
type commitWatch struct {
	mu        sync.Mutex
	committed *wire.Position
	awaited   map[*caller][]*wire.Position // in order
}

// await has the stream told once the record is committed. It may never be, if its epoch has ended.
func (w *commitWatch) await(c *caller, record *wire.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.awaited == nil {
		w.awaited = map[*caller][]*wire.Position{}
	}
	// Only the numbers are kept: the message may be padded, and is no longer charged for.
	records := w.awaited[c]
	w.awaited[c] = append(records[:min(len(records), maxAwaited-1)], &wire.Position{Epoch: record.GetEpoch(), Seq: record.GetSeq()})
	w.tell(c)
}

func (w *commitWatch) leave(c *caller) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.awaited, c)
}

func (w *commitWatch) advance(epoch, seq uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if seq == 0 || epoch == w.committed.GetEpoch() && seq == w.committed.GetSeq() {
		return
	}
	w.committed = &wire.Position{Epoch: epoch, Seq: seq}
	for c := range w.awaited {
		w.tell(c)
	}
}

func (w *commitWatch) tell(c *caller) {
	records := w.awaited[c]
	if records[0].Compare(w.committed) > 0 {
		return
	}
	c.committed.Store(w.committed)
	c.Wake.Notify()
	w.awaited[c] = slices.DeleteFunc(records, func(p *wire.Position) bool { return p.Compare(w.committed) <= 0 })
	if len(w.awaited[c]) == 0 {
		delete(w.awaited, c)
	}
}
