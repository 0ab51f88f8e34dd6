package namespace

import (
	"bytes"
	"slices"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file says which subjects an answer rests on, and which a change touches. A cache is
// right only if they agree: a change that would alter an answer must touch one of its subjects.
// The primary's own transactions touch only what TouchedSnapshots says. Otherwise they alter only
// layouts, which are hints, and inodes with no name, which are never cached. See journal/084-cache-leases.md.

// Callbacks is the primary's record of what its clients have cached. Only Proposal.Make calls it.
type Callbacks interface {
	// Admit fails unless a change to the subjects may be made now. After wire.Recalling, the
	// change is run again once their callbacks have been recalled.
	Admit(touched []wire.Subject) error
	// AdmitTargets follows Admit, and reports the same. It refuses a change whose client may have died before another changed them.
	AdmitTargets([]Target) bool
	// MayHold reports whether the client seems to be alone in filling a directory.
	MayHold(dir uint64) bool
	// MayDelegate is MayHold, if few other clients would have their paths through it recalled.
	MayDelegate(dir uint64) bool
	// Vacate says that the holder of a directory, or of a delegation, has ended that.
	Vacate(dir uint64)
	// Recall comes before Admit, and says whose hold or delegation the change takes away.
	Recall(RecalledLease)

	// Bind says that the client hears the recalls of a session's range leases.
	Bind(session uint64)
	// AdmitWrite is Admit for a change to a file on which others have range leases. It is
	// true once the holders of those in the way have had their time to end them.
	// A mapper is a caller with a live mapping lease on the file.
	AdmitWrite(ino uint64, inTheWay []wire.RangeHolder, mapper bool) bool
	// EndRanges says that the change ends a range lease.
	EndRanges(ino, lease uint64)
	// YieldRanges says that the change answers a recall of part of one.
	YieldRanges(ino, lease, recall uint64)
}

// A RecalledLease is a hold or a delegation that a change takes from its holder.
type RecalledLease struct {
	Subject    wire.Subject
	Dir        uint64 // that is wanted
	Account    string // of the holder's session
	Delegation bool
	Lapsed     bool // that session can commit nothing more
}

// subject returns what covers the inode as it is. One with no name has none.
func (n *inode) subject() (s wire.Subject, ok bool) {
	if n.isDir() || n.links > 1 {
		return wire.InodeSubject(n.ino), n.links > 0
	}
	return wire.EntriesSubject(n.parent), n.links > 0
}

// dependencies collects what an answer rests on. A nil one collects nothing.
type dependencies struct {
	common, entries []uint64
	forbidden       bool
	// narrow could take the place of the EntriesSubjects in common, unless the answer rests on all of some directory's entries.
	narrow []uint64
	wide   bool
}

func (d *dependencies) on(s wire.Subject) {
	if d != nil && !slices.Contains(d.common, uint64(s)) {
		d.common = append(d.common, uint64(s))
	}
}

func (d *dependencies) forbid() {
	if d != nil {
		d.forbidden = true
	}
}

func (d *dependencies) onInode(n *inode) {
	switch s, ok := n.subject(); {
	case !ok:
		d.forbid()
	case s.IsEntries():
		d.onOneOf(n.parent, wire.InodeSubject(n.ino))
	default:
		d.on(s)
	}
}

// onOneOf is for an answer that shows only one of a directory's names or files.
func (d *dependencies) onOneOf(dir uint64, one wire.Subject) {
	if d == nil {
		return
	}
	d.on(wire.EntriesSubject(dir))
	for _, s := range [...]wire.Subject{wire.ShutSubject(dir), one} {
		if !slices.Contains(d.narrow, uint64(s)) {
			d.narrow = append(d.narrow, uint64(s))
		}
	}
}

// onAllOf is for an answer that any change to a directory's entries may alter.
func (d *dependencies) onAllOf(dir uint64) {
	if d != nil {
		d.on(wire.EntriesSubject(dir))
		d.wide = true
	}
}

// entryOn adds what one entry's attributes rest on, beyond the listing itself. The times
// of a directory that is held may already be out of date.
func (d *dependencies) entryOn(n *inode) {
	if d != nil && (n.isDir() || n.links > 1) {
		d.entries = append(d.entries, uint64(wire.InodeSubject(n.ino)))
	}
	if d != nil && n.isDir() && n.heldBy == 0 {
		d.entries = append(d.entries, uint64(wire.EntriesSubject(n.ino)))
	}
}

// accountReads notes the records that decide whom a request acts for.
type accountReads struct {
	kv.Reader
	rests *dependencies
}

func (r accountReads) Get(key []byte) ([]byte, bool) {
	r.rests.on(wire.AccountSubject(key))
	return r.Reader.Get(key)
}

// mayCache reports whether the request wants dependencies, and is of a kind that has them.
// What a token's scopes allow rests on every directory above, so that is never cached.
func (c *call) mayCache(req *wire.Request) bool {
	if c.env.Committed.Epoch == 0 || c.env.Peer.Scopes != nil || c.ignoreHolds {
		return false
	}
	e := req.Effects()
	return e.Is(wire.AsksForLease) || req.ToCache && e.CachedAs != wire.NotCached
}

func (c *call) sealDependencies() *wire.Dependencies {
	if c.rests == nil || c.rests.forbidden {
		return nil
	}
	return c.seal(append(c.rests.common, c.rests.entries...), len(c.rests.common))
}

// sealNarrow returns the dependencies that would outlast changes to a directory's other names and files, or nil.
func (c *call) sealNarrow() *wire.Dependencies {
	d := c.rests
	if d == nil || d.forbidden || d.wide || len(d.narrow) == 0 || !gate.Retired(c.r) { // a primary of protocol 7 recalls none of those
		return nil
	}
	subjects := slices.DeleteFunc(slices.Concat(d.common, d.narrow), func(s uint64) bool { return wire.Subject(s).IsEntries() })
	return c.seal(subjects, len(subjects))
}

func (c *call) seal(subjects []uint64, common int) *wire.Dependencies {
	d := &wire.Dependencies{AsOf: &wire.Position{Epoch: c.env.Committed.Epoch, Seq: c.env.Committed.Seq}, Subjects: subjects, Common: uint32(common)}
	d.Seal = c.env.Seal.Dependencies(c.holder, d)
	return d
}

// claim lists what must be recalled before the change is made. It goes by the
// keys that the change wrote, so that no rule can forget to say.
func (c *call) claim(before kv.Reader, req *wire.Request) error {
	if facts := c.env.leases; !facts.inUse || facts.refusal != nil {
		return facts.refusal
	}
	touched := append(make([]wire.Subject, 0, 4), c.alsoTouched...)
	for key, value := range c.tx.Writes {
		switch {
		case accounts.Owns(key):
			touched = append(touched, wire.AccountSubject(key))
		case key[0] == entryTable && value != nil && idOf(key) != c.madeUnderHold && !c.isWrittenBehind(before, idOf(key)):
			touched = append(touched, wire.EntriesSubject(idOf(key)), wire.AbsenceSubject(idOf(key), key[keyHead:]))
		case key[0] == entryTable, key[0] == activityTable:
			touched = append(touched, wire.EntriesSubject(idOf(key)))
		case key[0] == inodeTable:
			touched = c.touchedBy(touched, before, key, value)
		default:
			touched = snapshots.Touched(touched, key, value)
		}
	}
	slices.Sort(touched)
	c.claims.complete, c.claims.touched, c.claims.targets = true, slices.Compact(touched), c.targets(before, req)
	return nil
}

// TouchedSnapshots lists what must be recalled before one of the primary's own transactions takes effect.
func TouchedSnapshots(writes *kv.Draft) (touched []wire.Subject) {
	for key, value := range writes.Writes {
		touched = snapshots.Touched(touched, key, value)
	}
	slices.Sort(touched)
	return slices.Compact(touched)
}

// touchedBy adds the subjects of an inode that is being written. It is the old state that
// clients have cached.
func (c *call) touchedBy(touched []wire.Subject, before kv.Reader, key, value []byte) []wire.Subject {
	was, existed := before.Get(key)
	if !existed || bytes.Equal(was, value) {
		return touched
	}
	old, err := decodeInode(idOf(key), was)
	if err != nil {
		return touched // nobody can have read it
	}
	if old.isDir() && value != nil {
		if now, err := decodeInode(old.ino, value); err == nil && now.heldBy != old.heldBy {
			if old.heldBy != 0 && !c.vacating {
				touched = append(touched, wire.HoldSubject(old.ino))
			}
			if now.heldBy != 0 {
				touched = append(touched, wire.ShutSubject(old.ino))
			}
			now.heldBy, now.imaging = old.heldBy, old.imaging
			if bytes.Equal(now.encode(), was) {
				return touched
			}
		}
	}
	return c.touchInode(touched, before, old)
}

// touchInode adds all that an answer about an inode may rest on.
func (c *call) touchInode(touched []wire.Subject, before kv.Reader, n *inode) []wire.Subject {
	switch s, ok := n.subject(); {
	case !ok:
		return touched
	case s.IsEntries() && !c.isWrittenBehind(before, n.parent):
		return append(touched, s, wire.InodeSubject(n.ino))
	default:
		return append(touched, s)
	}
}

// isWrittenBehind reports whether the change is made under a directory's delegation. Such a change must find no callback in
// its way. Clients may still have narrow ones there, but no answer that rests on them, as the ShutSubject has been recalled.
func (c *call) isWrittenBehind(before kv.Reader, dir uint64) bool {
	if c.delegation == 0 {
		return false
	}
	n, err := loadAnyInode(before, dir)
	return err == nil && n.delegation == c.delegation && c.isDelegated(n)
}
