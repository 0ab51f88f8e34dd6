package main

import (
	"os"
	"runtime"
)

// leastThreads is how many goroutines may run at once, however few the processors.
// One that waits in the kernel, for a FUSE request or a sync, keeps its place until
// the runtime notices. With a single place, everything else waits for that.
const leastThreads = 4

// allowThreads leaves an operator's GOMAXPROCS alone.
func allowThreads() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < leastThreads {
		runtime.GOMAXPROCS(leastThreads)
	}
}
