package snapshots

import (
	"cmp"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A freeze is a snapshot of one tree. It is the only snapshot of a project of its own, which has no files. So its
// images are kept, swept and expired as any others are, and never for the sake of another snapshot.

// A Freeze is what such a snapshot records beside the rest. It is zero in any other.
type Freeze struct {
	Top          uint64
	Stage        Stage
	Public, Bare bool // as in wire.Freeze
}

// A Stage is how far a freeze has come.
type Stage uint64

// The stages, in order.
const (
	Attempted Stage = iota + 1 // the tree is being surveyed, and a change there ends the freeze
	Frozen                     // a change there is refused
	Thawed                     // the snapshot is kept for those who are reading it
)

const (
	// firstFreeze is above the numbers of all projects and safety nets.
	firstFreeze = 3 << 62
	// MaxFreezes bounds those of one user, at any stage.
	MaxFreezes = 1000
	// attemptLasts is for an attempt that nobody finishes, in a tree that nobody changes.
	attemptLasts = 24 * time.Hour
)

// FreezeKeeper returns the keeper of what a freeze shows.
func FreezeKeeper(number uint64) Keeper { return Keeper{firstFreeze | number, number} }

// IsFreeze reports whether a project's number is a freeze's.
func IsFreeze(project uint64) bool { return project >= firstFreeze }

// FreezePayer returns the payer for the contents that one user's freezes keep.
func FreezePayer(uid uint32) uint64 { return firstFreeze | uint64(uid) }

func (f *Freeze) append(w codec.Writer) codec.Writer {
	if f.Top == 0 {
		return w
	}
	return w.Ino(f.Top).Uint(uint64(f.Stage)).Uint(bit(f.Public)).Uint(bit(f.Bare))
}

func readFreeze(r *codec.Reader) Freeze {
	f := Freeze{r.Ino(), Stage(r.Uint()), r.Uint() != 0, r.Uint() != 0}
	if f.Top == 0 || f.Stage < Attempted || f.Stage > Thawed {
		r.Fail()
	}
	return f
}

// anyFreezeKey is apart from the counts, since every change reads it.
var anyFreezeKey = kv.FreezeTable.Key()

// AnyFreeze reports whether the grid has one.
func AnyFreeze(r kv.Reader) bool {
	_, found := r.Get(anyFreezeKey)
	return found
}

// FreezeByNumber returns nil if the freeze has ended.
func FreezeByNumber(r kv.Reader, number uint64) (*Snapshot, error) {
	s, err := load(r, FreezeKeeper(number).Project, number)
	if err == errDeleted {
		return nil, nil
	}
	return s, err
}

func countFreezes(tx kv.Txn, uid uint32, difference int) (count uint64) {
	key := kv.FreezeTable.Key(uint64(uid))
	count, _ = firstNumber(tx, key) // Check reports any damage
	if count = uint64(max(int(count)+difference, 0)); count > 0 {
		tx.Put(key, codec.NewWriter(4).Uint(count))
		if !AnyFreeze(tx) {
			tx.Put(anyFreezeKey, codec.NewWriter(1))
		}
		return count
	}
	tx.Delete(key)
	var others bool
	tx.Scan(kv.FreezeTable.Key(0), kv.PrefixEnd(anyFreezeKey), func(_, _ []byte) bool { others = true; return false })
	if !others {
		tx.Delete(anyFreezeKey)
	}
	return 0
}

// AttemptFreeze records a new one.
func AttemptFreeze(tx kv.Txn, a Actor, top uint64) (*Snapshot, error) {
	if countFreezes(tx, a.UID, +1) > MaxFreezes {
		return nil, wire.Errorf(wire.OverQuota, "a user may have %d trees that are immutable, or kept since a thaw; thaw some with --keep 0", MaxFreezes)
	}
	s := &Snapshot{By: a.UID, Taken: a.Earlier, Freeze: Freeze{Top: top}}
	if err := s.add(tx); err != nil {
		return nil, err
	}
	return s, s.Advance(tx, a, Attempted, attemptLasts)
}

// Advance moves a freeze to a stage, at which it stays for a time, or with zero for good.
func (s *Snapshot) Advance(tx kv.Txn, a Actor, stage Stage, lasts time.Duration) error {
	s.Freeze.Stage, s.Taken, s.Scheduled, s.LockedUntil = stage, a.Earlier, lasts != 0, 0
	if s.Scheduled {
		s.LockedUntil = a.Later + int64(lasts)
	}
	tx.Put(s.key(), s.encode())
	return (&Policy{Project: s.Project}).Store(tx)
}

// EndFreeze ends one at once.
func (s *Snapshot) EndFreeze(tx kv.Txn) error {
	s.remove(tx)
	return (&Policy{Project: s.Project}).Store(tx)
}

// PayerOf returns whom the contents that a keeper keeps count against.
func PayerOf(r kv.Reader, k Keeper) (uint64, error) {
	if !IsFreeze(k.Project) {
		return k.Project, nil
	}
	s, err := FreezeByNumber(r, k.Through)
	return FreezePayer(cmp.Or(s, new(Snapshot)).By), err
}
