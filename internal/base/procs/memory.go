package procs

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go lets as much garbage build up between two collections as there is live heap.
// These bound that.
const (
	// Most nodes hold little and allocate much, and would collect dozens of times a second.
	usualRoom = 96 << 20
	// HuddledRoom is for one of many stores on a machine.
	HuddledRoom = 24 << 20
	// MetaRoom is for a metadata server. All contents that go inline in the journal pass through its heap, and
	// each of its collections holds up saves.
	MetaRoom = 320 << 20
	// Without cgo a metadata server's cache is on the heap, and would be paid for twice.
	// It holds few pointers, so collecting more often is cheap.
	mostRoom = 1 << 30
)

// leastRoom replaces usualRoom if it is set.
var leastRoom atomic.Uint64

// cached is what Discount was given.
var cached atomic.Pointer[func() int64]

// Discount names the bytes of a cache that has a limit of its own. They earn no room for garbage, or the process would outgrow
// that limit by up to as much again. They must hold no pointers, and so cost a collection nothing.
func Discount(bytes func() int64) { cached.Store(&bytes) }

// PaceCollector sets the collector's target now, and again after each collection.
func PaceCollector() {
	aimCollector()
	runtime.AddCleanup(new([32]byte), func(struct{}) { PaceCollector() }, struct{}{})
}

// LeaveRoom lets at least so many bytes of garbage build up between two collections.
func LeaveRoom(bytes uint64) {
	leastRoom.Store(bytes)
	aimCollector()
}

// aimCollector leaves an operator's GOGC alone.
func aimCollector() {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	var discounted uint64
	if bytes := cached.Load(); bytes != nil {
		discounted = uint64((*bytes)())
	}
	debug.SetGCPercent(garbagePercent(live[0].Value.Uint64(), discounted))
}

func garbagePercent(live, discounted uint64) int {
	live = max(live, 4<<20) // the runtime's own floor, which it scales likewise
	rest := live - min(discounted, live)
	// A quarter at least, so that the cost for each byte allocated stays bounded.
	room := max(min(max(rest, cmp.Or(leastRoom.Load(), usualRoom)), mostRoom), rest/4)
	return int(max(100*room/live, 1))
}

// PreferHugePages asks for huge pages under the heap that a node will grow into, given the size of
// its cache. A busy node mostly waits for memory, and in good part for page tables and page faults.
// Go has no setting for this, but the advice outlasts the array that it is given for, and
// the heap reuses those addresses. It must follow LeaveRoom. See journal/106-the-cost-of-a-save.md.
func PreferHugePages(cacheBytes int64) {
	size := int(cacheBytes + min(cacheBytes, mostRoom) + 2*int64(cmp.Or(leastRoom.Load(), usualRoom)))
	var array strings.Builder // unlike make, it never clears its memory, so none is spent
	array.Grow(size)
	array.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(array.String()), size), unix.MADV_HUGEPAGE) // a kernel may lack them
	debug.FreeOSMemory()
}
