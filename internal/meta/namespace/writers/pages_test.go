package writers

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/meta/kv"
)

const ino = 7

// A counter adds up the bytes that pass through a transaction.
type counter struct {
	kv.Txn
	read, written int
}

func (c *counter) Get(key []byte) ([]byte, bool) {
	value, ok := c.Txn.Get(key)
	c.read += len(value)
	return value, ok
}

func (c *counter) Put(key, value []byte) {
	c.written += len(value)
	c.Txn.Put(key, value)
}

func newKeys(retired bool) kv.Txn {
	tx := kv.NewDraft(new(kv.Memory))
	if retired {
		gate.Record(tx)
	}
	return tx
}

// take is a session's request for a scope, under the lease with its own number. It returns the leases that lapsed.
func take(tx kv.Txn, session uint64, s Scope, ahead ranges.Set, size uint64) (lapsed []uint64, err error) {
	f := Load(tx, ino)
	for _, l := range f.InTheWay(session, s, size) {
		f.Lapse(l)
		lapsed = append(lapsed, l.ID)
	}
	l := f.Find(session)
	if l == nil || l.Lapsed || l.Maps() != s.Maps || !f.HasRoom(l) {
		l = f.Begin(session, session, s.Maps)
	}
	f.Grant(l, s, ahead, size)
	return lapsed, f.Store(tx)
}

func strided(from, length, stride uint64, count int) ranges.Set {
	var all []ranges.Range
	for range count {
		all, from = append(all, ranges.Of(from, length)), from+stride
	}
	return ranges.New(all...)
}

func describe(tx kv.Txn) (text string) {
	f := Load(tx, ino)
	for _, l := range f.Leases {
		text += fmt.Sprintln(l.ID, l.Lapsed, f.Scope(l))
	}
	return text + fmt.Sprint(f.err)
}

func countKeys(tx kv.Txn, suffix int) (n int) {
	tx.Scan([]byte{Table}, []byte{Table + 1}, func(key, _ []byte) bool {
		if len(key) >= suffix {
			n++
		}
		return true
	})
	return n
}

// anyChange draws a change, which returns what its caller would learn.
func anyChange(t *rapid.T) func(kv.Txn) string {
	number := func(most uint64, name string) uint64 { return rapid.Uint64Range(1, most).Draw(t, name) }
	session, size := number(4, "session"), number(4000, "size")
	some := strided(number(4000, "from"), number(3, "length"), number(40, "stride"), rapid.SampledFrom([]int{1, 1, 2, 70, 200}).Draw(t, "count"))
	s := Scope{Ranges: some, Appends: number(10, "appends") == 10, Maps: number(10, "maps") == 10}
	switch number(8, "kind") {
	case 8:
		return func(tx kv.Txn) string {
			f := Load(tx, ino)
			f.Remove(func(l *Lease) bool { return l.ID == session })
			return fmt.Sprint(f.Store(tx))
		}
	case 7, 6:
		return func(tx kv.Txn) string {
			f := Load(tx, ino)
			f.Changed(s, size, size+1, session, session)
			return fmt.Sprint(f.Store(tx))
		}
	case 5:
		return func(tx kv.Txn) string { return fmt.Sprint(take(tx, session, s, nil, size)) }
	}
	s.Ranges = some[:1]
	return func(tx kv.Txn) string { return fmt.Sprint(take(tx, session, s, some[1:], size)) }
}

func TestPagedLeasesGiveTheAnswersOfPlainOnesAndLeaveNoKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain, paged := newKeys(false), newKeys(false)
		retireAt := rapid.IntRange(0, 10).Draw(t, "retireAt")
		for step := range 40 {
			if step == retireAt {
				gate.Record(paged)
			}
			change := anyChange(t)
			if want, got := change(plain)+describe(plain), change(paged)+describe(paged); got != want {
				t.Fatalf("with pages:\n%s\nwithout:\n%s", got, want)
			}
		}
		if pages := countKeys(plain, 19); pages > 0 {
			t.Fatalf("protocol 7 was given %d pages", pages)
		}
		if err := Drop(paged, ino); err != nil || countKeys(paged, 0) > 0 {
			t.Fatalf("%d keys are left, with %v", countKeys(paged, 0), err)
		}
	})
}

// interleaved returns keys in which each rank has so many records of one byte, with room between for one more rank.
func interleaved(tb testing.TB, retired bool, ranks uint64, records int) kv.Txn {
	tb.Helper()
	tx := newKeys(retired)
	for rank := range ranks {
		own := strided(2*rank, 1, 2*ranks, records)
		if lapsed, err := take(tx, rank+1, Scope{Ranges: own}, nil, 0); err != nil || lapsed != nil {
			tb.Fatal(lapsed, err)
		}
	}
	return tx
}

func TestARequestReadsOnePageOfEachOtherLeaseAndWritesOneOfItsOwn(t *testing.T) {
	const ranks, records, page = 48, 1300, 1 + pageRanges*rangeBytes
	tx := &counter{Txn: interleaved(t, true, ranks, records)}
	f := Load(tx, ino)
	inTheWay := f.InTheWay(ranks+1, Scope{Ranges: ranges.Set{{From: 2 * ranks * 700, To: 2*ranks*700 + 3}}}, 0)
	if !slices.Equal(inTheWay, f.Leases[:2]) || tx.read > ranks*page*3/2 {
		t.Errorf("it found %d leases in the way, and read %d bytes", len(inTheWay), tx.read)
	}
	if _, err := take(tx, 1, Scope{Ranges: ranges.Set{ranges.Of(1<<20, 1)}}, nil, 0); err != nil || tx.written > page*3/2 {
		t.Errorf("one more range wrote %d bytes, with %v", tx.written, err)
	}
}

func TestAMissingOrCutPageFailsTheChange(t *testing.T) {
	for _, damage := range []func(tx kv.Txn, key []byte){kv.Txn.Delete, func(tx kv.Txn, key []byte) { tx.Put(key, []byte{1, 2, 3}) }} {
		tx := interleaved(t, true, 1, 100)
		f := Load(tx, ino)
		damage(tx, f.pageKey(f.Leases[0], 1))
		if _, err := take(tx, 2, Scope{Ranges: ranges.Set{ranges.Of(180, 1)}}, nil, 0); err == nil {
			t.Error("a range was granted past a page that could not be read")
		}
	}
}

func BenchmarkOneMoreRange(b *testing.B) {
	for _, c := range []struct{ ranks, records int }{{48, 1300}, {48, 100}, {1000, 60}} {
		for _, retired := range []bool{false, true} {
			b.Run(fmt.Sprintf("ranks=%d/records=%d/paged=%v", c.ranks, c.records, retired), func(b *testing.B) {
				keys := interleaved(b, retired, uint64(c.ranks), c.records)
				between := Scope{Ranges: ranges.Set{ranges.Of(uint64(2*c.ranks*(c.records-1)-1), 1)}}
				for b.Loop() {
					if _, err := take(kv.NewDraft(keys), 1, between, nil, 0); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
