package journal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"sort"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// recordOverhead is what a record counts for beside its changes, so that a limit
// in bytes bounds empty records too.
const recordOverhead = 32

// Size returns what a record counts for against a limit in bytes.
func Size(r *wire.Record) int { return len(r.Changes) + recordOverhead }

// Read returns records in order, starting at from: at least one, unless from is
// past the end, and no more once they reach maxBytes.
func (j *Journal) Read(from uint64, maxBytes int) ([]*wire.Record, error) {
	j.mu.Lock()
	i := sort.Search(len(j.segments), func(i int) bool { return j.segments[i].from > from })
	if i == 0 {
		j.mu.Unlock()
		return nil, ErrTrimmed
	}
	s, end := j.segments[i-1], j.last+1
	if i < len(j.segments) {
		end = j.segments[i].from
	}
	start := hint{s.first, firstBatchOffset}
	if k := sort.Search(len(s.hints), func(k int) bool { return s.hints[k].first > from }); k > 0 {
		start = s.hints[k-1]
	}
	j.mu.Unlock()
	if from >= end {
		return nil, nil
	}

	records, err := j.readSegment(s, start, from, end, maxBytes)
	if err != nil && from < j.First() {
		return nil, ErrTrimmed // the file was dropped or reused meanwhile
	}
	return records, err
}

func (j *Journal) readSegment(s *segment, at hint, from, end uint64, maxBytes int) ([]*wire.Record, error) {
	path := j.segmentPath(s.number)
	file, err := j.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	in := bufio.NewReaderSize(io.NewSectionReader(file, at.offset, math.MaxInt64-at.offset), hintEveryBytes)
	var records []*wire.Record
	for {
		t, n, err := readBatch(in, s.salt)
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, err
		}
		if n == 0 || t.first != at.first {
			return nil, fmt.Errorf("%w: record %d is unreadable at offset %d, in %s", ErrDamaged, at.first, at.offset, path)
		}
		j.mu.Lock()
		s.remember(at)
		j.mu.Unlock()
		for _, r := range t.records {
			if r.Seq < from {
				continue
			}
			records = append(records, r)
			maxBytes -= Size(r)
			if maxBytes <= 0 || r.Seq+1 == end {
				return records, nil
			}
		}
		at = hint{t.next(), at.offset + int64(n)}
	}
}

func readBatch(in *bufio.Reader, salt uint64) (batch, int, error) {
	b, err := in.Peek(batchHeadBytes)
	length, ok := batchLength(b, salt)
	if !ok {
		return batch{}, 0, err
	}
	b = make([]byte, length)
	if _, err := io.ReadFull(in, b); err != nil {
		return batch{}, 0, err
	}
	t, n := decodeBatch(b, salt)
	return t, n, nil
}
