package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A diff reads the index of the keys that were written between two snapshots. It considers each key only in a
// steady directory, which has the same path in both. Any other directory lies below a name that has
// changed, and both trees below such a name are compared whole. So each path is reported once.

const (
	visitsPerDiff = 2048
	// pathBytesPerVisit makes long paths shorten a page.
	pathBytesPerVisit = 256
)

// A pair is what one path leads to in each snapshot. Either inode may be nil.
type pair struct {
	path    string
	was, is *inode
	// reached says that the caller may search every directory above it, and listed that it may also read the nearest.
	reached, listed bool
}

// A diff is one page being filled.
type diff struct {
	*call
	walk
	older, newer *snapshotReader
	steady       map[uint64]*pair  // nil for a directory that is not
	newerDirs    map[uint64]*pair  // by their paths in the newer snapshot; nil for one that has none
	firstNewPath map[uint64]string // of files that have several names; see bringsLinks
	goesOn       bool              // as in the request
}

func (c *call) snapshotDiff(op *wire.SnapshotDiff) error {
	top, err := c.loadTop(op.GetDir())
	if err != nil {
		return err
	}
	older, err := c.snapshotNamed(top, op.Older)
	newer := &snapshots.Snapshot{Number: wire.SnapshotList}
	if err == nil && len(op.Newer) > 0 {
		newer, err = c.snapshotNamed(top, op.Newer)
	}
	if err != nil {
		return err
	} else if newer.Number < older.Number {
		return wire.Errorf(wire.Invalid, "snapshot %q is newer than %q; give the older one first", op.Older, op.Newer)
	}
	d := &diff{
		call: c, walk: walk{budget: visitsPerDiff}, steady: map[uint64]*pair{}, goesOn: op.GoesOn,
		older: readSnapshot(c.r, top.ino, older.Number), newer: readSnapshot(c.r, top.ino, newer.Number),
	}
	was, _ := d.older.inode(top.ino)
	is, _ := d.newer.inode(top.ino)
	d.steady[top.ino] = &pair{".", was, is, true, true}
	d.newerDirs, d.firstNewPath = map[uint64]*pair{top.ino: d.steady[top.ino]}, map[uint64]string{}
	c.reply.Differences = new(wire.DifferencePage)
	from := op.From
	if len(op.Newer) == 0 && len(from) <= recallCursorSize { // the present includes what has been written behind
		next, err := c.recallIn(from, c.newPathCache(top.ino), func(project uint64) bool { return project == top.ino })
		if c.reply.Differences.Next, from = next, nil; next != nil || err != nil {
			return err
		}
	}
	err = d.fill(from)
	return cmp.Or(d.older.Err, d.newer.Err, err)
}

