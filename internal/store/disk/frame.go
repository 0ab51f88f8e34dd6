package disk

import (
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/wire"
)

// A pack is a series of frames: a header, entries, then the stored bytes of the
// entries that have any, in order. docs/formats.md has the layout.
const (
	frameMagic = "TWP\x01" // the last byte is the version
	headerSize = 64
	entrySize  = 49

	maxJobEntries   = 4096
	groupBytes      = 2 << 20 // a group takes no more jobs once it is this large
	maxFrameEntries = groupBytes/entrySize + maxJobEntries
	maxFrameData    = 4 * groupBytes

	blockSize = wire.ChecksumBlock
	sumSize   = 4
)

var order = binary.BigEndian

// marks is the disk's state, apart from its copies, as of the end of a frame.
type marks struct {
	frame      uint64 // frames are numbered in sequence, across packs
	lastSerial uint64
	epoch      uint64
	fileFloor  uint64 // each file with a lower number is either logged or removed
	nextFile   uint64
}

func (m *marks) fields() []*uint64 {
	return []*uint64{&m.frame, &m.lastSerial, &m.epoch, &m.fileFloor, &m.nextFile}
}

type header struct {
	marks
	entries, dataLen    uint32
	entriesSum, dataSum uint32
}

func (h *header) dataAt() int64 { return headerSize + int64(h.entries)*entrySize }
func (h *header) length() int64 { return h.dataAt() + int64(h.dataLen) }

func (h *header) append(b []byte) []byte {
	start := len(b)
	b = append(b, frameMagic...)
	for _, v := range []uint32{h.entries, h.dataLen, h.entriesSum, h.dataSum} {
		b = order.AppendUint32(b, v)
	}
	for _, v := range h.fields() {
		b = order.AppendUint64(b, *v)
	}
	return order.AppendUint32(b, wire.Checksum(0, b[start:]))
}

func decodeHeader(b []byte) (h header, ok bool) {
	const summed = headerSize - sumSize
	if len(b) < headerSize || string(b[:4]) != frameMagic || order.Uint32(b[summed:]) != wire.Checksum(0, b[:summed]) {
		return h, false
	}
	for i, v := range []*uint32{&h.entries, &h.dataLen, &h.entriesSum, &h.dataSum} {
		*v = order.Uint32(b[4+4*i:])
	}
	for i, v := range h.fields() {
		*v = order.Uint64(b[20+8*i:])
	}
	return h, h.entries <= maxFrameEntries && h.dataLen <= maxFrameData
}

type op byte

const (
	opPack   op = iota + 1 // a new copy, whose bytes are in this frame
	opFile                 // a new copy, in a file of its own
	opMove                 // a packed copy's bytes are now in this frame, if it still exists
	opDelete               // the copy is gone
)

type entry struct {
	op op
	Copy
	file uint64 // of an opFile
}

func (e *entry) isNew() bool { return e.op == opPack || e.op == opFile }

// dataLen returns how much of its frame's data belongs to the entry.
func (e *entry) dataLen() int64 {
	if e.op == opPack || e.op == opMove {
		return storedSize(e.Size)
	}
	return 0
}

func (e *entry) append(b []byte) []byte {
	b = append(b, byte(e.op))
	for _, v := range []uint64{e.Serial, e.Ino, e.Session, e.Number, e.file} {
		b = order.AppendUint64(b, v)
	}
	return order.AppendUint32(order.AppendUint32(b, uint32(e.Size)), e.Checksum)
}

// decodeEntries decodes the entries that follow a header.
func decodeEntries(h header, b []byte) (entries []entry, ok bool) {
	if len(b) != int(h.entries)*entrySize || wire.Checksum(0, b) != h.entriesSum {
		return nil, false
	}
	var dataLen int64
	for ; len(b) > 0; b = b[entrySize:] {
		e := entry{op: op(b[0])}
		for i, v := range []*uint64{&e.Serial, &e.Ino, &e.Session, &e.Number, &e.file} {
			*v = order.Uint64(b[1+8*i:])
		}
		e.Size, e.Checksum = int64(order.Uint32(b[41:])), order.Uint32(b[45:])
		if e.op < opPack || e.op > opDelete || e.Size > wire.MaxBlob || (e.op == opFile) != (e.file != 0) {
			return nil, false
		}
		dataLen += e.dataLen()
		entries = append(entries, e)
	}
	return entries, dataLen == int64(h.dataLen)
}

// storedSize returns the length of a copy's bytes with their block sums.
func storedSize(size int64) int64 { return size + (size+blockSize-1)/blockSize*sumSize }

// blockSalt is mixed into a block's stored checksum, so that good bytes of some
// other blob or block, found in its place, do not pass.
func blockSalt(blob Blob, block int64) uint32 {
	const golden = 0x9e3779b97f4a7c15
	var h uint64
	for _, v := range [...]uint64{blob.Ino, blob.Session, blob.Number, uint64(block)} {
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
}

func (s *blockSums) write(p []byte) {
	for len(p) > 0 {
		n := min(len(p), blockSize-s.filled)
		s.sum = wire.Checksum(s.sum, p[:n])
		p = p[n:]
		if s.filled += n; s.filled == blockSize {
			s.finish()
		}
	}
}

// finish ends the block, and returns all the sums so far.
func (s *blockSums) finish() []byte {
	if s.filled > 0 {
		s.done = order.AppendUint32(s.done, s.sum^blockSalt(s.blob, int64(len(s.done)/sumSize)))
		s.sum, s.filled = 0, 0
	}
	return s.done
}
