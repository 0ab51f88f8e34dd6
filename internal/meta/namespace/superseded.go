package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A restore takes, of each path, the file that was deleted last. But a hard link that is removed puts nothing
// in the trash, so an older file would pass for the last. Such a file is superseded. The link leaves a former entry,
// which may be in another directory than the older file's, since a path's directory can be removed and made again.

// lostLinksKey is there for a directory that has lost a hard link that a trash or a safety net would have kept. It has
// the last time at which a removal may have left no former entry, or zero. That is for want of room, or because
// a safety net took the directory without all that was in it.
func lostLinksKey(dir uint64) []byte { return kv.LostLinksTable.Key(dir) }

func (c *call) markLostLink(dir uint64, unrecorded int64) {
	if _, marked := c.r.Get(lostLinksKey(dir)); !marked || unrecorded != 0 {
		noteUnrecorded(c.tx, dir, unrecorded)
	}
}

func noteUnrecorded(tx kv.Txn, dir uint64, at int64) {
	tx.Put(lostLinksKey(dir), codec.NewWriter(10).Int(at))
}

// isPartial reports whether a deleted directory may have had files of which no former entry tells.
func isPartial(r kv.Reader, n *inode) bool {
	if !n.isDir() || !n.trashed() {
		return false
	}
	value, _ := r.Get(lostLinksKey(n.ino))
	fields := codec.NewReader(value)
	return fields.Int() > n.stamps.born
}

// maxNamesakeReads bounds what one page of the trash reads to find other directories of the same paths.
const maxNamesakeReads = 1 << 17

// namesakes finds the directories that have had the same path. It serves one page of the trash.
type namesakes struct {
	places *pathCache
	byPath map[string]*lineage
	reads  int
}

// A lineage is all the directories that have had one path.
type lineage struct {
	dirs      []uint64         // in order
	lostLinks map[uint64]int64 // those with a lostLinksKey, and its value
}

func newNamesakes(places *pathCache) *namesakes {
	return &namesakes{places: places, byPath: map[string]*lineage{}}
}

// superseded reports whether a hard link was removed under a trashed file's path, after the file.
// If finding out would take too long, the answer is yes, so that the user has to choose.
func (s *namesakes) superseded(n *inode) bool {
	defer func() {
		if s.reads > maxNamesakeReads/2 { // the page ends here, so that no file is short of reads for being late in it
			s.places.work = MaxPage
		}
	}()
	if s.supersededInPlace(n) {
		return true
	}
	lostLinks := s.lineageOf(n.parent).lostLinks
	for _, dir := range slices.Sorted(maps.Keys(lostLinks)) {
		if dir == n.parent {
			continue
		}
		is := lostLinks[dir] > n.deleted
		s.eachFormer(dir, n.name, n.ctime, func(e former) bool {
			is = is || e.why == superseding
			return !is
		})
		if is {
			return true
		}
	}
	return s.reads > maxNamesakeReads
}

// supersededInPlace reports whether the next file to be removed under the name, in the same directory, was a hard link.
func (s *namesakes) supersededInPlace(n *inode) (is bool) {
	named := cmp.Or(n.stamps.named, n.ctime)
	s.eachFormer(n.parent, n.name, named, func(e former) bool {
		if e.ino == n.ino || e.from < named || e.why == moved {
			return true
		}
		is = e.why == superseding
		return false
	})
	return is
}

const (
	// maxLinksSearched bounds the former entries that are read for one directory.
	maxLinksSearched = 1 << 14
	// A name that lasted less than briefName, and went over tidiedBefore its directory, was a program's own. Git renames by a link and a removal.
	briefName, tidiedBefore = int64(time.Minute), int64(2 * time.Second)
)

// lostLinkIn returns the last name that a directory has lost as one of several hard links, or nil.
func (s *namesakes) lostLinkIn(dir *inode) (last *wire.Trashed) {
	r := s.places.c.r
	if !dir.isDir() {
		return nil
	} else if _, marked := r.Get(lostLinksKey(dir.ino)); !marked {
		return nil
	}
	var ends []former // the last of each name
	read := 0
	r.Scan(key(formerTable, dir.ino, nil), key(formerTable, dir.ino+1, nil), func(key, value []byte) bool {
		if e, err := decodeFormer(key, value); err == nil && len(ends) > 0 && bytes.Equal(ends[len(ends)-1].name, e.name) {
			ends[len(ends)-1] = e
		} else if err == nil {
			ends = append(ends, e)
		}
		read++
		return read < maxLinksSearched
	})
	s.places.work += read * MaxPage / maxLinksSearched
	removals := []int64{dir.ctime}
	if dir.links > 0 {
		ends, removals = s.stillMissing(dir, ends)
	}
	for _, e := range ends {
		next, _ := slices.BinarySearch(removals, e.until-tidiedBefore)
		tidied := e.until-e.from < briefName && (next == len(removals) && dir.links > 0 || next < len(removals) && removals[next]-e.until > tidiedBefore)
		if e.why == superseding && e.until > dir.stamps.born && !tidied && e.until > last.GetDeleted() {
			last = &wire.Trashed{Path: e.name, Deleted: e.until}
		}
	}
	return last
}

