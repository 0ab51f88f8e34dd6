// Package quota keeps what each user, group and project uses, and their limits.
//
// Invariants:
//   - Usage changes in the transaction that changes the inode, so it always equals
//     a recount, on every server.
//   - A limit refuses only a change that adds to what it limits.
//
// Keys are a letter, a kind (1 byte) and a number (8):
//
//	q   an account, or under the number wire.DefaultQuota, the default limits; with cutsKind, see overwrite.go
//
// Why it is built this way:
//   - journal/040-quotas-and-trash.md
package quota

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"strings"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	accountTable = 'q'
	keySize      = 10
)

// A Subject is a user, a group or a project.
type Subject struct {
	Kind wire.Quota_Kind
	ID   uint64
}

// Project returns the subject for the project whose top directory is top.
func Project(top uint64) Subject { return Subject{wire.Quota_PROJECT, top} }

func (s Subject) String() string {
	if s.Kind == wire.Quota_PROJECT {
		return fmt.Sprint("the project at inode ", s.ID)
	}
	return fmt.Sprint(strings.ToLower(s.Kind.String()), " ", s.ID)
}

func (s Subject) key(table byte) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, keySize), table, byte(s.Kind)), s.ID)
}

// Usage is an amount, or a difference between two.
type Usage struct {
	Bytes, Files               int64
	DeletedBytes, DeletedFiles int64 // the part that has no name
	Records                    int64 // earlier versions and former entries, which the limit on files bounds
}

func (u *Usage) add(v Usage, sign int64) {
	u.Bytes += sign * v.Bytes
	u.Files += sign * v.Files
	u.DeletedBytes += sign * v.DeletedBytes
	u.DeletedFiles += sign * v.DeletedFiles
	u.Records += sign * v.Records
}

// An Account is one subject's usage and settings. They share a key, so that a
// change needs one read to count and to check.
type Account struct {
	Usage
	// These are as they were set. Limits says what is in force.
	MaxBytes, MaxFiles int64
	Soft               Soft

	// For a project. Retention outlasts Trash, for what is in the trash already.
	Trash     bool
	Retention int64
	// VersionsSince is when it began to keep earlier versions, or zero if it keeps none.
	VersionsSince int64
}

// HistorySince returns the earliest time of which nothing has expired, or zero if versions are not kept.
func (a *Account) HistorySince(now int64) int64 {
	if a.VersionsSince == 0 {
		return 0
	}
	return max(a.VersionsSince, now-a.Retention)
}

func (a *Account) encode() []byte {
	var trash uint64
	if a.Trash {
		trash = 1
	}
	w := codec.NewWriter(32).Int(a.Bytes).Int(a.Files).Int(a.DeletedBytes).Int(a.DeletedFiles).
		Int(a.MaxBytes).Int(a.MaxFiles).Uint(trash).Int(a.Retention)
	if a.Records != 0 || a.VersionsSince != 0 || a.Soft != (Soft{}) {
		w = w.Int(a.Records).Int(a.VersionsSince)
	}
	if a.Soft != (Soft{}) {
		w = w.Int(a.Soft.Bytes).Int(a.Soft.Files).Int(a.Soft.Grace).Int(a.Soft.BytesSince).Int(a.Soft.FilesSince)
	}
	return w
}

func decode(value []byte) (Account, error) {
	r := codec.NewReader(value)
	a := Account{
		Usage:    Usage{Bytes: r.Int(), Files: r.Int(), DeletedBytes: r.Int(), DeletedFiles: r.Int()},
		MaxBytes: r.Int(), MaxFiles: r.Int(), Trash: r.Uint() != 0, Retention: r.Int(),
	}
	if r.More() {
		a.Records, a.VersionsSince = r.Int(), r.Int()
	}
	if r.More() {
		a.Soft = Soft{r.Int(), r.Int(), r.Int(), r.Int(), r.Int()}
	}
	return a, r.Close("quota")
}

// Load reads an account with get, which is a reader's Get, or its Peek.
func Load(get func([]byte) ([]byte, bool), s Subject) (Account, error) {
	return load(get, s.key(accountTable))
}

