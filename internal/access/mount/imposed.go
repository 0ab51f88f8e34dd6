package mount

import (
	"strconv"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Nothing voids the size that comes with a change of attributes, a link or a truncating open. The kernel takes it
// when the caller next runs, whatever it has learnt since. So whoever needs another size there waits for that.
// See journal/bugs/X201-a-slow-caller-brought-back-an-old-size.md.

// imposedWithin bounds the wait for a caller that is given no processor.
const imposedWithin = 30 * time.Second

// An imposedSize is one that the kernel may have yet to take.
type imposedSize struct {
	size   uint64
	thread thread
	sent   <-chan struct{} // closed once the reply has been
}

// impose is kernelCache.show for such a reply. It must be the last thing in the call that can wait.
func (c *call) impose(n *node, a *wire.Attr) *wire.Attr {
	c.noteImposed(n, func() uint64 {
		a = c.fs.engine.Overlay(a)
		n.cache.toldLocked(a.Size)
		return a.Size
	})
	return a
}

// noteImposed asks for the size under the cache's lock, once no earlier one is on its way.
func (c *call) noteImposed(n *node, size func() uint64) {
	k := &n.cache
	k.mu.Lock()
	defer k.mu.Unlock()
	for earlier := k.imposed; earlier != nil; earlier = k.imposed {
		k.mu.Unlock()
		c.awaitTaken(k, earlier)
		k.mu.Lock()
	}
	next := &imposedSize{size(), thread(c.from.Pid), c.fs.kernel.Replied(c.unique)}
	if next.sent != nil {
		k.imposed = next
	}
}

// awaitImposed returns once no size but the given one can be imposed by a reply that has been made. It waits for no page.
func (c *call) awaitImposed(n *node, size uint64) {
	if last := n.cache.lastImposed(); last != nil && last.size != size {
		c.awaitTaken(&n.cache, last)
	}
}

// forgetImposed spares others a look at a caller that has gone on to a new call.
func (c *call) forgetImposed(n *node) {
	if last := n.cache.lastImposed(); last != nil && c.isFrom(last.thread) {
		n.cache.taken(last)
	}
}

func (c *call) isFrom(t thread) bool { return t != 0 && t == thread(c.from.Pid) }

func (c *call) awaitTaken(k *kernelCache, s *imposedSize) {
	defer k.taken(s)
	if c.isFrom(s.thread) {
		return
	}
	c.stepAside()
	<-s.sent
	if s.thread == 0 {
		time.Sleep(takenIn)
		return
	}
	// The reply woke the thread. It has the size once it sleeps again, or has run for a whole tick, of either kind.
	runnable, first := s.thread.progress()
	for began, ticks := time.Now(), first; runnable && ticks < first+3 && time.Since(began) < imposedWithin; {
		time.Sleep(100*time.Microsecond + time.Since(began)/8)
		runnable, ticks = s.thread.progress()
	}
}

func (k *kernelCache) lastImposed() *imposedSize {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.imposed
}

func (k *kernelCache) taken(s *imposedSize) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.imposed == s {
		k.imposed, k.floor = nil, min(k.floor, s.size) // it may have come after a write
	}
}

// progress reports whether a thread wants a processor, and for how many ticks it has had one.
func (t thread) progress() (runnable bool, ticks uint64) {
	const state, userTime, systemTime = 0, 11, 12
	fields := t.stat()
	if len(fields) <= systemTime {
		return false, 0
	}
	user, _ := strconv.ParseUint(string(fields[userTime]), 10, 64)
	system, _ := strconv.ParseUint(string(fields[systemTime]), 10, 64)
	return string(fields[state]) == "R", user + system
}
