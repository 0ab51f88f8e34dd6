package disk

import (
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A pack is a series of records, each a header and perhaps a copy's bytes. Every
// header stands alone, so damage costs only the records that it touches.
// docs/formats.md has the layout.
const (
	markerSize = 8
	headerSize = markerSize + 1 + 4*8 + 3*4

	blockSize = wire.ChecksumBlock
	sumSize   = 4
)

var order = binary.BigEndian

type op byte

const (
	opPack   op = iota + 1 // a new copy, whose bytes follow
	opFile                 // a new copy, in a file of its own
	opMove                 // a packed copy, whose bytes follow, on its way out of an older pack
	opDelete               // the copy is gone
	opFrame                // starts the records that are synced together, and so shows that all before it were synced
)

// marks is the disk's state, apart from its copies. None of it ever falls.
type marks struct {
	frame      uint64 // how many frames were ever written
	lastSerial uint64
	epoch      uint64
}

func (m *marks) raise(to marks) {
	m.frame, m.lastSerial, m.epoch = max(m.frame, to.frame), max(m.lastSerial, to.lastSerial), max(m.epoch, to.epoch)
}

// missedBefore reports whether records are missing between m and a frame with the given marks.
func (m *marks) missedBefore(frame marks) bool {
	return frame.frame > m.frame+1 || frame.lastSerial > m.lastSerial
}

// A record is an operation on the copy at a place or, if it is an opFrame, marks.
type record struct {
	op op
	place
	marks marks
	hole  uint64 // of an opFrame; see serials.hole
}

func (r *record) hasData() bool { return r.op == opPack || r.op == opMove }

func (r *record) dataLen() int64 {
	if r.hasData() {
		return storedSize(r.Size)
	}
	return 0
}

func (r *record) numbers() []*uint64 {
	if r.op == opFrame {
		return []*uint64{&r.marks.frame, &r.marks.lastSerial, &r.marks.epoch, &r.hole}
	}
	return []*uint64{&r.Serial, &r.Ino, &r.Session, &r.Number}
}

// A marker starts every header on a disk, so that the next one can be found after
// damage. It is random and never leaves the disk, so no user's bytes can pose as a record.
type marker [markerSize]byte

// A framing encodes and decodes the headers of one pack.
type framing struct {
	marker marker
	pack   uint64
}

// sum ties a header to its position. Even a backup of this disk's own packs, saved
// as a file, then holds nothing that passes for a record.
func (f framing) sum(header []byte, offset int64) uint32 {
	return wire.Checksum(0, header[:headerSize-sumSize]) ^ mix(f.pack, uint64(offset))
}

// append adds the header of a record that will be at offset.
func (f framing) append(b []byte, r *record, offset int64) []byte {
	start := len(b)
	b = append(append(b, f.marker[:]...), byte(r.op))
	for _, n := range r.numbers() {
		b = order.AppendUint64(b, *n)
	}
	b = order.AppendUint32(order.AppendUint32(b, uint32(r.Size)), r.Checksum)
	return order.AppendUint32(b, f.sum(b[start:], offset))
}

// decode reads the header that b starts with, which was found at offset.
func (f framing) decode(b []byte, offset int64) (r record, ok bool) {
	if len(b) < headerSize || marker(b) != f.marker || order.Uint32(b[headerSize-sumSize:]) != f.sum(b, offset) {
		return r, false
	}
	r.op, b = op(b[markerSize]), b[markerSize+1:]
	for _, n := range r.numbers() {
		*n, b = order.Uint64(b), b[8:]
	}
	r.Size, r.Checksum = int64(order.Uint32(b)), order.Uint32(b[4:])
	limit := int64(wire.MaxBlob)
	if r.hasData() {
		r.pack, r.offset, limit = f.pack, offset+headerSize, MaxPacked
	}
	return r, opPack <= r.op && r.op <= opFrame && r.Size <= limit
}

// storedSize returns the length of a copy's bytes with their block sums.
func storedSize(size int64) int64 { return size + (size+blockSize-1)/blockSize*sumSize }

// blockSalt is mixed into a block's stored checksum, so that good bytes of some
// other blob or block, found in its place, do not pass.
func blockSalt(blob Blob, block int64) uint32 {
	return mix(blob.Ino, blob.Session, blob.Number, uint64(block))
}

func mix(numbers ...uint64) uint32 {
	const golden = 0x9e3779b97f4a7c15
	var h uint64
	for _, v := range numbers {
		h = (h ^ v) * golden
		h ^= h >> 32
	}
	return uint32(h)
}

// blockSums computes the sums that follow a copy's bytes.
type blockSums struct {
	blob   Blob
	done   []byte
	sum    uint32
	filled int
	before uint32 // the checksum of all the finished blocks
}

func (s *blockSums) write(p []byte) {
	for len(p) > 0 {
		n := min(len(p), blockSize-s.filled)
		s.sum = wire.Checksum(s.sum, p[:n])
		p = p[n:]
		s.filled += n
		if s.filled == blockSize {
			s.finish()
		}
	}
}

// finish ends the block, and returns all the sums so far.
func (s *blockSums) finish() []byte {
	if s.filled > 0 {
		s.done = order.AppendUint32(s.done, s.sum^blockSalt(s.blob, int64(len(s.done)/sumSize)))
		s.before, s.sum, s.filled = s.whole(), 0, 0
	}
	return s.done
}

// whole returns the checksum of all that was written.
func (s *blockSums) whole() uint32 { return wire.JoinChecksums(s.before, s.sum, s.filled) }