func (d *diff) fill(sealed []byte) error {
	var from []byte
	if len(sealed) > 0 {
		cursor, _ := d.env.Seal.OpenCursor(sealed)
		r := codec.NewReader(cursor)
		if r.Uint() != d.older.Number || r.Uint() != d.newer.Number {
			return wire.Errorf(wire.Changed, "a snapshot was replaced while it was being compared; begin again")
		}
		from, d.resume = r.Bytes(), readNames(&r)
	}
	entries, err := snapshots.Replaced(d.r, d.older.project, d.older.Number, d.newer.Number, from, visitsPerDiff+2)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if !bytes.Equal(e.At, from) {
			d.resume = nil
		}
		if _, err = d.arrive(); err == nil && e.Stamp <= d.older.Number { // otherwise an earlier entry stands for the key, or the key is new
			err = d.explain(e.Key)
		}
		if errors.Is(err, errPaused) {
			cursor := codec.NewWriter(64).Uint(d.older.Number).Uint(d.newer.Number).Bytes(e.At)
			d.reply.Differences.Next = d.env.Seal.SealCursor(appendNames(cursor, d.at))
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// explain reports what the change of one key means for paths.
func (d *diff) explain(key []byte) error {
	if key[0] == inodeTable {
		return d.explainInode(idOf(key))
	} else if key[0] == aliasTable {
		return nil
	}
	dir := d.steadyDir(idOf(key), maxClimbed)
	switch {
	case dir == nil:
		return nil
	case key[0] == activityTable:
		return d.newNames(dir)
	}
	if p := d.below(dir, key[keyHead:]); !p.isOneInode() {
		return d.compareTrees(p)
	}
	return nil
}

func (p *pair) isOneInode() bool { return p.was != nil && p.is != nil && p.was.ino == p.is.ino }

func (d *diff) below(dir *pair, name []byte) *pair {
	p := &pair{path: joinPath(dir.path, name), was: d.older.child(dir.was, name), is: d.newer.child(dir.is, name), reached: dir.reached, listed: true}
	for _, n := range []*inode{dir.was, dir.is} {
		if n != nil && n.isDir() {
			p.reached, p.listed = p.reached && d.permits(n, mayExec), p.listed && d.permits(n, mayRead)
		}
	}
	return p
}

// steadyName returns the pair for a name that an inode has in both snapshots, in a steady directory, or nil.
func (d *diff) steadyName(ino, dir uint64, name []byte, height int) *pair {
	if parent := d.steadyDir(dir, height); parent != nil {
		if p := d.below(parent, name); p.isOneInode() && p.was.ino == ino {
			return p
		}
	}
	return nil
}

func (d *diff) steadyDir(ino uint64, height int) *pair {
	p, known := d.steady[ino]
	if known {
		return p
	}
	d.steady[ino] = nil // a snapshot may show a cycle among directories that it never had
	was, _ := d.older.inode(ino)
	if height == 0 {
		d.older.Err = wire.Errorf(wire.NameTooLong, "a change is more than %d levels deep", maxClimbed)
	} else if d.older.hasEntriesOf(was) {
		p = d.steadyName(ino, was.parent, was.name, height-1)
	}
	if p != nil && d.newer.hasEntriesOf(p.is) {
		d.steady[ino] = p
	}
	return d.steady[ino]
}

func (d *diff) explainInode(ino uint64) error {
	was, _ := d.older.inode(ino)
	if was == nil {
		return nil
	}
	if was.isDir() {
		if dir := d.steadyDir(ino, maxClimbed); dir != nil {
			err := d.compare(dir)
			if activity, image := d.older.Find(key(activityTable, ino, nil)); err != nil || activity != nil || image != nil {
				return err
			}
			return d.newNames(dir) // it had never had an entry, and no other key stands for it
		}
	}
	compareAt := func(dir uint64, name []byte) error {
		if p := d.steadyName(ino, dir, name, maxClimbed); p != nil {
			return d.compareTrees(p) // a directory gets here if it has become a project, or ceased to be one
		}
		return nil
	}
	if err := compareAt(was.parent, was.name); err != nil || was.links < 2 {
		return err
	}
	return d.descend(d.older.names(aliasTable, ino, 0), func(alias []byte) error {
		if _, err := d.arrive(); err != nil {
			return err
		}
		return compareAt(binary.BigEndian.Uint64(alias), alias[8:])
	})
}

// newNames reports those of a steady directory that the older snapshot lacks.
func (d *diff) newNames(dir *pair) error {
	list := d.newer.names(entryTable, dir.is.ino, d.older.Number+1)
	if noted, complete := d.notedBirths(dir.is.ino); complete {
		list = func(from []byte) ([][]byte, []byte) {
			first, _ := slices.BinarySearchFunc(noted, from, bytes.Compare)
			return noted[first:], nil
		}
	}
	return d.descend(list, func(name []byte) error {
		if _, err := d.arrive(); err != nil {
			return err
		}
		if p := d.below(dir, name); p.was == nil {
			return d.compareTrees(p)
		}
		return nil
	})
}

// notedBirths returns, in order, every name that was given in a directory between the snapshots, if noteBirth noted them all.
func (d *diff) notedBirths(dir uint64) (names [][]byte, complete bool) {
	of := key(activityTable, dir, nil)
	for value, _ := d.newer.Find(of); len(value) > 0; {
		a, err := decodeActivity(value)
		if err == nil && a.stamp <= d.older.Number {
			break
		}
		image, _ := snapshots.ImageUntil(d.r, of, a.stamp)
		if err != nil || image == nil || a.births > snapshots.MaxNotes || len(names) > visitsPerDiff {
			return nil, false
		}
		for ordinal := range a.births {
			name, noted := d.r.Get(snapshots.NoteKey(of, a.stamp, ordinal))
			if names = append(names, name); !noted {
				return nil, false
			}
		}
		value = image.Value
	}
	slices.SortFunc(names, bytes.Compare)
	return slices.CompactFunc(names, bytes.Equal), true
}

// compareTrees reports all that differs at a path and below it.
func (d *diff) compareTrees(p *pair) error {
	var sides []lister
	if d.older.hasEntriesOf(p.was) {
		sides = append(sides, d.older.names(entryTable, p.was.ino, 0))
	}
	if d.newer.hasEntriesOf(p.is) {
		sides = append(sides, d.newer.names(entryTable, p.is.ino, 0))
	}
	if d.bringsLinks(p) {
		sides = append(sides, d.links(p.is))
	}
	switch err := d.compare(p); {
	case err != nil || len(sides) == 0:
		return err
	case p.is != nil && d.newer.lacksEntriesOf(p.is): // so the older one has them
		return d.reportUnknown(p, wire.Errorf(wire.CrossProject, "it has become a project of its own, whose files this one's snapshots no longer have"))
	case len(d.at) == maxWalked:
		return d.reportUnknown(p, errTooDeep)
	}
	return d.descend(unionOf(sides), func(name []byte) error {
		if _, err := d.arrive(); err != nil {
			return err
		}
		if !bytes.HasPrefix(name, []byte(linkMark)) {
			return d.compareTrees(d.below(p, name))
		} else if kept := d.keptLink(p.is, name); kept != nil {
			return d.report(wire.Difference_MODIFIED, kept, kept.is)
		}
		return nil
	})
}

func unionOf(sides []lister) lister {
	return func(from []byte) (names [][]byte, next []byte) {
		for _, side := range sides {
			some, more := side(from)
			if names = append(names, some...); more != nil && (next == nil || bytes.Compare(more, next) < 0) {
				next = more
			}
		}
		names = slices.DeleteFunc(names, func(name []byte) bool { return next != nil && bytes.Compare(name, next) >= 0 })
		slices.SortFunc(names, bytes.Compare)
		return slices.CompactFunc(names, bytes.Equal), next
	}
}

// compare reports one path, unless an earlier page has.
func (d *diff) compare(p *pair) error {
	switch {
	case len(d.resume) > 0:
		return nil
	case p.was == nil || p.is == nil || p.was.kind() != p.is.kind():
		return cmp.Or(d.report(wire.Difference_REMOVED, p, p.was), d.report(wire.Difference_ADDED, p, p.is))
	case !p.was.isDir() && !p.isOneInode(), d.differs(p.was, p.is):
		return d.report(wire.Difference_MODIFIED, p, p.is)
	}
	return nil
}

func (d *diff) differs(was, is *inode) bool {
	return was.contents != is.contents || !sameAttrs(was, is) ||
		is.links > 1 && was.ctime != is.ctime || // it may have a new name, which tar can link only to one that it has seen
		!bytes.Equal(d.older.xattrsOf(was).encode(), d.newer.xattrsOf(is).encode())
}

// reportUnknown is for a directory below which nothing can be compared.
func (d *diff) reportUnknown(p *pair, why error) error {
	const longestShown = 200
	path := lostPath
	if p.reached && p.listed {
		path = p.path[:min(len(p.path), longestShown)]
	}
	err := wire.Errorf(wire.KindOf(why), "nothing below %q is listed: %s", path, wire.FailureOf(why).Detail)
	if !d.goesOn {
		return err
	}
	d.reply.Differences.Unknown = append(d.reply.Differences.Unknown, wire.FailureOf(err))
	return nil
}

// report fails rather than leave a path out, since a backup would then miss the change for good.
func (d *diff) report(kind wire.Difference_Kind, p *pair, n *inode) error {
	if n == nil {
		return nil
	} else if !p.reached || !p.listed {
		return wire.Errorf(wire.AccessDenied, "something has changed in a directory that you may not list; compare the snapshots as root")
	}
	page := d.reply.Differences
	page.Differences = append(page.Differences, &wire.Difference{Kind: kind, Path: []byte(p.path), Type: n.kind()})
	d.budget -= len(p.path) / pathBytesPerVisit
	return nil
}
