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

func (s *patchedSource) Readable(_ context.Context, within ranges.Range) (parts []ranges.Range) {
	for _, r := range s.shown {
		if part := (ranges.Range{From: max(r.From, within.From), To: min(r.To, within.To)}); part == within {
			return nil
		} else if part.From < part.To {
			parts = append(parts, part)
		}
	}
	return parts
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
	if n := newer.reads.Load(); n != 3 {
		t.Errorf("two blocks with three ranges took %d reads", n)
	}

	// An earlier version still has the hole's bytes, which the block must not make up.
	read(older, 0, size)
	read(older, hole+1, hole+2)
	if err := c.ReadAt(t.Context(), blob, newer, make([]byte, 10), int64(hole), Medium); err == nil {
		t.Error("hidden bytes were read")
	}
}
