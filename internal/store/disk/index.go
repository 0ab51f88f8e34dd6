package disk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/meta/kv/compactor"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk/device"
)

// The index's keys are one of these bytes followed by numbers. Its values are a
// version byte followed by numbers as varints.
const (
	keyCopy    = 'c' // serial: a place
	keySummary = 'h'
	keyMember  = 'm' // pack, serial: the copy lives in that pack or, for pack 0, in a file
	keyPack    = 'p' // pack: a packUse
	keyHole    = 'u' // the summary's hole
	keyScrub   = 's' // a scrubState

	// The index is flushed before a restart would have to replay more than this.
	maxReplayFrames = 20_000
	maxReplayBytes  = 256 << 20
)

func key(kind byte, numbers ...uint64) []byte {
	b := append(make([]byte, 0, 17), kind)
	for _, n := range numbers {
		b = order.AppendUint64(b, n)
	}
	return b
}

type packUse struct {
	size int64 // how much of the pack the index has taken in
	live int64 // how much of that belongs to copies that live there
}

// An index says where each copy is. All of it can be rebuilt from the packs and files.
type index struct {
	db          *pebble.DB
	fs          *indexFS
	folder      *folder
	compactions *compactor.Scheduler
	broken      atomic.Pointer[error] // see brokenBy

	writing sync.Mutex // held for the whole of an update

	mu      sync.Mutex
	summary summary
	packs   map[uint64]packUse
	backlog backlog
}

// A backlog is what has changed since the last flush.
type backlog struct {
	frames, bytes int64
	unlogged      bool // some of it is in no pack, so replay would not bring it back
}

// openIndex opens the index that is on fs, or makes an empty one.
func openIndex(f *folder, fs vfs.FS) (_ *index, err error) {
	compactions := compactor.New()
	x := &index{folder: f, compactions: compactions, packs: map[uint64]packUse{}}
	// A compaction would copy the whole index into memory.
	x.fs = newIndexFS(fs, f.Path(indexDir), func() { compactions.Pause(math.MaxInt64 / 2) })
	o := &pebble.Options{
		FS:                    x.fs,
		DisableWAL:            true,
		CacheSize:             48 << 20, // the memtables come out of this
		MemTableSize:          8 << 20,
		MaxOpenFiles:          500,
		L0StopWritesThreshold: 1000, // compactions may have been stopped
		FormatMajorVersion:    pebble.FormatNewest,
		Logger:                pebbleLog{f.Log},
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = x.failed(info.Details) },
			BackgroundError: compactor.WithBackoff(func(err error) { _ = x.failed(err) }),
		},
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.Experimental.CompactionScheduler = compactions
	if x.db, err = pebble.Open(x.fs.dir, o); err != nil {
		return nil, err
	}
	compactions.Start()
	if err := x.loadSummary(); err != nil {
		return nil, errors.Join(err, x.db.Close())
	}
	return x, nil
}

func (x *index) loadSummary() error {
	if _, err := x.load(key(keySummary), x.summary.fields()...); err != nil {
		return err
	}
	if _, err := x.load(key(keyHole), &x.summary.hole); err != nil {
		return err
	}
	return x.scan(key(keyPack, 0), key(keyPack, math.MaxUint64), func(number uint64, value []byte) (bool, error) {
		var size, live uint64
		err := decodeValue(value, &size, &live)
		x.packs[number] = packUse{int64(size), int64(live)}
		return true, err
	})
}

