package namespace

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Snapshots show four tables: inodes, entries, aliases and directories' activity. Every write to those
// goes through this file, which stamps the new value and keeps an image of the old one if a snapshot shows it.
//
// The keepers of a directory's keys are its project, and each project that it has left, up to the snapshots of
// that time. A file with one name has only its project, since leaving that rewrites it. A project's top, and a
// file with several names, can be seen from other projects too: those have the keepers of the directories that name them.
// Each freeze that covers a key is a keeper too: see immutable.go.
//
// A change outside any project reads no key for this. One in a project reads the number of the project's newest
// snapshot, which only the taking or deleting of that project's snapshots writes. A Shadow finds none, and keeps nothing.

func isStamped(key []byte) bool {
	return key[0] == inodeTable || key[0] == entryTable || key[0] == aliasTable || key[0] == activityTable
}

// stampOf returns the stamp of a key that isStamped.
func stampOf(key, value []byte) (uint64, error) {
	switch key[0] {
	case inodeTable:
		n, err := decodeInode(idOf(key), value)
		return n.imaging.stamp, err
	case activityTable:
		a, err := decodeActivity(value)
		return a.stamp, err
	case entryTable:
		_, _, stamp, err := decodeStampedEntry(value)
		return stamp, err
	}
	r := codec.NewReader(value) // an alias may lack either field
	r.Int()
	return r.Uint(), nil
}

// withStamp ends the value of an entry or an alias.
func withStamp(w codec.Writer, stamp uint64) []byte {
	if stamp == 0 {
		return w
	}
	return w.Uint(stamp)
}

// imaging is what an inode says of snapshots. It is all zero until the inode is written in a project that has one.
type imaging struct {
	stamp uint64
	// pinned is the number of the catalog's version that the last image took. In an inode that
	// a snapshotReader returns, it is the version to be read, or zero for the present contents.
	pinned uint64
	left   snapshots.Keepers // of a directory: the projects that it has left
}

func (m *imaging) isZero() bool { return m.stamp == 0 && m.pinned == 0 && len(m.left) == 0 }

func (m *imaging) append(w codec.Writer) codec.Writer {
	return m.left.Append(w.Uint(m.stamp).Uint(m.pinned))
}

func readImaging(r *codec.Reader) imaging {
	return imaging{r.Uint(), r.Uint(), snapshots.ReadKeepers(r)}
}

// A standing is what decides which snapshots may show an inode as it is stored.
type standing struct {
	project uint64
	named   bool // false also once the transaction has preserved the inode
	shared  bool // other projects may name it
	parent  uint64
	freezes []uint64 // that it lists
}

func (n *inode) standing() standing {
	return standing{n.project, n.links > 0, n.links > 1 || n.isTop(), n.parent, n.freezes.listed}
}

// newestSnapshot returns the number of a project's newest, or zero.
func newestSnapshot(tx *quota.Txn, project uint64) uint64 {
	if project == 0 || quota.IsSafetyNet(project) {
		return 0
	}
	if known := &tx.NewestSnapshot; known.Project != project {
		number, err := snapshots.Newest(tx, project)
		tx.Fail(err)
		known.Project, known.Number = project, number
	}
	return tx.NewestSnapshot.Number
}

// ownKeepers adds the inode's project, those that it has left, and the freezes that cover it.
func (n *inode) ownKeepers(tx *quota.Txn, keepers snapshots.Keepers) snapshots.Keepers {
	for _, k := range n.imaging.left {
		keepers = keepers.With(snapshots.Keeper{Project: k.Project, Through: min(k.Through, newestSnapshot(tx, k.Project))})
	}
	keepers = keepers.With(snapshots.Keeper{Project: n.project, Through: newestSnapshot(tx, n.project)})
	for _, number := range climberOf(tx).at(n.parent, n.freezes.listed) {
		keepers = keepers.With(snapshots.FreezeKeeper(number))
	}
	return keepers
}

// keepersOfDir adds those of a directory.
func keepersOfDir(tx *quota.Txn, ino uint64, keepers snapshots.Keepers) snapshots.Keepers {
	dir, err := loadInode(tx, ino)
	if err != nil {
		tx.Fail(err)
		return keepers
	}
	return dir.ownKeepers(tx, keepers)
}

