package metadb

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// awkwardKeys lie in runs, at their ends and inside them, or differ only after 16 bytes or by trailing zeros. They are sorted.
func awkwardKeys() (keys []string) {
	for _, stem := range []string{"I" + strings.Repeat("\xff", kv.MaxNumberedKey-3), inodeKey(0, 0)[:7], "j", strings.Repeat("j", 16)} {
		for _, run := range []byte{0, 1, 255} {
			for _, last := range []byte{0, 1, 2, 100, 254, 255} {
				keys = append(keys, stem+string([]byte{run, last}))
			}
		}
		keys = append(keys, stem, stem+"\x00", stem+"\x00\x01\x00")
	}
	slices.Sort(keys)
	return keys
}

// Scans sort the overlay, and look-ups note vacancies, while the writer adds to the one and the applier ends the other.
func TestViewsAreExactWhileTheyRaceTheWriterAndTheApplier(t *testing.T) {
	const records = 300
	keys, dice := awkwardKeys(), rand.New(rand.NewPCG(1, 2))
	journal, states := []*wire.Record{}, [][][]byte{make([][]byte, len(keys))} // states[seq][i] is the value of keys[i]
	for seq := range uint64(records) {
		r, state := &wire.Record{Epoch: 1, Seq: seq + 1}, slices.Clone(states[seq])
		for range dice.IntN(60) {
			i := dice.IntN(len(keys))
			if state[i] = nil; dice.IntN(3) == 0 {
				state[i] = fmt.Appendf(nil, "%*d", maxRowBytes, seq) // too large for a row
			}
			r.Changes = kv.Changes(r.Changes).Append([]byte(keys[i]), state[i])
		}
		journal, states = append(journal, r), append(states, state)
	}

	l := openDatabase(t, vfs.NewMem(), Options{CacheBytes: 8 << 20})
	compare := func(v *View) {
		want, lo := states[v.Seq()], rand.IntN(len(keys))
		scanned, got := make([][]byte, len(keys)), make([][]byte, len(keys))
		v.Scan([]byte(keys[lo]), stateEnd, func(key, value []byte) bool {
			scanned[slices.Index(keys, string(key))] = bytes.Clone(value)
			return true
		})
		for _, i := range rand.Perm(len(keys)) {
			got[i], _ = v.Get([]byte(keys[i]))
		}
		if !slices.EqualFunc(scanned[lo:], want[lo:], bytes.Equal) || !slices.EqualFunc(got, want, bytes.Equal) || v.Close() != nil {
			t.Errorf("the view of record %d is wrong; its error is %v", v.Seq(), v.Close())
		}
	}
	var readers sync.WaitGroup
	var done atomic.Bool
	defer readers.Wait()
	defer done.Store(true)
	for range 3 {
		readers.Go(func() {
			for !done.Load() && !t.Failed() {
				compare(l.View(Horizon(rand.IntN(2))))
			}
		})
	}
	for _, r := range journal {
		l.Append([]*wire.Record{r})
		if dice.IntN(4) == 0 {
			older := l.View(Committed)
			wake(t, l)
			l.cut(r.Seq) // empties the overlay, so that look-ups reach the rows and Pebble
			compare(l.View(Latest))
			compare(older)
		}
	}
}
