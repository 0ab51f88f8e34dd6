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
	debug.SetGCPercent(garbagePercent(live[0].Value.Uint64()))
}

func garbagePercent(live uint64) int {
	live = max(live, 4<<20) // the runtime's own floor, which it scales likewise
	// A quarter at least, so that the cost for each byte allocated stays bounded.
	return max(25, int(100*min(max(live, cmp.Or(leastRoom.Load(), usualRoom)), mostRoom)/live))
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
