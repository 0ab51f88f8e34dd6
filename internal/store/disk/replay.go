package disk

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/store/disk/device"
)

// maxCopiesInMemory bounds an index that is being rebuilt on a disk that cannot hold it.
const maxCopiesInMemory = 4 << 20

// The replayer brings into the index what the packs and files hold, and it does not know of.
type replayer struct {
	*copySet
	serials *serials // nil until the log is running
}

// catchUp takes into the index whatever the packs and files hold beyond it. That is
// the last moments' work after a crash, and everything if the index is empty.
func (r *replayer) catchUp(ctx context.Context) error {
	start := r.index.summarize()
	packs, err := r.listPacks()
	if err != nil {
		return err
	}
	for _, number := range packs {
		// Older packs were complete before the index heard of a newer one. The audit sees to them.
		if number < start.lastPack {
			continue
		}
		if err := cmp.Or(ctx.Err(), r.checkMemory()); err != nil {
			return err
		}
		if _, err := r.replayPack(number); err != nil {
			return err
		}
	}
	return r.adoptFiles(start.lastSerial, func() error { return cmp.Or(ctx.Err(), r.checkMemory()) })
}

func (r *replayer) checkMemory() error {
	if s := r.index.summarize(); s.rebuilding() && s.copies > maxCopiesInMemory {
		return r.index.fs.detached()
	}
	return nil
}

