// Package snapshots keeps each project's snapshots, and the former values of keys that they show.
// It knows nothing of inodes or of rights, which are for package namespace.
//
// A snapshot is only a number, higher than any before it. Each value that a snapshot can show has a
// stamp, which is higher than the number of every snapshot that must not show it, and no higher than that of
// any later one. Before such a value is replaced, it is kept as an image if some snapshot shows it.
//
// Invariants:
//   - An image is in the index once for each of its keepers, and has at least one.
//   - Each entry of the index is needed by a snapshot of its project, or lies ahead of one of that project's sweeps.
//   - No two images of a key, nor an image and the present value, are shown by the same snapshot.
//
// The keys, with numbers in eight bytes:
//
//	~t                          the last number, and until when nothing expires
//	~j project                  its Policy
//	~s project number           a Snapshot
//	~n project name             its number
//	~u number                   its project
//	~i key 0 until              an Image
//	~x project through key      the index: an image's stamp and until
//	~m project                  how many entries it has in the index
//	~b key 0 until ordinal      a note that lasts as long as that image
//	~F                          there is some freeze; with a user added, how many are theirs
//	~w project number           a sweep, after that snapshot's deletion
//	~r project number ...       the progress of a restore, which that sweep also deletes
//
// Why it is built this way:
//   - journal/240-snapshots.md
package snapshots

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/ages"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Snapshot is the record of one.
type Snapshot struct {
	Project, Number uint64
	Name            string
	Taken           int64
	LockedUntil     int64
	By              uint32
	Scheduled       bool
	Bytes, Files    int64
	// Stopgap marks a scheduled snapshot that was taken while the allowance was spent: see maxStopgaps.
	Stopgap bool
	Freeze  Freeze
}

func (s *Snapshot) key() []byte { return kv.SnapshotTable.Key(s.Project, s.Number) }

func nameKey(project uint64, name string) []byte {
	return append(kv.SnapshotNameTable.Key(project), name...)
}

