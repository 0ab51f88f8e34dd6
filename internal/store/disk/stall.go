package disk

import (
	"container/list"
	"sync"
	"time"
)

// diskWaits knows when each operation that is waiting for the disk began.
type diskWaits struct {
	mu     sync.Mutex
	starts list.List // oldest first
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

// Stalled returns the longest that any read or write has now been waiting for the disk.
func (d *Disk) Stalled() time.Duration {
	d.waits.mu.Lock()
	defer d.waits.mu.Unlock()
	if oldest := d.waits.starts.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}