// stillMissing narrows the last endings in a directory that stays to the caller's, whose names are free.
// It also returns, in order, when those of them went that are in the trash.
func (s *namesakes) stillMissing(dir *inode, ends []former) (missing []former, removals []int64) {
	for _, e := range ends {
		if _, taken := s.places.c.r.Get(entryKey(dir.ino, e.name)); taken || !s.places.c.concerns(e.record) {
			continue
		}
		if missing = append(missing, e); e.why == removed {
			removals = append(removals, e.until)
		}
	}
	slices.Sort(removals)
	return missing, removals
}

// lostLinksCursorSize tells a cursor of listLostLinks from the others. Release 0.3.0 takes one for the end of the trash.
const lostLinksCursorSize = keyHead

// listLostLinks adds to the page the lost links of directories that were not deleted, from one on.
func (s *namesakes) listLostLinks(from uint64) {
	c := s.places.c
	page := c.reply.Trash
	c.r.Scan(lostLinksKey(from), kv.PrefixEnd(kv.LostLinksTable.Key()), func(mark, _ []byte) bool {
		ino := binary.BigEndian.Uint64(mark[kv.PrefixLen:])
		if ino != from && s.places.spent() {
			page.Next = key(0xff, ino, nil)
			return false
		}
		at := s.places.find(ino)
		if !at.inside || !at.reachable || at.dir == nil || at.dir.links == 0 || !c.permits(at.dir, mayWrite|mayExec) {
			return true
		}
		if link := s.lostLinkIn(at.dir); link != nil {
			page.LostLinks = append(page.LostLinks, &wire.Trashed{Parent: ino, Path: []byte(at.join(link.Path)), Deleted: link.Deleted})
		}
		return true
	})
}

// eachFormer visits the former entries of a name that ended at a time or later.
func (s *namesakes) eachFormer(dir uint64, name []byte, since int64, visit func(former) bool) {
	if s.reads++; s.reads > maxNamesakeReads {
		return
	}
	prefix := formerPrefix(dir, name)
	s.places.c.r.Scan(appendTime(bytes.Clone(prefix), since), kv.PrefixEnd(prefix), func(key, value []byte) bool {
		s.reads++
		e, err := decodeFormer(key, value)
		return (err != nil || visit(e)) && s.reads <= maxNamesakeReads
	})
}

// lineageOf returns only the directory itself if that still has its name, or if its path is unknown.
func (s *namesakes) lineageOf(ino uint64) *lineage {
	at, r := s.places.find(ino), s.places.c.r
	if at.dir == nil || at.dir.links > 0 || strings.HasPrefix(at.path, lostPath) {
		return &lineage{dirs: []uint64{ino}}
	}
	if known := s.byPath[at.path]; known != nil {
		if _, has := slices.BinarySearch(known.dirs, ino); has {
			return known
		}
	}
	l := &lineage{dirs: []uint64{ino}, lostLinks: map[uint64]int64{}}
	for _, parent := range s.lineageOf(at.dir.parent).dirs {
		s.eachFormer(parent, at.dir.name, 0, func(e former) bool {
			l.dirs = append(l.dirs, e.ino)
			return true
		})
		if s.reads > maxNamesakeReads {
			break
		}
		value, _ := r.Get(entryKey(parent, at.dir.name))
		if present, _, err := decodeEntry(value); err == nil {
			l.dirs = append(l.dirs, present)
		}
	}
	slices.Sort(l.dirs)
	l.dirs = slices.Compact(l.dirs)
	for _, dir := range l.dirs {
		if value, marked := r.Get(lostLinksKey(dir)); marked {
			fields := codec.NewReader(value)
			l.lostLinks[dir] = fields.Int()
		}
	}
	s.byPath[at.path] = l
	return l
}
