package gridtest

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"
)

func TestNoMoreTestsRunThanThereAreSlots(t *testing.T) {
	folder := t.TempDir()
	var inUse atomic.Int32
	for n := range 12 {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			process, wanted := &slots{folder: folder, count: 3, patience: time.Hour}, n%2+1
			process.reserve(t, wanted)
			defer inUse.Add(int32(-wanted))
			if now := inUse.Add(int32(wanted)); now > 3 {
				t.Errorf("%d of 3 slots are in use", now)
			}
			time.Sleep(10 * time.Millisecond)
		})
	}
}

func TestATestsSecondGridAndItsSubtestsTakeNoMoreSlots(t *testing.T) {
	s := &slots{folder: t.TempDir(), count: 2, patience: time.Second}
	s.reserve(t, 1)
	s.reserve(t, 1)
	t.Run("a/b", func(t *testing.T) {
		s.reserve(t, 1)
		taken, err := s.take(2)
		if err != nil || len(taken) != 1 {
			t.Fatalf("%d slots were left, and not one: %v", len(taken), err)
		}
		unlock(taken[0])
	})
}
