package treecopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"
)

type buffer [128 << 10]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// A span is a stretch of a file that is to be read.
type span struct{ start, end int64 }

// dataOf lists the parts of a file that are not holes. If there are more than limit, it
// joins those with the smallest holes between them, and says that it has.
func dataOf(ctx context.Context, c contents, limit int) (spans []span, filled bool, err error) {
	size := c.info().size
	if c.info().dense {
		return []span{{0, size}}, false, nil
	}
	smallest := int64(1) // hole that is kept
	for offset := int64(0); offset < size; {
		start, end, err := c.NextData(offset)
		if errors.Is(err, io.EOF) || err == nil && start >= size {
			break
		} else if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, false, err
		}
		offset = min(end, size)
		spans = addSpan(spans, span{start, offset}, smallest)
		for len(spans) > limit {
			smallest *= 2
			all := spans
			spans = spans[:0]
			for _, s := range all {
				spans = addSpan(spans, s, smallest)
			}
		}
	}
	return spans, smallest > 1, nil
}

func addSpan(spans []span, s span, smallestHole int64) []span {
	if n := len(spans); n > 0 && s.start-spans[n-1].end < smallestHole {
		spans[n-1].end = s.end
		return spans
	}
	return append(spans, s)
}

// pour writes a file's spans to a sink, with holes between them.
func pour(ctx context.Context, to sink, from contents, spans []span, moved *atomic.Int64) error {
	b := buffers.Get().(*buffer)
	defer buffers.Put(b)
	size, at, byHandUntil := from.info().size, int64(0), int64(0)
	for _, s := range spans {
		if err := to.Skip(s.start - at); err != nil {
			return err
		}
		// A file that says that it is empty may not be, as in /proc.
		end := s.end
		if size == 0 {
			end = math.MaxInt64
		}
		for at = s.start; at < end; {
			if at >= byHandUntil {
				n, err := copyOnStores(to, from, at, end-at)
				if err != nil {
					return err
				} else if n > 0 {
					moved.Add(n)
					at += n
					continue
				}
				byHandUntil = at + max(at-s.start, 1<<20) // so that a failure is not met again and again
			}
			n, err := from.ReadAt(b[:min(int64(len(b)), end-at)], at)
			if err != nil && err != io.EOF || ctx.Err() != nil {
				return cmp.Or(ctx.Err(), err)
			}
			if _, err := to.Write(b[:n]); err != nil {
				return err
			}
			moved.Add(int64(n))
			at += int64(n)
			if err == io.EOF && at < end {
				return from.checkUnchanged() // if it passes, it only overstates its size, as in /sys
			}
		}
	}
	return cmp.Or(from.checkUnchanged(), to.Skip(size-at))
}

// equalContents compares two files of one size. It does not read where both have a hole.
func equalContents(ctx context.Context, a, b contents) (bool, error) {
	x, y := buffers.Get().(*buffer), buffers.Get().(*buffer)
	defer buffers.Put(x)
	defer buffers.Put(y)
	size := a.info().size
	if b.info().size != size {
		return false, nil
	}
	for at, until := int64(0), int64(0); at < size; {
		if at >= until {
			inA, errA := nextSpan(a, at)
			inB, errB := nextSpan(b, at)
			if err := cmp.Or(errA, errB); err != nil {
				return false, err
			}
			if inB.start < inA.start {
				inA = inB
			}
			at, until = inA.start, inA.end
			continue
		}
		length := min(int64(len(x)), until-at)
		m, errA := a.ReadAt(x[:length], at)
		n, errB := b.ReadAt(y[:length], at)
		for _, err := range []error{errA, errB, ctx.Err()} {
			if err != nil && err != io.EOF {
				return false, err
			}
		}
		if !bytes.Equal(x[:m], y[:n]) {
			return false, nil
		}
		at += length
	}
	return true, nil
}

// nextSpan returns a file's next data, or an empty span at its end.
func nextSpan(c contents, offset int64) (span, error) {
	size := c.info().size
	if c.info().dense {
		return span{offset, size}, nil
	}
	start, end, err := c.NextData(offset)
	if errors.Is(err, io.EOF) {
		return span{size, size}, nil
	}
	return span{min(start, size), min(end, size)}, err
}
