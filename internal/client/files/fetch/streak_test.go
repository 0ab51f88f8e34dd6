package fetch

import (
	"math/rand/v2"
	"testing"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/blockcache"
)

func inBlocks(r ranges.Range, size int64) ranges.Set {
	block := uint64(size)
	return ranges.New(ranges.Range{From: r.From / block * block, To: (r.To + block - 1) / block * block})
}

func TestEachPatternOfReadsIsForeseenOrLeftAlone(t *testing.T) {
	const reads, page, large, small = 1000, 4096, 1 << 40, 8 << 20
	random := rand.New(rand.NewPCG(1, 2))
	for _, test := range []struct {
		name         string
		size, length int64
		offset       func(i int64) int64
		misses       int     // at most
		fetched      float64 // at most, for each byte that is read
	}{
		{"in order", large, 1 << 20, func(i int64) int64 { return i << 20 }, 1, 1.1},
		{"a stride", large, page, func(i int64) int64 { return i << 22 }, 3, 1.5},
		{"one rank's records, among seven ranks'", large, 47008, func(i int64) int64 { return 7 * i * 47008 }, 3, 1.5},
		{"backwards", large, page, func(i int64) int64 { return (reads - i) << 22 }, 3, 1.5},
		{"a stride that is rounded to pages", large, 2 * page, func(i int64) int64 { return i * 1038244 / (2 * page) * 2 * page }, 20, 8},
		{"a stride, with a look at an index before each run", large, page, func(i int64) int64 { return i % 2 * i << 21 }, 4, 1},
		{"runs of two reads", large, page, func(i int64) int64 { return i/2<<22 + i%2*page }, 8, 3.5},
		{"at random", large, page, func(int64) int64 { return random.Int64N(large/page) * page }, reads, 2},
		{"at random, in a small file", small, page, func(int64) int64 { return random.Int64N(small/page) * page }, 2 * small / int(blockcache.Medium), 2.1},
	} {
		var s Streak
		var has ranges.Set
		misses, fetched := 0, 0.0
		for i := range int64(reads) {
			off := test.offset(i)
			plan := s.Advance(off, off+test.length, test.size)
			if read := ranges.Of(uint64(off), uint64(test.length)); !has.Covers(read) {
				misses, has = misses+1, has.Union(inBlocks(read, plan.Block))
			}
			has = has.Union(ranges.New(ranges.Of(uint64(plan.From), uint64(plan.Length))))
			s.Reached(plan.From, plan.From+plan.Length)
			for _, run := range plan.Strided {
				has = has.Union(ranges.Set{run})
			}
		}
		for _, r := range has {
			fetched += float64(min(r.To, uint64(test.size))-min(r.From, uint64(test.size))) / float64(reads*test.length)
		}
		if misses > test.misses || fetched > test.fetched {
			t.Errorf("%s: %d misses, and %.1f times the bytes", test.name, misses, fetched)
		}
	}
}
