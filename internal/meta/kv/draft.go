package kv

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/twinfs/twinfs/internal/base/invariant"
)

const (
	// fewWrites is how many writes are quicker to search one by one than to index.
	fewWrites   = 16
	usualWrites = 8
	mostKept    = 4096 // by Restart
)

// A Draft is a Txn that collects its writes on top of a Reader.
//
// Every change passes through two drafts on the primary's one sequencer, and most
// write a few keys and scan none. So the indexes are built only when they pay.
type Draft struct {
	base    Reader
	writes  []write                 // one for each key, in order of arrival
	byHash  []int32                 // a hash table of one more than each write's index; nil while there are few
	inOrder *btree.Map[string, int] // into writes; nil until the first Scan
	size    int

	speculation *Speculation // nil unless the draft is part of one
	differences int          // how many of the speculation's were added to this draft, or to those merged into it
}

type write struct {
	key   []byte
	value []byte // nil is a delete
	hash  Hash   // of the key
}

// text spares a copy of the key, which its owner has promised not to change.
func (w write) text() string { return unsafe.String(unsafe.SliceData(w.key), len(w.key)) }

// NewDraft starts a transaction on base.
func NewDraft(base Reader) *Draft {
	d := &Draft{base: base}
	if outer := draftOf(base); outer != nil {
		d.speculation = outer.speculation
	}
	return d
}

// draftOf returns the Draft that r is or embeds, or nil.
func draftOf(r Reader) *Draft {
	if d, ok := r.(interface{ asDraft() *Draft }); ok {
		return d.asDraft()
	}
	return nil
}

func (d *Draft) asDraft() *Draft { return d }

// Restart empties the draft and puts it on another base, keeping the room that it had.
func (d *Draft) Restart(base Reader) {
	clear(d.writes)
	clear(d.byHash)
	d.base, d.writes, d.inOrder, d.size = base, d.writes[:0], nil, 0
	if cap(d.writes) > mostKept {
		d.writes, d.byHash = nil, nil
	}
}

// find returns the write to a key, or nil.
func (d *Draft) find(key []byte, hash Hash) *write {
	if d.byHash == nil {
		for i := range d.writes {
			if w := &d.writes[i]; w.hash == hash && bytes.Equal(w.key, key) {
				return w
			}
		}
		return nil
	}
	for slot := d.firstSlot(hash); d.byHash[slot] != 0; slot = d.nextSlot(slot) {
		if w := &d.writes[d.byHash[slot]-1]; w.hash == hash && bytes.Equal(w.key, key) {
			return w
		}
	}
	return nil
}

// slotSeed keeps a client from choosing names that crowd one part of the table.
var slotSeed = rand.Uint64() | 1

func (d *Draft) firstSlot(hash Hash) int {
	slot, _ := bits.Mul64(uint64(hash)*slotSeed, uint64(len(d.byHash)))
	return int(slot)
}

func (d *Draft) nextSlot(slot int) int { return (slot + 1) & (len(d.byHash) - 1) }

// index enters the last write in the hash table, which it keeps at most half full.
func (d *Draft) index() {
	from := len(d.writes) - 1
	if 2*len(d.writes) > len(d.byHash) {
		d.byHash, from = make([]int32, max(4*len(d.byHash), 64)), 0
	}
	for i := from; i < len(d.writes); i++ {
		slot := d.firstSlot(d.writes[i].hash)
		for d.byHash[slot] != 0 {
			slot = d.nextSlot(slot)
		}
		d.byHash[slot] = int32(i + 1)
	}
}

// Get implements Reader.
func (d *Draft) Get(key []byte) ([]byte, bool) {
	if len(d.writes) > 0 {
		if w := d.find(key, HashOf(key)); w != nil {
			return w.value, w.value != nil
		}
	}
	return d.base.Get(key)
}

// Peek implements Reader. A transaction must build on the newest value, so it is
// the same as Get.
func (d *Draft) Peek(key []byte) ([]byte, bool) { return d.Get(key) }

