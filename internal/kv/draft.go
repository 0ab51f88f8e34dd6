package kv

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"
)

// A Draft is a Txn that collects its writes on top of a Reader.
type Draft struct {
	base   Reader
	writes btree.Map[string, []byte] // nil is a delete
	size   int
}

// NewDraft starts a transaction on base.
func NewDraft(base Reader) *Draft { return &Draft{base: base} }

// Get implements Reader.
func (d *Draft) Get(key []byte) ([]byte, bool) {
	if value, ok := d.writes.Get(string(key)); ok {
		return value, value != nil
	}
	return d.base.Get(key)
}

// Peek implements Reader. A transaction must build on the newest value, so it is
// the same as Get.
func (d *Draft) Peek(key []byte) ([]byte, bool) { return d.Get(key) }

// Scan implements Reader.
func (d *Draft) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	var own [][2][]byte
	d.writes.Ascend(string(lo), func(key string, value []byte) bool {
		if key >= string(hi) {
			return false
		}
		own = append(own, [2][]byte{[]byte(key), value})
		return true
	})
	more := true
	visitOwn := func() {
		more = own[0][1] == nil || visit(own[0][0], own[0][1])
		own = own[1:]
	}
	d.base.Scan(lo, hi, func(key, value []byte) bool {
		for more && len(own) > 0 && bytes.Compare(own[0][0], key) <= 0 {
			hides := bytes.Equal(own[0][0], key)
			if visitOwn(); hides {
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

// Put implements Txn.
func (d *Draft) Put(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	d.write(key, value)
}

// Delete implements Txn.
func (d *Draft) Delete(key []byte) { d.write(key, nil) }

func (d *Draft) write(key, value []byte) {
	if old, replaced := d.writes.Set(string(key), value); replaced {
		d.size += len(value) - len(old)
	} else {
		d.size += len(key) + len(value) + 6 // the lengths take no more, as a rule
	}
}

// Size returns about how long the draft's Changes are.
func (d *Draft) Size() int { return d.size }

// MergeInto repeats the draft's writes in tx. A draft on top of tx that is merged
// only on success is a nested transaction.
func (d *Draft) MergeInto(tx Txn) {
	d.writes.Scan(func(key string, value []byte) bool {
		if value == nil {
			tx.Delete([]byte(key))
		} else {
			tx.Put([]byte(key), value)
		}
		return true
	})
}

// Changes returns the draft's effect, in order of key. It is empty if nothing
// was written.
func (d *Draft) Changes() Changes {
	changes := slices.Grow(Changes(nil), d.size)
	d.writes.Scan(func(key string, value []byte) bool {
		changes = changes.Append([]byte(key), value)
		return true
	})
	return changes
}
