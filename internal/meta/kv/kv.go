// Package kv is the ordered key space that the file system's rules are written
// against, and the form that a transaction's effect takes in the journal.
//
// Reads return no errors. A reader whose disk fails remembers that, and its
// owner throws the answer away, so the rules never see half a failure. Keys and
// values must not be changed once they have been handed in or out.
//
// A key's first byte says who owns it: lower-case letters belong to the
// namespace, upper-case letters to the catalog, and bytes below '0' to the
// database's own bookkeeping. A new table gets a Prefix from the registry in prefixes.go.
//
// Why it is built this way:
//   - journal/006-physical-records.md
package kv

import "bytes"

// A Reader is a consistent view of the keys.
type Reader interface {
	// Get returns a key's value.
	Get(key []byte) (value []byte, ok bool)
	// Peek is Get for a value that may lag. It ignores records that are not yet
	// known to be committed, so the answer never has to wait for the link.
	Peek(key []byte) (value []byte, ok bool)
	// Scan visits the keys from lo up to but not including hi, in order, until
	// visit returns false. The slices are valid only during the call. Visit may
	// read, but must not write.
	Scan(lo, hi []byte, visit func(key, value []byte) bool)
}

// A Txn is a Reader that sees its own writes. They take effect together or not
// at all.
type Txn interface {
	Reader
	Put(key, value []byte)
	Delete(key []byte)
}

// PrefixEnd returns the first key after all that start with prefix, which must
// have a byte other than 0xff.
func PrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
