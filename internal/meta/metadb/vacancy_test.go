package metadb

import (
	"context"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func inodeKey(run, last byte) string { return "i\x00\x00\x00\x00\x00\x00" + string([]byte{run, last}) }

func applyNow(t tester, l *DB, key, value []byte) {
	_, last := l.Last()
	l.Append([]*wire.Record{{Epoch: 1, Seq: last + 1, Changes: kv.Changes(nil).Append(key, value)}})
	l.Commit(last + 1)
	must(t, l.waitApplied(context.Background()))
	l.cut(last + 1) // empties the overlay, which would answer before any vacancy was asked
}

func TestOneLookShowsThatTheNextNumbersAreUnused(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), Options{})
	applyNow(t, l, []byte(inodeKey(1, 7)), []byte("file"))
	v := l.View(Latest)
	defer v.Close()
	v.Get([]byte(inodeKey(1, 8)))
	for key, want := range map[string]bool{inodeKey(1, 7): false, inodeKey(1, 9): true, inodeKey(1, 255): true, inodeKey(2, 9): false} {
		if vacant, _ := v.isVacant([]byte(key)); vacant != want {
			t.Errorf("%q is known to be vacant: %v", key, vacant)
		}
	}
}

func TestAVacancyOutlastsKeysThatComeOutOfOrder(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), Options{})
	older := l.View(Latest)
	defer older.Close()
	older.Get([]byte(inodeKey(1, 8)))
	applyNow(t, l, []byte(inodeKey(1, 9)), []byte("file"))
	newer := l.View(Latest)
	defer newer.Close()
	for _, v := range []*View{older, newer} {
		for key, want := range map[string]bool{inodeKey(1, 7): true, inodeKey(1, 9): false, inodeKey(1, 10): true} {
			if vacant, _ := v.isVacant([]byte(key)); vacant != want {
				t.Errorf("after record %d, %q is known to be vacant: %v", v.Seq(), key, vacant)
			}
		}
	}
}

func TestAVacancyDoesNotHideWhatAnOlderViewHas(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), Options{})
	applyNow(t, l, []byte(inodeKey(1, 7)), []byte("file"))
	older := l.View(Latest)
	defer older.Close()
	applyNow(t, l, []byte(inodeKey(1, 7)), nil)
	newer := l.View(Latest)
	defer newer.Close()
	newer.Get([]byte(inodeKey(1, 6)))
	if _, has := older.Get([]byte(inodeKey(1, 7))); !has {
		t.Error("the older view has lost a key that was deleted after it began")
	}
}

func TestAnOlderViewsVacancyDoesNotHideALaterKey(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), Options{})
	older := l.View(Latest)
	defer older.Close()
	applyNow(t, l, []byte(inodeKey(1, 7)), []byte("file"))
	older.seekVacancy([]byte(inodeKey(1, 6)))
	newer := l.View(Latest)
	defer newer.Close()
	newer.ExpectCreations()
	if _, has := newer.Get([]byte(inodeKey(1, 7))); !has {
		t.Error("a number that is in use seems free")
	}
}

func TestAVacancyDoesNotHideWhatAViewHadBeforeAnImport(t *testing.T) {
	source, target := openDatabase(t, vfs.NewMem(), small), openDatabase(t, vfs.NewMem(), small)
	applyNow(t, source, []byte(inodeKey(2, 7)), []byte("file"))
	applyNow(t, target, []byte(inodeKey(1, 7)), []byte("file"))
	older := target.View(Latest)
	defer older.Close()
	must(t, target.Import(t.Context(), stream(export(t, source, 0))))
	newer := target.View(Latest)
	defer newer.Close()
	newer.Get([]byte(inodeKey(1, 6)))
	older.ExpectCreations()
	if _, has := older.Get([]byte(inodeKey(1, 7))); !has {
		t.Error("the older view has lost a key that the import removed")
	}
}

// Numbers arrive in any order, and are deleted. Old views and new ones both seek vacancies, and use each other's.
func TestVacanciesAgreeWithEveryView(t *testing.T) {
	anyKey := rapid.Custom(func(t *rapid.T) string {
		return inodeKey(rapid.SampledFrom([]byte{0, 255}).Draw(t, "run"), rapid.SampledFrom([]byte{0, 1, 2, 3, 254, 255}).Draw(t, "last"))
	})
	tooLargeForARow := make([]byte, maxRowBytes)
	rapid.Check(t, func(t *rapid.T) {
		l := openDatabase(t, vfs.NewMem(), Options{CacheBytes: 1 << 20, JournalBytes: 1 << 20})
		views, states := []*View{l.View(Latest)}, []map[string]bool{{}}
		defer func() {
			for _, v := range views {
				must(t, v.Close())
			}
		}()
		t.Repeat(map[string]func(*rapid.T){
			"put or delete": func(t *rapid.T) {
				key, state := anyKey.Draw(t, "key"), maps.Clone(states[len(states)-1])
				var value []byte
				if state[key] = !state[key]; state[key] {
					value = tooLargeForARow
				}
				applyNow(t, l, []byte(key), value)
				views, states = append(views, l.View(Latest)), append(states, state)
			},
			"": func(t *rapid.T) {
				i := len(views) - 1 - rapid.IntRange(0, len(views)-1).Draw(t, "age")
				for _, key := range rapid.SliceOf(anyKey).Draw(t, "read") {
					if _, has := views[i].Get([]byte(key)); has != states[i][key] {
						t.Fatalf("view %d has %q: %v", i, key, has)
					}
				}
			},
		})
	})
}
