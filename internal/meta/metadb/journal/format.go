package journal

import (
	"encoding/binary"
	"fmt"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	magic         = "twinfsJL"
	formatVersion = 1

	headerBytes = 56
	// The first batch starts a page of its own, so no write can tear the header.
	firstBatchOffset = 4096
	batchHeadBytes   = 36
	maxBatchBytes    = 256 << 20
)

var le = binary.LittleEndian

// A header opens a segment.
type header struct {
	number uint64 // rises by one with each segment
	salt   uint64 // random; tells this segment's batches from whatever the file held before
	era    uint64
	first  uint64 // supersedes the records from here on in earlier segments
	commit uint64
}

func (h header) encode() []byte {
	b := le.AppendUint32([]byte(magic), formatVersion)
	for _, field := range []uint64{h.number, h.salt, h.era, h.first, h.commit} {
		b = le.AppendUint64(b, field)
	}
	return le.AppendUint32(b, wire.Checksum(0, b))
}

func decodeHeader(b []byte) (header, error) {
	if len(b) < headerBytes || string(b[:8]) != magic || le.Uint32(b[52:]) != wire.Checksum(0, b[:52]) {
		return header{}, fmt.Errorf("%w: bad segment header", ErrDamaged)
	}
	if version := le.Uint32(b[8:]); version != formatVersion {
		return header{}, wire.Errorf(wire.NotSupported, "journal format %d, but this program reads %d", version, formatVersion)
	}
	h := header{le.Uint64(b[12:]), le.Uint64(b[20:]), le.Uint64(b[28:]), le.Uint64(b[36:]), le.Uint64(b[44:])}
	if h.commit >= h.first {
		return header{}, fmt.Errorf("%w: impossible segment header", ErrDamaged)
	}
	return h, nil
}

// A batch is what one Write puts in a segment. It may have no records.
type batch struct {
	first   uint64
	commit  uint64
	synced  int64 // the segment was durable up to this offset before the batch was written
	records []*wire.Record
}

func (t batch) appendTo(b []byte, salt uint64) []byte {
	start := len(b)
	b = le.AppendUint64(b, salt)
	b = le.AppendUint64(b, 0) // checksum and length
	b = le.AppendUint32(b, uint32(t.synced))
	b = le.AppendUint64(b, t.first)
	b = le.AppendUint64(b, t.commit)
	for _, r := range t.records {
		b = binary.AppendUvarint(b, r.Epoch)
		b = binary.AppendUvarint(b, uint64(len(r.Changes)))
		b = append(b, r.Changes...)
	}
	own := b[start:]
	le.PutUint32(own[12:], uint32(len(own)))
	le.PutUint32(own[8:], wire.Checksum(0, own[12:]))
	return b
}

// batchLength returns the length of the batch that b claims to start.
func batchLength(b []byte, salt uint64) (n int, ok bool) {
	if len(b) < batchHeadBytes || le.Uint64(b) != salt {
		return 0, false
	}
	n = int(le.Uint32(b[12:]))
	return n, n >= batchHeadBytes && n <= maxBatchBytes
}

// decodeBatch decodes the batch at the start of b, and returns its length, or
// zero if there is none. The records point into b.
func decodeBatch(b []byte, salt uint64) (batch, int) {
	length, ok := batchLength(b, salt)
	if !ok || length > len(b) || le.Uint32(b[8:]) != wire.Checksum(0, b[12:length]) {
		return batch{}, 0
	}
	t := batch{synced: int64(le.Uint32(b[16:])), first: le.Uint64(b[20:]), commit: le.Uint64(b[28:])}
	for b = b[batchHeadBytes:length]; len(b) > 0; {
		epoch, n := binary.Uvarint(b)
		if n <= 0 {
			return batch{}, 0
		}
		b = b[n:]
		size, n := binary.Uvarint(b)
		if n <= 0 || size > uint64(len(b)-n) {
			return batch{}, 0
		}
		end := n + int(size)
		t.records = append(t.records, &wire.Record{Epoch: epoch, Seq: t.next(), Changes: b[n:end:end]})
		b = b[end:]
	}
	return t, length
}

// next returns the number of the record after the batch.
func (t batch) next() uint64 { return t.first + uint64(len(t.records)) }
