package metadb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// mostKeptWrites bounds the room that a netEffect keeps between batches, at 5 MiB.
const mostKeptWrites = 1 << 16

// A netEffect finds the last write to each key among some records. Every server does this for every key that
// is written, so it keeps its room from batch to batch, and sorts small numbers in place of the keys.
type netEffect struct {
	writes []keyWrite // oldest first
	order  []writeRank
}

type keyWrite struct{ key, value []byte }

type writeRank struct {
	high, low uint64 // the key's first 16 bytes, padded with zeros
	write     int
}

// add keeps pointers into the changes until reset.
func (n *netEffect) add(c kv.Changes) error {
	return c.Each(func(key, value []byte) {
		if full := len(n.writes); full == cap(n.writes) { // append would grow large slices by only a quarter
			n.writes, n.order = slices.Grow(n.writes, full+1), slices.Grow(n.order, full+1)
		}
		var head [16]byte
		copy(head[:], key)
		n.order = append(n.order, writeRank{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), len(n.writes)})
		n.writes = append(n.writes, keyWrite{key, value})
	})
}

func (n *netEffect) compareKeys(a, b writeRank) int {
	if a.high != b.high {
		return cmp.Compare(a.high, b.high)
	} else if a.low != b.low {
		return cmp.Compare(a.low, b.low)
	}
	return bytes.Compare(n.writes[a.write].key, n.writes[b.write].key)
}

// settle drops the writes that later ones replace, and returns about how many bytes are left.
func (n *netEffect) settle() (size int) {
	slices.SortFunc(n.order, func(a, b writeRank) int {
		if order := n.compareKeys(a, b); order != 0 {
			return order
		}
		return b.write - a.write
	})
	n.order = slices.CompactFunc(n.order, func(a, b writeRank) bool { return n.compareKeys(a, b) == 0 })
	n.each(func(key, value []byte) { size += len(key) + len(value) + 8 })
	return size
}

// each follows settle, and goes in order of key. The value is nil for a delete and only then.
func (n *netEffect) each(visit func(key, value []byte)) {
	for _, rank := range n.order {
		visit(n.writes[rank.write].key, n.writes[rank.write].value)
	}
}

func (n *netEffect) reset() {
	clear(n.writes)
	n.writes, n.order = n.writes[:0], n.order[:0]
	if cap(n.writes) > mostKeptWrites {
		*n = netEffect{}
	}
}
