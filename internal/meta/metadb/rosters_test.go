package metadb

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func nameKey(dir uint64, number int) []byte { return fmt.Append(kv.DirectoryPrefix(dir), number) }

// applyNames puts or deletes a range of names, with values that no row can keep.
func applyNames(t *testing.T, l *DB, dir uint64, from, to int, put bool) {
	var changes kv.Changes
	for i := from; i < to; i++ {
		if put {
			changes = changes.Append(nameKey(dir, i), make([]byte, maxRowBytes))
		} else {
			changes = changes.Append(nameKey(dir, i), nil)
		}
	}
	_, last := l.Last()
	l.Append([]*wire.Record{{Epoch: 1, Seq: last + 1, Changes: changes}})
	l.Commit(last + 1)
	must(t, l.waitApplied(context.Background()))
}

// miss looks for some names that were never given, and lets the applier answer. It returns how many a roster showed to be free.
func miss(t *testing.T, l *DB, dir uint64, names int) (shown int) {
	v := l.View(Latest)
	for range names {
		key := nameKey(dir, -1-rand.IntN(1<<50))
		if l.rosters.lack(key, v.base.position) {
			shown++
		}
		v.Get(key)
	}
	must(t, v.Close())
	time.Sleep(2 * gatherTime)
	return shown
}

func TestADirectoryThatIsBeingFilledKeepsARoster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, shown := openDatabase(t, vfs.NewMem(), Options{}), 0
		const rounds, each = 100, 50
		for i := range rounds {
			shown += miss(t, l, 7, each)
			applyNames(t, l, 7, i*each, (i+1)*each, true)
		}
		if shown < rounds*each*9/10 {
			t.Errorf("only %d of %d names were shown to be free", shown, rounds*each)
		}
	})
}

func TestALargeDirectoryIsListedOnlyOnceItsMissesHavePaidForThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openDatabase(t, vfs.NewMem(), Options{})
		applyNames(t, l, 7, 0, 100*namesPerMiss, true)
		if miss(t, l, 7, 64); miss(t, l, 7, 192) > 0 {
			t.Error("64 misses had it listed")
		}
		if miss(t, l, 7, 100) == 0 {
			t.Error("256 misses did not have it listed")
		}
	})
}

// Rosters are made, outgrown and forgotten while names come and go. Old views use them too.
func TestARosterHidesNoNameFromAnyView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, random := openDatabase(t, vfs.NewMem(), Options{}), rand.New(rand.NewPCG(1, 1))
		const dirs, names = 3, 600
		type state struct {
			*View
			has [dirs][names]bool
		}
		states := []state{{View: l.View(Latest)}}
		for step := range 200 {
			dir, from, put := random.Uint64N(dirs), random.IntN(names-100), random.IntN(2) == 0
			applyNames(t, l, dir, from, from+100, put)
			next := state{l.View(Latest), states[len(states)-1].has}
			if step%2 == 0 {
				next.ExpectCreations()
			}
			for i := range 100 {
				next.has[dir][from+i] = put
			}
			if states = append(states, next); step%50 == 49 {
				l.rosters.size.Store(rosterBytes)
			}
			miss(t, l, random.Uint64N(dirs), 20)
			for _, s := range []state{next, states[max(len(states)-1-random.IntN(20), 0)]} {
				for i := range dirs * names {
					if _, got := s.Get(nameKey(uint64(i/names), i%names)); got != s.has[i/names][i%names] {
						t.Fatalf("after record %d, a view of record %d has name %d: %v", next.Seq(), s.Seq(), i, got)
					}
				}
			}
		}
		for _, s := range states {
			must(t, s.Close())
		}
	})
}
