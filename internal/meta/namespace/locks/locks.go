// Package locks keeps the grid's flock and fcntl locks.
//
// A file's locks are one value, so taking a lock needs no scan. One owner's
// ranges never overlap, and never touch unless they differ in kind. An flock
// lock covers every byte and conflicts only with its own family.
//
// Keys:
//
//	l ino          the file's locks
//	k session      how many locks each of the session's users has
//	k session ino  present while the session has a lock on the file
package locks

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The most locks that a file may have, and one user of a session. A shared mount's users
// do not use up one another's.
const (
	MaxPerFile = 4096
	MaxPerUser = 16384
)

// releaseBytes bounds how much of the files' tables one ReleaseSession handles.
const releaseBytes = 32 << 10

const lastByte = math.MaxInt64

type lock struct {
	kind           wire.Lock_Kind
	flock          bool
	start, end     uint64 // inclusive
	session, owner uint64
	pid, uid       uint32
}

func parse(session uint64, l *wire.Lock) (lock, error) {
	if l == nil || l.Kind < wire.Lock_UNLOCK || l.Kind > wire.Lock_EXCLUSIVE {
		return lock{}, wire.Errorf(wire.Invalid, "unknown kind of lock")
	}
	parsed := lock{l.Kind, l.Flock, l.Start, min(l.End, lastByte), session, l.Owner, l.Pid, 0}
	if l.Flock {
		parsed.start, parsed.end = 0, lastByte
	}
	if parsed.start > parsed.end {
		return lock{}, wire.Errorf(wire.Invalid, "the lock ends before it starts")
	}
	return parsed, nil
}

func (l lock) overlaps(m lock) bool { return l.start <= m.end && m.start <= l.end }

func (l lock) sameOwner(m lock) bool {
	return l.session == m.session && l.owner == m.owner && l.flock == m.flock
}

func (l lock) conflicts(m lock) bool {
	if l.kind == wire.Lock_UNLOCK || l.flock != m.flock || l.sameOwner(m) {
		return false
	}
	return l.overlaps(m) && (l.kind == wire.Lock_EXCLUSIVE || m.kind == wire.Lock_EXCLUSIVE)
}

// table is one file's locks.
type table []lock

// with returns the table after l's owner has set l's range to l's kind.
func (t table) with(l lock) table {
	next := make(table, 0, len(t)+2)
	merged := l
	for _, old := range t {
		switch {
		case !old.sameOwner(l):
			next = append(next, old)
		case old.kind == l.kind && old.start <= l.end+1 && l.start <= old.end+1:
			merged.start, merged.end = min(merged.start, old.start), max(merged.end, old.end)
		case !old.overlaps(l):
			next = append(next, old)
		default:
			before, after := old, old
			if old.start < l.start {
				before.end = l.start - 1
				next = append(next, before)
			}
			if old.end > l.end {
				after.start = l.end + 1
				next = append(next, after)
			}
		}
	}
	if l.kind != wire.Lock_UNLOCK {
		next = append(next, merged)
	}
	return next
}

func (t table) encode() []byte {
	w := codec.NewWriter(1 + 24*len(t))
	for _, l := range t {
		head := uint64(l.kind) << 1
		if l.flock {
			head |= 1
		}
		w = w.Uint(head).Uint(l.start).Uint(l.end).Uint(l.session).Uint(l.owner).Uint32(l.pid).Uint32(l.uid)
	}
	return w
}

func decode(value []byte) (table, error) {
	var t table
	r := codec.NewReader(value)
	for r.More() {
		head := r.Uint32()
		t = append(t, lock{wire.Lock_Kind(head >> 1), head&1 != 0, r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint32(), r.Uint32()})
	}
	return t, r.Close("table of locks")
}

func fileKey(ino uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'l'}, ino) }

func countKey(session uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'k'}, session) }

func indexKey(session, ino uint64) []byte {
	return binary.BigEndian.AppendUint64(countKey(session), ino)
}

func load(r kv.Reader, ino uint64) (table, error) {
	value, ok := r.Get(fileKey(ino))
	if !ok {
		return nil, nil
	}
	return decode(value)
}

