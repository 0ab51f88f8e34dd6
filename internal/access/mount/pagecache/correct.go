package pagecache

import "math"

// MaxRounds bounds how often a call starts again because the file has changed meanwhile.
const MaxRounds = 16

// A Correction is the messages that put the kernel right. Any Correction voids the replies that are on their way.
type Correction struct {
	Drop bool   // the pages, having written back the dirty ones,
	From uint64 // from this offset on
	Grow uint64 // the size to this, unless it is zero

	// A Drop that is Sparing need take only the pages that have changed, and those from Cut on.
	Sparing bool
	Cut     uint64
}

// A Link is one request's way to the kernel's inode. The methods in this file may wait for any page. So their caller must
// hold none, which is true of every request but a read or write of pages.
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
	// If the thread is then waiting for one of the kernel's locks, AwaitRun names that sleep.
	AwaitRun(thread uint32) (sleep string)
	// MayBeWriting reports whether a write through the page cache may be under way, or begin before this request's caller goes on.
	MayBeWriting() bool
	// DropFrom drops the pages from an offset on, but does not wait for one that this request may hold.
	DropFrom(offset uint64)
	// AwaitReaders returns once each read that had a page before the last drop has looked at the size.
	AwaitReaders()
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
		if todo.From == 0 {
			todo.Cut, k.cut = math.MaxInt64-k.cut, 0
		}
		if !todo.Sparing {
			k.filled = min(k.filled, todo.From)
		}
		if !todo.Sparing && todo.From == 0 {
			k.drops++
		}
	}
	k.busy, k.unvoided = make(chan struct{}), 0
	defer func() {
		close(k.busy)
		k.busy = nil
	}()
	k.send(l, todo)
}

// Void has the kernel ignore the replies that are on their way.
func (k *Cache) Void(l Link) {
	k.correct(l, func() (Correction, bool) { return Correction{}, true })
}

// Follow returns once the kernel has no page that is older than the view, and no smaller size. The pages go first.
func (k *Cache) Follow(l Link, view func() View, size func() uint64) {
	k.correct(l, func() (todo Correction, needed bool) {
		now := view()
		todo.Drop, k.view = now != k.view && k.Paged(), now
		todo.Sparing = k.sparing
		return todo, todo.Drop
	})
	end := size() // what is added from now on is not owed to this caller
	for round := 1; ; round++ {
		k.AwaitImposed(l, end)
		var exposed []*padding
		k.correct(l, func() (todo Correction, needed bool) {
			if end = min(end, size()); round == MaxRounds { // the file is being shortened again and again
				end = min(end, lowest(k.paddings))
			}
			if exposed = k.exposed(end); exposed == nil && k.size.Floor < end {
				todo.Grow, k.size.Floor = end, end
			}
			return todo, todo.Grow > 0
		})
		if exposed == nil {
			return
		}
		k.mu.Lock()
		k.uncover(l, exposed)
		k.mu.Unlock()
	}
}

// CatchUp is Follow for a call whose reply has no size. No older reply with a larger size
// must void the reply to the caller's next question.
func (k *Cache) CatchUp(l Link, view func() View, size func() uint64) {
	k.Follow(l, view, size)
	k.correct(l, func() (Correction, bool) { return Correction{}, k.unvoided > size() })
}

// Show is Tell for a reply that can wait for pages. The reply must give the size that the function returns.
func (k *Cache) Show(l Link, size func() uint64) {
	if k.Paged() {
		k.AwaitImposed(l, size())
		k.AwaitExtension(l, size())
	}
	k.boundPaddings(l)
	var exposed []*padding
	k.correct(l, func() (todo Correction, needed bool) {
		now := size()
		if exposed = k.inTheWay(now); exposed == nil && !l.Corrected() { // or the reply is void
			// The kernel must not cut a page under a read that has seen a larger size, or is about to. Nor under a write.
			todo = Correction{Drop: now%pageSize != 0 && now < min(k.filled, k.size.Ceiling), From: now}
			if needed = todo.Drop || k.Paged() && k.unvoidable() > now || k.wouldCut(now) && l.MayBeWriting(); !needed {
				k.mayCut(l, now)
				k.likely = now
			}
		}
		k.told(now)
		return todo, needed
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	k.uncover(l, exposed)
}
