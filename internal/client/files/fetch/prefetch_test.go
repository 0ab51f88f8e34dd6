package fetch

import "testing"

func TestFetchingAheadWastesABoundedShare(t *testing.T) {
	const reads = 1000
	var s scan
	fetched := 0
	for file := range uint64(reads) {
		if credit := s.note(1, 0, file+1, true); credit > 0 {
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
		if s.note(1, 0, file+1, false) > 0 {
			t.Fatal("a batch began with no miss")
		}
	}
}
