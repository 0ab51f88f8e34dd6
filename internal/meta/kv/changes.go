package kv

import (
	"encoding/binary"
	"errors"
)

// Changes is an encoded list of puts and deletes. Each is the key's length, the
// key, then zero for a delete or else the value's length plus one and the value.
// Lengths are unsigned varints.
type Changes []byte

// ErrMalformed reports Changes that cannot be decoded.
var ErrMalformed = errors.New("malformed list of changes")

// Append adds a put, or a delete if value is nil.
func (c Changes) Append(key, value []byte) Changes {
	c = append(binary.AppendUvarint(c, uint64(len(key))), key...)
	if value == nil {
		return append(c, 0)
	}
	return append(binary.AppendUvarint(c, uint64(len(value))+1), value...)
}

// Each visits the changes in order. The value is nil for a delete and only then.
func (c Changes) Each(visit func(key, value []byte)) error {
	for len(c) > 0 {
		size, n := binary.Uvarint(c)
		if n <= 0 || size > uint64(len(c)-n) {
			return ErrMalformed
		}
		end := n + int(size)
		key := c[n:end:end]
		c = c[end:]

		size, n = binary.Uvarint(c)
		if n <= 0 || size > uint64(len(c)-n)+1 {
			return ErrMalformed
		}
		if size == 0 {
			c = c[n:]
			visit(key, nil)
			continue
		}
		end = n + int(size) - 1
		visit(key, c[n:end:end])
		c = c[end:]
	}
	return nil
}

// Keys lie in [FirstKey, EndOfKeys). The rest of the key space is the database's own.
const (
	FirstKey  = "0"
	EndOfKeys = "\xff"
)

// ValidKey reports whether a transaction may write a key.
func ValidKey(key []byte) bool { return len(key) > 0 && key[0] >= FirstKey[0] && key[0] < EndOfKeys[0] }

// Check returns why the changes cannot be applied. Applying them runs none of the file system's
// rules, so nothing else about a record can make a server fail on it.
func (c Changes) Check() error {
	valid := true
	if err := c.Each(func(key, _ []byte) { valid = valid && ValidKey(key) }); err != nil || valid {
		return err
	}
	return ErrMalformed
}
