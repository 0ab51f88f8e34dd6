package pagecache

import "math"

// MaxRounds bounds how often a call starts again because the file has changed meanwhile.
const MaxRounds = 16

// A Correction is the messages that put the kernel right. Any Correction voids the replies that are on their way.
type Correction struct {
	Drop bool   // all pages, having written back the dirty ones
	Grow uint64 // the size to this, unless it is zero

	// A Drop that is Sparing need take only the pages that have changed, those from Cut on,
	// and if the file is Longer those that are filled out with zeros.
	Sparing, Longer bool
	Cut             uint64
}

// A Link is one request's way to the kernel's inode. Methods that take a Link may wait for any page. So their caller must
// hold none, which is true of every request but a read or write of pages. Those of imposed.go wait for no page.
type Link interface {
	// Send returns when the kernel has made a correction.
	Send(Correction)
	// Corrected reports whether this request has sent one, and so voided the size in its own reply.
	Corrected() bool
	// Await waits for a channel to be closed.
	Await(<-chan struct{})
	// Thread returns the request's caller, or zero if that cannot be seen.
	Thread() uint32
	// Replied returns a channel that is closed once the reply has been sent, or nil if a reply takes effect as it is made.
	Replied() <-chan struct{}
	// AwaitRun returns once a thread that a reply has woken has passed that reply to the kernel.
	AwaitRun(thread uint32)
}

// correct sends the correction that plan asks for, if any. A file has one correction at a time, so plan, which
// runs under the lock, can count on all earlier ones.
func (k *Cache) correct(l Link, plan func() (todo Correction, needed bool)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for busy := k.busy; busy != nil; busy = k.busy {
		k.mu.Unlock()
		l.Await(busy)
		k.mu.Lock()
	}
	todo, needed := plan()
	if !needed {
		return
	}
	if todo.Drop {
		todo.Cut, k.cut = math.MaxInt64-k.cut, 0
		k.padded = k.padded && todo.Sparing && !todo.Longer
		if !todo.Sparing {
			k.drops++
		}
	}
	k.busy, k.unvoided, k.growing = make(chan struct{}), 0, todo.Grow
	k.raise(todo.Grow)
	k.mu.Unlock()
	defer func() {
		k.mu.Lock()
		close(k.busy)
		k.busy, k.growing = nil, 0
	}()
	l.Send(todo)
}

// Void has the kernel ignore the replies that are on their way.
func (k *Cache) Void(l Link) {
	k.correct(l, func() (Correction, bool) { return Correction{}, true })
}

// Drop has the kernel write back the dirty pages, and forget all pages. A drop that begins meanwhile will do.
func (k *Cache) Drop(l Link) {
	if !k.Paged() {
		return
	}
	k.mu.Lock()
	before := k.drops
	k.mu.Unlock()
	k.correct(l, func() (Correction, bool) { return Correction{Drop: true}, k.drops == before })
}

// Follow returns once the kernel has no page that is older than the view, and no smaller size. The pages go first.
func (k *Cache) Follow(l Link, view func() View, size func() uint64) {
	for round, again := 0, true; again; round++ {
		k.AwaitImposed(l, size())
		k.correct(l, func() (todo Correction, needed bool) {
			if now := view(); round == 0 {
				todo.Drop, k.view = now != k.view && k.Paged(), now
			}
			end := size()
			todo.Longer = k.exposes(end) && round < MaxRounds
			todo.Drop = todo.Drop || todo.Longer
			if again = todo.Drop; again {
				todo.Sparing = k.sparing
			} else if k.size.Floor < end {
				todo.Grow, k.size.Floor = end, end
			}
			return todo, todo != Correction{}
		})
	}
}

// CatchUp is Follow for a call whose reply has no size. No older reply with a larger size
// must void the reply to the caller's next question.
func (k *Cache) CatchUp(l Link, view func() View, size func() uint64) {
	k.Follow(l, view, size)
	k.correct(l, func() (Correction, bool) { return Correction{}, k.unvoided > size() })
}

// Show is Tell for a reply that can wait for pages. The reply must give the size that the function returned last.
func (k *Cache) Show(l Link, size func() uint64) {
	for round, again := 0, true; again; round++ {
		k.correct(l, func() (Correction, bool) {
			now := size()
			if again = k.exposes(now) && round < MaxRounds; !again {
				if k.told(now); !l.Corrected() {
					k.likely = now
				}
			}
			return Correction{Drop: true, Sparing: k.sparing, Longer: true}, again
		})
	}
}
