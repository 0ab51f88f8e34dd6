package metadb

import (
	"context"
	"errors"
	"time"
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

func (l *DB) awaitFollower() { l.followerSeen.Store(new(time.Now())) }

func (l *DB) followerAwaited() bool {
	seen := l.followerSeen.Load()
	return seen != nil && time.Since(*seen) < followerPatience
}

// journalLimit is raised while a server catches up from a snapshot. If the journal
// wrapped meanwhile, it would need another snapshot, which reads the whole index again,
// and under load it might never arrive. On a full disk the journal reuses the files that it has.
func (l *DB) journalLimit() (int64, error) {
	if l.NearlyFull() {
		return min(l.options.JournalBytes, l.journal.Extent().Bytes), nil
	}
	if !l.followerAwaited() {
		return l.options.JournalBytes, nil
	}
	stateBytes, err := l.db.EstimateDiskUsage(stateStart, stateEnd)
	return max(l.options.JournalBytes, int64(stateBytes)), err
}

// keep is the keeper's step: it holds the journal and the index within bounds.
func (l *DB) keep() (more bool, err error) {
	l.mu.Lock()
	racing := l.lastHalfSegment < racingTime && time.Since(l.halfSegmentBegan) < racingTime
	l.mu.Unlock()
	if !racing && !l.NearlyFull() {
		if err := l.journal.Provision(); err != nil {
			l.options.Log.Warn("cannot prepare the next journal segment", "error", err)
		}
	}
	l.keepMu.Lock()
	defer l.keepMu.Unlock()
	if err := l.pruneIndex(); err != nil {
		return false, err
	}
	return l.dropSegment()
}

// dropSegment gives up the oldest segment if it is unneeded, or if the journal is
// too large, in which case spare files go first. It needs keepMu.
func (l *DB) dropSegment() (dropped bool, err error) {
	limit, err := l.journalLimit()
	if err != nil {
		return false, err
	}
	// Spares outlast a raised limit, and on a full disk no writing would use them up.
	if shed, err := l.journal.ShedSpare(limit); shed || err != nil {
		return shed, err
	}
	e := l.journal.Extent()
	l.mu.Lock()
	applied, retained := l.base.seq, l.retained
	l.mu.Unlock()
	last := e.Second - 1
	unneeded := e.Second == e.First || last <= retained && e.Segments > keptSegments
	used := e.Bytes - e.SpareBytes
	tooLarge := used+2*l.options.segmentBytes() > limit && e.Segments > keptSegments
	if e.Segments == 1 || last > applied || !unneeded && !tooLarge {
		return false, nil
	}

	flushed, err := readFlushed(l.db, positionKey, decodePosition)
	if err != nil {
		return false, err
	}
	if last > flushed.seq {
		// Flushing early leaves room to write on meanwhile, in files that already exist.
		if !tooLarge && used < limit/2 {
			return false, nil
		}
		if err := l.flush(); err != nil {
			return false, err
		}
	}
	if after := max(retained, e.First-1); after < last {
		// If the segment is unreadable, the index falls short of the journal, and so
		// is no longer used.
		if err := l.indexThrough(context.Background(), after, last); errors.Is(err, ErrDamaged) {
			l.options.Log.Error("old journal records are unreadable; absent servers will need the whole state", "error", err)
		} else if err != nil {
			return false, err
		}
	}
	if err := l.reason(); err != nil {
		return false, err // what Pebble says that it has flushed may not be on the disk
	}
	return true, l.journal.DropOldest(limit)
}
