package pagecache

import (
	"slices"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// A padding is zeros that the kernel puts in its pages from some offset on, and that are not the file's. The kernel pads the
// reply to a short read. And whenever a reply changes its size, the caller's thread goes on to "cut" the cached page at that size:
// it zeroes the rest of that page in place.
//
// Dropping the page before the size grows is not enough, as a read may have the page already:
//
//  1. A read takes the padded page from the cache, and waits for the next page or for a processor.
//  2. The file grows. The mount drops the page, and the kernel takes the larger size.
//  3. The read goes on. Only now does it look at the size, and it copies that much from the old page.
//
// And a cut can come late:
//
//  1. A stat's reply sets the kernel's size to 100. Its caller waits for the page's lock, or for a processor.
//  2. The file grows to 200. The page is filled, and the kernel takes the larger size.
//  3. The caller of step 1 zeroes the page from 100 on.
//
// So the size grows past a padding only after uncover. See journal/190-no-size-grows-over-padding.md.
type padding struct {
	from   uint64
	cut    bool
	thread uint32          // that cuts
	sent   <-chan struct{} // closed once the reply has been sent
	passed bool            // the size has grown beyond it while there were no pages
}

// maxPaddings bounds a file's. There is a cut for each thread that is shown a new size.
const maxPaddings = 64

// pad notes a padding, in place of any earlier one that it repeats.
func (k *Cache) pad(p padding) {
	k.paddings = append(slices.DeleteFunc(k.paddings, func(old *padding) bool {
		return old.from == p.from && old.cut == p.cut && old.thread == p.thread
	}), &p)
}

// wouldCut reports whether a reply's size may have the kernel cut a page: it is inside one, and may not be the kernel's own.
func (k *Cache) wouldCut(size uint64) bool {
	return k.sized && size%pageSize != 0 && (k.size != Bounds{size, size} || k.extension != nil || k.growingTo() != 0)
}

// mayCut comes before told, and notes any cut.
func (k *Cache) mayCut(l Link, size uint64) {
	if k.wouldCut(size) {
		if sent := l.Replied(); sent != nil {
			k.pad(padding{from: size, cut: true, thread: l.Thread(), sent: sent})
		}
	}
}

// exposed returns the paddings that a size would reach into.
func (k *Cache) exposed(size uint64) (some []*padding) {
	for _, p := range k.paddings {
		if p.from < size {
			some = append(some, p)
		}
	}
	return some
}

func lowest(paddings []*padding) uint64 {
	from := uint64(ranges.End)
	for _, p := range paddings {
		from = min(from, p.from)
	}
	return from
}

// uncover returns once no page has the given paddings, or will get them, and no read that has such a page has yet to look at the size.
// It is called with the lock, which it gives up meanwhile. It waits for no correction, as that may be waiting for the caller's pages.
func (k *Cache) uncover(l Link, paddings []*padding) {
	if len(paddings) == 0 {
		return
	}
	k.mu.Unlock()
	defer func() {
		k.mu.Lock()
		k.paddings = slices.DeleteFunc(k.paddings, func(p *padding) bool { return slices.Contains(paddings, p) })
	}()
	var cutters []sleeper
	for _, p := range paddings {
		if p.sent != nil && p.sent != l.Replied() {
			l.Await(p.sent)
			if p.cut && (p.thread == 0 || p.thread != l.Thread()) {
				cutters = append(cutters, sleeper{thread: p.thread})
			}
		}
	}
	// A drop takes each page's lock in turn. So a thread that sleeps through a whole drop is waiting for no page, and has made its cut.
	for round := 0; round == 0 || len(cutters) > 0 && round < MaxRounds; round++ {
		if cutters = newlyBlocked(l, cutters); !k.Paged() {
			return
		}
		l.DropFrom(lowest(paddings))
	}
	l.AwaitReaders()
}

// A sleeper is a thread, and the sleep that it was last seen in.
type sleeper struct {
	thread uint32
	sleep  string
}

// newlyBlocked lets some threads run, and returns those that have since begun to wait for one of the kernel's locks.
func newlyBlocked(l Link, threads []sleeper) (blocked []sleeper) {
	for _, s := range threads {
		if sleep := l.AwaitRun(s.thread); sleep != "" && sleep != s.sleep {
			blocked = append(blocked, sleeper{s.thread, sleep})
		}
	}
	return blocked
}

// inTheWay is exposed for the size in a reply. A file with no pages can leave its cuts until a reader catches up.
func (k *Cache) inTheWay(size uint64) []*padding {
	exposed := k.exposed(size)
	if k.Paged() {
		return exposed
	}
	for _, p := range exposed {
		p.passed = true
	}
	return nil
}

// boundPaddings comes before a request adds a cut, as two that had done so could wait for each other's replies.
func (k *Cache) boundPaddings(l Link) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.paddings) >= maxPaddings {
		k.uncover(l, slices.Clone(k.paddings))
	}
}

