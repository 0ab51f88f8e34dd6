package fetch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFetchingAheadWastesABoundedShare(t *testing.T) {
	const reads = 1000
	var s scan
	fetched := 0
	for file := range uint64(reads) {
		if credit := s.note(1, 0, file+1, "", true, false); credit > 0 {
			if file == 0 {
				t.Error("one file's reader began a batch")
			}
			fetched += credit
			s.finish(0, true)
		}
	}
	if fetched < reads || fetched > firstCredit+creditPerRead*reads {
		t.Errorf("%d reads paid for %d fetches", reads, fetched)
	}
}

func TestReadingAgainBeginsNoBatch(t *testing.T) {
	var s scan
	for file := range uint64(100) {
		if s.note(1, 0, file+1, "", false, false) > 0 {
			t.Fatal("a batch began with no miss")
		}
	}
}

func TestAUserInDebtHasFilesFetchedAheadOnlyWhenReadingInOrder(t *testing.T) {
	batches := func(order []int) (n int) {
		var s scan
		for _, file := range order {
			if s.note(1, 0, uint64(file+1), fmt.Sprintf("%04d", file), true, true) > 0 {
				n++
				s.finish(0, true)
			}
		}
		return n
	}
	order := rand.New(rand.NewPCG(1, 1)).Perm(1000)
	if n := batches(order); n > 0 {
		t.Errorf("a shuffled reader began %d batches", n)
	}
	if slices.Sort(order); batches(order) < len(order)*creditPerRead/leastBatch*9/10 {
		t.Errorf("a reader in order began only %d batches", batches(order))
	}
}
