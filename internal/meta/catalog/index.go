package catalog

import (
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An Entry is one copy in a store's index.
type Entry struct {
	BlobName
	Serial uint64
	// Place is zero if the copy is in its blob's record. Otherwise the copy is
	// dead, and this is its place in the store's deletion queue.
	Place uint64
}

// Dead reports whether no blob's record has the copy.
func (e Entry) Dead() bool { return e.Place != 0 }

func (e Entry) encode() []byte { return appendUints(e.BlobName.append(newValue(16)), e.Place) }

func (d *decoder) entry(serial uint64) Entry {
	return Entry{BlobName: d.blobName(), Serial: serial, Place: d.Uint()}
}

func (k *txnContext) entry(store uint32, serial uint64) (e Entry, ok bool) {
	ok = k.load(indexKey(store, serial), func(d *decoder) { e = d.entry(serial) })
	return e, ok
}

func (k *txnContext) eachEntry(store uint32, serials Span, visit func(Entry) bool) {
	k.scanSpan(serials, func(serial uint64) []byte { return indexKey(store, serial) }, func(key, value []byte) bool {
		var e Entry
		return k.decode(key, value, func(d *decoder) { e = d.entry(lastNumber(key)) }) && visit(e)
	})
}

func (k *txnContext) hasEntries(store uint32, serials Span) (found bool) {
	k.eachEntry(store, serials, func(Entry) bool {
		found = true
		return false
	})
	return found
}

// EachEntry visits a store's index in order of serial.
func EachEntry(r kv.Reader, store uint32, after uint64, visit func(Entry) bool) error {
	k := reading(r)
	k.eachEntry(store, Span{after, everything.Through}, visit)
	return k.close()
}

// committable returns the copy that a receipt names, if the receipt may still be
// believed: its store is up, and either the incarnation that gave it is still
// running and nothing has been decided about the copy, or an inventory of the
// present disk has found the copy and it has not been condemned since.
func (k *txnContext) committable(r *wire.Receipt) (Copy, bool) {
	s, serial := k.store(r.Copy.GetStore()), r.Copy.GetSerial()
	if s == nil || s.State != Up || s.doubts(serial) || serial>>wire.IncarnationShift > s.Incarnation || k.seemsDrained(s) {
		return Copy{}, false
	}
	if _, known := k.entry(s.ID, serial); !known {
		return s.copy(serial), serial > s.Compared
	}
	d, ok := k.orphan(BlobName{r.Ino, IDOf(r.Blob)}, s.ID, serial)
	return s.copy(serial), ok && !d.damaged && d.condemned == 0
}

// seemsDrained is true of every store that an operator has been told is drained, so that an
// upload which was under way cannot land there. It looks at few entries: erring costs only another upload.
func (k *txnContext) seemsDrained(s *Store) bool {
	if !s.Draining {
		return false
	}
	live, left := false, 64
	k.eachEntry(s.ID, everything, func(e Entry) bool {
		live, left = !e.Dead(), left-1
		return !live && left > 0
	})
	return !live
}

func (s *Store) copy(serial uint64) Copy {
	return Copy{Store: s.ID, Serial: serial, Site: s.Site, Leaving: s.Draining}
}

// index enters a copy that is joining its blob's record.
func (k *txnContext) index(b *Blob, c Copy) {
	if c.Serial <= k.store(c.Store).Compared {
		if e, known := k.entry(c.Store, c.Serial); known && e.Dead() {
			k.dequeue(c.Store, e.Place)
		}
	}
	k.tx.Put(indexKey(c.Store, c.Serial), Entry{BlobName: b.BlobName}.encode())
}
