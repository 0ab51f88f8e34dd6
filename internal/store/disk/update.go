package disk

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/base/invariant"
)

// An update is one atomic change to the index. The summary and the packs' sizes are
// part of it, so whatever survives a crash says exactly where replay must begin.
type update struct {
	index   *index
	batch   *pebble.Batch
	summary summary
	packs   map[uint64]*packUse // those that change; nil for one that goes
	backlog backlog
}

func (x *index) update(change func(*update) error) error {
	x.writing.Lock()
	defer x.writing.Unlock()
	u := update{index: x, batch: x.db.NewIndexedBatch(), summary: x.summarize(), packs: map[uint64]*packUse{}}
	defer u.batch.Close()
	if err := change(&u); err != nil {
		return err
	}
	if err := u.check(); err != nil {
		invariant.Log(x.folder.Log, "stepping aside, to rebuild the index from the data", err)
		return x.failed(err)
	}
	for number, use := range u.packs {
		if use == nil {
			u.unset(key(keyPack, number))
		} else {
			u.set(key(keyPack, number), encodeValue(uint64(use.size), uint64(use.live)))
		}
	}
	u.set(key(keySummary), u.summary.encode())
	if u.summary.hole != x.summarize().hole {
		u.set(key(keyHole), encodeValue(u.summary.hole))
	}
	if err := u.batch.Commit(pebble.NoSync); err != nil {
		return x.failed(err)
	}

	x.mu.Lock()
	defer x.mu.Unlock()
	x.summary = u.summary
	for number, use := range u.packs {
		if use == nil {
			delete(x.packs, number)
		} else {
			x.packs[number] = *use
		}
	}
	x.backlog = backlog{x.backlog.frames + u.backlog.frames, x.backlog.bytes + u.backlog.bytes, x.backlog.unlogged || u.backlog.unlogged}
	return nil
}

// check keeps a miscount out of the index: a pack is deleted when nothing counts as live in it.
func (u *update) check() error {
	if s := u.summary; int64(s.copies) < 0 || int64(s.used) < 0 || s.damaged > s.copies {
		return invariant.Errorf("the index counts %d copies of %d bytes, with %d damaged", int64(s.copies), int64(s.used), int64(s.damaged))
	}
	for number, use := range u.packs {
		if use != nil && use.live < 0 {
			return invariant.Errorf("the index counts %d live bytes in pack %d", use.live, number)
		}
	}
	return nil
}

func (u *update) pack(number uint64) *packUse {
	if u.packs[number] == nil {
		use, _ := u.index.pack(number)
		u.packs[number] = &use
	}
	return u.packs[number]
}

// advance records that a pack has been taken in up to size.
func (u *update) advance(pack uint64, size int64) {
	use := u.pack(pack)
	u.backlog.bytes += size - use.size
	use.size = size
}

// apply carries out a record of a pack. It reports false, and does nothing, if the
// record's serial belongs to some other blob.
func (u *update) apply(pack uint64, r *record) (ok bool, err error) {
	if r.op == opFrame {
		if r.marks.frame >= u.summary.frame {
			u.summary.hole = r.hole
		}
		u.summary.raise(r.marks)
		u.summary.lastPack = max(u.summary.lastPack, pack)
		u.backlog.frames++
		return true, nil
	}
	old, found, err := u.index.lookup(u.batch, r.Serial)
	if err != nil || found && old.Name != r.Name {
		return false, err
	}
	p := r.place
	if found && r.op != opDelete {
		switch {
		case p.damage != undamaged:
			return true, nil // a torn move; the old place is still good
		case pack >= old.pack && u.summary.rebuilding():
			// The damage may be that of a torn move, which this one was not made from.
		case pack >= old.pack:
			p.damage = old.damage // a move takes the bytes as they are
		case old.damage == undamaged:
			return true, nil // an older pack, put back, is of use only if the copy has come to harm since
		}
	}
	if found {
		u.remove(old)
	}
	// A move counts even if the copy is not there: in a rebuild, its first pack may be gone.
	if r.op != opDelete {
		u.insert(p)
		u.summary.raise(marks{lastSerial: p.Serial})
	}
	return true, nil
}

func (u *update) insert(p place) {
	u.set(key(keyCopy, p.Serial), p.encode())
	u.set(key(keyMember, p.pack, p.Serial), encodeValue())
	u.summary.copies++
	if p.damage != undamaged {
		u.summary.damaged++
	}
	u.summary.used += uint64(p.Size)
	if p.pack != 0 {
		u.pack(p.pack).live += headerSize + storedSize(p.Size)
	}
}

func (u *update) remove(p place) {
	u.unset(key(keyCopy, p.Serial))
	u.unset(key(keyMember, p.pack, p.Serial))
	u.summary.copies--
	if p.damage != undamaged {
		u.summary.damaged--
	}
	u.summary.used -= uint64(p.Size)
	if p.pack != 0 {
		u.pack(p.pack).live -= headerSize + storedSize(p.Size)
	}
}

// holds reports whether a copy is still where it was, and returns what is now known of it.
func (u *update) holds(p place) (now place, there bool, err error) {
	now, found, err := u.index.lookup(u.batch, p.Serial)
	p.damage = now.damage
	return now, found && now == p, err
}

// Writes to a batch are to memory. They fail only when it reaches gigabytes.
func (u *update) set(key, value []byte) { _ = u.batch.Set(key, value, nil) }
func (u *update) unset(key []byte)      { _ = u.batch.Delete(key, nil) }
