// Package codec reads and writes the fields of stored values.
//
// A value is a version byte followed by varints and counted strings. It has no
// checksum of its own: the journal and Pebble each keep one around it.
package codec

import (
	"encoding/binary"
	"math"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const version = 1

// A Writer is a value being built.
type Writer []byte

// NewWriter starts a value that is expected to need about size bytes.
func NewWriter(size int) Writer { return NewWriterOf(version, size) }

// NewWriterOf is NewWriter for a kind of value that has reached a later version.
func NewWriterOf(version byte, size int) Writer { return append(make(Writer, 0, size), version) }

// Uint adds an unsigned number.
func (w Writer) Uint(v uint64) Writer { return binary.AppendUvarint(w, v) }

// Uint32 adds an unsigned number.
func (w Writer) Uint32(v uint32) Writer { return w.Uint(uint64(v)) }

// Int adds a signed number.
func (w Writer) Int(v int64) Writer { return binary.AppendVarint(w, v) }

// Ino adds an inode number. Its halves are both small, so they go separately.
func (w Writer) Ino(ino uint64) Writer { return w.Uint(ino >> 32).Uint32(uint32(ino)) }

// Bytes adds a counted string.
func (w Writer) Bytes(b []byte) Writer { return append(w.Uint(uint64(len(b))), b...) }

// A Reader takes a value apart. After its first error it returns only zeros, so
// a caller checks once, with Close.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader checks the value's version.
func NewReader(value []byte) Reader {
	if len(value) == 0 || value[0] != version {
		return Reader{failed: true}
	}
	return Reader{rest: value[1:]}
}

// NewReaderUpTo accepts any version up to the newest, and says which the value has.
func NewReaderUpTo(newest byte, value []byte) (Reader, byte) {
	if len(value) == 0 || value[0] < version || value[0] > newest {
		return Reader{failed: true}, 0
	}
	return Reader{rest: value[1:]}, value[0]
}

// Fields reads bytes whose version is for the caller to check.
func Fields(b []byte) Reader { return Reader{rest: b} }

// Failed reports whether anything read so far was malformed.
func (r *Reader) Failed() bool { return r.failed }

// Len returns how many bytes are left.
func (r *Reader) Len() int { return len(r.rest) }

// Fail marks the value as damaged.
func (r *Reader) Fail() { *r = Reader{failed: true} }

// More reports whether anything is left to read.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Uint reads an unsigned number.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Uint32 reads an unsigned number that must fit 32 bits.
func (r *Reader) Uint32() uint32 {
	v := r.Uint()
	if v > math.MaxUint32 {
		r.Fail()
		return 0
	}
	return uint32(v)
}

// Int reads a signed number.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Ino reads an inode number.
func (r *Reader) Ino() uint64 { return uint64(r.Uint32())<<32 | uint64(r.Uint32()) }

// Bytes reads a counted string, which shares the value's memory.
func (r *Reader) Bytes() []byte {
	size := r.Uint()
	if size > uint64(len(r.rest)) {
		r.Fail()
		return nil
	}
	b := r.rest[:size:size]
	r.rest = r.rest[size:]
	return b
}

// Rest reads all that is left.
func (r *Reader) Rest() []byte {
	rest := r.rest
	r.rest = nil
	return rest
}

// Close returns an error that names what was being read, unless the value was
// well formed and has been read to its end.
func (r *Reader) Close(what string) error {
	if r.failed || r.More() {
		return wire.Errorf(wire.Damaged, "a stored %s is malformed, or from a newer version", what)
	}
	return nil
}