// AwaitCuts returns once no earlier reply's caller can cut a page. It is for the open of a descriptor that writes through the page cache.
func (k *Cache) AwaitCuts(l Link) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.uncover(l, slices.DeleteFunc(slices.Clone(k.paddings), func(p *padding) bool {
		return !p.cut || p.thread != 0 && p.thread == l.Thread()
	}))
}

// Pad notes a short read of pages, and reports true, if the kernel's size cannot be beyond the read's end.
func (k *Cache) Pad(l Link, end uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.size.Ceiling > end {
		return false
	}
	k.pad(padding{from: end, sent: l.Replied()})
	return true
}

// Filled notes the bytes in the reply to a read of pages. It reports whether earlier replies must first be voided:
// one of them would lower the size and cut those bytes, while a read that has seen the old size may be copying them.
func (k *Cache) Filled(bytes ranges.Range) (mustVoid bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.filled = max(k.filled, bytes.To)
	return slices.ContainsFunc(k.paddings, func(p *padding) bool {
		return p.cut && bytes.From < p.from && p.from < min(bytes.To, k.size.Ceiling)
	})
}

// An extension is a write or an allocation. Some time after the reply, the kernel raises its size to the extension's end, and nothing voids that:
//
//  1. The kernel's size is 9000, so it gives an append of 10 bytes that offset.
//  2. Another machine cuts the file to 5000, and the append lands there.
//  3. A read has the kernel's size lowered to 5010, and its pages are padded.
//  4. The appender wakes up, and the kernel sets its size to 9010.
//
// So the ceiling stays at the extension's end until its thread is seen to have got past step 4. The kernel makes one call's at a time.
type extension struct {
	Imposed
	from uint64
}

// Extend is for a write or an allocation that has been made.
func (k *Cache) Extend(l Link, r ranges.Range) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.extend(l, r)
	k.size.Floor, k.wroteTo = max(k.size.Floor, r.To), r.To
}

// WriteFailed is for a write that has not been made. It may be the next part of the last one, whose end the kernel is still to take.
func (k *Cache) WriteFailed(l Link, offset uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if offset == k.wroteTo {
		k.extend(l, ranges.Of(offset, 0))
	}
}

func (k *Cache) extend(l Link, r ranges.Range) {
	if last := k.extension; last != nil && !last.isSent() { // the parts of an asynchronous write come in any order
		r.To = max(r.To, last.size)
	}
	if sent := l.Replied(); sent != nil {
		k.extension = &extension{Imposed{r.To, l.Thread(), sent}, r.From}
	}
	k.raise(r.To)
	k.uncover(l, k.inTheWay(r.To))
}

// MayLeaveGap comes before Extend, for an allocation or a write through the page cache. If that is beyond the kernel's size, newer
// kernels zero the page from their size on, although another machine may have written there.
func (k *Cache) MayLeaveGap(upTo uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	// The caller has the inode's lock, so the kernel has taken the last truncation's size, which only the undo's floor counts on.
	if floor := max(k.size.Floor, k.undo.Floor); floor < min(upTo, k.filled) {
		k.pad(padding{from: floor})
	}
}

// AwaitExtension lets the last extension's thread run, if that may raise the kernel's size beyond the given one. It waits for no page.
// So it may fail, and then returns the pages for which the extension may be waiting.
func (k *Cache) AwaitExtension(l Link, size uint64) (_ ranges.Range, done bool) {
	k.mu.Lock()
	e := k.extension
	k.mu.Unlock()
	switch {
	case e == nil:
		return ranges.Range{}, true
	case !e.isSent():
		return ranges.All, e.size <= size
	case e.isFor(l):
	case e.size <= size:
		return ranges.Range{}, true
	default:
		if l.AwaitRun(e.thread) != "" {
			return ranges.Range{From: e.from, To: e.size}, false
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.extension == e {
		k.extension = nil
	}
	return ranges.Range{}, true
}

// Closed forgets the last extension if no descriptor is left, as its call has then returned.
func (k *Cache) Closed(noneLeft func() bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if noneLeft() {
		k.extension = nil
	}
}

// unvoidable returns the largest size that the kernel may yet take, whatever the mount sends.
func (k *Cache) unvoidable() uint64 {
	size := k.growingTo()
	if k.imposed != nil {
		size = max(size, k.imposed.size)
	}
	if k.extension != nil {
		size = max(size, k.extension.size)
	}
	return size
}
