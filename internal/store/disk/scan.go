package disk

import (
	"bytes"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const scanWindow = 64 << 10

// A span is a range of a pack's bytes.
type span struct{ from, to int64 }

// A scanner makes what it can of a pack that may be torn or damaged anywhere.
type scanner struct {
	framing
	size int64
	// checkAll has every copy's bytes checked, and not only those that may be torn.
	checkAll bool
	// read fills all of p, or fails if the scan cannot go on.
	read func(p []byte, offset int64) error

	window []byte
	at     int64 // where the window starts
}

// scan returns the records from an offset on, and the spans that it cannot account for.
//
// Only the last frame can have been torn by a crash, so only there are the copies' bytes
// checked. A torn copy cannot be told from one that rotted after its receipt was given,
// so it is returned as damaged, and the primary decides.
func (s *scanner) scan(offset int64) (records []record, gaps []span, err error) {
	lastFrame := 0
	for offset+headerSize <= s.size {
		r, found, err := s.next(offset)
		if err != nil {
			return nil, nil, err
		}
		if found > offset {
			gaps = append(gaps, span{offset, found})
		}
		if found == s.size {
			break
		}
		if r.op == opFrame && !s.checkAll {
			lastFrame = len(records)
		}
		records, offset = append(records, r), found+headerSize+r.dataLen()
	}
	for i := lastFrame; i < len(records); i++ {
		if records[i].damage, err = s.check(&records[i]); err != nil {
			return nil, nil, err
		}
	}
	// Zeros at the end are a write that never arrived. There is nothing in them to keep.
	if last := len(gaps) - 1; last >= 0 && gaps[last].to == s.size {
		if blank, err := s.blank(gaps[last]); err != nil {
			return nil, nil, err
		} else if blank {
			gaps = gaps[:last]
		}
	}
	return records, gaps, nil
}

// next returns the first good header at or after offset and where it is, or the pack's size.
func (s *scanner) next(offset int64) (record, int64, error) {
	for offset+headerSize <= s.size {
		b, err := s.bytes(offset, headerSize)
		if err != nil {
			return record{}, 0, err
		}
		if r, ok := s.decode(b, offset); ok {
			return r, offset, nil
		}
		skip := bytes.Index(b[1:], s.marker[:])
		if skip < 0 {
			skip = len(b) - markerSize // a marker may straddle the window's end
		}
		offset += 1 + int64(skip)
	}
	return record{}, s.size, nil
}

func (s *scanner) check(r *record) (damage, error) {
	if !r.hasData() {
		return undamaged, nil
	} else if r.end() > s.size {
		return absent, nil
	}
	b, err := s.bytes(r.offset, r.dataLen())
	if err != nil {
		return undamaged, err
	}
	sums := blockSums{blob: r.Blob}
	sums.write(b[:r.Size])
	if wire.Checksum(0, b[:r.Size]) != r.Checksum || !bytes.Equal(sums.finish(), b[r.Size:r.dataLen()]) {
		return rotten, nil
	}
	return undamaged, nil
}

func (s *scanner) blank(gap span) (bool, error) {
	for gap.from < gap.to {
		b, err := s.bytes(gap.from, 1)
		if err != nil || slices.ContainsFunc(b, func(c byte) bool { return c != 0 }) {
			return false, err
		}
		gap.from += int64(len(b))
	}
	return true, nil
}

// bytes returns at least n bytes from offset, which must be within the pack. They are
// good until the next call.
func (s *scanner) bytes(offset, n int64) ([]byte, error) {
	if offset < s.at || offset+n > s.at+int64(len(s.window)) {
		length := int(min(max(n, scanWindow), s.size-offset))
		s.at, s.window = offset, slices.Grow(s.window[:0], length)[:length]
		if err := s.read(s.window, offset); err != nil {
			return nil, err
		}
	}
	return s.window[offset-s.at:], nil
}