// preserve comes before any change to an inode's key, its aliases, its extended attributes or its contents.
func (n *inode) preserve(tx *quota.Txn) {
	was := n.stored
	if n.stored.named = false; !was.named {
		return
	}
	newest := max(newestSnapshot(tx, was.project), newestFreeze(tx, was.parent, was.freezes))
	if was.shared { // finding its keepers takes a scan, so that is done once after each snapshot in the grid
		var err error
		newest, err = snapshots.Last(tx)
		tx.Fail(err)
	}
	if newest == 0 || newest < n.imaging.stamp {
		return
	}
	old, err := loadAnyInode(tx, n.ino) // the caller may have changed n already
	if err != nil {
		tx.Fail(err)
		return
	}
	if old.imaging.stamp <= newest {
		old.keepImage(tx, newest+1)
		old.imaging.stamp = newest + 1
		kv.PutInode(tx, inodeKey(n.ino), old.encode())
	}
	n.imaging = old.imaging
}

// keepImage keeps a stored inode, with its extended attributes and contents, if a snapshot shows it.
func (n *inode) keepImage(tx *quota.Txn, until uint64) {
	keepers := n.ownKeepers(tx, nil)
	if n.stored.shared {
		for _, dir := range (&call{r: tx}).dirsOf(n) {
			keepers = keepersOfDir(tx, dir, keepers)
		}
	}
	image := snapshots.Image{Key: inodeKey(n.ino), Stamp: n.imaging.stamp, Until: until, Keepers: keepers.Showing(tx, n.imaging.stamp)}
	if len(image.Keepers) == 0 {
		return
	}
	shown := *n
	if shown.imaging.pinned = 0; n.contents.Generation > 0 {
		n.imaging.pinned = max(n.imaging.pinned, uint64(n.kept.newest)) + 1
		shown.imaging.pinned = n.imaging.pinned
		payer, err := snapshots.PayerOf(tx, image.Keepers[0])
		tx.Fail(cmp.Or(err, catalog.Pin(tx, n.ino, n.imaging.pinned, payer, n.contents)))
	}
	if n.hasXattrs {
		image.Extra, _ = tx.Get(key(xattrTable, n.ino, nil))
	}
	image.Value = shown.encode()
	addImage(tx, &image)
}

func addImage(tx *quota.Txn, image *snapshots.Image) {
	before := tx.Draft.Size()
	tx.Fail(image.Add(tx))
	tx.Imaged += tx.Draft.Size() - before
}

// payForImages refuses a change whose images there is no room for. Under a snapshot even a removal frees none, and takes more.
func (c *call) payForImages() error {
	room := c.env.ImageRoom
	if room == nil {
		return nil
	}
	if c.tx.Imaged > *room {
		return wire.Errorf(wire.NoSpace, "a metadata server's disk is too full to keep the old state for a snapshot; delete the snapshot first")
	}
	*room -= c.tx.Imaged
	return nil
}

// restamp is for an inode that is being stored, and may be new to its project.
func (n *inode) restamp(tx *quota.Txn) {
	if n.isDir() && n.stored.project != n.project {
		left := n.imaging.left.With(snapshots.Keeper{Project: n.stored.project, Through: newestSnapshot(tx, n.stored.project)})
		n.imaging.left = slices.DeleteFunc(slices.Clone(left), func(k snapshots.Keeper) bool { return newestSnapshot(tx, k.Project) == 0 })
	}
	if n.links > 0 {
		if newest := max(newestSnapshot(tx, n.project), newestFreeze(tx, n.parent, nil)); newest != 0 {
			n.imaging.stamp = max(n.imaging.stamp, newest+1)
		}
	}
	n.stored = standing{project: n.project}
}

// deleteStamped deletes an entry or an alias, given the keepers of its directory.
func deleteStamped(tx *quota.Txn, key []byte, keepers snapshots.Keepers) {
	if len(keepers) > 0 {
		value, _ := tx.Get(key)
		stamp, err := stampOf(key, value)
		tx.Fail(err)
		if showing := keepers.Showing(tx, stamp); len(showing) > 0 {
			image := snapshots.Image{Key: key, Stamp: stamp, Until: keepers.Stamp(), Keepers: showing, Value: value}
			addImage(tx, &image)
		}
	}
	tx.Delete(key)
}