// Test returns a lock that stands in the way of l, or nil.
func Test(r kv.Reader, ino, session uint64, l *wire.Lock) (*wire.Lock, error) {
	wanted, err := parse(session, l)
	if err != nil {
		return nil, err
	}
	t, err := load(r, ino)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(t, wanted.conflicts)
	if i < 0 {
		return nil, nil
	}
	// The owner is left out: it is the holder's own affair.
	return &wire.Lock{
		Kind: t[i].kind, Flock: t[i].flock, Start: t[i].start, End: t[i].end, Session: t[i].session, Pid: t[i].pid,
	}, nil
}

// CheckAlone fails with Locked if another session has any lock on a file that overlaps l.
func CheckAlone(r kv.Reader, ino, session uint64, l *wire.Lock) error {
	t, err := load(r, ino)
	wanted := lock{start: l.GetStart(), end: l.GetEnd()}
	if slices.ContainsFunc(t, func(held lock) bool {
		return held.session != session && held.flock == l.GetFlock() && held.overlaps(wanted)
	}) {
		return wire.Locked
	}
	return err
}

// Set takes, converts or releases a lock, which counts against uid. On an error the owner keeps what it had.
func Set(tx kv.Txn, ino, session uint64, uid uint32, l *wire.Lock) error {
	wanted, err := parse(session, l)
	if err != nil {
		return err
	}
	wanted.uid = uid
	before, err := load(tx, ino)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(before, wanted.conflicts) {
		return wire.Locked
	}
	return replace(tx, ino, session, before, before.with(wanted))
}

// replace stores a table in which only one session's locks have changed.
func replace(tx kv.Txn, ino, session uint64, before, after table) error {
	if slices.Equal(before, after) {
		return nil
	}
	counts, err := loadCounts(tx, session)
	if err != nil {
		return err
	}
	counts.add(before, session, -1)
	counts.add(after, session, +1)
	over := func(l lock) bool { return l.session == session && counts[l.uid] > MaxPerUser }
	if len(after) > MaxPerFile || slices.ContainsFunc(after, over) {
		return wire.Errorf(wire.OverLimit, "a file may have %d locks, and each user of a client %d", MaxPerFile, MaxPerUser)
	}
	putIf(tx, len(counts) > 0, countKey(session), counts.encode())
	putIf(tx, len(after) > 0, fileKey(ino), after.encode())
	holds := slices.ContainsFunc(after, func(l lock) bool { return l.session == session })
	putIf(tx, holds, indexKey(session, ino), nil)
	return nil
}

// counts are how many locks a session has, by user.
type counts map[uint32]int64

func loadCounts(r kv.Reader, session uint64) (counts, error) {
	c := counts{}
	value, ok := r.Get(countKey(session))
	if !ok {
		return c, nil
	}
	fields := codec.NewReader(value)
	for fields.More() {
		uid := fields.Uint32()
		c[uid] = fields.Int()
	}
	return c, fields.Close("count of locks")
}

func (c counts) add(t table, session uint64, sign int64) {
	for _, l := range t {
		if l.session != session {
			continue
		}
		c[l.uid] += sign
		if c[l.uid] == 0 {
			delete(c, l.uid)
		}
	}
}

func (c counts) encode() []byte {
	w := codec.NewWriter(1 + 8*len(c))
	for _, uid := range slices.Sorted(maps.Keys(c)) {
		w = w.Uint32(uid).Int(c[uid])
	}
	return w
}

func putIf(tx kv.Txn, keep bool, key, value []byte) {
	if keep {
		tx.Put(key, value)
	} else {
		tx.Delete(key)
	}
}

// Any reports whether a session has a lock.
func Any(r kv.Reader, session uint64) bool {
	_, found := r.Get(countKey(session))
	return found
}

// ReleaseSession releases a bounded share of a session's locks, and reports
// whether none are left.
func ReleaseSession(tx kv.Txn, session uint64) (done bool, err error) {
	if !Any(tx, session) {
		return true, nil
	}
	prefix := countKey(session)
	var files []uint64
	size := 0
	tx.Scan(indexKey(session, 0), kv.PrefixEnd(prefix), func(key, _ []byte) bool {
		ino := binary.BigEndian.Uint64(key[len(prefix):])
		value, _ := tx.Get(fileKey(ino))
		files, size = append(files, ino), size+len(key)+len(value)
		return size < releaseBytes
	})
	for _, ino := range files {
		before, err := load(tx, ino)
		if err != nil {
			return false, err
		}
		after := slices.DeleteFunc(slices.Clone(before), func(l lock) bool { return l.session == session })
		if err := replace(tx, ino, session, before, after); err != nil {
			return false, err
		}
	}
	return size < releaseBytes, nil
}
