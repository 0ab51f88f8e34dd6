package kv

import (
	"fmt"
	"testing"
)

// A finder runs transactions that copy the key "from" to "to" by way of a finding.
type finder struct {
	keys     Memory
	written  *Written
	record   uint64
	searches int
}

func (f *finder) write(key, value string) {
	f.record++
	_ = f.keys.Apply(Changes{}.Append([]byte(key), []byte(value)))
	f.written.Note([]byte(key), f.record)
}

func (f *finder) start(snapshot Reader, asOf uint64, to string) *Speculation {
	return Speculate(snapshot, asOf, &f.written.Findings, func(tx Txn) bool {
		found, _ := Find(tx, 1, func(*[]byte) bool { return true }, func(r Reader) *[]byte {
			f.searches++
			value, _ := r.Get([]byte("from"))
			return &value
		})
		tx.Put([]byte(to), *found)
		return true
	})
}

func (f *finder) startNow() *Speculation { return f.start(f.keys.Clone(), f.record, "to") }

// settle returns what was copied, and how many searches there have been.
func (f *finder) settle(s *Speculation) string {
	var settled Settlement
	if !settled.Settle(s, &f.keys, f.record+1, f.written) {
		return "repeated"
	}
	value, _ := settled.Get([]byte("to"))
	return fmt.Sprintf("%s %d", value, f.searches)
}

func TestAFindingLastsUntilItsKeyIsWritten(t *testing.T) {
	f := &finder{written: NewWritten(8)}
	want := func(when string, s *Speculation, outcome string) {
		t.Helper()
		if got := f.settle(s); got != outcome {
			t.Errorf("%s: got %q, want %q", when, got, outcome)
		}
	}
	f.write("from", "a")
	unkept := f.startNow()
	f.write("from", "b")
	want("written before its first turn", unkept, "repeated")
	want("at first", f.startNow(), "b 2")
	f.write("other", "")
	want("after another key's write", f.startNow(), "b 2")

	using, old, oldRecord := f.startNow(), f.keys.Clone(), f.record
	f.write("from", "c")
	want("written while in use", using, "repeated")
	want("after that", f.startNow(), "c 3")
	want("on a snapshot from before the finding", f.start(old, oldRecord, "to"), "repeated")

	using, overtaken := f.startNow(), f.startNow()
	f.written.forgetFindings()
	want("forgotten while in use", using, "c 4")
	f.write("from", "d")
	want("forgotten, and then written", overtaken, "repeated")

	if f.start(&f.keys, f.record, "from") != nil {
		t.Error("a speculation may write the key of its own finding")
	}
}

func TestFindingsTakeBoundedRoom(t *testing.T) {
	f := &finder{written: NewWritten(8)}
	f.write("from", string(make([]byte, findingsRoom/10)))
	for name := range Hash(100) {
		var settled Settlement
		settled.Settle(Speculate(&f.keys, f.record, &f.written.Findings, func(tx Txn) bool {
			Find(tx, name, nil, func(r Reader) *bool { _, found := r.Get([]byte("from")); return &found })
			return true
		}), &f.keys, f.record+1, f.written)
	}
	kept := 0
	for range f.written.Findings.byName.Range {
		kept++
	}
	if kept == 0 || kept > 10 {
		t.Errorf("%d findings are kept", kept)
	}
}

// A lender answers with the very bytes that it has, as a view does with a record that has not been applied.
type lender struct {
	Reader
	value []byte
}

func (l lender) Get([]byte) ([]byte, bool) { return l.value, true }

func TestX5012AFindingKeepsNoPartOfARecord(t *testing.T) {
	record, written := []byte("a, and much else"), NewWritten(8)
	var found *[]byte
	Speculate(lender{new(Memory), record[:1]}, 0, &written.Findings, func(tx Txn) bool {
		found, _ = Find(tx, 1, func(*[]byte) bool { return true }, func(r Reader) *[]byte {
			value, _ := r.Get([]byte("from"))
			return &value
		})
		return true
	})
	if string(*found) != "a" || &(*found)[0] == &record[0] {
		t.Errorf("the finding has %q at %p, and the record is at %p", *found, *found, record)
	}
}
