// Package writers is the record of which clients may be buffering bytes for which parts of
// a file: its range leases. The record is in the journal, so a new primary knows whom to
// recall, and a save can be checked against it however late it comes.
//
// A lease is live until its holder ends it, or it lapses because the holder did not answer
// a recall. One that has lapsed is in nobody's way. It is kept only to say what its holder
// may still save, which is whatever nobody has changed since.
//
// A mapping lease is for stores through mappings, and begins with the whole file. It
// conflicts with others' writes, to which it can yield ranges, but not with their appends or mapping leases.
//
// Invariants:
//   - No two live leases conflict.
//   - A lease that has lapsed never grows, and is never live again.
//   - A file with no lease has no key, and nothing here scans.
//
// See journal/090-range-leases.md.
package writers

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Table is the first byte of this package's keys. With an inode's number, the key lists the file's
// leases. With a lease's number too, it has the ranges of a lease that has some, but not all, or their index (pages.go).
const Table = 'y'

const (
	// MaxLeases is how many one file can have. One more has the oldest recalled.
	MaxLeases = 4096
	// A file's leases share fileRanges, though each may have minRanges.
	fileRanges = 1 << 16
	minRanges  = 16
)

// A Scope is what a lease allows, or what a change does.
type Scope struct {
	Ranges  ranges.Set
	Appends bool
	Maps    bool // the ranges are stored to through mappings
}

// Whole is the scope of a file's only writer.
func Whole() Scope { return Scope{Ranges: ranges.Set{ranges.All}, Appends: true} }

// Mapping is the scope of a mapping lease.
func Mapping() Scope { return Scope{Ranges: ranges.Set{ranges.All}, Maps: true} }

// ScopeOf returns what some edits do. Making a file longer counts as writing its last byte.
func ScopeOf(edits []*wire.Edit) Scope {
	var s Scope
	touched := make([]ranges.Range, 0, len(edits))
	for _, e := range edits {
		switch offset := e.GetOffset(); e.GetKind() {
		case wire.Edit_APPEND:
			s.Appends = true
		case wire.Edit_TRUNCATE:
			touched = append(touched, ranges.Of(min(offset, ranges.End-1), ranges.End))
		case wire.Edit_EXTEND:
			touched = append(touched, ranges.Of(max(offset, 1)-1, 1))
		default:
			touched = append(touched, ranges.Of(offset, e.GetLength()))
		}
	}
	s.Ranges = ranges.New(touched...)
	return s
}

// conflicts reports whether the order of a scope's work and a lease's matters, in a file of the given
// size. That of appends is left to their saves.
func (f *File) conflicts(s Scope, l *Lease, size uint64) bool {
	if s.Maps || l.Maps() {
		return s.Maps != l.Maps() && f.overlaps(l, s.Ranges)
	}
	return f.overlaps(l, s.Ranges) || s.Appends && f.limit(l) > size || l.scope.Appends && s.Ranges.Limit() > size
}

// Covers reports whether the scope includes another.
func (s Scope) Covers(other Scope) bool {
	return s.Maps == other.Maps && (s.Appends || !other.Appends) && len(other.Ranges.Without(s.Ranges)) == 0
}

// A Lease is one client's right to buffer bytes for a file.
type Lease struct {
	ID, Session uint64
	Lapsed      bool
	// KeepsTime says that the file's mtime has been set since the lease lapsed, and so
	// after all that was written under it.
	KeepsTime bool
	// Stalled is for a live mapping lease that truncations may pass. It loses what they change.
	Stalled bool

	scope   Scope
	hasKey  bool // its ranges are stored apart
	loaded  bool
	changed bool // its ranges have

	paged   bool       // they are stored in pages
	index   packed     // of those; nil until it is read
	inPages ranges.Set // what those hold, once it is loaded
}

// Maps reports whether it is a mapping lease.
func (l *Lease) Maps() bool { return l.scope.Maps }

// A File is one file's leases, oldest first, while a change works on them.
type File struct {
	r      kv.Reader
	ino    uint64
	Leases []*Lease

	stored  []byte // the list; nil if there is none
	changed bool
	removed []*Lease
	err     error // the first damage that was met
}

// The flags of a lease in a file's list.
const (
	isLapsed = 1 << iota
	mayAppend
	hasAll
	hasKey
	keepsTime
	maps
	isStalled
	isPaged
	endOfFlags
)

func (f *File) key() []byte { return binary.BigEndian.AppendUint64([]byte{Table}, f.ino) }

func (f *File) rangesKey(l *Lease) []byte { return binary.BigEndian.AppendUint64(f.key(), l.ID) }

// New returns the leases of a file that is being made.
func New(ino uint64) *File { return &File{ino: ino} }

