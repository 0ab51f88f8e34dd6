package metadb

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The overlay holds every version of every key that recent records wrote, in
// layers, newest first. Nothing is removed from a layer: it is dropped whole once
// Pebble has all of it. So a view is a sequence number and a list of layers, and
// costs the writer no copying.
type overlay []stratum

// A stratum is a layer's place in the overlay.
type stratum struct {
	*layer
	after uint64 // its records follow this one
}

const (
	layerVersions = 8192
	layerBytes    = 8 << 20
	layerBuckets  = 8192
	maxHeight     = 7
	nodesAtOnce   = 128 // are allocated together, since a layer is dropped whole
)

// withRoom returns an overlay whose top layer can take the record after last.
func (o overlay) withRoom(last uint64) overlay {
	if len(o) > 0 && o[0].versions < layerVersions && o[0].bytes < layerBytes {
		return o
	}
	return slices.Concat(overlay{{&layer{head: node{next: new(links)}}, last}}, o)
}

// without returns the overlay less the full layers that end by applied.
func (o overlay) without(applied uint64) overlay {
	for i := range len(o) - 1 {
		if o[i].after <= applied {
			return slices.Clone(o[:i+1])
		}
	}
	return o
}

// find returns the key's newest version as of seq, or nil.
func (o overlay) find(key []byte, seq uint64) *version {
	hash := maphash.Bytes(hashSeed, key)
	for _, s := range o {
		if s.after >= seq {
			continue
		}
		if v := s.lookup(key, hash).asOf(seq); v != nil {
			return v
		}
	}
	return nil
}

var hashSeed = maphash.MakeSeed()

// A layer is a hash table for Get and a skip list for Scan, over the same nodes.
// It has one writer, and its readers take no lock: a node or a version is
// complete before a pointer to it is stored.
//
// Most keys are never scanned while they are here, and putting one in order costs more than all else
// that is done with it. So the writer only lists a new node under its key's first byte, and a
// scan first sorts the lists that it could meet.
type layer struct {
	filter          [layerBuckets / 4]atomic.Uint64 // a Bloom filter, small enough to stay in the processor's cache
	buckets         [layerBuckets]atomic.Pointer[node]
	head            node
	versions, bytes int    // the writer's own
	spare           []node // likewise

	arrivals [256]struct{ newest, sorted atomic.Pointer[node] } // all from sorted back are in the skip list
	sorting  sync.Mutex
}

type node struct {
	key          []byte
	hash         uint64
	inBucket     *node
	arrivedAfter *node
	newest       atomic.Pointer[version]
	next         *links  // nil until it is sorted
	oldest       version // kept here to save an allocation
}

// links are a node's successors in the skip list, at each height.
type links [maxHeight]atomic.Pointer[node]

type version struct {
	seq   uint64
	value []byte // nil for a delete
	older *version
}

func (n *node) asOf(seq uint64) *version {
	if n == nil {
		return nil
	}
	v := n.newest.Load()
	for v != nil && v.seq > seq {
		v = v.older
	}
	return v
}

func (y *layer) filterBits(hash uint64) (word *atomic.Uint64, bits uint64) {
	return &y.filter[hash%uint64(len(y.filter))], 1<<(hash>>16%64) | 1<<(hash>>22%64) | 1<<(hash>>28%64)
}

func (y *layer) lookup(key []byte, hash uint64) *node {
	if word, bits := y.filterBits(hash); word.Load()&bits != bits {
		return nil
	}
	n := y.buckets[hash%layerBuckets].Load()
	for n != nil && (n.hash != hash || !bytes.Equal(n.key, key)) {
		n = n.inBucket
	}
	return n
}

// seek returns the first node at or after key.
func (y *layer) seek(key []byte) *node {
	var f finger
	return f.moveTo(y, key)
}

// sort puts in the skip list at least the nodes that lie from lo to hi.
func (y *layer) sort(lo, hi []byte) {
	for first := int(lo[0]); first <= int(hi[0]); first++ {
		if list := &y.arrivals[first]; list.newest.Load() != list.sorted.Load() {
			y.sortArrivals(first)
		}
	}
}

