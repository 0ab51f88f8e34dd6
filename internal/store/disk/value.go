package disk

import (
	"encoding/binary"
	"math"

	"github.com/twinfs/twinfs/internal/kv/codec"
	"github.com/twinfs/twinfs/internal/wire"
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

// A place is where a copy's bytes are: in a file, or at an offset in a pack.
type place struct {
	Copy
	file, pack uint64
	offset     int64
}

func (p *place) encode() []byte {
	return encodeValue(p.Ino, p.Session, p.Number, uint64(p.Size), uint64(p.Checksum), p.file, p.pack, uint64(p.offset))
}

func decodePlace(serial uint64, b []byte) (p place, err error) {
	var size, checksum, offset uint64
	if err := decodeValue(b, &p.Ino, &p.Session, &p.Number, &size, &checksum, &p.file, &p.pack, &offset); err != nil {
		return p, err
	}
	if size > wire.MaxBlob || checksum > math.MaxUint32 || offset > math.MaxInt64/2 || (p.file == 0) == (p.pack == 0) {
		return p, errBadValue
	}
	p.Serial, p.Size, p.Checksum, p.offset = serial, int64(size), uint32(checksum), int64(offset)
	return p, nil
}

// A checkpoint says how far through the log the index is.
type checkpoint struct {
	marks
	pack, offset uint64 // where the next frame would be
	used         uint64 // the sum of all copies' sizes
}

func (c *checkpoint) fields() []*uint64 {
	return append(c.marks.fields(), &c.pack, &c.offset, &c.used)
}

func (c *checkpoint) encode() []byte {
	var values []uint64
	for _, field := range c.fields() {
		values = append(values, *field)
	}
	return encodeValue(values...)
}
