// Package wire holds what crosses the network: the messages, the services, and
// the one error type.
//
// The protocol's version is in the name of its protobuf package, twinfs.v1, and
// so in every method's name: a peer of another version is refused at the first
// call. Within a version, fields are only added.
package wire

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"math/bits"
	"time"
)

//go:generate ./generate.sh

// AtWorkFor is how long a server remembers Requests.AtWork.
const AtWorkFor = 30 * time.Second

// EchoLasts is how long after a stamp a primary may begin the changes of a client that
// has echoed it. A client that loses its primary waits longer before it gives them up.
const EchoLasts = 4 * time.Second

// InPlaceOf returns the change that takes the id of one that has been withdrawn. It does nothing, but
// its outcome is remembered, so that no other copy of the withdrawn change can be made after it.
func InPlaceOf(r *Request) *Request {
	return &Request{
		Id: r.Id, Session: r.Session, Secret: r.Secret, LowWater: r.LowWater, SetAside: r.SetAside, LockEpoch: r.LockEpoch, Retry: true,
		Caller: r.Caller, Op: &Request_EndRangeLeases{EndRangeLeases: new(EndRangeLeases)},
	}
}

// ErrWithdrawn is the outcome of such a change.
var ErrWithdrawn = Errorf(Unknown, "the change was withdrawn, and may have been made before that")

// RootIno is the inode number of the root directory.
const RootIno = 1

// Clients number inodes themselves, from ranges that the primary hands out. Every session
// takes one, if only to make a single file, so there are many and they are small.
const (
	// RangeSize is how many inode numbers a range has.
	RangeSize = 1 << rangeBits
	// MaxRange is the last range, and so the last session. At 10,000 a second it is 27 years away.
	MaxRange = 1<<(63-rangeBits) - 1

	rangeBits = 20
	// The low bits of a range's number are the top half of its inodes' numbers, and the rest
	// of it follows. Both halves then stay small for a long time, and are stored briefly.
	lowBits = 31
	lowMask = 1<<lowBits - 1
)

// FirstIno returns the lowest inode number of a range.
func FirstIno(inodeRange uint64) uint64 {
	return inodeRange&lowMask<<32 | inodeRange>>lowBits<<rangeBits
}

// RangeOf returns the range that an inode number is in, or zero if it is in none.
func RangeOf(ino uint64) uint64 {
	if top := ino >> 32; top != 0 && top <= lowMask {
		return top | uint64(uint32(ino))>>rangeBits<<lowBits
	}
	return 0
}

// NextRange returns the range after the given one. It leaves out the inode numbers below
// 1<<32, which are the root's and for mounts' own use.
func NextRange(last uint64) uint64 {
	if (last+1)&lowMask == 0 {
		return last + 2
	}
	return last + 1
}

// Sites is a set of the grid's two storage sites, which are numbered 0 and 1 in
// the order of the configuration.
type Sites uint32

// BothSites is the set that a two-site save must reach.
const BothSites Sites = 0b11

// SiteSet returns the set that has only the given site.
func SiteSet(site int) Sites { return 1 << site }

// Has reports whether site is in the set.
func (s Sites) Has(site int) bool { return s&SiteSet(site) != 0 }

// Count returns how many sites are in the set.
func (s Sites) Count() int { return bits.OnesCount32(uint32(s)) }

// Compare orders positions by epoch, then by sequence. Nil is the beginning.
func (p *Position) Compare(q *Position) int {
	return cmp.Or(cmp.Compare(p.GetEpoch(), q.GetEpoch()), cmp.Compare(p.GetSeq(), q.GetSeq()))
}

// PlainName reports whether a directory's entry could have the name.
func PlainName(name []byte) bool {
	return len(name) > 0 && len(name) <= MaxName && string(name) != "." && string(name) != ".." && !bytes.ContainsAny(name, "/\x00")
}

// Ref returns the name by which requests refer to the inode.
func (a *Attr) Ref() *Ref {
	return &Ref{Ino: a.GetIno(), Signature: a.GetSignature(), Snapshot: a.GetSnapshot()}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum extends sum, which starts at zero, with the CRC-32C of data.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// Narrow takes a site out of a reply's mark if it was dropped while the reply waited
// for a commit, which may then have been made without it.
func (r *Reply) Narrow(before, now Sites) {
	if r.Layout != nil {
		r.Layout.Sites &^= uint32(before &^ now)
	}
}
