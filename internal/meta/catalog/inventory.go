package catalog

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// InventoryPage is the most copies that one Comparison looks at on each side.
const InventoryPage = 2048

// A Comparison sets one piece of a store's index beside the same piece of its
// inventory, which is the list of what is really on its disk. It is the only way in
// which the catalog learns what a disk holds, apart from receipts.
//
// It is made in three steps: Expect reads the index, Observe takes the store's list,
// and Reconcile records the result. The index is read first, so a copy that it
// lists was on the disk before the store was asked.
type Comparison struct {
	Store *Store // as it was when the index was read
	Span         // of serials; each step may end it sooner

	expected []Entry
	missing  []uint64           // in the index only
	unknown  []*wire.ListedCopy // on the disk only
	damaged  []Entry            // in both, but known to be bad
	lost     int                // how many of the missing are in a blob's record
}

// Expect begins a comparison of the given serials, or of as many as make a page.
func Expect(r kv.Reader, store uint32, serials Span) (*Comparison, error) {
	k := reading(r)
	c := &Comparison{Store: k.store(store), Span: serials}
	if c.Store == nil {
		return nil, k.noStore(store)
	}
	k.eachEntry(store, serials, func(e Entry) bool {
		c.expected = append(c.expected, e)
		return len(c.expected) < InventoryPage
	})
	if len(c.expected) == InventoryPage {
		c.Through = c.expected[InventoryPage-1].Serial
	}
	return c, k.close()
}

// Observe takes the store's list of the span, in order of serial. More says that the
// list was cut short. A store that is abandoned is taken to list nothing.
func (c *Comparison) Observe(listed []*wire.ListedCopy, more bool) {
	if more && len(listed) > 0 {
		c.Through = min(c.Through, serialOf(listed[len(listed)-1]))
	}
	for expected := c.expected; ; {
		serial := everything.Through
		if len(expected) > 0 {
			serial = expected[0].Serial
		}
		if len(listed) > 0 {
			serial = min(serial, serialOf(listed[0]))
		}
		if serial > c.Through || len(expected)+len(listed) == 0 {
			return
		}
		var e *Entry
		var l *wire.ListedCopy
		if len(expected) > 0 && expected[0].Serial == serial {
			e, expected = &expected[0], expected[1:]
		}
		if len(listed) > 0 && serialOf(listed[0]) == serial {
			l, listed = listed[0], listed[1:]
		}
		c.note(e, l)
		if c.Differences() >= batch {
			c.Through = serial
		}
	}
}

// note takes what the index and the disk have under one serial. One may be nil. Nothing
// stands on a store that is given up: its entries are forgotten, and its copies found afresh.
func (c *Comparison) note(e *Entry, l *wire.ListedCopy) {
	if e != nil && l != nil && e.BlobName == nameListed(l) && !c.Store.GivenUp() {
		if l.Damaged {
			c.damaged = append(c.damaged, *e)
		}
		return
	}
	if e != nil {
		c.missing = append(c.missing, e.Serial)
		if !e.Dead() {
			c.lost++
		}
	}
	if l != nil {
		c.unknown = append(c.unknown, l)
	}
}

// Differences returns how many things Reconcile has to put right.
func (c *Comparison) Differences() int { return len(c.missing) + len(c.unknown) + len(c.damaged) }

// Unknown names the copies that are only on the disk.
func (c *Comparison) Unknown() []BlobName {
	names := make([]BlobName, len(c.unknown))
	for i, l := range c.unknown {
		names[i] = nameListed(l)
	}
	return names
}

// Missing returns how many copies of the index are not on the disk.
func (c *Comparison) Missing() int { return len(c.missing) }

// Lost returns how many of the missing copies a blob's record has. The rest are in the deletion
// queue, where a copy stays if its store has deleted it but the primary could not record that.
// See journal/024-inventories-and-deletion.md.
func (c *Comparison) Lost() int { return c.lost }

func serialOf(l *wire.ListedCopy) uint64 { return l.GetName().GetSerial() }

func nameListed(l *wire.ListedCopy) BlobName {
	return BlobName{l.GetName().GetIno(), IDOf(l.GetName().GetBlob())}
}

// Reconcile makes the index agree with the disk. What is missing is forgotten, and
// its blob joins the replication queue. What is unknown is taken back if its blob
// needs it, and otherwise joins the deletion queue, where it is judged again.
// It fails with Changed if the comparison is out of date.
func Reconcile(tx kv.Txn, c *Comparison) (*Store, error) {
	k := writing(tx)
	s, err := k.unchanged(c.Store)
	if err != nil {
		return nil, err
	}
	k.alter(s, func() {
		for _, serial := range c.missing {
			k.forget(s, serial)
		}
		for _, e := range c.damaged {
			k.markDamaged(e.BlobName, s.ID, e.Serial)
		}
		for _, l := range c.unknown {
			if _, known := k.entry(s.ID, serialOf(l)); !known { // it may have just been committed
				k.discover(s, l)
			}
		}
		if c.After <= s.Compared {
			s.Compared = max(s.Compared, c.Through)
		}
		s.revision++
	})
	return s, k.close()
}

