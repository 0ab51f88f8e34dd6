package sim

import (
	"runtime/debug"
	"testing"
)

// A world keeps little and allocates much, so by default the collector runs all the time. Each collection
// stops every worker twice, and under nice on a busy machine they all wait for the last to get a processor.
func TestMain(m *testing.M) {
	debug.SetGCPercent(1000)
	m.Run()
}
