package metadb

import (
	"hash/maphash"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// A creation must show that its name is free, and that costs Pebble a search of every level. Names come in no order, so no
// vacancy (vacancy.go) can serve. But they come to the same directories.
//
// A roster is a Bloom filter of the names that Pebble has in one directory. Readers ask for one by missing there. The applier
// makes it, and adds each later name before any snapshot has that. So it is true of every snapshot from its own on.
//
// See journal/467-rosters.md.

const (
	firstRosterAt = 4       // misses; if there are too many names, it is tried again at four times as many
	namesPerMiss  = 32      // can be listed in the time of one miss
	mostInRoster  = 1 << 17 // when it is made; also about the most that the applier lists between two batches
	leastRoom     = 256     // names
	namesPerWord  = 4       // which errs for one name in 200
	rosterBytes   = 64 << 20
	perDirectory  = 128 // bytes, with or without a roster
	mostAsking    = 4096
)

type rosters struct {
	byDir  sync.Map // uint64 → *directory
	size   atomic.Int64
	asking chan *directory
	era    uint64 // of all the rosters; the applier's own
}

// A directory is one in which a name has been missed.
type directory struct {
	ino     uint64
	misses  atomic.Uint64
	roster  atomic.Pointer[roster]
	outgrew int // the room of its last roster; the applier's own
}

type roster struct {
	from  position
	words []atomic.Uint64
	room  int // for more names; the applier's own
}

func (r *roster) bitsOf(hash uint64) (word *atomic.Uint64, set uint64) {
	i, _ := bits.Mul64(hash, uint64(len(r.words)))
	return &r.words[i], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64) | 1<<(hash>>24%64)
}

func (r *roster) add(hash uint64) {
	word, set := r.bitsOf(hash)
	word.Or(set)
	r.room--
}

func (t *rosters) directory(ino uint64) *directory {
	found, _ := t.byDir.Load(ino)
	d, _ := found.(*directory)
	return d
}

// lack reports whether a roster shows that a snapshot lacks a key. The snapshot must have been taken already.
func (t *rosters) lack(key []byte, at position) bool {
	ino, isName := kv.DirectoryOf(key)
	if !isName {
		return false
	}
	r := t.directory(ino).current()
	if r == nil || r.from.era != at.era || r.from.seq > at.seq {
		return false
	}
	word, set := r.bitsOf(maphash.Bytes(hashSeed, key))
	return word.Load()&set != set
}

func (d *directory) current() *roster {
	if d == nil {
		return nil
	}
	return d.roster.Load()
}

// noteMiss is told of each key that Pebble has been searched for in vain.
func (t *rosters) noteMiss(key []byte) {
	ino, isName := kv.DirectoryOf(key)
	if !isName {
		return
	}
	d := t.directory(ino)
	if d == nil && t.size.Load() < rosterBytes {
		t.size.Add(perDirectory)
		stored, _ := t.byDir.LoadOrStore(ino, &directory{ino: ino})
		d = stored.(*directory)
	}
	if d == nil || d.current() != nil {
		return
	}
	misses := d.misses.Add(1)
	if isPowerOfFour := misses&(misses-1) == 0 && bits.TrailingZeros64(misses)%2 == 0; isPowerOfFour && misses >= firstRosterAt && misses*namesPerMiss <= mostInRoster {
		t.ask(d)
	}
}

func (t *rosters) ask(d *directory) {
	select {
	case t.asking <- d:
	default:
		d.misses.Store(0) // so that it asks again
	}
}

// An enrolment is the applier's part, for one batch. It is quickest for keys in order.
type enrolment struct {
	*rosters
	ino uint64
	dir *directory
}

// add must be called for each key that is put, before a snapshot can include it.
func (e *enrolment) add(key []byte) {
	ino, isName := kv.DirectoryOf(key)
	if !isName {
		return
	}
	if e.ino != ino || ino == 0 {
		e.ino, e.dir = ino, e.directory(ino)
	}
	switch r := e.dir.current(); {
	case r == nil:
	case r.room > 0:
		r.add(maphash.Bytes(hashSeed, key))
	default: // its names have paid for a larger one, which is made if it is still wanted
		e.dir.roster.Store(nil)
		e.size.Add(-8 * int64(len(r.words)))
		e.dir.misses.Store(firstRosterAt - 1)
		e.dir.outgrew = namesPerWord * len(r.words)
	}
}

// makeAsked is for the applier, between its batches.
func (t *rosters) makeAsked(h *history) {
	view := h.viewApplied()
	defer view.Close()
	if view.base == nil {
		return
	}
	if t.size.Load() >= rosterBytes || t.era != view.base.era {
		t.byDir.Clear()
		t.size.Store(0)
		t.era = view.base.era
	}
	for listed := 0; listed < mostInRoster && len(t.asking) > 0; listed += namesPerMiss {
		d := <-t.asking
		if d.current() != nil || t.directory(d.ino) != d {
			continue
		}
		hashes, whole := listNames(view.base.snapshot, d.ino, min(2*d.outgrew+namesPerMiss*int(d.misses.Load()), mostInRoster))
		if listed += len(hashes); whole {
			t.install(d, view.base.position, hashes)
		}
	}
}

func (t *rosters) install(d *directory, at position, hashes []uint64) {
	room := max(4*len(hashes), leastRoom)
	r := &roster{from: at, words: make([]atomic.Uint64, room/namesPerWord), room: room}
	for _, hash := range hashes {
		r.add(hash)
	}
	t.size.Add(8 * int64(len(r.words)))
	d.roster.Store(r)
}

// listNames leaves a failure of the disk to be found by those who need the names.
func listNames(snapshot *pebble.Snapshot, dir uint64, most int) (hashes []uint64, whole bool) {
	prefix := kv.DirectoryPrefix(dir)
	names, err := snapshot.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: kv.PrefixEnd(prefix)})
	if err != nil {
		return nil, false
	}
	more := names.First()
	for ; more && len(hashes) < most; more = names.Next() {
		hashes = append(hashes, maphash.Bytes(hashSeed, names.Key()))
	}
	return hashes, names.Close() == nil && !more
}
