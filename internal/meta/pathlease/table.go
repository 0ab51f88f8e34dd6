// Package pathlease lets clients remember the directories on their paths.
//
// Without it, every step of every path is a question to a server. Directories are
// seldom moved or closed off, so a server that answers such a question may promise
// that the answer will hold for a moment. It keeps the promise by its place in the
// protocol: nothing is committed without it, so it withholds its acknowledgement
// of a record that changes the directory until the holders have given their leases
// back, or the leases have run out.
//
// Invariants:
//   - No lease is granted on a directory that an uncommitted record changes.
//   - A record that changes a directory is not acknowledged while a lease on that
//     directory may be in use.
//   - A server that has just started acknowledges nothing for one Term, since it
//     does not know what it granted before.
//
// A holder that is slow to answer holds up every commit, for a Term at most. It
// then gets no leases for a while, and its look-ups go to the server as before.
package pathlease

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// Term is how long a lease lasts.
	Term = 250 * time.Millisecond
	// Everything stands for all directories at once.
	Everything = 0

	// A holder that takes longer than prompt to give its leases back goes without
	// for penalty.
	prompt  = 20 * time.Millisecond
	penalty = 30 * time.Second

	// A crowd goes without as a whole once its holders have been slow on this many
	// occasions within one penalty.
	maxStrikes = 4

	maxLeases = 1 << 18 // granted between two sweeps
)

// A Holder is one client's stream. Its leases are recalled all together.
type Holder struct {
	// Account is shared by the holders that are penalized together.
	Account string
	// Crowd, if set, is shared by holders that are penalized singly at first, though
	// they could always come back under a new Account.
	Crowd string
	// Notify asks the client to drop its leases and then to call Returned with the
	// number. It must not wait, nor call the Table.
	Notify func(recall uint64)

	recalled, returned uint64
	recalledAt         time.Duration
}

type lease struct {
	holder *Holder
	end    time.Duration
	recall uint64 // the first one that covers it
}

func (l lease) live(now time.Duration) bool { return now < l.end && l.holder.returned < l.recall }

// A hold is a record that waits for leases.
type hold struct {
	seq    uint64
	leases []lease
}

// A Table is one server's leases. It is safe for concurrent use.
type Table struct {
	mu        sync.Mutex
	leases    map[uint64]map[*Holder]lease // by directory
	granted   int
	changedBy map[uint64]uint64 // the last record to change a directory
	forgotten uint64            // changedBy may lack records through this one
	holds     []hold
	penalties map[string]time.Duration
	strikes   map[string][]time.Duration // by crowd: when the latest were
	nextSweep time.Duration
	lastEnd   time.Duration
	closed    bool
}

// New returns the table of a server that starts now.
func New(now time.Duration) *Table {
	return &Table{
		leases: map[uint64]map[*Holder]lease{}, changedBy: map[uint64]uint64{}, penalties: map[string]time.Duration{},
		strikes: map[string][]time.Duration{},
		holds:   []hold{{seq: 1, leases: []lease{{holder: &Holder{}, end: now + Term, recall: 1}}}},
	}
}

// Grant promises that the step from one directory to another stays as it was read,
// and returns for how long: zero if it will not. The read must have begun when the
// records through committed were committed. No lease outlasts limit.
func (t *Table) Grant(now, limit time.Duration, h *Holder, committed, from, to uint64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	end := min(now+Term, limit)
	if t.closed || end <= now || now < max(t.penalties[h.Account], t.penalties[h.Crowd]) || t.granted >= maxLeases ||
		max(t.forgotten, t.changedBy[Everything], t.changedBy[from], t.changedBy[to]) > committed {
		return 0
	}
	t.granted++
	t.lastEnd = max(t.lastEnd, end)
	for _, dir := range [...]uint64{Everything, from, to} {
		holders := t.leases[dir]
		if holders == nil {
			holders = map[*Holder]lease{}
			t.leases[dir] = holders
		}
		holders[h] = lease{holder: h, end: max(end, holders[h].end), recall: h.recalled + 1}
	}
	return end - now
}

// Changes says that a record changes a directory. It must be called before readers
// can see the record.
func (t *Table) Changes(now time.Duration, seq, dir uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.changedBy[dir] = max(t.changedBy[dir], seq)
	var live []lease
	for h, l := range t.leases[dir] {
		if !l.live(now) {
			continue
		}
		if h.recalled < l.recall {
			if h.returned == h.recalled {
				h.recalledAt = now
			}
			h.recalled++
			h.Notify(h.recalled)
		}
		live = append(live, l)
	}
	if live != nil {
		t.holds = append(t.holds, hold{seq, live})
	}
}

// Returned says that a client has dropped the leases that a recall covers, and
// reports whether that is news.
func (t *Table) Returned(now time.Duration, h *Holder, recall uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if recall <= h.returned || recall > h.recalled {
		return false
	}
	if now-h.recalledAt > prompt {
		t.penalize(now, h)
	}
	h.returned, h.recalledAt = recall, now
	return true
}

func (t *Table) penalize(now time.Duration, h *Holder) {
	t.penalties[h.Account] = now + penalty
	strikes := t.strikes[h.Crowd]
	if h.Crowd == "" || len(strikes) > 0 && now-strikes[len(strikes)-1] < Term {
		return
	}
	strikes = append(slices.DeleteFunc(strikes, func(at time.Duration) bool { return now-at > penalty }), now)
	if t.strikes[h.Crowd] = strikes; len(strikes) >= maxStrikes {
		t.penalties[h.Crowd] = now + penalty
	}
}

// Acknowledgeable returns how many of the synced records may be acknowledged.
func (t *Table) Acknowledgeable(now time.Duration, synced uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holds = slices.DeleteFunc(t.holds, func(h hold) bool {
		live := false
		for _, l := range h.leases {
			live = live || l.live(now)
			if l.holder.returned < l.holder.recalled && now-l.holder.recalledAt > prompt {
				t.penalize(now, l.holder)
			}
		}
		if live {
			synced = min(synced, h.seq-1)
		}
		return !live
	})
	return synced
}

// Close stops the granting, and returns how long it is until the last lease ends.
func (t *Table) Close(now time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	return max(t.lastEnd-now, 0)
}

// Sweep forgets what is over. It may be called as often as is convenient.
func (t *Table) Sweep(now time.Duration, committed uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now < t.nextSweep {
		return
	}
	t.nextSweep, t.granted = now+4*Term, 0
	maps.DeleteFunc(t.penalties, func(_ string, end time.Duration) bool { return end <= now })
	maps.DeleteFunc(t.changedBy, func(_, seq uint64) bool {
		if seq <= committed {
			t.forgotten = max(t.forgotten, seq)
		}
		return seq <= committed
	})
	maps.DeleteFunc(t.leases, func(_ uint64, holders map[*Holder]lease) bool {
		maps.DeleteFunc(holders, func(_ *Holder, l lease) bool { return !l.live(now) })
		return len(holders) == 0
	})
}
