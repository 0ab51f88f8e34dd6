package namespace

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/meta/namespace/writers"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Check reports every way in which inodes, names and contents disagree, with the
// inode concerned. It reads the whole namespace, and keeps only a sum
// for each user, group and project.
func Check(r kv.Reader, report func(ino uint64, fault string)) {
	c := checker{r, report}
	c.require(wire.RootIno, c.has(inodeKey(wire.RootIno)), "there is no root directory")
	recount := quota.Recount{}
	c.eachKey(inodeTable, func(ino uint64, _, value []byte) {
		if n, err := decodeInode(ino, value); c.require(ino, err == nil, "%v", err) {
			c.checkInode(n)
			recount.Add(n.charge())
		}
	})
	c.checkHistory(recount)
	snapshots.Check(r, c.checkImage, c.checkTopOf, func(fault string) { report(0, fault) })
	recount.Compare(r, func(fault string) { report(0, fault) })
	r.Scan([]byte{trashTable}, []byte{trashTable + 1}, func(key, _ []byte) bool {
		n, err := loadInode(r, trashedIno(key))
		c.require(trashedIno(key), err == nil && n.trashed() && bytes.Equal(key, n.trashKey()), "it is listed in the trash, and is not there")
		return true
	})
	// A directory's entries lie together, so its inode is read once.
	var dir uint64
	var adopted *inode // the directory, unless it awaits adoption
	c.eachKey(entryTable, func(parent uint64, name, value []byte) {
		if parent != dir {
			n, err := loadInode(r, parent)
			c.require(parent, err == nil && n.isDir() && n.links > 0, "it has entries, but is not a named directory")
			adopted = nil
			if err == nil && !c.has(Adoption{n.project, parent}.key()) {
				adopted = n
			}
		}
		dir = parent
		c.checkEntry(parent, adopted, name, value)
	})
	for _, table := range []byte{activityTable, aliasTable, xattrTable, orphanTable, writers.Table} {
		c.eachKey(table, func(ino uint64, _, _ []byte) {
			c.require(ino, c.has(inodeKey(ino)), "its inode is gone, but has left a key in table %c", table)
		})
	}
	c.checkMultiparts()
	catalog.EachFile(r, func(ino uint64) {
		c.require(ino, c.has(inodeKey(ino)), "its inode is gone, but the catalog has its contents")
	})
}

type checker struct {
	r      kv.Reader
	report func(ino uint64, fault string)
}

func (c checker) require(ino uint64, ok bool, format string, args ...any) bool {
	if !ok {
		c.report(ino, fmt.Sprintf(format, args...))
	}
	return ok
}

func (c checker) has(key []byte) bool {
	_, ok := c.r.Get(key)
	return ok
}

func (c checker) eachKey(table byte, visit func(id uint64, tail, value []byte)) {
	c.r.Scan([]byte{table}, []byte{table + 1}, func(key, value []byte) bool {
		if c.require(0, len(key) >= keyHead, "the key %q is too short", key) {
			visit(idOf(key), key[keyHead:], value)
		}
		return true
	})
}

// within visits one inode's keys in a table.
func (c checker) within(table byte, ino uint64, visit func(tail, value []byte)) {
	prefix := key(table, ino, nil)
	c.r.Scan(prefix, kv.PrefixEnd(prefix), func(key, value []byte) bool {
		visit(key[keyHead:], value)
		return true
	})
}

func (c checker) checkInode(n *inode) {
	inUse, listed := c.r.Get(key(orphanTable, n.ino, nil))
	c.require(n.ino, (n.isOrphan() && !n.parked) == listed && n.inUse == (len(inUse) > 0), "it has %d links, and the list of orphans disagrees", n.links)
	c.require(n.ino, !n.trashed() || n.links == 0 && c.has(n.trashKey()), "it is in the trash, and the list of the trash disagrees")
	c.require(n.ino, !n.hasXattrs || c.has(key(xattrTable, n.ino, nil)), "its extended attributes are missing")
	if n.parked {
		shown, err := n.hasImages(c.r)
		c.require(n.ino, shown && err == nil && n.reclaiming, "it is kept for snapshots, and none shows it")
	}
	if n.links > 0 && n.ino != wire.RootIno {
		c.checkNames(n)
	}
	switch {
	case n.isDir():
		c.checkDirectory(n)
		c.checkFreezes(n)
	case n.kind() == typeFile && !n.reclaiming:
		err := catalog.CheckContents(c.r, n.ino, n.contents)
		c.require(n.ino, err == nil, "%v", err)
	}
	if n.kept != (keptVersions{}) {
		var versions uint32
		c.within(versionTable, n.ino, func(_, _ []byte) { versions++ })
		c.require(n.ino, versions == n.kept.count, "it has %d versions and counts %d", versions, n.kept.count)
	}
}

func (c checker) checkNames(n *inode) {
	leadsHere := func(dir uint64, name []byte) {
		value, _ := c.r.Get(entryKey(dir, name))
		ino, _, err := decodeEntry(value)
		c.require(n.ino, err == nil && ino == n.ino, "its name %q in directory %d does not lead to it", name, dir)
	}
	leadsHere(n.parent, n.name)
	if n.links == 1 {
		return // checkEntry finds any name too many
	}
	names := uint32(1)
	c.within(aliasTable, n.ino, func(tail, _ []byte) {
		names++
		if c.require(n.ino, len(tail) > 8, "one of its names is malformed") {
			leadsHere(binary.BigEndian.Uint64(tail), tail[8:])
		}
	})
	c.require(n.ino, names == n.links && !n.isDir(), "it has %d names and counts %d", names, n.links)
}

