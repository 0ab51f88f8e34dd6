package metadb

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
	"github.com/twinfs/twinfs/internal/meta/metadb/journal"
)

// keptSegments stay even if nobody needs them, for a server that restarts from a
// slightly older position than it had reported.
const keptSegments = 3

// A journal that fills half a segment within racingTime gets no new ones filled with
// zeros. That would double its writing, and its syncs are large enough not to gain.
const racingTime = 250 * time.Millisecond

// followerPatience is how long a server that was sent the state is given to ask for
// the records after it, and then for more.
const followerPatience = 30 * time.Second

// The trimmer owns the journal's old end. It drops the segments that are not needed or do not fit,
// having put in the index whatever an absent server may still want to know of them.
type trimmer struct {
	history  *history
	journal  *journal.Journal
	db       *engine.Engine
	lifetime *engine.Lifetime
	options  Options
	wake     wait.Notifier

	followerSeen atomic.Pointer[time.Time] // when an export, or the reads after one, last got on
	filling      fillRate

	mu    sync.Mutex
	index changeIndex
	// foundAtOpen is the last record that was on the disk. Until a later one has been applied, no
	// primary has vouched for this disk, and the journal may be the only sound copy of its records.
	foundAtOpen uint64
}

// A fillRate follows how fast the journal is written, half a segment at a time.
type fillRate struct {
	mu       sync.Mutex
	bytes    int // in the present half
	began    time.Time
	lastTook time.Duration
}

// written is told of every batch that the journal has synced.
func (t *trimmer) written(bytes int) {
	f := &t.filling
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bytes += bytes
	if f.bytes > int(t.options.segmentBytes()/2) {
		f.bytes, f.lastTook, f.began = 0, time.Since(f.began), time.Now()
		t.wake.Notify()
	}
}

func (f *fillRate) racing() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lastTook < racingTime && time.Since(f.began) < racingTime
}

func (t *trimmer) awaitFollower() { t.followerSeen.Store(new(time.Now())) }

func (t *trimmer) followerAwaited() bool {
	seen := t.followerSeen.Load()
	return seen != nil && time.Since(*seen) < followerPatience
}

// journalLimit is raised while a server catches up from an export. If the journal
// wrapped meanwhile, it would need another export, which reads the whole index again,
// and under load it might never arrive. On a full disk the journal reuses the files that it has, and keeps two spares.
func (t *trimmer) journalLimit() (int64, error) {
	if t.options.NearlyFull() {
		e := t.journal.Extent()
		return min(t.options.JournalBytes, e.Bytes, e.Bytes-e.SpareBytes+2*t.options.segmentBytes()), nil
	}
	if !t.followerAwaited() {
		return t.options.JournalBytes, nil
	}
	stateBytes, err := t.db.EstimateDiskUsage(stateStart, stateEnd)
	return max(t.options.JournalBytes, int64(stateBytes)), err
}

// step holds the journal and the index within bounds.
func (t *trimmer) step() (more bool, err error) {
	if !t.filling.racing() && !t.options.NearlyFull() {
		if err := t.journal.Provision(); err != nil {
			t.options.Log.Warn("cannot prepare the next journal segment", "error", err)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.index.prune(t.history.Retained()); err != nil {
		return false, err
	}
	return t.dropSegment()
}

// dropSegment gives up the oldest segment if it is unneeded, or if the journal is
// too large, in which case spare files go first. It needs mu.
func (t *trimmer) dropSegment() (dropped bool, err error) {
	limit, err := t.journalLimit()
	if err != nil {
		return false, err
	}
	// Spares outlast a raised limit, and on a full disk no writing would use them up.
	if shed, err := t.journal.ShedSpare(limit); shed || err != nil {
		return shed, err
	}
	e := t.journal.Extent()
	at := t.history.position()
	applied, retained := at.seq, at.retained
	last := e.Second - 1
	unneeded := e.Second == e.First || last <= retained && e.Segments > keptSegments && applied > t.foundAtOpen
	used := e.Bytes - e.SpareBytes
	tooLarge := used+2*t.options.segmentBytes() > limit && e.Segments > keptSegments
	if e.Segments == 1 || last > applied || !unneeded && !tooLarge {
		return false, nil
	}

	flushed, err := readFlushed(t.db.DB, positionKey, decodePosition)
	if err != nil {
		return false, err
	}
	if last > flushed.seq {
		// Flushing early leaves room to write on meanwhile, in files that already exist.
		if !tooLarge && used < limit/2 {
			return false, nil
		}
		if err := t.db.Flush(); err != nil {
			return false, err
		}
	}
	if after := max(retained, e.First-1); after < last {
		// If the segment is unreadable, the index falls short of the journal, and so
		// is no longer used.
		if err := t.index.extend(context.Background(), after, last); errors.Is(err, ErrDamaged) {
			t.options.Log.Error("old journal records are unreadable; absent servers will need the whole state", "error", err)
		} else if err != nil {
			return false, err
		}
	}
	if err := t.lifetime.Err(); err != nil {
		return false, err // what Pebble says that it has flushed may not be on the disk
	}
	return true, t.journal.DropOldest(limit)
}
