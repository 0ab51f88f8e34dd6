package blockcache

import (
	"slices"
	"testing"
)

func TestABlockIsChargedWhatTheHeapGivesIt(t *testing.T) {
	for _, size := range []int64{1, 100, Small, 4200, Short, 32 << 10, 33_000, Medium, 787_000, Large} {
		want(t, "the memory of a block", allocated(size), int64(cap(slices.Grow([]byte(nil), int(size)))))
	}
}
