package disk

import (
	"encoding/binary"
	"math"

	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const valueVersion = 1

var errBadValue = wire.Errorf(wire.Internal, "the index is damaged, or of a later version")

func encodeValue(fields ...uint64) []byte {
	b := append(make([]byte, 0, 1+6*len(fields)), valueVersion)
	for _, field := range fields {
		b = binary.AppendUvarint(b, field)
	}
	return b
}

func decodeValue(b []byte, fields ...*uint64) error {
	if len(b) == 0 || b[0] != valueVersion {
		return errBadValue
	}
	r := codec.Fields(b[1:])
	for _, field := range fields {
		*field = r.Uint()
	}
	if r.Failed() || r.More() {
		return errBadValue
	}
	return nil
}

type damage uint64

const (
	undamaged damage = iota
	absent           // its file is missing or ends too soon
	rotten           // its bytes are wrong or unreadable
)

// A place is where a copy's bytes are: at an offset in a pack or, if pack is zero,
// in a file of their own.
type place struct {
	Copy
	pack   uint64
	offset int64
	damage damage
}

// end returns how long the copy's file must be.
func (p *place) end() int64 { return p.offset + storedSize(p.Size) }

func (p *place) encode() []byte {
	return encodeValue(p.Ino, p.Session, p.Number, uint64(p.Size), uint64(p.Checksum), p.pack, uint64(p.offset), uint64(p.damage))
}

func decodePlace(serial uint64, b []byte) (p place, err error) {
	var size, checksum, offset uint64
	if err := decodeValue(b, &p.Ino, &p.Session, &p.Number, &size, &checksum, &p.pack, &offset, (*uint64)(&p.damage)); err != nil {
		return p, err
	}
	if size > wire.MaxBlob || checksum > math.MaxUint32 || offset > math.MaxInt64/2 || p.damage > rotten {
		return p, errBadValue
	}
	p.Serial, p.Size, p.Checksum, p.offset = serial, int64(size), uint32(checksum), int64(offset)
	return p, nil
}

// A summary is what the index knows of the disk as a whole.
type summary struct {
	marks
	disk     uint64 // the disk's ID; zero until the index is complete
	lastPack uint64 // the newest pack with a frame, and so with the marks
	copies   uint64
	used     uint64 // the sum of all copies' sizes
	damaged  uint64 // copies
	doubted  uint64 // 1 from when copies may have been lost without trace until the next incarnation begins
	hole     uint64 // that of the newest frame; it has a key of its own
}

// vouched returns the serial through which the disk has every copy that it made and has not deleted.
func (s summary) vouched() uint64 {
	if s.hole != 0 {
		return min(s.lastSerial, s.hole-1)
	}
	return s.lastSerial
}

func (s summary) rebuilding() bool { return s.disk == 0 }

func (s *summary) fields() []*uint64 {
	return []*uint64{&s.frame, &s.lastSerial, &s.epoch, &s.disk, &s.lastPack, &s.copies, &s.used, &s.damaged, &s.doubted}
}

func (s *summary) encode() []byte {
	return encodeValue(s.frame, s.lastSerial, s.epoch, s.disk, s.lastPack, s.copies, s.used, s.damaged, s.doubted)
}