type pebbleLog struct{ log *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

// failed takes note of an error from Pebble. A rebuild may take hours, so the index
// is blamed only if the rest of the disk is in order.
func (x *index) failed(err error) error {
	if err == nil || device.Exhausted(err) {
		return err
	}
	if cause := x.fs.detached(); !errors.Is(err, cause) && x.folder.present() == nil {
		x.broken.CompareAndSwap(nil, &err)
	}
	x.fs.detach(err)
	return wire.Errorf(wire.Unreachable, "the store's index failed: %v", err)
}

// brokenBy returns why the index must be rebuilt, or nil.
func (x *index) brokenBy() error {
	if cause := x.broken.Load(); cause != nil {
		return *cause
	}
	return nil
}

func (x *index) summarize() summary {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.summary
}

func (x *index) pack(number uint64) (use packUse, known bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	use, known = x.packs[number]
	return use, known
}

func (x *index) allPacks() map[uint64]packUse {
	x.mu.Lock()
	defer x.mu.Unlock()
	return maps.Clone(x.packs)
}

// eachPack holds a lock, so visit must be brief.
func (x *index) eachPack(visit func(number uint64, use packUse)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for number, use := range x.packs {
		visit(number, use)
	}
}

func (x *index) flushIsDue() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.backlog.frames > maxReplayFrames || x.backlog.bytes > maxReplayBytes || x.backlog.unlogged
}

// flush makes all the updates so far durable.
func (x *index) flush(ctx context.Context) error {
	if err := x.fs.detached(); err != nil {
		return err
	}
	x.mu.Lock()
	x.backlog = backlog{}
	x.mu.Unlock()
	done, err := x.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-done:
		return x.fs.detached()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// get hands a key's value to decode.
func (x *index) get(r pebble.Reader, key []byte, decode func([]byte) error) (found bool, err error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, x.failed(err)
	}
	defer closer.Close()
	return true, x.failed(decode(value))
}

func (x *index) load(key []byte, fields ...*uint64) (found bool, err error) {
	return x.get(x.db, key, func(value []byte) error { return decodeValue(value, fields...) })
}

func (x *index) lookup(r pebble.Reader, serial uint64) (p place, found bool, err error) {
	found, err = x.get(r, key(keyCopy, serial), func(value []byte) (err error) {
		p, err = decodePlace(serial, value)
		return err
	})
	return p, found, err
}

func (x *index) find(name Name) (place, error) {
	p, found, err := x.lookup(x.db, name.Serial)
	if err == nil && (!found || p.Name != name) {
		err = wire.Errorf(wire.NotFound, "no copy %#x of inode %d", name.Serial, name.Ino)
	}
	return p, err
}

// scan visits the keys from lo up to hi, with the number that ends each. An error from
// visit means that the value is bad.
func (x *index) scan(lo, hi []byte, visit func(number uint64, value []byte) (more bool, err error)) error {
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return x.failed(err)
	}
	for more := it.First(); more && err == nil; more = more && it.Next() {
		if len(it.Key()) != len(lo) {
			err = errBadValue
			break
		}
		more, err = visit(order.Uint64(it.Key()[len(lo)-8:]), it.Value())
	}
	return x.failed(errors.Join(err, it.Close()))
}

func (x *index) list(after, through uint64, limit int) (copies []Copy, more bool, err error) {
	through = min(through, math.MaxUint64-1)
	if after >= through {
		return nil, false, nil
	}
	err = x.scan(key(keyCopy, after+1), key(keyCopy, through+1), func(serial uint64, value []byte) (bool, error) {
		more = len(copies) == limit
		if more {
			return false, nil
		}
		p, err := decodePlace(serial, value)
		p.Damaged = p.damage != undamaged
		copies = append(copies, p.Copy)
		return true, err
	})
	return copies, more, err
}

const memberPage = 1024

// eachMember visits, a page at a time, the copies in a pack or, for pack 0, those in files.
func (x *index) eachMember(pack uint64, visit func([]place) error) error {
	for after := uint64(0); ; {
		var serials []uint64
		err := x.scan(key(keyMember, pack, after+1), key(keyMember, pack, math.MaxUint64), func(serial uint64, _ []byte) (bool, error) {
			serials, after = append(serials, serial), serial
			return len(serials) < memberPage, nil
		})
		if err != nil || len(serials) == 0 {
			return err
		}
		var members []place
		for _, serial := range serials {
			if p, found, err := x.lookup(x.db, serial); err != nil {
				return err
			} else if found && p.pack == pack {
				members = append(members, p)
			}
		}
		if err := visit(members); err != nil {
			return err
		}
	}
}
