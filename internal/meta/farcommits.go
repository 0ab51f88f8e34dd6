package meta

import (
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client at the far site need not wait for the primary to hear of a commit. The primary sends
// it each reply as soon as the record is numbered, marked as provisional. The client then asks
// a server at its own site, which finds out by itself, to say when that record is committed.
// From a centre that question would come too late, so a client names its session in advance (journal/231-commits-from-a-centre.md).
// The ordinary reply still follows, so a fault here costs only time.

// maxAwaited bounds the records that one stream waits for.
const maxAwaited = 1024

// commitWatch is a far server's list of the streams that wait to hear of a commit.
type commitWatch struct {
	mu        sync.Mutex
	committed *wire.Position
	awaited   map[*caller][]*wire.Position // in order
	watchers  map[uint64]*caller           // by session
}

// watchCommits checks that the session is the caller's, since the times of its commits are nobody else's business.
func (f *frontend) watchCommits(c call) (*wire.Reply, error) {
	now := f.driver.Availability()
	if !f.checkReport(c, f.rules.Env(c.from.Peer, now.Sites, now.Parted)) {
		return nil, wire.WrongServer
	}
	f.driver.commits.watch(c.from, c.Session)
	return &wire.Reply{}, nil
}

// watch has a stream await each record that has a change of the session's. A stream watches one session, and a session has one watcher.
func (w *commitWatch) watch(c *caller, session uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if c.leftWatch {
		return
	}
	if w.watchers == nil {
		w.watchers = map[uint64]*caller{}
	}
	w.unwatch(c)
	w.watchers[session], c.watched = c, session
}

func (w *commitWatch) unwatch(c *caller) {
	if w.watchers[c.watched] == c {
		delete(w.watchers, c.watched)
	}
}

// noteRecords sees records before the replica does. One that is then refused can cause only a needless message.
func (w *commitWatch) noteRecords(records []*wire.Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.watchers) == 0 {
		return
	}
	for _, record := range records {
		_ = kv.Changes(record.GetChanges()).Each(func(key, _ []byte) {
			if c := w.watchers[namespace.SessionOfOutcome(key)]; c != nil {
				w.add(c, record.Epoch, record.Seq)
			}
		})
	}
}

// await has the stream told once the record is committed. It may never be, if its epoch has ended.
func (w *commitWatch) await(c *caller, record *wire.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// Only the numbers are kept: the message may be padded, and is no longer charged for.
	w.add(c, record.GetEpoch(), record.GetSeq())
}

func (w *commitWatch) add(c *caller, epoch, seq uint64) {
	if w.awaited == nil {
		w.awaited = map[*caller][]*wire.Position{}
	}
	records := w.awaited[c]
	if n := len(records); n > 0 && records[n-1].Epoch == epoch && records[n-1].Seq == seq {
		return
	}
	w.awaited[c] = append(records[:min(len(records), maxAwaited-1)], &wire.Position{Epoch: epoch, Seq: seq})
	w.tell(c)
}

func (w *commitWatch) leave(c *caller) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.awaited, c)
	w.unwatch(c)
	c.leftWatch = true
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
