package fetch

import (
	"math/rand/v2"
	"testing"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestOnlyAReaderWhoKeepsToItsBlobsIsFollowed(t *testing.T) {
	const records = 1000
	for name, test := range map[string]struct {
		inFile, inBlob int64 // how many times a record's length each step is
		perBlob        int
		followed       bool
	}{
		"one rank of seven":                   {7, 1, records, true},
		"one of a machine's four ranks":       {28, 4, records, true},
		"a rank that saved now and then":      {7, 1, 100, true},
		"in order":                            {1, 1, records, false},
		"skipping through one blob":           {7, 7, records, false},
		"in order, through interleaved blobs": {1, 1, 1, false},
	} {
		var trail Trail
		var has ranges.Set
		var at, off int64
		random, followed, misses := rand.New(rand.NewPCG(1, 1)), 0, 0
		for i := range records {
			if i%test.perBlob == 0 {
				at, has = 0, nil
			}
			length := 2000 + random.Int64N(4000)
			if !has.Covers(ranges.Of(uint64(at), uint64(length))) {
				misses++
			}
			if ahead, following := trail.Advance(&wire.BlobID{Number: uint64(i / test.perBlob)}, at, off, length); following {
				followed, has = followed+1, has.Union(ranges.Set{ahead})
			}
			at, off = at+test.inBlob*length, off+test.inFile*length
		}
		if test.followed && misses > 2+records/test.perBlob || !test.followed && followed > 0 {
			t.Errorf("%s: %d reads were followed, and %d missed", name, followed, misses)
		}
	}
}
