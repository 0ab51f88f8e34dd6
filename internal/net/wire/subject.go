package wire

import (
	"encoding/binary"
	"hash/fnv"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
)

// CacheLease is the longest term of a cache lease, and so the longest that a client
// which does not answer can hold up a change to what it has cached.
const CacheLease = time.Second

// LeanSubjects is where a lean listing stops adding subjects for its entries. A subdirectory has two.
const LeanSubjects = 128

// A Subject is something that a callback is about.
//
// It has no room for the top bit of an inode's number. Inodes that are a billion
// sessions apart can therefore share one, which causes a needless recall.
type Subject uint64

const (
	inodeSubject   Subject = 0
	entriesSubject Subject = 1
	holdSubject    Subject = 2
	writersSubject Subject = 3
	kindBits               = 2
)

// InodeSubject covers the owner, mode, ACLs and place of a directory, and all that can be
// asked about a file. A path through a directory rests on nothing else,
// so it outlasts changes to the entries.
func InodeSubject(ino uint64) Subject { return Subject(ino)<<kindBits | inodeSubject }

// EntriesSubject covers a directory's names and times, and all that can be asked about
// those of its files that have no other name.
func EntriesSubject(dir uint64) Subject { return Subject(dir)<<kindBits | entriesSubject }

// Three narrower subjects can stand in for an EntriesSubject, in an answer about one name: the directory's
// ShutSubject, with the name's AbsenceSubject or the file's InodeSubject.

// ShutSubject covers whether some client may change a directory's entries unannounced, under a hold or a delegation.
func ShutSubject(dir uint64) Subject { return hashedSubject(dir, "/shut") }

// AbsenceSubject covers a name's being free, in a directory that is not shut. It is no NameSubject,
// whose release is the answer to an announcement.
func AbsenceSubject(dir uint64, name []byte) Subject { return hashedSubject(dir, string(name)) }

// SnapshotSubject covers all that can be asked about the inodes of a snapshot, which only its deletion changes.
func SnapshotSubject(number uint64) Subject { return hashedSubject(number, "/snapshot") }

// SnapshotListSubject covers which snapshots a project has.
func SnapshotListSubject(project uint64) Subject { return hashedSubject(project, "/snapshots") }

// hashedSubject borrows a number that no inode has, and no NameSubject. Two that share one cause a needless recall.
func hashedSubject(id uint64, of string) Subject {
	const top, beyondInodes = 0xf << 60, 0xe << 60
	return WritersSubject(xxhash.Sum64String(of)+id)&^top | beyondInodes
}

// HoldSubject covers a client's right to make files in a directory without asking.
func HoldSubject(dir uint64) Subject { return Subject(dir)<<kindBits | holdSubject }

// HoldSubjects are those of a directory's on which a hold rests.
func HoldSubjects(dir uint64) []Subject { return []Subject{InodeSubject(dir), HoldSubject(dir)} }

// WritersSubject covers the range leases on a file. Changes queue on it, but it has no callbacks.
func WritersSubject(file uint64) Subject { return Subject(file)<<kindBits | writersSubject }

// AccountSubject covers one record of a user, a centre or a credential. It borrows a number
// that no inode has.
func AccountSubject(key []byte) Subject {
	h := fnv.New32a()
	h.Write(key)
	return InodeSubject(uint64(max(h.Sum32(), RootIno+1)))
}

// BehindSubject covers the changes that are being written behind in one project, or under one delegation.
// It too borrows a number that no inode has, but is of another kind, so that no account's record can share it.
func BehindSubject(projectOrDelegation uint64) Subject {
	return AccountSubject(binary.BigEndian.AppendUint64(nil, projectOrDelegation)) | writersSubject
}

func (s Subject) isBehind() bool {
	return s&(1<<kindBits-1) == writersSubject && s > WritersSubject(RootIno) && s <= WritersSubject(math.MaxUint32)
}

// IsAccount reports whether the subject is an AccountSubject or a BehindSubject, which leases treat alike.
func (s Subject) IsAccount() bool {
	return s.isBehind() || s&(1<<kindBits-1) == inodeSubject && s > InodeSubject(RootIno) && s <= InodeSubject(math.MaxUint32)
}

// ProjectsSubject covers where projects begin. A rename that has been answered rests on that.
var ProjectsSubject = AccountSubject([]byte("projects"))

// Drains reports whether the work that was answered under a callback must be committed before the subject changes.
func (s Subject) Drains() bool { return s.IsHold() || s == ProjectsSubject || s.isBehind() }

// IsHold reports whether the subject is a HoldSubject.
func (s Subject) IsHold() bool { return s&(1<<kindBits-1) == holdSubject }

// HeldEntries returns the EntriesSubject of the directory that a HoldSubject is for.
func (s Subject) HeldEntries() Subject { return EntriesSubject(uint64(s >> kindBits)) }

// IsEntries reports whether the subject is an EntriesSubject.
func (s Subject) IsEntries() bool { return s&(1<<kindBits-1) == entriesSubject }

// Part returns all the subjects, or only those that the whole answer rests on.
func (d *Dependencies) Part(onlyCommon bool) []uint64 {
	if all := d.GetSubjects(); onlyCommon {
		return all[:min(uint64(d.GetCommon()), uint64(len(all)))]
	}
	return d.GetSubjects()
}
