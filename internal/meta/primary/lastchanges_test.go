package primary

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAChangeTableAgreesWithAMap(t *testing.T) {
	random, table, model := rand.New(rand.NewPCG(1, 2)), new(changeTable), map[uint64]lastChanges{}
	hashes := []uint64{0}
	for range 3000 { // few parts and few homes, so that they collide and the parts grow
		hashes = append(hashes, random.Uint64N(3)<<62|random.Uint64N(1<<20)<<20|random.Uint64N(8)<<1)
	}
	for now := range time.Duration(20000) {
		hash, stream := hashes[random.IntN(len(hashes))], random.Uint64N(3)
		if got := table.get(hash); got != model[hash] {
			t.Fatalf("%x has %+v, want %+v", hash, got, model[hash])
		}
		table.note(hash, stream, now)
		model[hash] = lastChanges{by: stream, at: now, otherAt: model[hash].apartFrom(stream)}
	}
}
