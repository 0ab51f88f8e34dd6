package pagecache

// An Imposed size comes with the reply to a change of attributes, a link or a truncating open. Nothing voids it:
//
//  1. A chmod is answered, with a size of 100. Its caller is woken, and waits for a processor.
//  2. Another machine appends. An open here raises the kernel's size to 200, and returns.
//  3. The caller of step 1 runs, and the kernel sets its size back to 100.
//
// So whoever needs another size in the kernel first waits for step 3.
// See journal/bugs/X201-a-slow-caller-brought-back-an-old-size.md.
type Imposed struct {
	size   uint64
	thread uint32
	sent   <-chan struct{} // closed once the reply has been
}

// Impose is Tell for such a reply. It must be the last thing in the call that can wait.
func (k *Cache) Impose(l Link, size func() uint64) {
	var exposed []*padding
	k.impose(l, func() uint64 {
		now := size()
		exposed = k.inTheWay(now)
		k.extension = nil // the caller has the inode's lock
		k.mayCut(l, now)
		cut := k.cut
		k.told(now)
		k.cut = cut // the kernel waits for its reads before it takes this size, or drops their pages after
		return now
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	k.uncover(l, exposed)
}

// ImposeSmaller is TellSmaller for such a reply.
func (k *Cache) ImposeSmaller(l Link, within Bounds, size func() uint64) (told bool) {
	k.impose(l, func() uint64 {
		now := size()
		k.extension = nil // the caller has the inode's lock
		told = k.tellSmaller(l, within, now)
		return now
	})
	return told
}

// impose asks for the size once no earlier one is on its way.
func (k *Cache) impose(l Link, size func() uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for earlier := k.imposed; earlier != nil; earlier = k.imposed {
		k.mu.Unlock()
		k.awaitTaken(l, earlier)
		k.mu.Lock()
	}
	if next := (&Imposed{size(), l.Thread(), l.Replied()}); next.sent != nil {
		k.imposed = next
	}
}

// Truncated follows Impose, for a change of attributes.
func (k *Cache) Truncated(size uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.size.Floor, k.likely = min(k.size.Floor, size), size
	k.undo.Bounds = Bounds{size, max(size, k.growingTo())}
	k.undo.atLeast(size)
}

// Empty is for the reply to a truncating open. The kernel discards its pages, and may do so at any moment until Emptied.
func (k *Cache) Empty(l Link, view View) {
	k.impose(l, func() uint64 { return 0 })
	k.mu.Lock()
	defer k.mu.Unlock()
	k.fallsTo(0)
	k.likely, k.view = 0, view
	k.undo.emptying++
}

// Emptied says that a truncating open is known to have returned.
func (k *Cache) Emptied() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.undo.emptying--
}

// AwaitImposed returns once no size but the given one can be imposed by a reply that has been made.
func (k *Cache) AwaitImposed(l Link, size uint64) {
	if last := k.lastImposed(); last != nil && last.size != size {
		k.awaitTaken(l, last)
	}
}

// GoneOn spares others the wait for a caller that has gone on to a new call.
func (k *Cache) GoneOn(l Link) {
	if last := k.lastImposed(); last != nil && last.isFor(l) {
		k.awaitTaken(l, last)
	}
}

func (s *Imposed) isFor(l Link) bool { return s.thread != 0 && s.thread == l.Thread() }

func (s *Imposed) isSent() bool { return isClosed(s.sent) }

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

func (k *Cache) lastImposed() *Imposed {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.imposed
}

func (k *Cache) awaitTaken(l Link, s *Imposed) {
	if !s.isFor(l) {
		l.Await(s.sent)
		l.AwaitRun(s.thread)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.imposed == s {
		k.imposed, k.size.Floor = nil, min(k.size.Floor, s.size) // the size may have come after a write
	}
}
