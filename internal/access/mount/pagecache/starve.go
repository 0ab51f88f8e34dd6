package pagecache

import (
	"sync"
	"time"
)

// starvedAfter is how long allocations may keep the kernel from taking a smaller size.
const starvedAfter = time.Second

// Starvation keeps allocations that may lengthen a file from holding up a read of its end:
//
//  1. Another machine shortens the file.
//  2. The kernel locks the last page and asks for it. The answer must wait until the kernel's size is smaller.
//  3. A program calls fallocate. Until that call returns, the kernel ignores every size that it is told.
//  4. If the program does so in a loop, the read starves. So once a read has waited for starvedAfter, such
//     allocations are refused before they begin.
//  5. If the allocation zeroes a range, it waits for the locked page, and can no longer be refused. So the read fails.
//     The kernel asks again for a page that it was only reading ahead, and by then step 4 keeps further allocations out.
type Starvation struct {
	mu      sync.Mutex
	until   time.Time // allocations are refused
	zeroing bool      // true until the next resize, since the kernel does not say when it has finished one
}

// Admits reports whether an allocation that may lengthen the file can begin.
func (s *Starvation) Admits(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !now.Before(s.until)
}

// Resizing notes the start of a truncation or an allocation, and whether that is of the kind in step 5.
func (s *Starvation) Resizing(zeroing bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.zeroing = zeroing
}

// Waiting is for a call that has been waiting for a smaller size, and reports whether the call may go on waiting.
// The call must ask again within starvedAfter.
func (s *Starvation) Waiting(since, now time.Time) bool {
	if now.Sub(since) <= starvedAfter {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = now.Add(starvedAfter)
	return !s.zeroing
}

// Over notes that the kernel has taken the smaller size.
func (s *Starvation) Over() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = time.Time{}
}
