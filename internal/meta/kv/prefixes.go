package kv

import "encoding/binary"

// A Prefix begins every key of one table. It is the byte '~' and the Prefix's own byte.
//
// The older tables have prefixes of one byte, and no more of those are given out: the lower-case
// letters and "<=>@^" are the namespace's (namespace/keys.go), and the upper-case letters are the
// catalog's (catalog/catalog.go).
type Prefix byte

const prefixMark = '~'

// The registry of two-byte prefixes. A prefix is never used for a second table, even after its first has gone.
// The last release neither reads nor updates a table that is newer, so write one only behind package gate,
// unless the table may be out of date.
const (
	ProtocolTable  Prefix = 'p' // the oldest protocol that the grid still speaks; see package gate
	OrphanCalendar Prefix = 'o' // the ages of the deletion queues' places, which may be out of date; see catalog/orphans.go
	ServiceTable   Prefix = 'h' // store: until when repair holds off for it
	StorelessTable Prefix = 'z' // site: its stores have all been dead for long enough to go on without it
	AbsenceTable   Prefix = 'a' // when metadata servers have lately been out of sync; see namespace/absence.go
	CaughtTable    Prefix = 'k' // inode, and a version or zero: a safety net is to keep that; see namespace/safetynet.go
	GapsTable      Prefix = 'G' // the gaps in time that do not count toward expiry; see package namespace/ages
	UnseenTable    Prefix = 'U' // user: when their safety net took what nobody may have seen; see namespace/unseen.go
	AuditTable     Prefix = 'Y' // store: how far its audit has come; see repair/storeworker.go
	NetLossTable   Prefix = 'N' // safety net: what it has lately given up early, which may be out of date; see namespace/netloss.go
	MovedTable     Prefix = 'M' // the directories that have moved in a site's latest absence; see namespace/moved.go
	LostLinksTable Prefix = 'l' // directory: it has lost a hard link; see namespace/superseded.go
	ArrivalTable   Prefix = 'A' // since when a past has been at its path, which may be out of date; see namespace/arrivals.go
	ReadsTable     Prefix = 'R' // since when reads have been noted; see namespace/reads.go
	ExposuresTable Prefix = 'E' // the first snapshot since which exposures have been counted; see namespace/exposure.go

	// Package namespace/snapshots describes these.
	LastSnapshotTable   Prefix = 't'
	SnapshotPolicyTable Prefix = 'j'
	SnapshotTable       Prefix = 's'
	SnapshotNameTable   Prefix = 'n'
	SnapshotOwnerTable  Prefix = 'u'
	ImageTable          Prefix = 'i'
	ImageIndexTable     Prefix = 'x'
	ImageCountTable     Prefix = 'm'
	BirthTable          Prefix = 'b'
	SweepTable          Prefix = 'w'
	RestoreTable        Prefix = 'r'
	FreezeTable         Prefix = 'F'
	KeptBytesTable      Prefix = 'y' // project: the bytes that its snapshots keep; see catalog/pinned.go
)

// Key returns the prefix, and then each number in eight bytes, big-endian. The caller may append to the result.
func (p Prefix) Key(numbers ...uint64) []byte {
	key := append(make([]byte, 0, PrefixLen+8*len(numbers)), prefixMark, byte(p))
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// PrefixLen is the length of a Prefix in a key.
const PrefixLen = 2

// Owns reports whether a key is in the table.
func (p Prefix) Owns(key []byte) bool {
	return len(key) >= PrefixLen && key[0] == prefixMark && key[1] == byte(p)
}

// The lengths of the keys that IsNumbered knows.
const (
	inodeKeyLen    = 1 + 8
	MaxNumberedKey = 1 + 4 + 8
)

// IsNumbered reports whether a key ends in a number that is handed out in order: an inode's, or a
// copy's in the catalog's index. It is a hint to the database, and a wrong one would cost only time.
func IsNumbered(key []byte) bool {
	return len(key) == inodeKeyLen && key[0] == 'i' || len(key) == MaxNumberedKey && key[0] == 'I'
}

// IsSeldomRead reports whether a key is a copy's in the catalog's index, or a blob's pedigree. A save writes
// three of those, and only repair reads them again. It is a hint to the database, which then does not cache them.
func IsSeldomRead(key []byte) bool { return key[0] == 'I' || key[0] == 'H' }

// DirectoryPrefix begins the key of every name in a directory.
func DirectoryPrefix(dir uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'d'}, dir) }

// DirectoryOf returns the directory whose prefix a key has, if it has one. Like IsNumbered, it is a hint.
func DirectoryOf(key []byte) (dir uint64, ok bool) {
	if len(key) < inodeKeyLen || key[0] != 'd' {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[1:]), true
}
