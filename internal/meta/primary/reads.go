package primary

import (
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The primary stores reads one small transaction at a time, with a pause after each. So however many files are being
// read, they take a small and fixed share of the sequencer and of the journal, and less when commits are slow.
const (
	readingsAtOnce = 256
	readingsPause  = 4 * time.Millisecond
	// A credential's report is refused while so many of its readings wait, and any while maxWaitingReadings do in all.
	maxOwnReadings, maxWaitingReadings = 1 << 16, 1 << 19
)

// readings are those that wait to be stored. Credentials take turns, so that one's walk does not hold up another's.
type readings struct {
	filled wait.Notifier

	mu    sync.Mutex
	of    map[string][]namespace.Reading
	turns []string
	count int
}

func (q *readings) hasRoom(account string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.of[account]) < maxOwnReadings && q.count < maxWaitingReadings
}

func (q *readings) add(account string, some []namespace.Reading) {
	if len(some) == 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.of[account]) == 0 {
		q.turns = append(q.turns, account)
	}
	q.of[account], q.count = append(q.of[account], some...), q.count+len(some)
	q.filled.Notify()
}

func (q *readings) take() (some []namespace.Reading) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(some) < readingsAtOnce && len(q.turns) > 0 {
		account := q.turns[0]
		own := q.of[account]
		n := min(readingsAtOnce-len(some), len(own))
		if some, q.turns = append(some, own[:n]...), slices.Delete(q.turns, 0, 1); n == len(own) {
			delete(q.of, account)
		} else {
			q.of[account], q.turns = own[n:], append(q.turns, account)
		}
	}
	q.count -= len(some)
	return some
}

// NoteReads takes a client's report. Most reads are no news, and those are dropped here, outside the sequencer.
func (p *Primary) NoteReads(c Call) (*wire.Reply, error) {
	op, account := c.GetNoteReads(), c.From.Peer.Account()
	if len(op.GetFiles())+len(op.GetTrees()) > wire.MaxNotedReads {
		return nil, wire.TooLarge
	} else if !p.readings.hasRoom(account) {
		return nil, wire.Errorf(wire.Busy, "too many reads wait to be noted")
	}
	view := p.database.View(metadb.Committed)
	found := namespace.NewReadings(view, p.env(c.From.Peer), op)
	if view.Close() != nil || !p.lease.holds() {
		return nil, wire.WrongServer
	}
	p.readings.add(account, found)
	return new(wire.Reply), nil
}

func (p *Primary) storeReadings() {
	for wait.Sleep(p.ctx, readingsPause) {
		some := p.readings.take()
		if len(some) == 0 {
			select {
			case <-p.readings.filled:
			case <-p.ctx.Done():
			}
			continue
		}
		var noted map[wire.Subject][]*wire.NotedRead
		store := func(tx kv.Txn, _ catalog.Env) error {
			noted = namespace.NoteReadings(tx, some)
			return nil
		}
		for p.lease.replica.Availability().Full || p.own.UpdateAhead(p.ctx, store) != nil {
			if !wait.Sleep(p.ctx, time.Second) {
				return
			}
		}
		p.leases.TellOfReads(noted)
	}
}
