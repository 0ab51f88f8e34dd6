package receipts

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func name(n uint64) *wire.BlobID { return &wire.BlobID{Session: 7, Number: n} }

func receipt(n uint64, store uint32) *wire.Receipt {
	return &wire.Receipt{Blob: name(n), Copy: &wire.Copy{Store: store}}
}

// await returns a channel that gets the number of receipts each time that the wait ends.
func await(table *Table, n uint64) chan int {
	ends := make(chan int, 2)
	table.Await(name(n), func(found []*wire.Receipt) { ends <- len(found) })
	return ends
}

func TestAWaitEndsOnceWhicheverComesFirst(t *testing.T) {
	for early := range copies + 1 {
		synctest.Test(t, func(t *testing.T) {
			var table Table
			all := []*wire.Receipt{receipt(1, 1), receipt(1, 2)}
			for _, r := range all[:early] {
				table.Add(r)
			}
			waits := []chan int{await(&table, 1), await(&table, 1)}
			for _, r := range all[early:] {
				if len(waits[0]) > 0 {
					t.Fatal("the wait ended with a receipt missing")
				}
				table.Add(r)
			}
			if slices.ContainsFunc(waits, func(w chan int) bool { return len(w) != 1 || <-w != copies }) {
				t.Fatalf("with %d receipts early, a wait did not end with all of them", early)
			}
			table.Add(receipt(1, 3))
			time.Sleep(2 * Patience)
			if len(waits[0])+len(waits[1])+len(table.waiting) > 0 {
				t.Error("a wait ended twice, or is still kept")
			}
		})
	}
}

func TestAWaitWithoutItsReceiptsEndsEmptyHanded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		began, ends := time.Now(), await(&table, 1)
		table.Add(receipt(1, 1))
		table.Add(receipt(2, 2))
		if n := <-ends; n != 0 || time.Since(began) != Patience {
			t.Fatalf("it ended with %d receipts after %v", n, time.Since(began))
		}
		if table.Add(receipt(1, 2)); len(ends)+len(table.waiting) > 0 {
			t.Error("it ended twice, or is still kept")
		}
	})
}

func TestOnlyRecentReceiptsAreKept(t *testing.T) {
	var table Table
	const last = 5*remembered + 1
	for n := range uint64(last + 1) {
		table.Add(receipt(n, 1))
	}
	if kept := len(table.newer) + len(table.older); kept > 2*remembered {
		t.Errorf("those of %d blobs are kept", kept)
	}
	table.Add(receipt(last-remembered, 2))
	if n := <-await(&table, last-remembered); n != copies {
		t.Errorf("a recent blob has %d receipts", n)
	}
}

func TestOnlyTheReceiptsOfOneTryArePaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		var stores []uint32
		table.Await(name(1), func(found []*wire.Receipt) {
			for _, r := range found {
				stores = append(stores, r.GetCopy().GetStore())
			}
		})
		for store, repeat := range []uint32{0, wire.MaxRepeats + 1, wire.MaxRepeats + 1, 1, 2, 1, 0, 2} {
			r := receipt(1, uint32(store))
			r.Repeat = repeat
			table.Add(r)
		}
		if !slices.Equal(stores, []uint32{3, 5}) {
			t.Errorf("the save was given the receipts of %v", stores)
		}
	})
}
