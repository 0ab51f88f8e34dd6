package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// garbageRoom is how much garbage may build up between two collections, however
// small the live heap is. A node holds little and allocates much, so by Go's own
// rule it would collect dozens of times a second.
const garbageRoom = 96 << 20

// paceCollector sets the collector's target now, and again after each collection.
// An operator's GOGC is left alone.
func paceCollector() {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	const leastHeap = 4 << 20 // the runtime's own floor, which it scales likewise
	debug.SetGCPercent(max(100, int(100*garbageRoom/max(live[0].Value.Uint64(), leastHeap))))
	runtime.AddCleanup(new([32]byte), func(struct{}) { paceCollector() }, struct{}{})
}
