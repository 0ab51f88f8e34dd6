package snapshots

import (
	"bytes"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Sweep frees the images that only a deleted snapshot showed. Each of those was made before the project's
// next snapshot, or that one would show it too. So the sweep reads the index from the one snapshot to the other.
type Sweep struct{ project, number uint64 }

// sweptPerStep bounds the keys that one step looks at.
const sweptPerStep = 64

func (s Sweep) key() []byte { return kv.SweepTable.Key(s.project, s.number) }

func (s Sweep) store(tx kv.Txn, from []byte, end uint64) {
	tx.Put(s.key(), codec.NewWriter(12+len(from)).Bytes(from).Uint(end))
}

// Sweeps visits those that are unfinished.
func Sweeps(r kv.Reader, visit func(Sweep) bool) {
	r.Scan(kv.SweepTable.Key(), kv.PrefixEnd(kv.SweepTable.Key()), func(key, _ []byte) bool {
		return visit(Sweep{numberIn(key, 0), numberIn(key, 1)})
	})
}

// Step does a bounded part of the sweep, and calls freed after it has deleted each image. Call it until it is done.
func (s Sweep) Step(tx kv.Txn, freed func(*Image) error) (done bool, err error) {
	value, ok := tx.Get(s.key())
	if !ok {
		return true, nil
	}
	fields := codec.NewReader(value)
	from, end := fields.Bytes(), fields.Uint()
	if err := fields.Close("sweep"); err != nil {
		return false, err
	}
	if deleteSome(tx, kv.RestoreTable.Key(s.project, s.number), sweptPerStep) == sweptPerStep {
		return false, nil
	}
	entries, err := Replaced(tx, s.project, s.number, end, from, sweptPerStep+1)
	if err != nil {
		return false, err
	}
	if done = len(entries) <= sweptPerStep; done {
		tx.Delete(s.key())
	} else {
		s.store(tx, entries[sweptPerStep].At, end)
		entries = entries[:sweptPerStep]
	}
	for _, e := range entries {
		if err := e.releaseIfUnneeded(tx, freed); err != nil {
			return false, err
		}
	}
	return done, nil
}

func (e Indexed) isNeeded(r kv.Reader) bool { return firstFrom(r, e.Project, e.Stamp) <= e.Through }

func (e Indexed) releaseIfUnneeded(tx kv.Txn, freed func(*Image) error) error {
	if e.isNeeded(tx) {
		return nil
	}
	image, err := ImageUntil(tx, e.Key, e.Until)
	if err != nil {
		return err
	} else if image == nil {
		return wire.Errorf(wire.Damaged, "the index has an image of %q that does not exist", e.Key)
	}
	tx.Delete(e.At)
	if err := countImages(tx, e.Project, -1); err != nil {
		return err
	}
	if image.Keepers = slices.DeleteFunc(image.Keepers, func(k Keeper) bool { return k == e.Keeper }); len(image.Keepers) > 0 {
		image.store(tx)
		return nil
	}
	tx.Delete(keyIn(kv.ImageTable, e.Key, e.Until))
	if _, noted := tx.Get(NoteKey(e.Key, e.Until, 0)); noted {
		deleteSome(tx, keyIn(kv.BirthTable, e.Key, e.Until), MaxNotes)
	}
	return freed(image)
}

// deleteSome deletes up to so many keys with a prefix, and returns how many.
func deleteSome(tx kv.Txn, prefix []byte, most int) int {
	var keys [][]byte
	tx.Scan(prefix, kv.PrefixEnd(prefix), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < most
	})
	for _, key := range keys {
		tx.Delete(key)
	}
	return len(keys)
}