// unchanged returns a store's row, unless something has happened since asked was
// read that would make the store's answer misleading.
func (k *txnContext) unchanged(asked *Store) (*Store, error) {
	s := k.store(asked.ID)
	if s == nil {
		return nil, k.noStore(asked.ID)
	}
	if s.revision != asked.revision {
		return nil, wire.Errorf(wire.Changed, "store %s has changed since it was asked", s.Name)
	}
	return s, nil
}

// forget takes a copy that is not on its disk out of the index.
func (k *txnContext) forget(s *Store, serial uint64) {
	e, known := k.entry(s.ID, serial)
	if !known {
		return
	}
	k.tx.Delete(indexKey(s.ID, serial))
	if e.Dead() {
		k.dequeue(s.ID, e.Place)
		return
	}
	f, b, i := k.openCopy(s, e)
	if b != nil {
		f.noteReached(s.Site)
		if s.GivenUp() {
			f.noteFormer(b, b.Copies[i])
		}
		f.loseCopy(b, i)
		f.flush()
	}
}

// openCopy returns the blob of a live entry, and the index of that copy in its record.
func (k *txnContext) openCopy(s *Store, e Entry) (*file, *Blob, int) {
	f, b := k.openBlob(e.BlobName)
	if b == nil || b.find(s.ID, e.Serial) < 0 {
		k.broken(indexKey(s.ID, e.Serial))
		return nil, nil, 0
	}
	return f, b, b.find(s.ID, e.Serial)
}

// discover enters a copy that only the disk knew of.
func (k *txnContext) discover(s *Store, l *wire.ListedCopy) {
	f, b := k.openBlob(nameListed(l))
	d := Dead{BlobName: nameListed(l), Serial: serialOf(l), Size: l.Size, Checksum: l.Checksum, Orphan: true, damaged: l.Damaged}
	if d.Serial <= max(s.Compared, s.Began()) {
		d.Version = f.version // it is no new upload, so an older layout may have listed it
	}
	if d.isOf(b) && f.wantsOn(wire.BothSites, b, s) { // judge knows the mode, and takes back what that calls for
		f.takeBack(b, s.copy(d.Serial))
	} else if !s.GivenUp() { // it can delete nothing, and is compared again when it registers
		k.bury(s.ID, d)
	}
}

// NoteDamage is MarkDamaged on a store's own word, which also enters a copy that is too new
// for any save or inventory to have told of it. Its receipt is then no longer believed.
func NoteDamage(tx kv.Txn, report *wire.ReportCopy) error {
	k := writing(tx)
	s, unheard := k.unheardOf(report)
	if !unheard {
		return cmp.Or(k.close(), MarkDamaged(tx, BlobName{report.GetIno(), IDOf(report.GetBlob())}, report.GetCopy()))
	}
	name := &wire.CopyName{Ino: report.Ino, Blob: report.Blob, Serial: report.Copy.Serial}
	k.discover(s, &wire.ListedCopy{Name: name, Size: report.Size, Checksum: report.Checksum, Damaged: true})
	return k.close()
}

// UnheardOf reports whether a store's report describes a copy that the index has yet to reach.
func UnheardOf(r kv.Reader, report *wire.ReportCopy) (bool, error) {
	k := reading(r)
	_, unheard := k.unheardOf(report)
	return unheard, k.close()
}

func (k *txnContext) unheardOf(report *wire.ReportCopy) (*Store, bool) {
	s, serial := k.store(report.GetCopy().GetStore()), report.GetCopy().GetSerial()
	if s == nil || report.GetSize() == 0 || serial <= s.Compared || serial>>wire.IncarnationShift != s.Incarnation {
		return nil, false
	}
	_, known := k.entry(s.ID, serial)
	return s, !known
}

// MarkLeaving takes a bounded step through a store's index, and tells each blob that
// its copy there is leaving, or is staying after all.
func MarkLeaving(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(k *txnContext, s *Store) {
		var entries []Entry
		k.eachEntry(id, Span{s.marked, everything.Through}, func(e Entry) bool {
			entries = append(entries, e)
			return len(entries) < batch
		})
		s.marked = everything.Through
		if len(entries) == batch {
			s.marked = entries[batch-1].Serial
		}
		for _, e := range slices.DeleteFunc(entries, Entry.Dead) {
			if f, b, i := k.openCopy(s, e); b != nil && b.Copies[i].Leaving != s.Draining {
				f.change(b, func() { b.Copies[i].Leaving = s.Draining })
				f.flush()
			}
		}
	})
}
