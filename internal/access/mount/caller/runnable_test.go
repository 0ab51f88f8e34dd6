package caller

import (
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheThreadThatLooksIsAmongTheRunnable(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if found := new(Proc).Runnable(); !slices.Contains(found, uint32(unix.Gettid())) {
		t.Errorf("thread %d is not among %v", unix.Gettid(), found)
	}
}
