package namespace

import (
	"bytes"
	"cmp"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// listingLayouts is how many bytes of layouts one page of a listing may bring.
const listingLayouts = 512 << 10

// A listing is one page of a directory, being filled.
type listing struct {
	*call
	op         *wire.ReadDir
	searchable bool
	room       int // for layouts
}

func (c *call) readDir(op *wire.ReadDir) error {
	dir, err := c.load(op.GetDir())
	switch {
	case err != nil:
		return err
	case !dir.isDir():
		return wire.NotDirectory
	case len(op.After) > MaxName && !op.Stored:
		return wire.NameTooLong
	case c.snapshot.lacksEntriesOf(dir):
		return errNested
	case c.permits(dir, mayRead):
	case c.held(dir, op.Held)&mayRead != 0:
		c.rests.forbid() // the answer is for that descriptor alone
	default:
		return wire.AccessDenied
	}
	if err := c.seeEntries(dir); err != nil {
		return err
	}
	c.listsInScope, c.listedDir = true, dir.ino
	if op.Stored {
		return c.listStored(dir, op)
	}
	l := listing{call: c, op: op, searchable: c.permits(dir, mayExec), room: listingLayouts}
	if !l.searchable {
		c.rests.forbid() // it says nothing of what a look-up would find
	}
	// The count spares a scan over the tombstones of an emptied directory. Peek may
	// be out of date, so an answer of none is confirmed.
	if a, err := loadActivity(c.r.Peek, dir.ino); err == nil && a.entries == 0 {
		a, err = loadActivity(c.r.Get, dir.ino)
		if err != nil || a.entries == 0 {
			return err
		}
	}
	limit := int(min(cmp.Or(op.Limit, MaxPage), wire.MaxNames))
	if op.Attrs {
		limit = min(limit, MaxPage)
	}
	first := append(entryKey(dir.ino, op.After), 0)
	c.r.Scan(first, entryKey(dir.ino+1, nil), func(key, value []byte) bool {
		if len(c.reply.Entries) == limit {
			c.reply.More = true
			return false
		}
		entry := &wire.Entry{Name: bytes.Clone(key[keyHead:])}
		c.reply.Entries = append(c.reply.Entries, entry)
		err = l.describe(entry, value)
		return err == nil
	})
	return err
}

func (l *listing) describe(entry *wire.Entry, value []byte) error {
	ino, kind, err := decodeEntry(value)
	switch {
	case err != nil:
		return err
	case !l.searchable:
		entry.Attr = &wire.Attr{Ino: ino, Mode: kind, Snapshot: l.snapshot.number()}
		return nil
	case !l.op.Attrs:
		entry.Attr = &wire.Attr{Ino: ino, Mode: kind, Signature: l.signature(ino), Snapshot: l.snapshot.number()}
		return nil
	}
	n, err := loadInode(l.r, ino)
	if err != nil {
		return err
	}
	// The changes of a delegation's holder must find no callback in their way.
	if !l.isDelegated(n) && !(l.op.Lean && l.rests != nil && len(l.rests.entries) >= wire.LeanSubjects) {
		l.rests.entryOn(n)
	}
	entry.Attr, err = l.attr(n, l.r.Peek)
	if err != nil || !l.op.Open || l.env.Peer.Scopes != nil {
		return err
	}
	switch {
	case kind == typeSymlink:
		entry.Target = n.target
	case kind == typeDir && l.surelyPermits(n, mayRead):
		reader := *l.call
		reader.session = 0 // a grant must not vouch for one that is merely claimed
		entry.Grant = reader.grant(ino, mayRead)
	case kind == typeFile && l.room > 0:
		if opened := l.tryOpen(n); opened != nil {
			entry.Layout, entry.Grant = opened.Layout, opened.Grant
			l.room -= opened.Layout.SizeVT()
		}
	}
	return nil
}
