package disk

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A rebuild may bring back deleted copies, but nothing else about the disk may change.
func TestARebuildAfterAnyHistoryFindsEveryCopy(t *testing.T) {
	seeds := 4
	if os.Getenv("TWINFS_TEST_LONG") != "" {
		seeds = 100
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &crashRun{fixture: newFixture(t), said: promises{kept: map[Copy]bool{}, deleted: map[Copy]bool{}}}
			r.failEvery = int32(seed % 2 * 17)
			rng, named := rand.New(rand.NewPCG(seed, 1)), map[uint64]Blob{}
			for range 4 {
				r.workUntilCrash(rng)
				mem := r.mem.CrashClone(vfs.CrashCloneCfg{})
				r.check(mem.RemoveAll("/data/index"))
				r.reopen(mem)
				if r.LastSerial() < r.said.last {
					t.Fatalf("the last serial fell from %#x to %#x", r.said.last, r.LastSerial())
				}
				listed := r.all()
				for c := range r.said.kept {
					if r.expect(c, nil); !slices.Contains(listed, c) {
						t.Fatalf("copy %#x is not listed as sound", c.Serial)
					}
				}
				for _, c := range slices.AppendSeq(listed, maps.Keys(r.said.deleted)) {
					if blob, seen := named[c.Serial]; seen && blob != c.Blob {
						t.Fatalf("serial %#x has named two blobs", c.Serial)
					}
					named[c.Serial] = c.Blob
				}
			}
		})
	}
}
