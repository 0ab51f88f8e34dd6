package disk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/twinfs/twinfs/internal/kv/compactor"
	"github.com/twinfs/twinfs/internal/wire"
)

// The index's keys are one of these bytes followed by numbers. Its values are a
// version byte followed by numbers as varints.
const (
	keyCopy       = 'c' // serial: a place
	keyFile       = 'f' // file number: the file is logged
	keyCheckpoint = 'h'
	keyMember     = 'm' // pack, serial: the copy lives in that pack
	keyPack       = 'p' // pack: its live bytes
	keyScrub      = 's' // the last serial scrubbed

	maxReplayFrames = 20_000
)

func key(kind byte, numbers ...uint64) []byte {
	b := append(make([]byte, 0, 17), kind)
	for _, n := range numbers {
		b = order.AppendUint64(b, n)
	}
	return b
}

func (d *Disk) openIndex() (err error) {
	o := &pebble.Options{
		FS:                 d.fs,
		DisableWAL:         true,
		CacheSize:          48 << 20, // the memtables come out of this
		MemTableSize:       8 << 20,
		MaxOpenFiles:       500,
		FormatMajorVersion: pebble.FormatNewest,
		Logger:             pebbleLog{d.opts.Log},
		EventListener: &pebble.EventListener{
			// The default is to exit, but the other copies can still be served.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.opts.Log.Error("the index is damaged: drain this store and wipe it", "file", info.Path)
			},
		},
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	compactions := compactor.New()
	o.Experimental.CompactionScheduler = compactions
	if d.index, err = pebble.Open(d.fs.PathJoin(d.dir, "index"), o); err == nil {
		compactions.Start()
	}
	return err
}

type pebbleLog struct{ log *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

// flushIndex makes all that has been applied so far durable in the index.
func (d *Disk) flushIndex(ctx context.Context) error {
	if err := d.checkRoom(); err != nil {
		return err
	}
	frame := d.checkpoint().frame
	done, err := d.index.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-done:
		d.flushed = frame
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// load decodes a key's value into fields.
func load(r pebble.Reader, key []byte, fields ...*uint64) (found bool, err error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	return true, decodeValue(value, fields...)
}

func lookup(r pebble.Reader, serial uint64) (p place, found bool, err error) {
	value, closer, err := r.Get(key(keyCopy, serial))
	if errors.Is(err, pebble.ErrNotFound) {
		return p, false, nil
	} else if err != nil {
		return p, false, err
	}
	defer closer.Close()
	p, err = decodePlace(serial, value)
	return p, true, err
}

func (d *Disk) find(name Name) (place, error) {
	p, found, err := lookup(d.index, name.Serial)
	if err == nil && (!found || p.Name != name) {
		err = wire.Errorf(wire.NotFound, "no copy %#x of inode %d", name.Serial, name.Ino)
	}
	return p, err
}

// scan visits the keys from lo up to hi, with the number that ends each.
func (d *Disk) scan(lo, hi []byte, visit func(number uint64, value []byte) (more bool, err error)) error {
	it, err := d.index.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return err
	}
	for more := it.First(); more && err == nil; more = more && it.Next() {
		if len(it.Key()) != len(lo) {
			err = errBadValue
			break
		}
		more, err = visit(order.Uint64(it.Key()[len(lo)-8:]), it.Value())
	}
	return errors.Join(err, it.Close())
}

// List returns, in order, up to limit of the copies with serials above after and
// no higher than through.
func (d *Disk) List(after, through uint64, limit int) (copies []Copy, more bool, err error) {
	through = min(through, math.MaxUint64-1)
	if after >= through {
		return nil, false, nil
	}
	err = d.scan(key(keyCopy, after+1), key(keyCopy, through+1), func(serial uint64, value []byte) (bool, error) {
		if more = len(copies) == limit; more {
			return false, nil
		}
		p, err := decodePlace(serial, value)
		_, p.Damaged = d.bad.Load(serial)
		copies = append(copies, p.Copy)
		return true, err
	})
	return copies, more, err
}

// An update is one frame's effect on the index. It is written in one batch with
// the checkpoint, so replay applies each frame exactly once.
type update struct {
	batch *pebble.Batch
	head  checkpoint
	live  map[uint64]int64 // the change in each pack's live bytes
}

// apply brings the index up to the end of the durable frame at offset in pack.
func (d *Disk) apply(pack uint64, offset int64, h header, entries []entry) error {
	u := update{batch: d.index.NewIndexedBatch(), head: d.checkpoint(), live: map[uint64]int64{}}
	defer u.batch.Close()
	u.head.marks, u.head.pack, u.head.offset = h.marks, pack, uint64(offset+h.length())
	at := offset + h.dataAt()
	for _, e := range entries {
		p := place{Copy: e.Copy, file: e.file}
		if e.file == 0 {
			p.pack, p.offset = pack, at
		}
		if err := u.add(e.op, p); err != nil {
			return err
		}
		at += e.dataLen()
	}

	d.mu.Lock()
	for number, change := range u.live {
		if use := d.packs[number]; use != nil {
			change += use.live
		}
		if u.live[number] = change; change > 0 {
			u.set(key(keyPack, number), encodeValue(uint64(change)))
		} else {
			u.unset(key(keyPack, number))
		}
	}
	d.mu.Unlock()
	u.set(key(keyCheckpoint), u.head.encode())
	if err := u.batch.Commit(pebble.NoSync); err != nil {
		return err
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	d.head = u.head
	d.packs[pack].size = max(d.packs[pack].size, offset+h.length())
	for number, live := range u.live {
		if use := d.packs[number]; use != nil {
			use.live = live
		}
	}
	return nil
}

func (u *update) add(op op, p place) error {
	// Even a new copy may be there already, if its frame was written twice.
	old, found, err := lookup(u.batch, p.Serial)
	if err != nil {
		return err
	}
	if found {
		u.remove(old)
	}
	if op == opPack || op == opFile || op == opMove && found {
		u.insert(p)
	}
	return nil
}

func (u *update) insert(p place) {
	u.set(key(keyCopy, p.Serial), p.encode())
	u.head.used += uint64(p.Size)
	if p.file != 0 {
		u.set(key(keyFile, p.file), encodeValue())
		return
	}
	u.set(key(keyMember, p.pack, p.Serial), encodeValue())
	u.live[p.pack] += entrySize + storedSize(p.Size)
}

func (u *update) remove(p place) {
	u.unset(key(keyCopy, p.Serial))
	u.head.used -= uint64(p.Size)
	if p.file != 0 {
		u.unset(key(keyFile, p.file))
		return
	}
	u.unset(key(keyMember, p.pack, p.Serial))
	u.live[p.pack] -= entrySize + storedSize(p.Size)
}

// Writes to a batch are to memory. They fail only when it reaches gigabytes.
func (u *update) set(key, value []byte) { _ = u.batch.Set(key, value, nil) }
func (u *update) unset(key []byte)      { _ = u.batch.Delete(key, nil) }
