package faultfs

import (
	"sync"
	"time"
)

// Speed is how slow a disk is. The zero value adds nothing to the real disk's time.
type Speed struct {
	// Rate is the bytes a second that reads and writes share. Zero is no cap. As with a page cache, a write
	// returns at once, and the file's next sync waits for it. Unlike with one, every read reaches the disk.
	Rate int `json:"rate,omitempty"`
	// Sync is added to each sync, and Seek to each read. Neither holds up another.
	Sync time.Duration `json:"sync_ns,omitempty"`
	Seek time.Duration `json:"seek_ns,omitempty"`
}

// SetSpeed replaces the disk's speed. It is apart from the fault, so Set leaves it alone.
func (s *Switch) SetSpeed(speed Speed) {
	s.rate.Store(int64(speed.Rate))
	s.sync.Store(int64(speed.Sync))
	s.seek.Store(int64(speed.Seek))
}

// A queue is the bytes that a slow disk has yet to move. It is only the time at which the disk will be idle.
type queue struct {
	mu     sync.Mutex
	idleAt time.Time
}

// enqueue returns when so many more bytes will have been moved, or zero if the disk has no cap.
func (d *disk) enqueue(bytes int) time.Time {
	rate := d.rate.Load()
	if rate == 0 {
		return time.Time{}
	}
	d.queue.mu.Lock()
	defer d.queue.mu.Unlock()
	if now := time.Now(); d.queue.idleAt.Before(now) {
		d.queue.idleAt = now
	}
	d.queue.idleAt = d.queue.idleAt.Add(time.Duration(float64(bytes) / float64(rate) * float64(time.Second)))
	return d.queue.idleAt
}

// await returns at a time from enqueue, or as soon as the cap is lifted.
func (d *disk) await(moved time.Time) {
	for d.rate.Load() != 0 && time.Until(moved) > 0 {
		time.Sleep(min(time.Until(moved), hangPoll))
	}
}

func (f *file) slowRead(bytes int) {
	f.disk.await(f.disk.enqueue(bytes))
	time.Sleep(time.Duration(f.disk.seek.Load()))
}

func (f *file) slowWrite(bytes int) {
	if written := f.disk.enqueue(bytes); !written.IsZero() {
		f.written.Store(new(written))
	}
}

func (f *file) slowSync() {
	if written := f.written.Load(); written != nil {
		f.disk.await(*written)
	}
	time.Sleep(time.Duration(f.disk.sync.Load()))
}
