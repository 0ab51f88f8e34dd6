package kv

import "github.com/tidwall/btree"

// Memory is a key space in memory, for the simulation and for tests. The zero
// value is empty. It is not safe for concurrent use.
type Memory struct {
	keys btree.Map[string, []byte]
}

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, bool) { return m.keys.Get(string(key)) }

// Peek implements Reader.
func (m *Memory) Peek(key []byte) ([]byte, bool) { return m.Get(key) }

// Scan implements Reader.
func (m *Memory) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	m.keys.Ascend(string(lo), func(key string, value []byte) bool {
		return key < string(hi) && visit([]byte(key), value)
	})
}

// Apply makes the changes.
func (m *Memory) Apply(changes Changes) error {
	return changes.Each(func(key, value []byte) {
		if value == nil {
			m.keys.Delete(string(key))
		} else {
			m.keys.Set(string(key), value)
		}
	})
}

// Update runs a transaction, and keeps its writes if it succeeds.
func (m *Memory) Update(do func(Txn) error) error {
	draft := NewDraft(m)
	if err := do(draft); err != nil {
		return err
	}
	return m.Apply(draft.Changes())
}

// Clone returns an independent copy, in constant time.
func (m *Memory) Clone() *Memory { return &Memory{keys: *m.keys.Copy()} }

// Len returns the number of keys.
func (m *Memory) Len() int { return m.keys.Len() }