// Load reads a file's leases. Store reports any damage.
func Load(r kv.Reader, ino uint64) *File {
	f := &File{r: r, ino: ino}
	value, ok := r.Get(f.key())
	if !ok {
		return f
	}
	fields := codec.NewReader(value)
	for fields.More() {
		flags := fields.Uint()
		if flags >= endOfFlags {
			fields.Fail()
		}
		l := &Lease{ID: fields.Uint(), Session: fields.Uint(), Lapsed: flags&isLapsed != 0, hasKey: flags&hasKey != 0}
		l.KeepsTime, l.Stalled, l.paged = flags&keepsTime != 0, flags&isStalled != 0, flags&isPaged != 0
		l.scope.Appends, l.scope.Maps = flags&mayAppend != 0, flags&maps != 0
		if flags&hasAll != 0 {
			l.scope.Ranges = ranges.Set{ranges.All}
		}
		f.Leases = append(f.Leases, l)
	}
	f.stored, f.err = value, fields.Close("list of range leases")
	return f
}

// Scope returns what one of the file's leases allows.
func (f *File) Scope(l *Lease) Scope {
	if l.paged && !l.loaded {
		l.inPages = f.readPages(l)
		l.scope.Ranges = l.inPages
	} else if l.hasKey && !l.loaded {
		value, _ := f.r.Get(f.rangesKey(l))
		fields := codec.NewReader(value)
		var bounds []uint64
		for at := uint64(0); fields.More(); {
			at += fields.Uint()
			bounds = append(bounds, at)
		}
		l.scope.Ranges, f.err = ranges.FromBounds(bounds), cmp.Or(f.err, fields.Close("range lease"))
	}
	l.loaded = true
	return l.scope
}

func (f *File) setScope(l *Lease, set ranges.Set, appends bool) {
	if old := f.Scope(l); old.Appends != appends || !slices.Equal(old.Ranges, set) {
		l.scope.Ranges, l.scope.Appends, l.changed, f.changed = set, appends, true, true
	}
}

// Store writes what has changed.
func (f *File) Store(tx kv.Txn) error {
	if f.err != nil || !f.changed {
		return f.err
	}
	for _, l := range f.removed {
		f.storeRanges(tx, l, false)
	}
	list := codec.NewWriter(1 + 16*len(f.Leases))
	for _, l := range f.Leases {
		all := l.scope.Ranges.Covers(ranges.All)
		if l.changed {
			f.storeRanges(tx, l, !all && len(l.scope.Ranges) > 0)
		}
		flags := flag(isLapsed, l.Lapsed) | flag(mayAppend, l.scope.Appends) | flag(hasAll, all) | flag(hasKey, l.hasKey)
		flags |= flag(keepsTime, l.KeepsTime) | flag(maps, l.scope.Maps) | flag(isStalled, l.Stalled) | flag(isPaged, l.paged)
		list = list.Uint(flags).Uint(l.ID).Uint(l.Session)
	}
	if len(f.Leases) > 0 && !bytes.Equal(list, f.stored) {
		tx.Put(f.key(), list)
		f.stored = list
	} else if len(f.Leases) == 0 && f.stored != nil {
		tx.Delete(f.key())
	}
	return f.err
}

func (f *File) storeRanges(tx kv.Txn, l *Lease, needsKey bool) {
	switch {
	case needsKey && (l.paged || gate.Retired(tx)):
		f.storePages(tx, l, l.scope.Ranges)
	case needsKey:
		value, at := codec.NewWriter(1+6*len(l.scope.Ranges)), uint64(0)
		for _, bound := range l.scope.Ranges.Bounds() {
			value, at = value.Uint(bound-at), bound
		}
		tx.Put(f.rangesKey(l), value)
	case l.hasKey:
		f.storePages(tx, l, nil)
		tx.Delete(f.rangesKey(l))
	}
	l.hasKey = needsKey
}

func flag(bit uint64, set bool) uint64 {
	if set {
		return bit
	}
	return 0
}

// Find returns a lease, or nil.
func (f *File) Find(id uint64) *Lease {
	if i := slices.IndexFunc(f.Leases, func(l *Lease) bool { return l.ID == id }); i >= 0 {
		return f.Leases[i]
	}
	return nil
}

// Remove ends the leases for which a function is true.
func (f *File) Remove(ended func(*Lease) bool) {
	f.Leases = slices.DeleteFunc(f.Leases, func(l *Lease) bool {
		if !ended(l) {
			return false
		}
		f.removed, f.changed = append(f.removed, l), true
		return true
	})
}

// Begin adds a lease that allows nothing yet. A client has one lease of each kind on a file,
// so this ends any that its session had.
func (f *File) Begin(id, session uint64, maps bool) *Lease {
	f.Remove(func(l *Lease) bool { return l.Session == session && l.scope.Maps == maps || l.ID == id })
	if i := slices.IndexFunc(f.Leases, func(l *Lease) bool { return l.Lapsed }); i >= 0 && len(f.Leases) >= MaxLeases {
		oldest := f.Leases[i]
		f.Remove(func(l *Lease) bool { return l == oldest })
	}
	l := &Lease{ID: id, Session: session, scope: Scope{Maps: maps}}
	f.Leases, f.changed = append(f.Leases, l), true
	return l
}

