package pagecache

import (
	"slices"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// The kernel must not have a file's bytes beyond its own size, because a write-back wipes them:
//
//  1. The kernel's size is 100. Another machine appends, and the last page is then filled with 200 bytes.
//  2. A program stores to that page. The write-back locks the page, and looks at the size.
//  3. The kernel takes the size 200.
//  4. The write-back zeroes the page from 100 on. The mapping shows those zeros, and they cannot be told from stores.
//
// Dropping the page before step 3 is no cure, as a mapping has it filled again at once. So the read of step 1 raises the size before
// it is answered. That read has the page locked, so no write-back can cross it. See journal/264-no-bytes-beyond-the-kernels-size.md.

// MayEndBefore reports whether a write-back may find the kernel's size below an offset.
func (k *Cache) MayEndBefore(offset uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.reached < offset
}

// Cover comes before the reply to a read of pages, whose bytes end at end. It raises the kernel's size that far, and waits for no page.
// If a padding is in the way, the pages count as padded themselves. The caller must then zero the bytes from the returned offset on.
func (k *Cache) Cover(l Link, pages ranges.Range, end uint64, size func() uint64) (covered uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.reached >= end {
		return end
	}
	replaced := k.replacedBy(l, ranges.Range{From: pages.From, To: end})
	goal := min(max(end, k.likely), size()) // so that the next pages need no message
	if k.imposed != nil {
		goal = min(goal, k.imposed.size)
	}
	for _, p := range k.paddings {
		switch {
		case p.passed:
		case slices.Contains(replaced, p): // later pages may still have it
			goal = min(goal, pages.To)
		default:
			goal = min(goal, p.from)
		}
	}
	if goal > max(k.reached, pages.From) {
		k.send(l, Correction{Grow: goal}) // out of turn, as another correction may be waiting for these pages
	}
	if goal >= end {
		return end
	}
	lastPage := (pages.To - 1) / pageSize * pageSize // the kernel asks for no page beyond its size
	k.pad(padding{from: max(goal, k.reached, min(lastPage, end-1)), sent: l.Replied()})
	if k.size.Ceiling > lastPage {
		return min(end, k.size.Ceiling)
	}
	return end
}

// replacedBy returns the paddings that begin among some bytes that are being read, and that went with the pages that were there before.
// It is called with the lock, which it gives up meanwhile.
func (k *Cache) replacedBy(l Link, read ranges.Range) []*padding {
	within := slices.DeleteFunc(k.exposed(read.To), func(p *padding) bool { return p.passed || p.from < read.From })
	if len(within) == 0 {
		return nil
	}
	k.mu.Unlock()
	defer k.mu.Lock()
	within = slices.DeleteFunc(within, func(p *padding) bool {
		return p.cut && (!isClosed(p.sent) || (p.thread == 0 || p.thread != l.Thread()) && l.AwaitRun(p.thread) != "")
	})
	l.AwaitReaders()
	return within
}

// send makes a correction. It is called with the lock, which it gives up meanwhile.
func (k *Cache) send(l Link, todo Correction) {
	growth := &Bounds{todo.Grow, todo.Grow}
	if k.imposed != nil {
		growth.Floor = min(growth.Floor, k.imposed.size)
	}
	k.growths = append(k.growths, growth)
	k.raise(todo.Grow)
	k.mu.Unlock()
	defer func() {
		k.mu.Lock()
		k.growths = slices.DeleteFunc(k.growths, func(other *Bounds) bool { return other == growth })
		k.reached = max(k.reached, growth.Floor)
	}()
	l.Send(todo)
}

// growingTo returns the largest size that a message under way is giving, or zero.
func (k *Cache) growingTo() (size uint64) {
	for _, growth := range k.growths {
		size = max(size, growth.Ceiling)
	}
	return size
}
