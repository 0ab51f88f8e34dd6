package namespace

import (
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// The first byte of each kind of key. Numbers in keys are big-endian and eight
// bytes long. Package accounts owns 'a', package locks 'k' and 'l',
// package quota 'q', and package writers 'y'.
const (
	inodeTable = kv.InodeTable // ino: an inode, and perhaps its head in the catalog; see kv/lodging.go

	entryTable     = 'd' // directory, name: the inode's number and type
	activityTable  = 't' // directory: what changes with every entry
	aliasTable     = 'n' // ino, directory, name: a name other than the one in the inode, and since when
	xattrTable     = 'x' // ino: its extended attributes, apart from ACLs
	orphanTable    = 'z' // ino: an inode with no name; a value says that it is in use
	trashTable     = 'b' // project, time of deletion, ino: an inode in the trash
	trailTable     = '=' // directory, ino: an inode that was in it, and is in the trash or on the way there; see trail.go
	formerTable    = 'j' // directory, name, a zero byte, when it ended, ino: a former entry
	versionTable   = 'u' // ino, when it was replaced: an earlier version
	expiryTable    = 'p' // project, time, the key of a former entry or a version: when that is due
	multipartTable = 'm' // user, ino: an unfinished multipart upload
	adoptionTable  = 'w' // project, directory: the last of its entries to have been adopted
	crossingTable  = '>' // ino: when it last brought a past from one project to another; see heir.go
	notedTable     = '@' // ino: its name or attributes changed in sync with a site that was catching up; see stale.go
	copiedTable    = '<' // ino: an overwrite took its last name, and copied its attributes; see replace.go

	counterTable    = 'c' // the last number of a session, or of a range of inodes
	skipTable       = 'g' // the session number to which SkipNumbers last jumped; see also endedKey
	sessionTable    = 's' // session: its holder
	rangeTable      = 'v' // range of inodes: the session that took it, unless that has the same number
	holderTable     = 'h' // holder: how many sessions it has
	lowWaterTable   = 'f' // session: the highest low-water mark that it has shown
	pinTable        = '^' // session: 1 if it has a handle that reads, and stays at its generation
	outcomeTable    = 'o' // session, bucket: outcomes of changes
	retiredTable    = 'r' // session, ino of the first bit: which of a live session's inodes and delegations are over
	delegationTable = 'e' // session: how many delegations it has; session, id: its projects; session, id, 0 or 1: its counts; session, id, 2: see terms.go
)

func key(table byte, id uint64, tail []byte) []byte {
	k := append(make([]byte, 0, 9+len(tail)), table)
	return append(binary.BigEndian.AppendUint64(k, id), tail...)
}

// keyHead is the length of a key without its tail.
const keyHead = 9

func idOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func inodeKey(ino uint64) []byte { return kv.InodeKey(ino) }

func entryKey(dir uint64, name []byte) []byte { return key(entryTable, dir, name) }

func aliasKey(ino, dir uint64, name []byte) []byte {
	return key(aliasTable, ino, append(binary.BigEndian.AppendUint64(nil, dir), name...))
}

// endedKey has the number up to which every session has ended, whatever its own state says.
func endedKey() []byte { return []byte{skipTable, 'e'} }

func holderKey(holder string) []byte { return append([]byte{holderTable}, holder...) }
