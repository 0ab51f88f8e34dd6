package catalog

import (
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/meta/kv/codec"
)

// format opens every value. The rest is mostly unsigned varints. Checksums are
// the business of the journal and of the database below the keys.
const format = 1

func newValue(capacity int) []byte { return append(make([]byte, 0, capacity), format) }

func appendUints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendString(b []byte, s string) []byte { return append(appendUints(b, uint64(len(s))), s...) }

// packBits returns a number whose lowest bit is the first flag.
func packBits(flags ...bool) (bits uint64) {
	for i, set := range flags {
		if set {
			bits |= 1 << i
		}
	}
	return bits
}

// A decoder is a codec.Reader with the catalog's own kinds of field.
type decoder struct{ codec.Reader }

func (d *decoder) uints(into ...*uint64) {
	for _, p := range into {
		*p = d.Uint()
	}
}

// upTo reads a number that must not exceed limit.
func (d *decoder) upTo(limit uint64) uint64 {
	if v := d.Uint(); v <= limit {
		return v
	}
	d.Fail()
	return 0
}

// count reads the length of a list whose items take at least a byte each.
func (d *decoder) count() int {
	if n := d.Uint(); n <= uint64(d.Len()) {
		return int(n)
	}
	d.Fail()
	return 0
}

func (d *decoder) bits(into ...*bool) {
	bits := d.upTo(1<<len(into) - 1)
	for i, p := range into {
		*p = bits&(1<<i) != 0
	}
}