// listPacks returns the numbers of this disk's packs, in order.
func (r *replayer) listPacks() (numbers []uint64, err error) {
	names, err := r.List(r.Path(packsDir))
	for _, name := range names {
		if number, id, ok := parsePackName(name); ok && id == r.id {
			numbers = append(numbers, number)
		} else {
			r.setAsideStranger(r.Path(packsDir, name))
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// setAsideStranger leaves the file where it is if it cannot be moved. Nothing removes it there.
func (r *replayer) setAsideStranger(path string) {
	// If the whole disk has been swapped, it is this volume that is the stranger.
	if r.present() != nil {
		return
	}
	if err := r.setAside(path, "it is none of this disk's packs or copies"); err != nil {
		r.Log.Warn("a stray file could not be set aside", "file", path, "error", err)
	}
}

// replayPack takes in the part of a closed pack that the index has not, and reports
// whether there were any records in it.
func (r *replayer) replayPack(number uint64) (found bool, err error) {
	path := r.packPath(number)
	use, known := r.index.pack(number)
	size, err := r.SizeOf(path)
	if err != nil || size < 0 || known && size <= use.size {
		return false, err
	}
	old := number < r.index.summarize().lastPack
	records, gaps, err := r.scanPack(number, span{use.size, size}, old)
	if err != nil {
		return false, err
	}
	if old {
		// Later records outrank these, so only the bytes in the pack are of any use.
		records = slices.DeleteFunc(records, func(rec record) bool { return !rec.hasData() })
	}
	for _, gap := range gaps {
		r.Log.Error("part of a pack is damaged or torn; any copies in that part are lost", "file", path, "from", gap.from, "to", gap.to)
	}
	if len(gaps) > 0 {
		r.keep(path, "part of it cannot be understood")
	}
	// If a crash comes between two of these updates, applying the records again does no harm.
	for some := range slices.Chunk(records, maxJobRecords) {
		if err := r.index.update(func(u *update) error { return r.applyFound(u, number, some) }); err != nil {
			return false, err
		}
	}
	return len(records) > 0, r.index.update(func(u *update) error {
		u.advance(number, size)
		if len(gaps) > 0 {
			u.summary.doubted = 1
		}
		return nil
	})
}

func (r *replayer) applyFound(u *update, pack uint64, records []record) error {
	u.pack(pack)
	for i := range records {
		rec := &records[i]
		if rec.op == opFile && u.summary.rebuilding() {
			// The files speak for themselves. The record that deleted this one may be gone.
			u.summary.raise(marks{lastSerial: rec.Serial})
			continue
		}
		if rec.op == opFrame && u.summary.missedBefore(rec.marks) && !u.summary.rebuilding() {
			r.Log.Error("part of the log is missing; any copies in that part are lost", "before", r.packPath(pack))
			u.summary.doubted = 1
		}
		ok, err := u.apply(pack, rec)
		if err != nil {
			return err
		} else if !ok {
			r.keep(r.packPath(pack), fmt.Sprintf("it gives serial %#x to a second blob", rec.Serial))
		}
		if rec.damage == undamaged {
			continue
		}
		// It is no news if the copy is whole in another pack.
		if _, there, err := u.holds(rec.place); err != nil {
			return err
		} else if there {
			r.Log.Warn("a copy in a pack is torn or damaged", "file", r.packPath(pack), "inode", rec.Ino, "serial", rec.Serial)
			r.onDamage(rec.Name)
		}
	}
	return nil
}

// keep preserves a pack. If it cannot, the index is kept from the disk: no pack is
// then removed, and this one is looked at afresh when the disk is next opened.
func (r *replayer) keep(path, why string) {
	if err := r.preserve(path, why); err != nil {
		r.index.fs.detach(fmt.Errorf("set %s aside: %w", path, err))
	}
}

func (r *replayer) scanPack(number uint64, part span, checkAll bool) ([]record, []span, error) {
	path := r.packPath(number)
	file, err := r.FS.Open(path)
	if err != nil {
		if err := r.blameDisk(err); err != nil {
			return nil, nil, err
		}
		return nil, []span{part}, nil
	}
	defer file.Close()
	// A killed process, or a failed sync, may have left frames that are only in the
	// kernel's cache. If they cannot be synced, the disk is not to be trusted with more.
	if err := file.Sync(); err != nil {
		r.index.fs.detach(err)
	}
	device.Evict(file, part.from, part.to)
	s := scanner{framing: framing{r.marker, number}, size: part.to, checkAll: checkAll}
	s.read = func(p []byte, offset int64) error { return r.readAround(file, p, offset) }
	return s.scan(part.from)
}

// readAround fills p, with a pattern that passes for nothing in place of bad sectors.
func (r *replayer) readAround(file vfs.File, p []byte, offset int64) error {
	defer r.Waits.End(r.Waits.Begin())
	if n, _ := file.ReadAt(p, offset); n == len(p) {
		return nil
	}
	for len(p) > 0 {
		sector := p[:min(int64(len(p)), device.SectorSize-offset%device.SectorSize)]
		if n, err := file.ReadAt(sector, offset); n < len(sector) {
			if err := r.blameDisk(err); err != nil {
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
func (r *replayer) adoptFiles(from uint64, pace func() error) error {
	groups, err := r.List(r.Path(filesDir))
	if err != nil {
		return err
	}
	for _, name := range groups {
		group, ok := parseGroupName(name)
		if !ok && name != incomingDir {
			r.setAsideStranger(r.Path(filesDir, name))
		} else if ok && group >= from>>groupShift {
			if err := r.adoptGroup(group, pace); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replayer) adoptGroup(group uint64, pace func() error) error {
	names, err := r.List(r.groupPath(group))
	if err != nil {
		if err := r.blameDisk(err); err != nil {
			return err
		}
		r.Log.Error("a folder of copies cannot be listed", "error", err)
	}
	for _, name := range names {
		c, id, ours := parseFileName(name)
		ours = ours && id == r.id && c.Serial>>groupShift == group
		if ours {
			if ours, err = r.adopt(c); err != nil {
				return err
			}
		}
		if !ours {
			r.setAsideStranger(r.FS.PathJoin(r.groupPath(group), name))
		}
		if err := pace(); err != nil {
			return err
		}
	}
	return nil
}

// adopt puts a large copy in the index, unless it is there, or is on its way in or out.
// It reports false if the index has something else under that serial.
func (r *replayer) adopt(c Copy) (ok bool, err error) {
	if r.serials != nil && r.serials.isPending(c.Serial) {
		return true, nil
	}
	if p, found, err := r.index.lookup(r.index.db, c.Serial); err != nil || found {
		return p.Copy == c && p.pack == 0, err
	}
	r.deleting.Lock()
	defer r.deleting.Unlock()
	if size, err := r.SizeOf(r.pathOf(place{Copy: c})); err == nil && size < 0 {
		return true, nil
	}
	if !r.index.summarize().rebuilding() {
		r.Log.Warn("a copy that the index lacked was found", "inode", c.Ino, "serial", c.Serial)
	}
	if err := r.syncFound(c); err != nil {
		return true, err
	}
	defer r.findings.Add(1)
	return true, r.index.update(func(u *update) error {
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

// syncFound makes a large copy durable before it is listed. A killed process may have left it only in the
// kernel's cache, where it would pass for intact. A file that cannot be opened is left for its readers to find bad.
func (r *replayer) syncFound(c Copy) error {
	file, err := r.FS.Open(r.pathOf(place{Copy: c}))
	if err != nil {
		return r.blameDisk(err)
	}
	defer file.Close()
	if err := cmp.Or(file.Sync(), r.SyncDir(r.groupPath(c.Serial>>groupShift))); err != nil {
		r.index.fs.detach(err) // as for a pack
	}
	device.Evict(file, 0, c.Size)
	return nil
}
