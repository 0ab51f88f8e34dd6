package metadb

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// A save must show that its inode's number and its copies' serials are unused. Pebble is at its slowest for a key that
// it lacks, since it must try every level. But those numbers are handed out in order, so one answer can serve the next saves too.
//
// A run is the 256 keys that differ only in their last byte. Its vacancy has a bit for each that Pebble may have, since saves
// arrive in no exact order. It is kept as a row (rows.go), in which the applier sets the bits of the keys that it writes.
// No bit is ever cleared. So a vacancy serves the snapshot that it was made from and every later one, even while a batch is being applied.
//
// See journal/254-the-servers-share-of-a-save.md and journal/621-vacancies-that-last.md.

// A vacancy is the bits, and then the last record of that snapshot.
type vacancy [runBits + 8]byte

const runBits = 256 / 8

func (v *vacancy) take(key []byte)         { v[key[len(key)-1]/8] |= 1 << (key[len(key)-1] % 8) }
func (v *vacancy) isTaken(key []byte) bool { return v[key[len(key)-1]/8]&(1<<(key[len(key)-1]%8)) != 0 }
func (v *vacancy) since() uint64           { return binary.LittleEndian.Uint64(v[runBits:]) }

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

// vacancyOf returns a run's vacancy, in place, or nil.
func (b *bucket) vacancyOf(run *runName, tag uint8) *vacancy {
	i, start := b.search(run.key(), tag)
	if i < 0 {
		return nil
	}
	b.rows[i].used = true
	return (*vacancy)(b.data[start+run.size:])
}

// isVacant reports whether a vacancy shows that Pebble lacks a key. If not, worthSeeking says that its run has none, and this view could give it one.
func (v *View) isVacant(key []byte) (vacant, worthSeeking bool) {
	run, at := runOf(key), v.base.position
	if run.size == 0 {
		return false, false
	}
	b, tag := v.history.rows.lock(run.key(), at.era)
	defer b.mu.Unlock()
	known := b.vacancyOf(&run, tag)
	if known == nil {
		return false, b.serves(at)
	}
	return b.era == at.era && known.since() <= at.seq && !known.isTaken(key), false
}

// seekVacancy is for a key that Pebble lacks. It notes the vacancy of that key's run.
func (v *View) seekVacancy(key []byte) {
	stem := key[:len(key)-1]
	keys, err := v.base.snapshot.NewIter(&pebble.IterOptions{LowerBound: stem, UpperBound: kv.PrefixEnd(stem)})
	if err != nil {
		v.fail(err)
		return
	}
	var found vacancy
	for more := keys.First(); more; more = keys.Next() {
		found.take(keys.Key()) // one of another length costs only a look-up
	}
	if err := keys.Close(); err != nil {
		v.fail(err)
		return
	}
	binary.LittleEndian.PutUint64(found[runBits:], v.base.seq)
	run := runOf(key)
	v.history.rows.offer(run.key(), found[:], v.base.position)
}

// A tenancy tells the vacancies of a batch's keys, which come in order. It must be flushed before a snapshot can include the batch.
type tenancy struct {
	rows  rows
	at    position
	run   runName
	taken vacancy
}

func (t *tenancy) add(key []byte) {
	run := runOf(key)
	if run.size == 0 {
		return
	}
	if run != t.run {
		t.flush()
		t.run, t.taken = run, vacancy{}
	}
	t.taken.take(key)
}

func (t *tenancy) flush() {
	if t.run.size == 0 {
		return
	}
	b, tag := t.rows.lock(t.run.key(), t.at.era)
	defer b.mu.Unlock()
	b.written = t.at.seq // so that no older snapshot gives the run a vacancy
	if known := b.vacancyOf(&t.run, tag); known != nil {
		for i, bits := range t.taken[:runBits] {
			known[i] |= bits
		}
	}
}
