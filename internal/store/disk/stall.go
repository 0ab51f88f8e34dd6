package disk

import (
	"container/list"
	"sync"
	"time"
)

// diskWaits knows when each operation that is waiting for the disk began.
type diskWaits struct {
	mu        sync.Mutex
	starts    list.List // oldest first
	lastWrite time.Time
}

func (w *diskWaits) begin() *list.Element {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.starts.PushBack(time.Now())
}

func (w *diskWaits) end(start *list.Element) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.starts.Remove(start)
}

// wrote notes that a write has reached the device. What the kernel's cache can answer
// shows nothing of the disk.
func (w *diskWaits) wrote() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastWrite = time.Now()
}

func (w *diskWaits) sinceWrite() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.lastWrite)
}

// longest returns how long the oldest operation has been waiting.
func (w *diskWaits) longest() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if oldest := w.starts.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}
