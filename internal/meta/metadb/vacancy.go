package metadb

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// A save must show that its inode's number and its copies' serials are unused. Pebble is at its slowest for a key that
// it lacks, since it must try every level. But those numbers are handed out in order, so one answer can serve the next saves too.
//
// A run is the 256 keys that differ only in their last byte. Its vacancy is a last byte from which on Pebble has
// none of them. The vacancy is kept as a row, which the applier deletes whenever it changes a key of the run. So the
// rule by which a row serves only the snapshots that it is true of (rows.go) holds for a vacancy too.
//
// See journal/254-the-servers-share-of-a-save.md.

// A runName is the key of a vacancy's row. It begins with a zero byte, as no key of the state does.
type runName struct {
	bytes [kv.MaxNumberedKey]byte
	size  int // zero if the key is in no run
}

func runOf(key []byte) (run runName) {
	if kv.IsNumbered(key) {
		run.size = 1 + copy(run.bytes[1:], key[:len(key)-1])
	}
	return run
}

func (r *runName) key() []byte { return r.bytes[:r.size] }

// isVacant reports whether a vacancy shows that Pebble lacks a key. If not, worthSeeking says that its run has no known vacancy.
func (v *View) isVacant(key []byte) (vacant, worthSeeking bool) {
	run := runOf(key)
	if run.size == 0 {
		return false, false
	}
	from, known := v.history.rows.find(run.key(), v.base.position)
	return known && key[len(key)-1] >= from[0], !known
}

// seekVacancy is for a key that Pebble lacks. It notes a vacancy if Pebble lacks the rest of the run too.
func (v *View) seekVacancy(key []byte) {
	stem, last := key[:len(key)-1], key[len(key)-1:]
	rest, err := v.base.snapshot.NewIter(&pebble.IterOptions{LowerBound: key, UpperBound: kv.PrefixEnd(stem)})
	if err != nil {
		v.fail(err)
		return
	}
	found := rest.First()
	if err := rest.Close(); err != nil || found {
		v.fail(err)
		return
	}
	run := runOf(key)
	v.history.rows.offer(run.key(), last, v.base.position)
}
