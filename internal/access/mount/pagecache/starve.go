package pagecache

import (
	"sync"
	"time"
)

// A read is starved once it has waited this long for a smaller size, and the kernel has ignored that size this often.
const starvedAfter, starvedBy = time.Second, 4

// Starvation keeps allocations and truncations from holding up a read of a file's end:
//
//  1. Another machine shortens the file.
//  2. The kernel locks the last page and asks for it. The answer must wait until the kernel's size is smaller.
//  3. A program calls fallocate. Until that call returns, the kernel ignores every size that it is told.
//  4. If the program does so in a loop, the read starves. So once a read has waited for starvedAfter, such
//     allocations are refused before they begin.
//  5. An allocation that zeroes a range also waits for the locked page. So does a truncation, during which the
//     kernel ignores sizes too. Neither can be refused by then. So the read fails.
//     The kernel asks again for a page that it was only reading ahead, and by then step 4 keeps further allocations out.
type Starvation struct {
	mu            sync.Mutex
	until         time.Time // allocations are refused
	waitsForPages bool      // true until the next resize, since the kernel does not say when it has finished one
}

// Admits reports whether an allocation that may lengthen the file can begin.
func (s *Starvation) Admits(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !now.Before(s.until)
}

// Resizing notes the start of a truncation or an allocation, and whether that is of the kind in step 5.
func (s *Starvation) Resizing(waitsForPages bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waitsForPages = waitsForPages
}

// Waiting is for a call that has been waiting for a smaller size, and reports whether the call may go on waiting.
// The call must ask again within starvedAfter. On a slow machine it may have waited long, and yet have had few sizes ignored.
func (s *Starvation) Waiting(since, now time.Time, ignored int) bool {
	if now.Sub(since) <= starvedAfter || ignored < starvedBy {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = now.Add(starvedAfter)
	return !s.waitsForPages && (now.Sub(since) <= 3*starvedAfter || ignored < 3*starvedBy)
}

// Over notes that the kernel has taken the smaller size.
func (s *Starvation) Over() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = time.Time{}
}
