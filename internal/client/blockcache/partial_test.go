package blockcache

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A patchedSource shows only some ranges of its blob.
type patchedSource struct {
	sync.WaitGroup
	data  []byte
	shown []ranges.Range
	reads atomic.Int64
	bytes atomic.Int64 // of lists
}

func (s *patchedSource) Go(work func(context.Context)) {
	s.WaitGroup.Go(func() { work(context.Background()) })
}

func (s *patchedSource) ReadAt(_ context.Context, p []byte, at int64) error {
	s.reads.Add(1)
	if !slices.ContainsFunc(s.shown, func(r ranges.Range) bool { return r.From <= uint64(at) && uint64(at)+uint64(len(p)) <= r.To }) {
		return wire.ErrHidden
	}
	copy(p, s.data[at:])
	return nil
}

func (s *patchedSource) ReadRanges(_ context.Context, p []byte, set ranges.Set) error {
	s.reads.Add(1)
	if len(set.Without(s.shown)) > 0 {
		return wire.ErrHidden
	}
	for _, r := range set {
		s.bytes.Add(int64(r.To - r.From))
		p = p[copy(p, s.data[r.From:r.To]):]
	}
	return nil
}

func (s *patchedSource) Readable(within ranges.Range) ranges.Set {
	all := ranges.Set{within}
	return all.Without(all.Without(s.shown))
}

func TestABlockWithHiddenBytesServesOnlyTheRest(t *testing.T) {
	const size, hole = uint64(2 * Large), uint64(Large - 5000)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	newer := &patchedSource{data: data, shown: []ranges.Range{{From: 0, To: hole}, {From: hole + 4096, To: size}}}
	older := &patchedSource{data: data, shown: []ranges.Range{{From: 0, To: size}}}
	c, blob := New(8*Large, nil), Blob{Size: int64(size)}
	read := func(from Source, at, end uint64) {
		t.Helper()
		got := make([]byte, end-at)
		if err := c.ReadAt(t.Context(), blob, from, got, int64(at), Medium); err != nil || !bytes.Equal(got, data[at:end]) {
			t.Errorf("the bytes from %d to %d are wrong: %v", at, end, err)
		}
	}

	c.Prefetch(blob, newer, Large, 0, int64(size))
	newer.Wait()
	for _, r := range newer.shown {
		for at := r.From; at < r.To; at += 100_000 {
			read(newer, at, min(at+100_000, r.To))
		}
	}
	if n := newer.reads.Load(); n != 2 {
		t.Errorf("two blocks with three ranges took %d reads", n)
	}
	if err := c.ReadAt(t.Context(), blob, newer, make([]byte, 10), int64(hole), Medium); err == nil {
		t.Error("hidden bytes were read")
	}

	// An earlier version still has the hole's bytes, which the block must not make up.
	read(older, 0, size)
	read(older, hole+1, hole+2)
}

func TestNoRangeIsFetchedTwice(t *testing.T) {
	s := &patchedSource{data: newStored(1, 8*Large).data, shown: ranges.Set{ranges.All}}
	c, blob, random := New(16*Large, nil), Blob{Size: 8 * Large}, rand.New(rand.NewPCG(1, 1))
	var all ranges.Set
	for range 20 {
		set := someRanges(random, blob.Size)
		c.PrefetchRanges(blob, s, set)
		all = all.Union(set)
	}
	s.Wait()
	want(t, "the lists", s.bytes.Load(), int64(all.Size()))
	s.shown = nil
	for _, r := range all {
		got := make([]byte, r.To-r.From)
		if err := c.ReadAt(t.Context(), blob, s, got, int64(r.From), Exact); err != nil || !bytes.Equal(got, s.data[r.From:r.To]) {
			t.Fatalf("the bytes of %v are wrong: %v", r, err)
		}
	}
}

func someRanges(random *rand.Rand, size int64) ranges.Set {
	var some []ranges.Range
	for range 1 + random.IntN(100) {
		at := random.Int64N(size)
		some = append(some, ranges.Of(uint64(at), uint64(1+random.Int64N(min(size-at, 2<<random.IntN(18))))))
	}
	return ranges.New(some...)
}

func TestPartialBlocksComeAndGoInLittleRoom(t *testing.T) {
	const size, memory = 4 * Large, 2 * Large
	c, blob, data := New(memory, nil), Blob{Size: size}, newStored(1, size).data
	var readers sync.WaitGroup
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 2))
		s := &patchedSource{data: data, shown: ranges.Set{ranges.Of(0, uint64(size))}.Without(someRanges(random, size))}
		readers.Go(func() {
			defer s.Wait()
			for range 20 {
				set := someRanges(random, size)
				set = set.Without(set.Without(s.shown))
				c.PrefetchRanges(blob, s, set[:len(set)/2])
				for _, r := range set {
					got := make([]byte, r.To-r.From)
					if err := c.ReadAt(t.Context(), blob, s, got, int64(r.From), Medium); err != nil || !bytes.Equal(got, data[r.From:r.To]) {
						t.Errorf("the bytes of %v are wrong: %v", r, err)
					}
				}
			}
		})
	}
	readers.Wait()
	if c.Used() > memory {
		t.Errorf("%d bytes are used", c.Used())
	}
	for c.order.Len() > 0 {
		c.remove(c.order.Back().Value.(*block))
	}
	if c.Used() != 0 || len(c.partial)+len(c.blocks) != 0 {
		t.Errorf("an empty cache counts %d bytes, and lists %d blobs' spans", c.Used(), len(c.partial))
	}
}