func (y *layer) sortArrivals(first int) {
	y.sorting.Lock()
	defer y.sorting.Unlock()
	list := &y.arrivals[first]
	newest, sorted := list.newest.Load(), list.sorted.Load()
	var nodes []*node
	for n := newest; n != sorted; n = n.arrivedAfter {
		nodes = append(nodes, n)
	}
	slices.SortFunc(nodes, func(a, b *node) int { return bytes.Compare(a.key, b.key) })
	var f finger
	for _, n := range nodes {
		f.moveTo(y, n.key)
		n.next = new(links)
		// The hash's high bits serve as the coin: one node in four rises a level.
		for height := range min(1+bits.LeadingZeros64(n.hash)/2, maxHeight) {
			n.next[height].Store(f.before[height].next[height].Load())
			f.before[height].next[height].Store(n)
			f.before[height] = n
		}
	}
	list.sorted.Store(newest)
}

// A finger is a place in the skip list. New keys are often side by side, so in order
// each is found from the last in a step or two.
type finger struct {
	key    []byte
	before [maxHeight]*node // at each height, the last node that is not past the key
}

// moveTo returns the first node at or after key, and leaves the finger just before it.
func (f *finger) moveTo(y *layer, key []byte) (found *node) {
	behind := func(n *node) bool { return n != nil && bytes.Compare(n.key, key) < 0 }
	n, top := &y.head, maxHeight-1
	if f.key != nil && bytes.Compare(f.key, key) < 0 {
		for top = 0; top < maxHeight-1 && behind(f.before[top+1].next[top+1].Load()); {
			top++
		}
		n = f.before[top]
	}
	for height := top; height >= 0; height-- {
		for found = n.next[height].Load(); behind(found); found = n.next[height].Load() {
			n = found
		}
		f.before[height] = n
	}
	f.key = key
	return found
}

func (y *layer) add(r *wire.Record) error {
	y.bytes += len(r.Changes)
	var misplaced error
	err := kv.Changes(r.Changes).Each(func(key, value []byte) {
		if !kv.ValidKey(key) {
			misplaced = fmt.Errorf("key %q is reserved", key)
			return
		}
		y.put(key, value, r.Seq)
	})
	if err = cmp.Or(err, misplaced); err != nil {
		return fmt.Errorf("record %d: %w", r.Seq, err)
	}
	return nil
}

func (y *layer) put(key, value []byte, seq uint64) {
	y.versions++
	hash := maphash.Bytes(hashSeed, key)
	if n := y.lookup(key, hash); n != nil {
		n.newest.Store(&version{seq, value, n.newest.Load()})
		return
	}
	bucket, arrival := &y.buckets[hash%layerBuckets], &y.arrivals[key[0]].newest
	if len(y.spare) == 0 {
		y.spare = make([]node, nodesAtOnce)
	}
	n := &y.spare[0]
	y.spare = y.spare[1:]
	n.key, n.hash, n.inBucket, n.arrivedAfter, n.oldest = key, hash, bucket.Load(), arrival.Load(), version{seq: seq, value: value}
	n.newest.Store(&n.oldest)
	bucket.Store(n)
	word, set := y.filterBits(hash)
	word.Or(set)
	arrival.Store(n)
}

// A cursor walks the overlay's keys in order, as of one record.
type cursor struct {
	nodes []*node // each layer's next, newest layer first
	seq   uint64
	hi    []byte
}

func (o overlay) scan(lo, hi []byte, seq uint64) cursor {
	c := cursor{seq: seq, hi: hi}
	for _, s := range o {
		s.sort(lo, hi)
		if n := s.seek(lo); n != nil && bytes.Compare(n.key, hi) < 0 {
			c.nodes = append(c.nodes, n)
		}
	}
	return c
}

// next returns the next key and its version, which is nil at the end.
func (c *cursor) next() (key []byte, v *version) {
	for v == nil {
		key = c.hi
		for _, n := range c.nodes {
			if n != nil && bytes.Compare(n.key, key) < 0 {
				key = n.key
			}
		}
		if bytes.Equal(key, c.hi) {
			return nil, nil
		}
		for i, n := range c.nodes {
			if n != nil && bytes.Equal(n.key, key) {
				v = cmp.Or(v, n.asOf(c.seq))
				c.nodes[i] = n.next[0].Load()
			}
		}
	}
	return key, v
}