// deleteAlias is for a name in a directory that the caller has not loaded.
func deleteAlias(tx *quota.Txn, ino, dir uint64, name []byte) {
	var keepers snapshots.Keepers
	last, err := snapshots.Last(tx)
	if tx.Fail(err); last != 0 {
		keepers = keepersOfDir(tx, dir, nil)
	}
	deleteStamped(tx, aliasKey(ino, dir, name), keepers)
}

// loadActivityToChange is loadActivity for a caller that will store it. dirStamp is that of the directory's inode.
func loadActivityToChange(tx kv.Txn, dir, dirStamp uint64, keepers snapshots.Keepers) (activity, error) {
	a, err := loadActivity(tx.Get, dir)
	if err != nil || keepers.Stamp() <= a.stamp {
		return a, err
	}
	// An absence needs no image in order to be shown. But a diff finds the directories that have gained names by their images.
	image := snapshots.Image{Key: key(activityTable, dir, nil), Stamp: dirStamp, Until: keepers.Stamp()}
	if a.present {
		image.Stamp, image.Value = a.stamp, a.encode()
	}
	if image.Keepers = keepers.Showing(tx, image.Stamp); len(image.Keepers) > 0 {
		err = image.Add(tx)
	}
	a.stamp, a.births = image.Until, 0
	return a, err
}

// entriesPerNote is how many entries a diff can list in the time that one change takes it.
const entriesPerNote = 64

// noteBirth counts a new name. The first few in a large directory are noted too, so that a diff need not list the
// directory. Once there are more, listing it costs about as much as the changes do, and a creation writes no further key.
func (a *activity) noteBirth(tx kv.Txn, dir uint64, name []byte) {
	if a.stamp == 0 {
		return
	}
	ordinal := a.births
	if a.births++; ordinal >= min(a.entries/entriesPerNote, snapshots.MaxNotes) {
		return
	}
	of := key(activityTable, dir, nil)
	image, _ := snapshots.ImageUntil(tx, of, a.stamp) // a diff can do without the note
	if _, begun := tx.Get(snapshots.NoteKey(of, a.stamp, 0)); image != nil && (begun || ordinal == 0) {
		tx.Put(snapshots.NoteKey(of, a.stamp, ordinal), name)
	}
}

// hasImages reports whether a snapshot may still need the inode's number, or its contents in the catalog.
func (n *inode) hasImages(r kv.Reader) (bool, error) {
	if n.imaging.stamp == 0 {
		return false, nil
	}
	image, err := snapshots.FirstImage(r, inodeKey(n.ino), 0)
	return image != nil, err
}

// park is Reclaim for an orphan that has images. It counts as gone, and leaves the list of orphans until its last image is freed.
func (n *inode) park(tx *quota.Txn) error {
	n.reclaiming, n.parked = true, true
	tx.Delete(key(orphanTable, n.ino, nil))
	if n.isDir() {
		n.leaveTrail(tx)
	}
	err := catalog.Empty(tx, n.ino, &n.contents)
	n.store(tx)
	return err
}

// SweepSnapshot does a bounded share of freeing what only a deleted snapshot held. Call it until it is done.
func SweepSnapshot(tx kv.Txn, _ catalog.Env, sweep snapshots.Sweep) (done bool, err error) {
	return sweep.Step(tx, func(image *snapshots.Image) error {
		if image.Key[0] != inodeTable {
			return nil
		}
		return freeInodeImage(tx, image)
	})
}

func freeInodeImage(tx kv.Txn, image *snapshots.Image) error {
	was, err := decodeInode(idOf(image.Key), image.Value)
	if err == nil && was.imaging.pinned != 0 {
		err = catalog.DropVersion(tx, was.ino, was.imaging.pinned)
	}
	if err != nil {
		return err
	}
	n, err := loadAnyInode(tx, was.ino)
	if err != nil || !n.parked {
		return err
	}
	if needed, err := n.hasImages(tx); err != nil || needed {
		return err
	}
	return quota.Transact(tx, func(tx *quota.Txn) error {
		n.parked = false
		n.setOrphan(tx, false)
		n.store(tx)
		return nil
	})
}
