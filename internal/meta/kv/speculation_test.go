package kv

import (
	"math/rand/v2"
	"testing"
)

func TestWrittenNeverTakesAKeyForOlderThanItIs(t *testing.T) {
	w, last, random := NewWritten(3), map[byte]uint64{}, rand.New(rand.NewPCG(1, 1))
	var record, cleared uint64 = 1, 0
	for range 10_000 {
		record += random.Uint64N(2) << (33 * random.IntN(2))
		key, asked := byte(random.IntN(20)), byte(random.IntN(20))
		w.Note([]byte{key}, record)
		last[key] = record
		hash := []Hash{HashOf([]byte{asked})}
		if last[asked] > 0 && !w.AnySince(last[asked]-1, hash) {
			t.Fatalf("the write of key %d in record %d is forgotten", asked, last[asked])
		} else if !w.AnySince(last[asked], hash) {
			cleared++
		}
	}
	if cleared < 3000 { // eight slots can vouch for eight keys in twenty
		t.Errorf("only %d of 10,000 keys were known to be unchanged", cleared)
	}
}

func TestWhenASpeculationStands(t *testing.T) {
	counter, other := []byte("counter"), []byte("other")
	increment := func(tx Txn) error {
		value, _ := tx.Get(counter)
		tx.Put(counter, []byte(string(value)+"+"))
		return nil
	}
	// Another transaction increments the counter, in record 8, before each of these has its turn in record 9.
	for name, c := range map[string]struct {
		do   func(Txn)
		want string // of the counter; empty if the transaction must be run again
	}{
		"a difference":                  {func(tx Txn) { tx.Get(other); _ = Add(tx, increment) }, "++"},
		"one that is left for the turn": {func(tx Txn) { _ = AddLast(tx, true, increment) }, "++"},
		"the same, and dropped":         {func(tx Txn) { _ = AddLast(NewDraft(tx), true, increment) }, ""},
		"two":                           {func(tx Txn) { _ = Add(tx, increment); _ = Add(tx, increment) }, "+++"},
		"in a nested transaction":       {func(tx Txn) { d := NewDraft(tx); _ = Add(d, increment); d.MergeInto(tx) }, "++"},
		"in one that is dropped":        {func(tx Txn) { _ = Add(NewDraft(tx), increment) }, ""},
		"a plain update":                {func(tx Txn) { _ = increment(tx) }, ""},
		"a look before":                 {func(tx Txn) { tx.Peek(counter); _ = Add(tx, increment) }, ""},
		"a look after":                  {func(tx Txn) { _ = Add(tx, increment); tx.Get(counter) }, ""},
		"a write after":                 {func(tx Txn) { _ = Add(tx, increment); tx.Delete(counter) }, ""},
		"a scan":                        {func(tx Txn) { tx.Scan(other, PrefixEnd(other), nil) }, ""},
		"the record's number":           {func(tx Txn) { Record(tx, 8) }, ""},
		"the same, within a difference": {func(tx Txn) {
			_ = Add(tx, func(tx Txn) error { tx.Put(counter, []byte{'0' + byte(Record(tx, 8))}); return nil })
		}, "9"},
	} {
		keys, written := new(Memory), NewWritten(8)
		s := Speculate(keys.Clone(), 7, &written.Findings, func(tx Txn) bool { c.do(tx); return true })
		_ = keys.Update(increment)
		written.Note(counter, 8)
		var settled Settlement
		var got []byte
		if s != nil && settled.Settle(s, keys, 9, written) {
			got, _ = settled.Get(counter)
		}
		if string(got) != c.want {
			t.Errorf("%s: the counter is %q, want %q", name, got, c.want)
		}
	}
}
