// Package catalog records where every file's bytes are: the extents and blobs
// of each inode, the stores, the copies that are missing and those that are
// dead. It is a set of pure functions over a kv.Txn, with no clock, randomness
// or I/O. Package repair acts on what it lists.
//
// Invariants, all of which Check recomputes:
//
//   - A file's extents do not overlap, and each lies within a blob of that file.
//     A blob exists for as long as an extent uses it, or an earlier version may.
//   - Every copy of a blob, and every dead copy, is in its store's index.
//   - A blob that is short of a copy is in the queue for its Need, put there by
//     the transaction that caused the need, and is counted in the totals.
//   - A copy is available only if its store is up, and it was either made by the
//     store's present incarnation or compared with its present disk.
//   - A copy is deleted only on the word of judge, which Condemn commits. It is then
//     at or below its store's Compared, where a receipt is believed only for an orphan
//     in the index. So a receipt can never bring back a deleted copy.
//   - Inline bytes are given up only for copies that are available, and have just Answered.
//
// A blob's record lists its copies, but only the table of stores knows which can be counted.
// A copy is good if it is neither damaged nor leaving a drained store; available if it is known
// to be on a disk that answers; and trusted if it is both. asKnown applies the table to a blob.
// An inline blob needs no copies, since it is in the journal of every server that is in sync.
//
// docs/repair.md gives these rules in brief.
//
// The keys, with numbers in big-endian order:
//
//	F ino                  a file's head, with the root of its extents and one blob, unless it lodges with the inode (lodging.go)
//	E ino page             a further page of the tree of extents
//	B ino session number   a further blob
//	Y ino session number   an inline blob's bytes
//	H ino session number   a blob's pedigree: its digest, once it is on the stores, unless the head has that
//	G ino                  the dead bytes in a file's mostly dead blobs
//	V ino version          an earlier version: the root of its extents
//	R ino session number   a retired blob, which only earlier versions use
//	W ino version item     a deadlist: a page or a blob that was retired while that version was the newest
//	S store                a store
//	A name                 a store's number
//	I store serial         the index: which blob a copy is of
//	Q queue place          work for repair, in order of arrival
//	D store place          the deletion queue: a dead copy, in order of death
//	N                      the totals, and the last place given out
//	T                      which stores are troubled
//	K site                 nothing may be deleted at this site
//	O                      the latest absence of a site in which anything was saved inline
//	L                      the operator's policy for the link
//	P                      the last place that had been given out when a backup was last begun, and that record
//	~o                     how long ago the places were given out, for the sake of orphans
//
// Why it is built this way:
//   - journal/025-extents.md
//   - journal/026-replication-queue.md
//   - journal/048-single-site-marks.md
package catalog

