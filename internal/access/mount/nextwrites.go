package mount

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/ranges"
)

// The kernel sends a file's writes one at a time, so while one waits for its range lease the others queue unseen. Their
// system calls show what they will need, and the mount asks for that too. Like any guess, a wrong one costs at most a recall.

const (
	maxWriters = 64
	// writerFor is how long after its last write a thread may be expected to make another.
	writerFor = 250 * time.Millisecond
	// queuesWithin is how long a request waits for those threads to get to their next write.
	queuesWithin = time.Millisecond
)

// recentWriters are the threads that have lately written to a file in place, if there have been several.
type recentWriters struct {
	mu    sync.Mutex
	wrote map[thread]time.Time
}

// noteWriter comes before a write in place.
func (n *node) noteWriter(by thread) {
	if last := n.writtenBy.Load(); last == by || last == 0 || by == 0 {
		return
	}
	n.writers.CompareAndSwap(nil, &recentWriters{wrote: map[thread]time.Time{}})
	w, now := n.writers.Load(), time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.wrote, func(_ thread, at time.Time) bool { return now.Sub(at) > writerFor })
	if delete(w.wrote, by); len(w.wrote) < maxWriters {
		w.wrote[n.writtenBy.Load()] = now
	}
}

// NextWrites implements files.Foreseer.
func (c *call) NextWrites() ranges.Set {
	n := c.node()
	if n == nil || n.writers.Load() == nil || !c.fs.seeSyscall {
		return nil
	}
	w := n.writers.Load()
	w.mu.Lock()
	maps.DeleteFunc(w.wrote, func(_ thread, at time.Time) bool { return time.Since(at) > writerFor })
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(w.wrote)), func(t thread) bool { return t == c.from.Pid })
	w.mu.Unlock()
	c.stepAside()
	var next []ranges.Range
	for began := time.Now(); ; time.Sleep(queuesWithin / 8) {
		others = slices.DeleteFunc(others, func(id thread) bool {
			t := caller.Thread{ID: id, Of: c.fs.threads}
			in, asleep := t.CallIfAsleep()
			// The file has that number on another mount too, whose writer a guess would only hold up.
			if r, ok := t.WritesTo(in, c.fs.stIno(n.Ino)); ok && c.fs.inodes.NodeAt(id, int32(in.Args[0])) == n.ID {
				next = append(next, r)
			}
			return asleep
		})
		if len(others) == 0 || time.Since(began) > queuesWithin {
			return ranges.New(next...)
		}
	}
}
