package caller

import (
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
)

// A census is the last look at all of the machine's threads.
type census struct {
	begun    atomic.Uint64 // how many have
	mu       sync.Mutex    // held through each
	runnable []uint32
}

// Runnable implements Threads. Those who ask during one census share the next, so together they keep at most one processor busy.
func (p *Proc) Runnable() []uint32 {
	c := &p.census
	before := c.begun.Load()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.begun.CompareAndSwap(before, before+1) {
		c.runnable = p.findRunnable()
	}
	return slices.Clone(c.runnable)
}

func (p *Proc) findRunnable() (threads []uint32) {
	for _, process := range numbersIn("/proc") {
		for _, id := range numbersIn(pathOf(process, "task")) {
			if state, _ := (Thread{id, p}).progress(); state == runnable {
				threads = append(threads, id)
			}
		}
	}
	return threads
}

func numbersIn(dir string) (numbers []uint32) {
	entries, _ := os.ReadDir(dir) // a process may have ended
	for _, entry := range entries {
		if n, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			numbers = append(numbers, uint32(n))
		}
	}
	return numbers
}