func (s *Snapshot) encode() []byte {
	w := codec.NewWriter(40 + len(s.Name)).Bytes([]byte(s.Name)).Int(s.Taken).Int(s.LockedUntil)
	return s.Freeze.append(w.Uint32(s.By).Uint(bit(s.Scheduled)).Int(s.Bytes).Int(s.Files).Uint(bit(s.Stopgap)))
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// numberIn returns one of the numbers that follow a key's prefix, or zero if the key is too short.
func numberIn(key []byte, index int) uint64 {
	if at := kv.PrefixLen + 8*index; len(key) >= at+8 {
		return binary.BigEndian.Uint64(key[at:])
	}
	return 0
}

func decodeSnapshot(key, value []byte) (*Snapshot, error) {
	r := codec.NewReader(value)
	s := &Snapshot{numberIn(key, 0), numberIn(key, 1), string(r.Bytes()), r.Int(), r.Int(), r.Uint32(), r.Uint() != 0, r.Int(), r.Int(), r.Uint() != 0, Freeze{}}
	if IsFreeze(s.Project) {
		s.Freeze = readFreeze(&r)
	}
	return s, r.Close("snapshot")
}

// Touched adds the subjects that a write to any key touches, if that takes, changes or ends a snapshot.
func Touched(touched []wire.Subject, key, value []byte) []wire.Subject {
	if !kv.SnapshotTable.Owns(key) {
		return touched
	}
	if value == nil || IsFreeze(numberIn(key, 0)) { // answers say whether a tree has been thawed
		touched = append(touched, wire.SnapshotSubject(numberIn(key, 1)))
	}
	return append(touched, wire.SnapshotListSubject(numberIn(key, 0)))
}

// Wire returns the snapshot as it crosses the network.
func (s *Snapshot) Wire() *wire.Snapshot {
	return &wire.Snapshot{
		Number: s.Number, Name: []byte(s.Name), Taken: s.Taken, By: s.By, Scheduled: s.Scheduled,
		LockedUntil: s.LockedUntil, Bytes: s.Bytes, Files: s.Files,
	}
}

// firstNumber returns the first field of a key's value, or zero if there is no such key.
func firstNumber(r kv.Reader, key []byte) (uint64, error) {
	value, ok := r.Get(key)
	if !ok {
		return 0, nil
	}
	fields := codec.NewReader(value)
	number := fields.Uint()
	fields.Rest()
	return number, fields.Close("number of a snapshot")
}

var errDeleted = wire.Errorf(wire.Gone, "the snapshot has been deleted")

func load(r kv.Reader, project, number uint64) (*Snapshot, error) {
	key := kv.SnapshotTable.Key(project, number)
	value, ok := r.Get(key)
	if !ok {
		return nil, errDeleted
	}
	return decodeSnapshot(key, value)
}

// ByNumber fails with wire.Gone if there is no such snapshot.
func ByNumber(r kv.Reader, number uint64) (*Snapshot, error) {
	project, err := firstNumber(r, kv.SnapshotOwnerTable.Key(number))
	if err != nil {
		return nil, err
	}
	return load(r, project, number)
}

// Exists reports whether there is a snapshot of that number.
func Exists(r kv.Reader, number uint64) bool {
	_, found := r.Get(kv.SnapshotOwnerTable.Key(number))
	return found
}

// ByName fails with wire.NotFound if there is no such snapshot.
func ByName(r kv.Reader, project uint64, name []byte) (*Snapshot, error) {
	number, err := firstNumber(r, nameKey(project, string(name[:min(len(name), wire.MaxName+1)])))
	if err != nil {
		return nil, err
	} else if number == 0 {
		return nil, wire.Errorf(wire.NotFound, "the project has no snapshot named %.80q; list its snapshots", name)
	}
	return load(r, project, number)
}

// All returns a project's snapshots, oldest first.
func All(r kv.Reader, project uint64) (all []*Snapshot, err error) {
	r.Scan(kv.SnapshotTable.Key(project), kv.SnapshotTable.Key(project+1), func(key, value []byte) bool {
		var s *Snapshot
		s, err = decodeSnapshot(key, value)
		all = append(all, s)
		return err == nil
	})
	return all, err
}

// firstFrom returns the lowest number of a project's snapshots from a number on, or the highest of all numbers.
func firstFrom(r kv.Reader, project, from uint64) uint64 {
	first := uint64(math.MaxUint64)
	r.Scan(kv.SnapshotTable.Key(project, from), kv.SnapshotTable.Key(project+1), func(key, _ []byte) bool {
		first = numberIn(key, 1)
		return false
	})
	return first
}

// Newest returns the number of a project's newest snapshot, or zero.
func Newest(r kv.Reader, project uint64) (uint64, error) {
	return firstNumber(r, kv.SnapshotPolicyTable.Key(project))
}

// Last returns a number no lower than that of any snapshot so far. It is zero if the grid has never had one.
func Last(r kv.Reader) (uint64, error) { return firstNumber(r, counterKey) }

// A counter is what all projects share.
type counter struct {
	last uint64
	// Nothing expires before pausedUntil. It is pauseWanted until the primary has given it a time.
	pausedUntil int64
}

const (
	pauseWanted = math.MaxInt64
	// PauseAfterRestore gives an operator time to look at the trash and snapshots of an old backup, which may all be overdue.
	PauseAfterRestore = 7 * 24 * time.Hour
)

var counterKey = kv.LastSnapshotTable.Key()

func loadCounter(r kv.Reader) (counter, error) {
	value, ok := r.Get(counterKey)
	if !ok {
		return counter{}, nil
	}
	fields := codec.NewReader(value)
	c := counter{fields.Uint(), fields.Int()}
	return c, fields.Close("count of snapshots")
}

func (c counter) store(tx kv.Txn) {
	tx.Put(counterKey, codec.NewWriter(20).Uint(c.last).Int(c.pausedUntil))
}

// SkipNumbers is for a state of some age whose later history has been given up. It jumps
// past the numbers of that history, even if the clock has been set back, and pauses expiry.
func SkipNumbers(tx kv.Txn, age time.Duration) {
	c, err := loadCounter(tx)
	if err != nil {
		return
	}
	if c.last != 0 {
		c.last += uint64((age + time.Minute).Milliseconds())
	}
	counter{c.last, pauseWanted}.store(tx)
}

// BeginPause dates the pause that SkipNumbers has asked for, if it has.
func BeginPause(tx kv.Txn, now int64) {
	if c, err := loadCounter(tx); err == nil && c.pausedUntil == pauseWanted {
		counter{c.last, now + int64(PauseAfterRestore)}.store(tx)
	}
}

// Paused reports whether all expiry is paused, and not only that of snapshots. It is while the count is damaged.
func Paused(r kv.Reader, now int64) bool {
	const pause = int64(PauseAfterRestore)
	c, err := loadCounter(r)
	return err != nil || c.pausedUntil != 0 && c.pausedUntil-pause > ages.Cutoff(r, now, pause)
}

// locked counts only the time that the grid has seen pass since the snapshot was taken.
func (s *Snapshot) locked(r kv.Reader, now int64) bool {
	return s.LockedUntil > now || s.LockedUntil > s.Taken && s.Taken > ages.Cutoff(r, now, s.LockedUntil-s.Taken)
}

// add numbers a snapshot and records it.
//
// Numbers follow the clock, because a client may keep what it has read under a number for ever:
//
//  1. A primary that is cut off takes a snapshot, and never commits the record.
//  2. A client at its site reads that snapshot, in answers that are flagged as stale.
//  3. The next primary takes a snapshot. A mere count would give it the same number.
func (s *Snapshot) add(tx kv.Txn) error {
	c, err := loadCounter(tx)
	if err != nil {
		return err
	}
	c.last = max(c.last+1, uint64(max(s.Taken, 0)/int64(time.Millisecond)))
	c.store(tx)
	if s.Number = c.last; s.Freeze.Top != 0 {
		s.Project = FreezeKeeper(s.Number).Project
	}
	tx.Put(s.key(), s.encode())
	tx.Put(nameKey(s.Project, s.Name), codec.NewWriter(10).Uint(s.Number))
	tx.Put(kv.SnapshotOwnerTable.Key(s.Number), codec.NewWriter(10).Uint(s.Project))
	return nil
}

// remove leaves the snapshot's images to a sweep.
func (s *Snapshot) remove(tx kv.Txn) {
	if IsFreeze(s.Project) {
		countFreezes(tx, s.By, -1)
	}
	tx.Delete(s.key())
	tx.Delete(nameKey(s.Project, s.Name))
	tx.Delete(kv.SnapshotOwnerTable.Key(s.Number))
	Sweep{s.Project, s.Number}.store(tx, indexKey(Keeper{s.Project, s.Number}, nil), firstFrom(tx, s.Project, s.Number))
}
