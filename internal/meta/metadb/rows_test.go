package metadb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"
)

// Readers with snapshots of any age come between the changes of a batch, and an import
// may go back to an earlier record's number.
func TestRowsAgreeWithEverySnapshot(t *testing.T) {
	type snapshot struct {
		position
		keys map[string][]byte
	}
	anyKey := rapid.Map(rapid.IntRange(0, 40), func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, 1+n/38*7*n) })
	rapid.Check(t, func(t *rapid.T) {
		r, writes := newRows(rapid.Int64Range(0, 4<<10).Draw(t, "size")), 0
		snapshots, next := []snapshot{{}}, snapshot{position{seq: 1}, map[string][]byte{}}
		change := func(t *rapid.T) (key, value []byte) {
			writes++
			if size := rapid.SampledFrom([]int{-1, 0, 8, 60, 400, 600}).Draw(t, "bytes"); size >= 0 {
				value = append([]byte{}, bytes.Repeat([]byte{byte(writes)}, size)...)
			}
			key = anyKey.Draw(t, "key")
			next.keys[string(key)] = value
			return key, value
		}
		publish := func(*rapid.T) {
			snapshots = append(snapshots, snapshot{next.position, maps.Clone(next.keys)})
			next.seq++
		}
		t.Repeat(map[string]func(*rapid.T){
			"publish": publish,
			"apply": func(t *rapid.T) {
				key, value := change(t)
				r.apply(key, value, next.position)
			},
			"import": func(t *rapid.T) {
				change(t)
				next.era, next.seq = next.era+1, rapid.Uint64Range(0, next.seq).Draw(t, "seq")
				publish(t)
			},
			"": func(t *rapid.T) {
				s := snapshots[len(snapshots)-1-rapid.IntRange(0, len(snapshots)-1).Draw(t, "age")]
				for _, key := range rapid.SliceOf(anyKey).Draw(t, "read") {
					want := s.keys[string(key)]
					if got, known := r.find(key, s.position); !known {
						r.offer(key, want, s.position)
					} else if !bytes.Equal(got, want) || (got == nil) != (want == nil) {
						t.Fatalf("%.4x is %.4x at %v, want %.4x", key, got, s.position, want)
					}
				}
			},
		})
	})
}

func TestRowsStayRightWhileReadersRaceTheApplier(t *testing.T) {
	const keys, records = 50, 20_000
	// Record n writes its own number to key n%keys.
	valueAt := func(key, seq uint64) []byte { return binary.AppendUvarint(nil, seq-(seq-key)%keys) }
	r := newRows(2 << 10)
	var applied atomic.Uint64
	applied.Store(keys)
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for at := (position{}); at.seq < records; {
				at.seq = applied.Load()
				n := rand.Uint64N(keys)
				key, want := []byte{byte(n)}, valueAt(n, at.seq)
				if got, known := r.find(key, at); !known {
					r.offer(key, want, at)
				} else if !bytes.Equal(got, want) {
					t.Errorf("key %d is %x at record %d, want %x", n, got, at.seq, want)
					return
				}
			}
		})
	}
	for seq := uint64(keys + 1); seq <= records; seq++ {
		r.apply([]byte{byte(seq % keys)}, valueAt(seq%keys, seq), position{seq: seq})
		applied.Store(seq)
	}
	readers.Wait()
}

func TestARowInUseOutlastsKeysThatAreReadOnce(t *testing.T) {
	r, dir, at := newRows(0), []byte("dir"), position{}
	r.offer(dir, []byte{}, at)
	for file := range 1000 {
		if file%(2*rowsInBucket) == 0 {
			if _, known := r.find(dir, at); !known {
				t.Fatalf("the directory had gone before file %d was read", file)
			}
		}
		r.offer(fmt.Append(nil, file), []byte{}, at)
	}
	for file := range 1000 {
		key := fmt.Append(nil, "twice", file)
		r.offer(key, []byte{}, at)
		r.find(key, at)
	}
	if _, known := r.find(dir, at); known {
		t.Error("a row that was no longer used kept its place")
	}
}

func TestALargeCacheCostsNothingUntilItIsUsed(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	newRows(1<<30).offer([]byte("key"), nil, position{})
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; spent > 1<<28 {
		t.Errorf("%d MiB were cleared for one row", spent>>20)
	}
}
