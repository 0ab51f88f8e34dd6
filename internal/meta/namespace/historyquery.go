package namespace

import (
	"bytes"
	"cmp"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// entriesOfOneName is the size of a page about one name. Its reader mostly wants only the first.
const entriesOfOneName = 16

// A historyListing is one page of a directory's history, being filled.
type historyListing struct {
	*call
	op     *wire.HistoryQuery
	dir    *inode
	page   *wire.HistoryPage
	places *pathCache
	came   arrival // the directory's
}

func (c *call) historyQuery(op *wire.HistoryQuery) error {
	dir, err := c.load(op.GetDir())
	switch {
	case err != nil:
		return err
	case !dir.isDir():
		return wire.NotDirectory
	case len(op.Name) > 0:
		err = cmp.Or(checkName(op.Name), c.require(dir, mayExec))
	default:
		err = c.require(dir, mayRead|mayExec)
	}
	if err := cmp.Or(err, c.seeEntries(dir)); err != nil {
		return err
	}
	project, err := quota.Load(c.r.Peek, quota.Project(dir.project))
	if err != nil {
		return err
	}
	keeps := project.Trash || project.Records > 0
	if !keeps {
		if keeps, err = c.mayHaveCaught(dir); err != nil {
			return err
		}
	}
	c.reply.History = &wire.HistoryPage{Since: dir.historySince(project, c.env.Now), Trash: keeps, Partial: isPartial(c.r, dir), BoundsDiscards: true}
	l := historyListing{c, op, dir, c.reply.History, c.newPathCache(0), c.arrivalOf(dir, 0)}

	// The present comes first, so that an entry which ends meanwhile is not missed.
	present, past := entryKey(dir.ino, nil), key(formerTable, dir.ino, nil)
	presentEnd, pastEnd := kv.PrefixEnd(present), kv.PrefixEnd(past)
	if len(op.Name) > 0 {
		present, past = entryKey(dir.ino, op.Name), formerPrefix(dir.ino, op.Name)
		presentEnd, pastEnd = append(bytes.Clone(present), 0), kv.PrefixEnd(past)
		past = appendTime(past, max(op.Since, 0))
	}
	if err := l.scan(present, presentEnd, l.addPresent); err != nil || l.page.Next != nil {
		return err
	}
	if err := l.addDoubt(); err != nil || l.page.Next != nil {
		return err
	}
	return l.scan(past, pastEnd, l.addFormer)
}

const (
	doubtCursor   = entryTable + 1 // and so before formerTable
	doubtsPerPage = 16 * MaxPage
)

func (l *historyListing) shows(e former) bool {
	return l.concerns(e.record) && l.endedInScope(l.came, e.until, e.project) && l.pastInScope(e.ino)
}

// addDoubt stands in for the withheld entries of one name, which would confirm a guess at it. Unless the caller
// may see what had the name at the time in question, any entry of that time that is withheld may have had it.
func (l *historyListing) addDoubt() (err error) {
	at, from := l.op.Since, key(formerTable, l.dir.ino, nil)
	switch cursor := l.op.From; {
	case len(l.op.Name) == 0, at <= 0, at > l.now, l.who.Root() && l.env.Peer.Scopes == nil:
		return nil
	case len(cursor) > 0 && cursor[0] == doubtCursor:
		from = append(from, cursor[1:]...)
	case len(cursor) > 0, l.knowsNameAt(at):
		return nil
	}
	read := 0
	l.r.Scan(from, key(formerTable, l.dir.ino+1, nil), func(key, value []byte) bool {
		if read++; read > doubtsPerPage || read > 1 && l.places.work > MaxPage {
			l.page.Next = append([]byte{doubtCursor}, key[keyHead:]...)
			return false
		}
		var e former
		if e, err = decodeFormer(key, value); err != nil || at < e.from || at >= e.until {
			return err == nil
		}
		if l.places.work++; l.shows(e) {
			return true
		}
		l.page.Entries = append(l.page.Entries, &wire.HistoryEntry{From: at, Until: at + 1})
		return false
	})
	return err
}

func (l *historyListing) knowsNameAt(at int64) (knows bool) {
	if present := l.page.Entries; len(present) > 0 && present[0].From <= at {
		return true
	}
	prefix := formerPrefix(l.dir.ino, l.op.Name)
	l.r.Scan(appendTime(bytes.Clone(prefix), at+1), kv.PrefixEnd(prefix), func(key, value []byte) bool {
		e, err := decodeFormer(key, value)
		knows = err == nil && e.from <= at && l.shows(e)
		return false
	})
	return knows
}

// scan goes on from the cursor, which is a key without its directory, so no other can be read with one.
func (l *historyListing) scan(lo, hi []byte, add func(key, value []byte) error) (err error) {
	if from := l.op.From; len(from) > 0 {
		if cursor := key(from[0], l.dir.ino, from[1:]); bytes.Compare(cursor, lo) > 0 {
			lo = cursor
		}
	}
	if bytes.Compare(lo, hi) >= 0 {
		return nil
	}
	l.r.Scan(lo, hi, func(key, value []byte) bool {
		if l.places.spent() || len(l.op.Name) > 0 && len(l.page.Entries) == entriesOfOneName {
			l.page.Next = append([]byte{key[0]}, key[keyHead:]...)
			return false
		}
		err = add(key, value)
		return err == nil
	})
	return err
}

// pastInScope counts the names that may be looked at as work for the page.
func (l *historyListing) pastInScope(ino uint64) bool {
	var n inode
	if l.env.Peer.Scopes != nil && n.glance(l.r, ino) && n.links > 1 {
		l.places.work += int(n.links)
	}
	return l.call.pastInScope(ino)
}

func (l *historyListing) addPresent(key, value []byte) error {
	ino, _, err := decodeEntry(value)
	if err != nil {
		return err
	}
	n, err := loadInode(l.r, ino)
	if err != nil || !l.pastInScope(ino) {
		return err
	}
	name := bytes.Clone(key[keyHead:])
	entry := &wire.HistoryEntry{Name: name, From: namedAt(l.r, place{l.dir, name, n})}
	l.page.Entries = append(l.page.Entries, entry)
	return l.describe(entry, n)
}

func (l *historyListing) addFormer(key, value []byte) error {
	e, err := decodeFormer(key, value)
	if err != nil || e.until < l.op.Since {
		return err
	}
	entry := &wire.HistoryEntry{From: e.from, Until: e.until, Removed: e.why != moved}
	shown := l.shows(e)
	if shown || len(l.op.Name) == 0 {
		l.page.Entries = append(l.page.Entries, entry)
	}
	if !shown {
		return nil
	}
	entry.Name, entry.By = e.name, e.by
	n, err := loadInode(l.r, e.ino)
	if err == wire.Gone || err == nil && !l.reaches(n) {
		return nil
	} else if err != nil {
		return err
	}
	entry.LacksCopy = catalog.LacksCopy(l.r, n.ino, n.contents)
	if entry.NowFrom = n.stamps.named; n.links > 0 {
		entry.NowDir = &wire.Ref{Ino: n.parent, Signature: l.env.Seal.Signature(l.holder, n.parent)}
		entry.NowName = n.name
	}
	return l.describe(entry, n)
}

// reaches reports whether the caller may have a handle on a file that has left the directory's
// entry: a look-up could find it where it is now, or could have where it was deleted.
func (l *historyListing) reaches(n *inode) bool {
	switch {
	case n.isOrphan(), n.trashed() && !l.owns(n) && l.who.UID != n.deletedBy:
		return false
	case n.parent == l.dir.ino, l.who.Root():
		return true
	}
	at := l.places.find(n.parent)
	return at.reachable && at.dir != nil && l.permits(at.dir, mayExec)
}

func (l *historyListing) describe(entry *wire.HistoryEntry, n *inode) (err error) {
	if entry.Attr, err = l.attr(n, l.r.Peek); err != nil {
		return err
	}
	entry.Target, entry.Restored, entry.InSafetyNet = n.target, n.kept.restored, quota.IsSafetyNet(n.project)
	entry.Born, entry.Filled, entry.Saved, entry.Committed = n.stamps.born, n.stamps.filled, n.stamps.saved, n.committed
	versions, err := oldestVersions(l.r, n, maxVersions)
	l.places.work += len(versions)
	if len(versions) == 0 {
		return err
	}
	came := l.arrivalOf(n, pastAccess)
	for i, v := range versions {
		shown := &wire.Version{From: v.from, Until: v.until}
		if l.concerns(v.record) && l.endedInScope(came, v.until, v.project) && err == nil {
			shown.By = v.by
			shown.Attr, err = l.attr(v.asInode(), l.r.Peek)
		}
		entry.Versions = append(entry.Versions, shown)
		next := n.stamps.saved
		if i+1 < len(versions) {
			next = versions[i+1].from
		}
		if next > v.until {
			l.addGap(entry, v, next)
		}
	}
	return err
}

// addGap adds a version that nobody may see for the time after v, up to the next contents that are known,
// unless sampling explains that. The file was then where no versions were kept, or they have expired.
// Whatever lasted for less than the shortest spacing may always be missed.
func (l *historyListing) addGap(entry *wire.HistoryEntry, v *version, next int64) {
	recorded := v.sampledUntil(l.r)
	sampled := max(recorded, v.until+spacing(quota.Account{}))
	switch {
	case next >= sampled+briefestEmpty:
		entry.Versions = append(entry.Versions, &wire.Version{From: recorded, Until: next})
	case next > sampled:
		entry.Versions = append(entry.Versions, &wire.Version{From: sampled, Until: next})
	}
}
