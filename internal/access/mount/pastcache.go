package mount

import (
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/client/history"
)

// The kernel looks up every name of a path for every call, and at a centre each question takes a
// round trip. What a name of the past leads to does not change, so no lease is needed to remember
// it. A user's right to see it can, and so it is remembered for that user alone, and briefly.
// Opens and listings are always put to a server.
const (
	foundFor = 5 * time.Second
	maxFound = 1 << 15
)

type foundKey struct {
	dir, ino uint64 // the directory's node and inode
	name     string
	uid, gid uint32
}

// A found is what a name of the past leads to.
type found struct {
	history.File
	view view  // of a directory
	at   int64 // for viewMoment
}

type foundEntry struct {
	found found
	asked time.Time
}

// foundCache has recent answers that were not stale.
type foundCache struct {
	mu      sync.Mutex
	entries map[foundKey]foundEntry
}

func foundKeyOf(c *call, dir, ino uint64, name string) foundKey {
	return foundKey{dir, ino, name, c.from.Uid, c.from.Gid}
}

// find returns a recent answer, or else asks.
func (t *foundCache) find(key foundKey, ask func() (found, bool, error)) (f found, stale bool, err error) {
	t.mu.Lock()
	e, ok := t.entries[key]
	t.mu.Unlock()
	now := leaseclock.Now()
	if ok && now.Sub(e.asked) < foundFor {
		return e.found, false, nil
	}
	if f, stale, err = ask(); err == nil && !stale {
		t.put(key, f, now)
	}
	return f, stale, err
}

func (t *foundCache) put(key foundKey, f found, asked time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.entries == nil || len(t.entries) == maxFound {
		t.entries = map[foundKey]foundEntry{}
	}
	t.entries[key] = foundEntry{f, asked}
}

func (t *foundCache) clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.entries = nil
}