func (c checker) checkDirectory(n *inode) {
	var entries, subdirs uint64
	c.within(entryTable, n.ino, func(_, value []byte) {
		_, kind, _ := decodeEntry(value)
		entries, subdirs = entries+1, subdirs+flag(1, kind == typeDir)
	})
	a, err := loadActivity(c.r.Get, n.ino)
	c.require(n.ino, err == nil && a.entries == entries && a.subdirs == subdirs,
		"it has %d entries with %d directories, and counts %d with %d", entries, subdirs, a.entries, a.subdirs)
	if n.links > 0 {
		c.require(n.ino, c.reachesRoot(n), "it cannot be reached from the root")
	}
}

// reachesRoot climbs with Brent's test for a cycle, since depth has no limit.
func (c checker) reachesRoot(n *inode) bool {
	var mark uint64
	for steps := 1; n.ino != wire.RootIno; steps++ {
		if n.ino == mark {
			return false
		}
		if steps&(steps-1) == 0 {
			mark = n.ino
		}
		var err error
		if n, err = loadInode(c.r, n.parent); err != nil {
			return false
		}
	}
	return true
}

func (c checker) checkEntry(dir uint64, adopted *inode, name, value []byte) {
	ino, kind, err := decodeEntry(value)
	var n *inode
	if err == nil {
		n, err = loadInode(c.r, ino)
	}
	if !c.require(dir, err == nil, "its entry %q leads nowhere: %v", name, err) {
		return
	}
	known := n.links > 0 && n.parent == dir && bytes.Equal(n.name, name) || n.links > 1 && c.has(aliasKey(ino, dir, name))
	c.require(dir, known && kind == n.kind(), "its entry %q disagrees with inode %d", name, ino)
	c.require(ino, adopted == nil || n.links > 1 || !n.misplacedIn(adopted), "it is not in its directory's project")
}

// checkHistory checks the former entries and the versions, and counts them.
func (c checker) checkHistory(recount quota.Recount) {
	count := func(ino uint64, key []byte, r record) {
		recount.Add(r.charge())
		c.require(ino, c.has(r.expiryKey(key)), "a part of its history would never expire")
	}
	c.eachKey(formerTable, func(dir uint64, tail, value []byte) {
		k := key(formerTable, dir, tail)
		if e, err := decodeFormer(k, value); c.require(dir, err == nil, "%v", err) {
			count(dir, k, e.record)
		}
	})
	c.eachKey(versionTable, func(ino uint64, tail, value []byte) {
		k := key(versionTable, ino, tail)
		v, err := decodeVersion(k, value)
		if err == nil {
			count(ino, k, v.record)
			err = catalog.CheckVersion(c.r, ino, uint64(v.until), v.contents)
		}
		c.require(ino, err == nil, "an earlier version is damaged: %v", err)
		n, err := loadAnyInode(c.r, ino)
		c.require(ino, err == nil && n.kept.count > 0, "it has a version that it does not count")
	})
	c.eachKey(expiryTable, func(_ uint64, tail, _ []byte) {
		c.require(0, len(tail) > 8 && c.has(tail[8:]), "something is due to expire, and does not exist")
	})
	var file uint64
	var pinned map[uint64]bool // by that file's images
	catalog.EachVersion(c.r, func(ino, number uint64) {
		if c.has(versionKey(ino, int64(number))) {
			return
		}
		if ino != file {
			file, pinned = ino, c.pinnedVersions(ino)
		}
		c.require(ino, pinned[number], "the catalog has a version that the namespace lacks")
	})
}

// pinnedVersions leaves it to checkImage to report damage.
func (c checker) pinnedVersions(ino uint64) map[uint64]bool {
	pinned := map[uint64]bool{}
	for beyond := uint64(0); ; {
		image, _ := snapshots.FirstImage(c.r, inodeKey(ino), beyond)
		if image == nil || image.Until <= beyond {
			return pinned
		}
		was, _ := decodeInode(ino, image.Value)
		pinned[was.imaging.pinned], beyond = true, image.Until
	}
}

func (c checker) checkImage(image *snapshots.Image) {
	if !c.require(0, len(image.Key) >= keyHead && isStamped(image.Key), "there is an image of the key %q", image.Key) || len(image.Value) == 0 {
		return
	}
	ino := idOf(image.Key)
	stamp, err := stampOf(image.Key, image.Value)
	if !c.require(ino, err == nil && stamp == image.Stamp, "a snapshot's record of it is damaged") || image.Key[0] != inodeTable {
		return
	}
	n, err := loadAnyInode(c.r, ino)
	c.require(ino, err == nil && n.imaging.stamp >= image.Until, "a snapshot shows it, and its inode does not know that")
	if was, _ := decodeInode(ino, image.Value); was.contents.Generation > 0 {
		err := catalog.CheckVersion(c.r, ino, was.imaging.pinned, was.contents)
		c.require(ino, err == nil, "its contents in a snapshot are damaged: %v", err)
	}
}
