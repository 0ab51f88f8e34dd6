package wait

import "sync"

// latchTries take some 30 µs, which is about what it costs to put a thread to sleep and wake it.
const latchTries = 1 << 15

// A Latch is a mutex for sections of a few microseconds that every request passes through.
//
// A sync.Mutex puts a goroutine to sleep almost at once. It is then woken on the processor of the one that unlocked, which
// has more to do, and so it waits far longer than the section took. Others queue behind it, and the convoy sets the pace.
// So a Latch keeps trying for a moment first. See journal/520-a-mount-on-many-cores.md.
type Latch struct{ sync.Mutex }

// Lock waits for the latch.
func (l *Latch) Lock() {
	for range latchTries {
		if l.TryLock() {
			return
		}
	}
	l.Mutex.Lock()
}
