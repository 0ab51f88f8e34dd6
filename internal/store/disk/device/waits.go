package device

import (
	"container/list"
	"sync"
	"time"
)

// Waits knows when each operation that is waiting for the disk began.
type Waits struct {
	mu        sync.Mutex
	starts    list.List // oldest first
	lastWrite time.Time
}

// Begin notes the start of an operation.
func (w *Waits) Begin() *list.Element {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.starts.PushBack(time.Now())
}

// End notes that it is over.
func (w *Waits) End(start *list.Element) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.starts.Remove(start)
}

// Wrote notes that a write has reached the device. What the kernel's cache can answer
// shows nothing of the disk.
func (w *Waits) Wrote() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastWrite = time.Now()
}

// SinceWrite returns the time since the last call of Wrote.
func (w *Waits) SinceWrite() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.lastWrite)
}

// Longest returns how long the oldest operation has been waiting.
func (w *Waits) Longest() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if oldest := w.starts.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}