// others returns the live leases of other sessions.
func (f *File) others(session uint64) []*Lease {
	return slices.DeleteFunc(slices.Clone(f.Leases), func(l *Lease) bool { return l.Lapsed || l.Session == session })
}

// Alone reports whether no other session has a live lease.
func (f *File) Alone(session uint64) bool { return len(f.others(session)) == 0 }

// InTheWay returns the leases that must end or lapse before a session can have a scope.
func (f *File) InTheWay(session uint64, s Scope, size uint64) []*Lease {
	others := f.others(session)
	if len(others) >= MaxLeases {
		return append(others[:1], slices.DeleteFunc(others[1:], func(l *Lease) bool { return !f.conflicts(s, l, size) })...)
	}
	return slices.DeleteFunc(others, func(l *Lease) bool { return !f.conflicts(s, l, size) })
}

// Lapse marks a lease whose holder has not answered.
func (f *File) Lapse(l *Lease) { l.Lapsed, f.changed = true, true }

// Stall marks a mapping lease whose holder cannot answer until its own truncation is made.
func (f *File) Stall(l *Lease) { l.Stalled, f.changed = l.scope.Maps, true }

// Yield takes ranges from a mapping lease. It reports false, and takes none, unless the lease can go on.
func (f *File) Yield(l *Lease, part ranges.Set) bool {
	if l == nil || !l.scope.Maps || l.Lapsed || l.Stalled {
		return false
	}
	left := f.Scope(l).Ranges.Without(part)
	if len(left) > wire.MaxLeasedRanges {
		return false
	}
	f.setScope(l, left, false)
	return true
}

// IsMapper reports whether a session has a live mapping lease.
func (f *File) IsMapper(session uint64) bool {
	return slices.ContainsFunc(f.Leases, func(l *Lease) bool { return l.Session == session && l.scope.Maps && !l.Lapsed })
}

// TimeSet notes that the file's mtime has been set, so that late saves leave it alone.
func (f *File) TimeSet() {
	for _, l := range f.Leases {
		if l.Lapsed && !l.KeepsTime {
			l.KeepsTime, f.changed = true, true
		}
	}
}

// HasRoom reports whether a lease may have another range. If not, its holder must save, and begin a new one.
func (f *File) HasRoom(l *Lease) bool { return len(f.Scope(l).Ranges) < f.maxRanges() }

func (f *File) maxRanges() int {
	return min(max(fileRanges/max(len(f.Leases), 1), minRanges), wire.MaxLeasedRanges)
}

// Grant adds a scope that nothing is in the way of, and the start of each of the further
// ranges as far as it is free.
func (f *File) Grant(l *Lease, s Scope, ahead ranges.Set, size uint64) {
	had := f.Scope(l)
	ahead = slices.Clone(ahead[:min(len(ahead), max(f.maxRanges()-len(had.Ranges)-len(s.Ranges), 0))])
	for _, other := range f.others(l.Session) {
		if len(ahead) == 0 {
			break
		}
		taken := f.search(other)
		for i, r := range ahead {
			r = taken.freeStart(r)
			if other.scope.Appends {
				r.To = min(r.To, size)
			}
			ahead[i] = r
		}
	}
	f.setScope(l, ranges.New(slices.Concat(had.Ranges, s.Ranges, ahead)...), had.Appends || s.Appends)
}

// Changed takes what a save has done from the leases that have lapsed or stalled, other than the one
// that it was made under, so that their bytes cannot undo it. The file's size was before, and is now after.
// Stores have no order among themselves, and a kernel keeps them in order with its own mount's writes.
func (f *File) Changed(s Scope, before, after, session, under uint64) {
	changed := s.Ranges
	if s.Appends {
		changed = changed.Union(ranges.Set{{From: before, To: after}})
	}
	for _, l := range f.Leases {
		if ordered := !l.scope.Maps || !s.Maps && l.Session != session; ordered && (l.Lapsed || l.Stalled) && l.ID != under {
			f.takeFrom(l, changed, l.scope.Appends && s.Ranges.Limit() <= before)
		}
	}
	f.Remove(func(l *Lease) bool {
		return l.Lapsed && l.ID != under && f.limit(l) == 0 && !l.scope.Appends
	})
}

// takeFrom leaves a lease unread if it loses nothing.
func (f *File) takeFrom(l *Lease, changed ranges.Set, stillAppends bool) {
	if stillAppends != l.scope.Appends || f.overlaps(l, changed) {
		left := f.Scope(l).Ranges.Without(changed)
		f.setScope(l, left[:min(len(left), f.maxRanges())], stillAppends)
	}
}

// Drop deletes all that is kept of a file.
func Drop(tx kv.Txn, ino uint64) error {
	f := Load(tx, ino)
	f.Remove(func(*Lease) bool { return true })
	return f.Store(tx)
}

// IsLeasedTo reports whether a session has a lease on the file.
func (f *File) IsLeasedTo(session uint64) bool {
	return slices.ContainsFunc(f.Leases, func(l *Lease) bool { return l.Session == session })
}