func load(get func([]byte) ([]byte, bool), key []byte) (Account, error) {
	value, ok := get(key)
	if !ok {
		return Account{}, nil
	}
	return decode(value)
}

// Each visits the accounts of one kind in order, from a number on.
func Each(r kv.Reader, kind wire.Quota_Kind, from uint64, visit func(Subject, Account) bool) (err error) {
	r.Scan(Subject{kind, from}.key(accountTable), Subject{kind + 1, 0}.key(accountTable), func(key, value []byte) bool {
		var a Account
		a, err = decode(value)
		if len(key) != keySize {
			err = wire.Errorf(wire.Damaged, "the key %q is not a quota's", key)
		}
		return err == nil && visit(Subject{kind, binary.BigEndian.Uint64(key[2:])}, a)
	})
	return err
}

// Describe returns an account as it crosses the network, with the limits that are in force.
func (a *Account) Describe(get func([]byte) ([]byte, bool), s Subject) (*wire.Quota, error) {
	q := &wire.Quota{
		Kind: s.Kind, Id: s.ID, Bytes: a.Bytes, Files: a.Files, DeletedBytes: a.DeletedBytes, DeletedFiles: a.DeletedFiles,
	}
	limits, err := a.Limits(get, s)
	a.describeLimits(q, limits)
	if a.Trash {
		q.TrashNanos, q.Versions = a.Retention, a.VersionsSince != 0
	}
	return q, err
}

// A Charge is what one inode counts for, and against whom.
type Charge struct {
	UID, GID uint32
	Project  uint64 // zero for none
	Usage
}

func (c Charge) subjects(yield func(Subject) bool) {
	if IsSafetyNet(c.Project) {
		yield(Project(c.Project))
	} else if yield(Subject{wire.Quota_USER, uint64(c.UID)}) && yield(Subject{wire.Quota_GROUP, uint64(c.GID)}) && c.Project != 0 {
		yield(Project(c.Project))
	}
}

// Fits fails with wire.OverQuota if the charge could not be added by that save.
func (c Charge) Fits(get func([]byte) ([]byte, bool), by Resize, now int64) error {
	return c.fits(get, by, now, func(l Limits) Limits { return l })
}

// FitsWithoutGrace is Fits with soft limits taken for hard ones, so the answer holds at any time.
func (c Charge) FitsWithoutGrace(get func([]byte) ([]byte, bool)) error {
	return c.fits(get, Resize{}, 0, func(l Limits) Limits { return Limits{Bytes: l.Bytes.hardened(), Files: l.Files.hardened()} })
}

func (c Charge) fits(get func([]byte) ([]byte, bool), by Resize, now int64, heed func(Limits) Limits) error {
	for s := range c.subjects {
		a, err := Load(get, s)
		if err != nil {
			return err
		}
		limits, err := a.Limits(get, s)
		if err := cmp.Or(err, by.admit(get, &a, s, heed(limits), c.Usage, now)); err != nil {
			return err
		}
	}
	return nil
}

// A Recount adds up charges afresh.
type Recount map[Subject]Usage

// Add counts one inode.
func (t Recount) Add(c Charge) {
	for s := range c.subjects {
		sum := t[s]
		sum.add(c.Usage, +1)
		t[s] = sum
	}
}

// Compare reports each account that differs from the recount, which it uses up.
func (t Recount) Compare(r kv.Reader, report func(fault string)) {
	for kind := range wire.Quota_PROJECT + 1 {
		err := Each(r, kind, 0, func(s Subject, a Account) bool {
			if a.Usage != t[s] {
				report(fmt.Sprintf("the quota of %v counts %+v, but its files come to %+v", s, a.Usage, t[s]))
			}
			delete(t, s)
			return true
		})
		if err != nil {
			report(err.Error())
		}
	}
	maps.DeleteFunc(t, func(_ Subject, u Usage) bool { return u == Usage{} })
	if len(t) > 0 {
		report(fmt.Sprintf("%d users, groups or projects have files but no count of them", len(t)))
	}
}
