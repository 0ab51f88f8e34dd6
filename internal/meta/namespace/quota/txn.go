package quota

import (
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Txn is a transaction that also collects its effect on the accounts. Only the
// net effect is judged and written, so a rename touches no account at all.
type Txn struct {
	*kv.Draft
	// Lenient lets the transaction pass any limit.
	Lenient bool
	// Overdraft is by how many files it may pass a limit.
	Overdraft int64
	// Now is the time, for soft limits. Without it no grace time starts or ends.
	Now int64
	// Resize is set by a save that may be one half of an overwrite.
	Resize Resize
	// NewestSnapshot remembers that of the last project to be asked about, so that a change reads it once.
	NewestSnapshot struct{ Project, Number uint64 }
	// Climbed likewise remembers which freezes cover which directories.
	Climbed Climbed
	// Imaged is how many of the bytes that it writes are kept for snapshots.
	Imaged int
	// Warm says that its accounts have lately been written, and probably will be again before its turn. See kv.AddLast.
	Warm bool

	failure error
	entries []entry
	usual   [3]entry // room for one inode's subjects
}

// Climbed is what package namespace has found out about immutable trees.
type Climbed struct {
	Asked, Any bool                // whether the grid has any freeze
	Over       map[uint64][]uint64 // by directory
	Own        bool                // no other transaction shares that map
}

type entry struct {
	Subject
	change Usage
	adjust func(*Account)

	key   []byte // nil if there is nothing to write
	after Account
}

// Transact lets do write to tx, unless it fails or passes a limit.
func Transact(tx kv.Txn, do func(*Txn) error) error {
	b := &Txn{Draft: kv.NewDraft(tx)}
	b.entries = b.usual[:0]
	if err := do(b); err != nil {
		return err
	}
	if b.failure != nil {
		return b.failure
	}
	if len(b.entries) > 0 {
		kv.Foresee(tx, b)
		if err := kv.AddLast(b.Draft, b.Warm, b.settle); err != nil {
			return err
		}
	}
	b.MergeInto(tx)
	return nil
}

// Fail makes the transaction fail when it ends, unless err is nil.
func (b *Txn) Fail(err error) {
	if b.failure == nil {
		b.failure = err
	}
}

// settle is the kv.Difference that brings the accounts up to date.
func (b *Txn) settle(tx kv.Txn) error {
	for i := range b.entries {
		if err := b.entries[i].balance(tx, b); err != nil {
			return err
		}
	}
	for i := range b.entries {
		b.entries[i].post(tx)
	}
	return nil
}

func (b *Txn) entry(s Subject) *entry {
	for i := range b.entries {
		if b.entries[i].Subject == s {
			return &b.entries[i]
		}
	}
	b.entries = append(b.entries, entry{Subject: s})
	return &b.entries[len(b.entries)-1]
}

// Move records that an inode which counted for one charge now counts for another.
func (b *Txn) Move(from, to Charge) {
	if from != to {
		b.add(from, -1)
		b.add(to, +1)
	}
}

func (b *Txn) add(c Charge, sign int64) {
	if c.Usage == (Usage{}) {
		return
	}
	for s := range c.subjects {
		b.entry(s).change.add(c.Usage, sign)
	}
}

// Adjust changes a subject's settings when the transaction ends.
func (b *Txn) Adjust(s Subject, adjust func(*Account)) {
	e := b.entry(s)
	if earlier := e.adjust; earlier != nil {
		e.adjust = func(a *Account) { earlier(a); adjust(a) }
	} else {
		e.adjust = adjust
	}
}

func (e *entry) balance(r kv.Txn, b *Txn) (err error) {
	if e.change == (Usage{}) && e.adjust == nil {
		return nil
	}
	e.key = e.Subject.key(accountTable)
	if e.after, err = load(r.Get, e.key); err != nil {
		return err
	}
	limits, err := e.after.Limits(r.Get, e.Subject)
	if err == nil && !b.Lenient {
		drawn := e.after
		drawn.Files -= b.Overdraft
		drawn.Records -= b.Overdraft * recordsPerFile
		err = b.Resize.admit(r.Get, &drawn, e.Subject, limits, e.change, b.Now)
	}
	if err == nil && e.change.Bytes < 0 {
		err = b.Resize.note(r, e.Subject, limits.Bytes, e.after.Bytes, b.Now)
	}
	if err != nil {
		return err
	}
	if e.Kind != wire.Quota_PROJECT && e.ID == wire.DefaultQuota && e.adjust != nil {
		before := e.after.Soft
		e.adjust(&e.after)
		e.after.Soft.noteLowered(before, b.Now)
		e.after.add(e.change, +1)
		return nil
	}
	e.after.keepTime(limits, b.Now) // the defaults may have changed since it was stored
	e.after.add(e.change, +1)
	if e.adjust != nil {
		e.adjust(&e.after)
		limits, err = e.after.Limits(r.Get, e.Subject)
	}
	e.after.keepTime(limits, b.Now)
	// A project counts its own directory, so with no files it is no more.
	if e.Kind == wire.Quota_PROJECT && e.after.Usage == (Usage{}) {
		e.after = Account{}
	} else if e.Kind == wire.Quota_PROJECT && IsSafetyNet(e.ID) {
		e.after.Trash, e.after.Retention = true, SafetyNetTime
	}
	return err
}

func (e *entry) post(tx kv.Txn) {
	switch {
	case e.key == nil:
		return
	case e.after == Account{}:
		tx.Delete(e.key)
		if _, ok := tx.Get(e.cutsKey()); ok {
			tx.Delete(e.cutsKey())
		}
	default:
		tx.Put(e.key, e.after.encode())
	}
}
