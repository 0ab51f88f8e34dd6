package namespace

import (
	"slices"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/writers"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A mount buffers written bytes only under a range lease. Any change whose order with those
// bytes matters first has the lease recalled, and so follows their save. Package writers keeps
// the leases, and this file has the rules of the changes that meet them.

// makeWay has the change wait until no other session's lease conflicts with a scope.
func (c *call) makeWay(f *writers.File, n *inode, s writers.Scope) {
	c.recall(f, n, s, f.InTheWay(c.session, s, n.contents.Size))
}

// makeWayForResize is for a mount's truncation or fallocate. A kernel writes no page back during
// one, so two mappers that made one each would wait for each other.
func (c *call) makeWayForResize(f *writers.File, n *inode, s writers.Scope) {
	inTheWay := f.InTheWay(c.session, s, n.contents.Size)
	if f.IsMapper(c.session) {
		inTheWay = slices.DeleteFunc(inTheWay, func(l *writers.Lease) bool { return l.Stalled })
	}
	c.recall(f, n, s, inTheWay)
}

// recall asks of a mapping lease only the part that is in the scope.
func (c *call) recall(f *writers.File, n *inode, s writers.Scope, inTheWay []*writers.Lease) {
	if f.Alone(c.session) {
		return
	}
	holders := make([]wire.RangeHolder, len(inTheWay))
	for i, l := range inTheWay {
		holders[i] = wire.RangeHolder{Session: l.Session, Lease: l.ID, Maps: l.Maps()}
		if l.Maps() && len(f.Leases) < writers.MaxLeases {
			part := s.Ranges.Without(s.Ranges.Without(f.Scope(l).Ranges))
			holders[i].InPart, holders[i].Part = true, part[:min(len(part), wire.MaxLeasedRanges/2)].Bounds()
		}
	}
	c.claims.writes = append(c.claims.writes, writeClaim{n.ino, holders, f.IsMapper(c.session) && !s.Maps})
	for _, l := range inTheWay {
		f.Lapse(l)
	}
}

// recallWriters is for a change that any later save would undo.
func (c *call) recallWriters(n *inode, change *wire.AttrChange) error {
	f := writers.Load(c.r, n.ino)
	c.makeWayForAttrs(f, n, change)
	return f.Store(c.tx)
}

// makeWayForAttrs guards a time against the saves of holders that did not answer, too. Those
// still clear set-ID bits, which nobody gave to bytes that they could not see.
func (c *call) makeWayForAttrs(f *writers.File, n *inode, change *wire.AttrChange) {
	inTheWay := f.InTheWay(c.session, writers.Whole(), n.contents.Size)
	inTheWay = slices.DeleteFunc(inTheWay, func(l *writers.Lease) bool { return c.env.StoresSaved[l.ID] })
	c.recall(f, n, writers.Scope{}, inTheWay)
	if setsTime(change) {
		f.TimeSet()
	}
}

func setsTime(change *wire.AttrChange) bool { return change.Mtime != nil || change.MtimeNow }

// undoneBySave reports whether a save would reverse a change of attributes.
func undoneBySave(change *wire.AttrChange) bool {
	return setsTime(change) || change.GetMode()&(setuid|setgid) != 0
}

// seemsAlone reports whether the caller should be given the whole of a file.
func (c *call) seemsAlone(f *writers.File) bool {
	return f.Alone(c.session) && !c.env.Waited
}

func (c *call) beginLease(f *writers.File, id uint64, whole bool) {
	if l := f.Begin(id, c.session, false); whole {
		f.Grant(l, writers.Whole(), nil, 0)
	}
}

func (c *call) takeRanges(op *wire.TakeRanges) (result, error) {
	n, err := c.load(op.GetFile())
	switch ask := op.GetLease(); {
	case err != nil:
		return result{}, err
	case n.kind() != typeFile || ask == nil || len(ask.Ahead) > 2*wire.MaxLeasedRanges:
		return result{}, wire.Invalid
	case c.held(n, op.Grant)&mayWrite == 0 && !c.permits(n, mayWrite):
		return result{}, wire.AccessDenied
	}
	f := writers.Load(c.r, n.ino)
	needed := writers.Scope{Ranges: ranges.New(ranges.Of(op.Offset, op.Length)), Appends: op.Append}
	ask, l := op.Lease, f.Find(op.Lease.Id)
	if !ask.First && (l == nil || l.Lapsed || l.Session != c.session || !ask.Maps && !f.HasRoom(l) || f.Scope(l).Maps != ask.Maps) {
		return result{file: n, show: showAttr}, nil // the reply shows that it has not grown
	}
	switch {
	case ask.Maps && !ask.First:
		needed = writers.Scope{Ranges: ranges.FromBounds(ask.Ahead), Maps: true}
		if len(needed.Ranges) == 0 || len(needed.Ranges.Union(f.Scope(l).Ranges)) > wire.MaxLeasedRanges {
			return result{file: n, show: showAttr}, nil
		}
	case ask.Maps:
		needed = writers.Mapping()
	case ask.Whole && c.seemsAlone(f):
		needed = writers.Whole()
	}
	c.makeWay(f, n, needed)
	if ask.First {
		l = f.Begin(ask.Id, c.session, ask.Maps)
		c.alsoTouched = c.touchInode(c.alsoTouched, c.r, n) // an open's answer now says that the file is being written
	}
	f.Grant(l, needed, ranges.FromBounds(ask.Ahead), n.contents.Size)
	return result{file: n, show: showAttr}, f.Store(c.tx)
}

// leaseNewFile gives a file's maker the whole of it.
func (c *call) leaseNewFile(n *inode, id uint64) error {
	f := writers.New(n.ino)
	c.beginLease(f, id, true)
	return f.Store(c.tx)
}

// saveInOrder is applySave, after all earlier writes to the same bytes and before all later ones.
func (c *call) saveInOrder(n *inode, op *wire.Save, writable, privileged bool) error {
	if n.kind() != typeFile || !writable {
		return c.applySave(n, op, writable, privileged)
	}
	f, does, size := writers.Load(c.r, n.ino), writers.ScopeOf(op.Edits), n.contents.Size
	does.Maps = op.Lease.GetMaps()
	var err error
	switch ask := op.Lease; {
	case ask == nil && op.Change != nil && undoneBySave(op.Change):
		c.makeWayForAttrs(f, n, op.Change)
	case ask == nil:
		c.makeWay(f, n, does)
	case ask.First:
		whole := ask.Whole && c.seemsAlone(f)
		c.makeWayForResize(f, n, does)
		c.beginLease(f, ask.Id, whole) // the edits are done with, so the lease need not cover them
	case f.Find(ask.Id) == nil || !f.Scope(f.Find(ask.Id)).Covers(does):
		err = wire.Overwritten
	case ask.ContinuesRecord && !f.Scope(f.Find(ask.Id)).Ranges.Covers(ranges.Range{From: max(size, 1) - 1, To: ranges.End}):
		err = wire.Errorf(wire.Overwritten, "another client has appended in what may be the middle of a record")
	case ask.Maps && f.Find(ask.Id).Lapsed: // programs have gone on storing, perhaps after others' writes
		c.makeWay(f, n, does)
	}
	mtime := n.mtime
	if err == nil {
		err = c.applySave(n, op, writable, privileged)
	}
	if err != nil {
		return err
	}
	if l := f.Find(op.Lease.GetId()); l != nil && l.KeepsTime {
		n.mtime = mtime
		n.store(c.tx)
	}
	if op.Lease.GetLast() {
		c.endLease(f, n.ino, op.Lease.Id)
	}
	if len(op.Edits) > 0 {
		f.Remove(func(l *writers.Lease) bool { return l.Lapsed && !c.sessionExists(l.Session) })
		f.Changed(does, size, n.contents.Size, c.session, op.Lease.GetId())
	}
	return f.Store(c.tx)
}

func (c *call) sessionExists(id uint64) bool {
	_, found := c.r.Get(key(sessionTable, id, nil))
	return found
}

// endRangeLeases needs no permission, as only a lease's holder knows its number.
func (c *call) endRangeLeases(op *wire.EndRangeLeases) error {
	if len(op.GetLeases()) > wire.MaxEndedLeases {
		return wire.TooLarge
	}
	for _, name := range op.GetLeases() {
		if name.GetRecall() != 0 && (len(op.Leases) > 1 || len(name.Part) > 4*wire.MaxLeasedRanges) {
			return wire.TooLarge
		}
		f := writers.Load(c.r, name.GetIno())
		switch l := f.Find(name.GetId()); {
		case name.GetRecall() != 0:
			if !f.Yield(l, ranges.FromBounds(name.Part)) {
				return wire.Overwritten
			}
			c.claims.endedLeases = append(c.claims.endedLeases, name)
		case l != nil && name.Lapse:
			f.Lapse(l)
			c.claims.endedLeases = append(c.claims.endedLeases, name)
		case l != nil && name.Stall:
			f.Stall(l)
			c.claims.endedLeases = append(c.claims.endedLeases, name) // whoever still has to wait recalls it again
		default:
			c.endLease(f, name.GetIno(), name.GetId())
		}
		if err := f.Store(c.tx); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) endLease(f *writers.File, ino, id uint64) {
	f.Remove(func(l *writers.Lease) bool { return l.ID == id })
	c.claims.endedLeases = append(c.claims.endedLeases, &wire.RangeLeaseName{Ino: ino, Id: id})
}

// showLease says what a lease allows now, unless it is no longer live.
func (c *call) showLease(ino, id uint64) {
	f := writers.Load(c.r, ino)
	if l := f.Find(id); l != nil && !l.Lapsed && l.Session == c.session {
		scope := f.Scope(l)
		c.reply.Leased = &wire.LeasedRanges{Bounds: scope.Ranges.Bounds(), Appends: scope.Appends, Now: c.now}
	}
}

// OtherWriters returns the sessions, but for one, that have live leases on a file. One may come twice.
func OtherWriters(r kv.Reader, ino, session uint64) (sessions []uint64) {
	for _, l := range writers.Load(r, ino).Leases {
		if !l.Lapsed && l.Session != session {
			sessions = append(sessions, l.Session)
		}
	}
	return sessions
}

// isBeingWritten reports whether another client may have unsaved work on a file, and so is to hear of a new reader.
func (c *call) isBeingWritten(n *inode) bool {
	return n.kind() == typeFile && c.snapshot == nil && c.shadow == nil && !writers.Load(c.r, n.ino).Alone(c.session)
}