// Scan implements Reader.
func (d *Draft) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	own, more := d.between(lo, hi), true
	visitOwn := func() {
		more = own[0].value == nil || visit(own[0].key, own[0].value)
		own = own[1:]
	}
	d.base.Scan(lo, hi, func(key, value []byte) bool {
		for more && len(own) > 0 && bytes.Compare(own[0].key, key) <= 0 {
			hides := bytes.Equal(own[0].key, key)
			visitOwn()
			if hides {
				return more
			}
		}
		more = more && visit(key, value)
		return more
	})
	for more && len(own) > 0 {
		visitOwn()
	}
}

// between returns the writes from lo up to hi, in order.
func (d *Draft) between(lo, hi []byte) (found []write) {
	if d.inOrder == nil {
		d.inOrder = new(btree.Map[string, int])
		for i, w := range d.writes {
			d.inOrder.Set(w.text(), i)
		}
	}
	d.inOrder.Ascend(string(lo), func(key string, i int) bool {
		if key >= string(hi) {
			return false
		}
		found = append(found, d.writes[i])
		return true
	})
	return found
}

// Put implements Txn.
func (d *Draft) Put(key, value []byte) { d.write(newWrite(key, notNil(value))) }

// Delete implements Txn.
func (d *Draft) Delete(key []byte) { d.write(newWrite(key, nil)) }

func notNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

// newWrite fails the one transaction that is at fault for a reserved key, before it has joined others in a
// record that no server could take.
func newWrite(key, value []byte) write {
	if !ValidKey(key) {
		invariant.Panicf("a transaction wrote the reserved key %q", string(key))
	}
	return write{key, value, HashOf(key)}
}

func (d *Draft) write(w write) {
	if earlier := d.find(w.key, w.hash); earlier != nil {
		d.size += len(w.value) - len(earlier.value)
		earlier.value = w.value
		return
	}
	d.size += len(w.key) + len(w.value) + 6 // the lengths take no more, as a rule
	if d.writes == nil {
		d.writes = make([]write, 0, usualWrites)
	}
	d.writes = append(d.writes, w)
	if d.byHash != nil || len(d.writes) > fewWrites {
		d.index()
	}
	if d.inOrder != nil {
		d.inOrder.Set(w.text(), len(d.writes)-1)
	}
}

// Size returns about how long the draft's Changes are.
func (d *Draft) Size() int { return d.size }

// MergeInto repeats the draft's writes in tx. A draft on top of tx that is merged
// only on success is a nested transaction.
func (d *Draft) MergeInto(tx Txn) {
	if whole, ok := tx.(interface{ Merge(*Draft) }); ok {
		whole.Merge(d)
		return
	}
	for _, w := range d.writes {
		if w.value == nil {
			tx.Delete(w.key)
		} else {
			tx.Put(w.key, w.value)
		}
	}
}

// Merge is MergeInto with no need to hash the keys again. A Txn that embeds a Draft, and has its own Put, needs its own Merge.
func (d *Draft) Merge(nested *Draft) {
	d.differences += nested.differences
	for _, w := range nested.writes {
		d.write(w)
	}
}

// Writes visits the last write to each key, in no order. The value is nil for a delete and only then.
func (d *Draft) Writes(visit func(key, value []byte) bool) {
	for _, w := range d.writes {
		if !visit(w.key, w.value) {
			return
		}
	}
}

// Each visits the last write to each key, in order of key. The value is nil for a
// delete and only then.
func (d *Draft) Each(visit func(key, value []byte)) {
	sorted := slices.Clone(d.writes)
	slices.SortFunc(sorted, func(a, b write) int { return bytes.Compare(a.key, b.key) })
	for _, w := range sorted {
		visit(w.key, w.value)
	}
}

// Changes returns the draft's effect, with each key once, in order of arrival. It is
// empty if nothing was written.
func (d *Draft) Changes() Changes {
	changes := slices.Grow(Changes(nil), d.size)
	for _, w := range d.writes {
		changes = changes.Append(w.key, w.value)
	}
	return changes
}

// Sorted is Changes in order of key, by which two drafts can be compared.
func (d *Draft) Sorted() (changes Changes) {
	d.Each(func(key, value []byte) { changes = changes.Append(key, value) })
	return changes
}