import (
	"encoding/binary"
	"math"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The limits that keep every transaction bounded.
const (
	MaxFileSize    = math.MaxInt64
	MaxInline      = 128 << 10 // bytes in one inline blob
	MaxInlineTotal = 1 << 20   // inline bytes in one save
	MaxInlineBytes = 256 << 20 // inline bytes in the whole catalog
	MaxEdits       = 1 << 16   // in one save
	MaxUploads     = 4096      // in one save

	maxReceipts = 8        // of one upload
	maxBlobs    = 1 << 21  // in one file
	maxRewrite  = 10 << 20 // bytes of pages that one save writes, so that its record fits in a message
	editBytes   = 64       // the most that one edit adds to them
)

// Env is what the rules need to know of the world.
type Env struct {
	Now   int64      // nanoseconds since 1970
	Sites wire.Sites // the sites in sync, which a save must reach
	Seal  *auth.Seal
	// Record is the number of the journal's record that is being drafted, if one is.
	Record uint64
	// Parted is the first record that a site may lack, or zero if both are in sync.
	Parted uint64
	// NoInline refuses inline bytes with NeedsCopy: the stores could not take them.
	NoInline bool
	// LeastGeneration is the lowest number that a save may give a generation.
	LeastGeneration uint64
	// KeepAs, unless it is zero, is the number under which a save keeps the generation that
	// it replaces, as an earlier version. It is higher than any that the file has had.
	KeepAs uint64
	// FirstSummary, if set, is where a file's first save leaves what Summary would then return.
	FirstSummary **wire.Layout
}

// Contents sums up a file's contents. The namespace keeps it in the inode. The
// zero value is an empty file, which has no key in the catalog.
type Contents struct {
	Size       uint64
	Stored     uint64 // size less holes
	Generation uint64
}

// Append encodes c at the end of b.
func (c *Contents) Append(b []byte) []byte {
	return appendUints(b, c.Size, c.Size-c.Stored, c.Generation)
}

// DecodeContents is the inverse of Append.
func DecodeContents(b []byte) (c Contents, rest []byte, err error) {
	d := decoder{codec.Fields(b)}
	c.Size = d.Uint()
	holes := d.Uint()
	c.Stored, c.Generation = c.Size-holes, d.Uint()
	if d.Failed() || holes > c.Size {
		return Contents{}, nil, wire.Errorf(wire.Damaged, "an inode's summary of its contents cannot be decoded")
	}
	return c, d.Rest(), nil
}

// txnContext is one call's hold on the catalog. It caches what the call has decoded,
// and remembers the first value that was unreadable, so that the rules need no
// error check at every step.
type txnContext struct {
	r  kv.Reader
	tx kv.Txn // nil if the call only reads
	// shares says that the call changes no store, and so may use those that other calls have decoded (kv.Find).
	shares      bool
	excuse      kv.Excuse // for those; it may be nil
	firstStores [2]*Store
	stores      map[uint32]*Store // the rest
	sums        *totals           // nil unless the call has used them
	sumsKnown   bool              // they have been read; until then, sums is only what the call adds to them
	troubles    *trouble
	pageBytes   int // read so far
	err         error
}

func reading(r kv.Reader) *txnContext { return &txnContext{r: r} }
func writing(tx kv.Txn) *txnContext   { return &txnContext{r: tx, tx: tx} }

// close writes the totals if they were used, and returns the call's outcome.
func (k *txnContext) close() error {
	switch {
	case k.tx == nil || k.err != nil:
	case k.sumsKnown:
		k.sums.noteCatchUp()
		k.tx.Put(totalsKey, k.sums.encode())
	case k.sums != nil:
		return kv.Add(k.tx, k.sums.addTo)
	}
	return k.err
}

// broken notes that a key is unreadable, missing or at odds with another.
func (k *txnContext) broken(key []byte) {
	if k.err == nil {
		k.err = wire.Errorf(wire.Damaged, "the catalog's key %c/%x is unreadable or inconsistent", key[0], key[1:])
	}
}

// decode runs read over a stored value, and reports whether it was well formed.
func (k *txnContext) decode(key, value []byte, read func(*decoder)) bool {
	d := decoder{codec.Fields(value)}
	if d.Uint() == format {
		read(&d)
		if !d.Failed() && !d.More() {
			return true
		}
	}
	k.broken(key)
	return false
}

// load is decode for a key that may be absent.
func (k *txnContext) load(key []byte, read func(*decoder)) bool {
	value, ok := k.r.Get(key)
	return ok && k.decode(key, value, read)
}

// scan visits the keys from lo on that share its first prefix bytes.
func (k *txnContext) scan(lo []byte, prefix int, visit func(key, value []byte) bool) {
	k.r.Scan(lo, kv.PrefixEnd(lo[:prefix]), func(key, value []byte) bool {
		return visit(key, value) && k.err == nil
	})
}

const (
	inoPrefix   = 1 + 8
	storePrefix = 1 + 4
	queuePrefix = 1 + 1
)

var (
	totalsKey  = []byte{'N'}
	troubleKey = []byte{'T'}
)

func inoKey(kind byte, ino uint64, more ...uint64) []byte {
	key := make([]byte, 1, inoPrefix+8*len(more))
	key[0] = kind
	return appendFixed(binary.BigEndian.AppendUint64(key, ino), more)
}

func perStoreKey(kind byte, store uint32, more ...uint64) []byte {
	key := make([]byte, 1, storePrefix+8*len(more))
	key[0] = kind
	return appendFixed(binary.BigEndian.AppendUint32(key, store), more)
}

func appendFixed(key []byte, numbers []uint64) []byte {
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// lastNumber returns the number that a key ends with.
func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func headKey(ino uint64) []byte                   { return inoKey('F', ino) }
func pageKey(ino, id uint64) []byte               { return inoKey('E', ino, id) }
func blobKey(ino uint64, id BlobID) []byte        { return inoKey('B', ino, id.Session, id.Number) }
func inlineKey(ino uint64, id BlobID) []byte      { return inoKey('Y', ino, id.Session, id.Number) }
func storeKey(store uint32) []byte                { return perStoreKey('S', store) }
func nameKey(name string) []byte                  { return append([]byte{'A'}, name...) }
func indexKey(store uint32, serial uint64) []byte { return perStoreKey('I', store, serial) }
func deadKey(store uint32, place uint64) []byte   { return perStoreKey('D', store, place) }
func keepKey(site int) []byte                     { return []byte{'K', byte(site)} }

func queueKey(q Need, place uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{'Q', byte(q)}, place)
}
