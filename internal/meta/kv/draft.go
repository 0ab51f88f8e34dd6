package kv

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/twinfs/twinfs/internal/base/invariant"
)

const (
	// fewWrites is how many writes are quicker to search one by one than to index.
	fewWrites = 12
	mostKept  = 4096 // by Restart
)

// A Draft is a Txn that collects its writes on top of a Reader.
//
// Every change passes through two drafts on the primary's one sequencer, and most
// write a few keys and scan none. So the indexes are built only when they pay.
type Draft struct {
	base    Reader
	writes  []write                 // one for each key, in order of arrival
	byKey   map[string]int          // into writes; nil while there are few
	inOrder *btree.Map[string, int] // likewise; nil until the first Scan
	size    int

	speculation *Speculation // nil unless the draft is part of one
	differences int          // how many of the speculation's were added to this draft, or to those merged into it
}

type write struct {
	key   []byte
	value []byte // nil is a delete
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
	clear(d.byKey)
	d.base, d.writes, d.inOrder, d.size = base, d.writes[:0], nil, 0
	if cap(d.writes) > mostKept {
		d.writes, d.byKey = nil, nil
	}
}

func (d *Draft) find(key []byte) (int, bool) {
	if d.byKey != nil {
		i, ok := d.byKey[string(key)]
		return i, ok
	}
	for i := range d.writes {
		if bytes.Equal(d.writes[i].key, key) {
			return i, true
		}
	}
	return 0, false
}

// Get implements Reader.
func (d *Draft) Get(key []byte) ([]byte, bool) {
	if i, ok := d.find(key); ok {
		return d.writes[i].value, d.writes[i].value != nil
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
func (d *Draft) Put(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	d.write(write{mustBeValid(key), value})
}

// Delete implements Txn.
func (d *Draft) Delete(key []byte) { d.write(write{mustBeValid(key), nil}) }

// mustBeValid fails the one transaction that is at fault, before it has joined others in a
// record that no server could take.
func mustBeValid(key []byte) []byte {
	if !ValidKey(key) {
		invariant.Panicf("a transaction wrote the reserved key %q", string(key))
	}
	return key
}

func (d *Draft) write(w write) {
	if i, ok := d.find(w.key); ok {
		d.size += len(w.value) - len(d.writes[i].value)
		d.writes[i].value = w.value
		return
	}
	d.size += len(w.key) + len(w.value) + 6 // the lengths take no more, as a rule
	i := len(d.writes)
	switch {
	case d.writes == nil:
		d.writes = make([]write, 0, fewWrites)
	case i == fewWrites && d.byKey == nil:
		d.byKey = make(map[string]int, cap(d.writes))
		for i, earlier := range d.writes {
			d.byKey[earlier.text()] = i
		}
	}
	d.writes = append(d.writes, w)
	if d.byKey != nil {
		d.byKey[w.text()] = i
	}
	if d.inOrder != nil {
		d.inOrder.Set(w.text(), i)
	}
}

// Size returns about how long the draft's Changes are.
func (d *Draft) Size() int { return d.size }

// MergeInto repeats the draft's writes in tx. A draft on top of tx that is merged
// only on success is a nested transaction.
func (d *Draft) MergeInto(tx Txn) {
	if d.differences > 0 {
		draftOf(tx).differences += d.differences
	}
	for _, w := range d.writes {
		if w.value == nil {
			tx.Delete(w.key)
		} else {
			tx.Put(w.key, w.value)
		}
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
