package disk

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxCopiesInMemory bounds an index that is being rebuilt on a disk that cannot hold it.
const maxCopiesInMemory = 4 << 20

// catchUp takes into the index whatever the packs and files hold beyond it. That is
// the last moments' work after a crash, and everything if the index is empty.
func (v *volume) catchUp(ctx context.Context) error {
	start := v.index.summarize()
	packs, err := v.listPacks()
	if err != nil {
		return err
	}
	for _, number := range packs {
		// Older packs were complete before the index heard of a newer one. The audit sees to them.
		if number < start.lastPack {
			continue
		}
		if err := cmp.Or(ctx.Err(), v.checkMemory()); err != nil {
			return err
		}
		if _, err := v.replayPack(number); err != nil {
			return err
		}
	}
	return v.adoptFiles(start.lastSerial, func() error { return cmp.Or(ctx.Err(), v.checkMemory()) })
}

func (v *volume) checkMemory() error {
	if s := v.index.summarize(); s.rebuilding() && s.copies > maxCopiesInMemory {
		return v.index.fs.detached()
	}
	return nil
}

// listPacks returns the numbers of this disk's packs, in order.
func (v *volume) listPacks() (numbers []uint64, err error) {
	names, err := v.list(v.path(packsDir))
	for _, name := range names {
		if number, id, ok := parsePackName(name); ok && id == v.id {
			numbers = append(numbers, number)
		} else {
			v.setAsideStranger(v.path(packsDir, name))
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// setAsideStranger leaves the file where it is if it cannot be moved. Nothing removes it there.
func (v *volume) setAsideStranger(path string) {
	// If the whole disk has been swapped, it is this volume that is the stranger.
	if v.present() != nil {
		return
	}
	if err := v.setAside(path, "it is none of this disk's packs or copies"); err != nil {
		v.logger.Warn("a stray file could not be set aside", "file", path, "error", err)
	}
}

// replayPack takes in the part of a closed pack that the index has not, and reports
// whether there were any records in it.
func (v *volume) replayPack(number uint64) (found bool, err error) {
	path := v.packPath(number)
	use, known := v.index.pack(number)
	size, err := v.sizeOf(path)
	if err != nil || size < 0 || known && size <= use.size {
		return false, err
	}
	old := number < v.index.summarize().lastPack
	records, gaps, err := v.scanPack(number, span{use.size, size}, old)
	if err != nil {
		return false, err
	}
	if old {
		// Later records outrank these, so only the bytes in the pack are of any use.
		records = slices.DeleteFunc(records, func(r record) bool { return !r.hasData() })
	}
	for _, gap := range gaps {
		v.logger.Error("part of a pack is damaged or torn; any copies in that part are lost", "file", path, "from", gap.from, "to", gap.to)
	}
	if len(gaps) > 0 {
		v.keep(path, "part of it cannot be understood")
	}
	// If a crash comes between two of these updates, applying the records again does no harm.
	for some := range slices.Chunk(records, maxJobRecords) {
		if err := v.index.update(func(u *update) error { return v.applyFound(u, number, some) }); err != nil {
			return false, err
		}
	}
	return len(records) > 0, v.index.update(func(u *update) error {
		u.advance(number, size)
		if len(gaps) > 0 {
			u.summary.doubted = 1
		}
		return nil
	})
}

// replayOldPack is replayPack while the log is running, when anything new in a closed pack
// was put back by hand. Those copies go to the head of the log: the grid may take them
// back, and a rebuild would otherwise obey the later records that deleted them.
func (v *volume) replayOldPack(ctx context.Context, number uint64) error {
	if found, err := v.replayPack(number); err != nil || !found {
		return err
	}
	v.logger.Warn("records that the index lacked were found", "file", v.packPath(number))
	v.findings.Add(1)
	use, _ := v.index.pack(number)
	if err := v.space.roomFor(use.live + ballastBytes); err != nil {
		return err
	}
	return v.emptyPack(ctx, number)
}

func (v *volume) applyFound(u *update, pack uint64, records []record) error {
	u.pack(pack)
	for i := range records {
		r := &records[i]
		if r.op == opFile && u.summary.rebuilding() {
			// The files speak for themselves. The record that deleted this one may be gone.
			u.summary.raise(marks{lastSerial: r.Serial})
			continue
		}
		if r.op == opFrame && u.summary.missedBefore(r.marks) && !u.summary.rebuilding() {
			v.logger.Error("part of the log is missing; any copies in that part are lost", "before", v.packPath(pack))
			u.summary.doubted = 1
		}
		ok, err := u.apply(pack, r)
		if err != nil {
			return err
		} else if !ok {
			v.keep(v.packPath(pack), fmt.Sprintf("it gives serial %#x to a second blob", r.Serial))
		}
		if r.damage == undamaged {
			continue
		}
		// It is no news if the copy is whole in another pack.
		if _, there, err := u.holds(r.place); err != nil {
			return err
		} else if there {
			v.logger.Warn("a copy in a pack is torn or damaged", "file", v.packPath(pack), "inode", r.Ino, "serial", r.Serial)
			v.onDamage(r.Name)
		}
	}
	return nil
}

// keep preserves a pack. If it cannot, the index is kept from the disk: no pack is
// then removed, and this one is looked at afresh when the disk is next opened.
func (v *volume) keep(path, why string) {
	if err := v.preserve(path, why); err != nil {
		v.index.fs.detach(fmt.Errorf("set %s aside: %w", path, err))
	}
}

func (v *volume) scanPack(number uint64, part span, checkAll bool) ([]record, []span, error) {
	path := v.packPath(number)
	file, err := v.fs.Open(path)
	if err != nil {
		if err := v.blameDisk(err); err != nil {
			return nil, nil, err
		}
		return nil, []span{part}, nil
	}
	defer file.Close()
	// A killed process, or a failed sync, may have left frames that are only in the
	// kernel's cache. If they cannot be synced, the disk is not to be trusted with more.
	if err := file.Sync(); err != nil {
		v.index.fs.detach(err)
	}
	evict(file, part.from, part.to)
	s := scanner{framing: framing{v.marker, number}, size: part.to, checkAll: checkAll}
	s.read = func(p []byte, offset int64) error { return v.readAround(file, p, offset) }
	return s.scan(part.from)
}

// readAround fills p, with a pattern that passes for nothing in place of bad sectors.
func (v *volume) readAround(file vfs.File, p []byte, offset int64) error {
	defer v.waits.end(v.waits.begin())
	if n, _ := file.ReadAt(p, offset); n == len(p) {
		return nil
	}
	for len(p) > 0 {
		sector := p[:min(int64(len(p)), sectorSize-offset%sectorSize)]
		if n, err := file.ReadAt(sector, offset); n < len(sector) {
			if err := v.blameDisk(err); err != nil {
				return err
			}
			for i := range sector {
				sector[i] = 0xff
			}
		}
		p, offset = p[len(sector):], offset+int64(len(sector))
	}
	return nil
}

// adoptFiles takes in the large copies that the index lacks, from about a serial on.
func (v *volume) adoptFiles(from uint64, pace func() error) error {
	groups, err := v.list(v.path(filesDir))
	if err != nil {
		return err
	}
	for _, name := range groups {
		group, ok := parseGroupName(name)
		if !ok && name != incomingDir {
			v.setAsideStranger(v.path(filesDir, name))
		} else if ok && group >= from>>groupShift {
			if err := v.adoptGroup(group, pace); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *volume) adoptGroup(group uint64, pace func() error) error {
	names, err := v.list(v.groupPath(group))
	if err != nil {
		if err := v.blameDisk(err); err != nil {
			return err
		}
		v.logger.Error("a folder of copies cannot be listed", "error", err)
	}
	for _, name := range names {
		c, id, ours := parseFileName(name)
		ours = ours && id == v.id && c.Serial>>groupShift == group
		if ours {
			if ours, err = v.adopt(c); err != nil {
				return err
			}
		}
		if !ours {
			v.setAsideStranger(v.fs.PathJoin(v.groupPath(group), name))
		}
		if err := pace(); err != nil {
			return err
		}
	}
	return nil
}

// adopt puts a large copy in the index, unless it is there, or is on its way in or out.
// It reports false if the index has something else under that serial.
func (v *volume) adopt(c Copy) (ok bool, err error) {
	if v.log != nil && v.log.serials.isPending(c.Serial) {
		return true, nil
	}
	if p, found, err := v.index.lookup(v.index.db, c.Serial); err != nil || found {
		return p.Copy == c && p.pack == 0, err
	}
	v.deleting.Lock()
	defer v.deleting.Unlock()
	if size, err := v.sizeOf(v.pathOf(place{Copy: c})); err == nil && size < 0 {
		return true, nil
	}
	if !v.index.summarize().rebuilding() {
		v.logger.Warn("a copy that the index lacked was found", "inode", c.Ino, "serial", c.Serial)
	}
	defer v.findings.Add(1)
	return true, v.index.update(func(u *update) error {
		u.insert(place{Copy: c})
		u.backlog.unlogged = true
		// Otherwise it is for the log to say how far the serials had got: if its end is
		// lost, a lower last serial is the only sign of that.
		if u.summary.rebuilding() {
			u.summary.raise(marks{lastSerial: c.Serial})
		}
		return nil
	})
}
