package metadb

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/compactor"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// maxCheckpoints bounds what a flapping link can cost in disk and in the work of a read.
	maxCheckpoints = 16
	// checkpointCacheBytes is small, as a checkpoint is read only in an outage.
	checkpointCacheBytes = 8 << 20
	// gapFile is in the folder of a checkpoint whose successor is lost, or was never made.
	gapFile = "GAP"
)

// Checkpoints are earlier states of the keys, each a Pebble of its own that shares its
// tables with the database's through hard links. No change depends on one, so trouble in
// reading one never stops the database: that checkpoint is dropped.
type Checkpoints struct {
	fs         vfs.FS
	dir        string
	stagingDir string
	history    *history
	source     *engine.Engine
	lifetime   *engine.Lifetime
	log        *slog.Logger

	changing sync.Mutex                       // held while one is made or removed
	mu       sync.RWMutex                     // held for reading while any is read
	list     []checkpoint                     // oldest first
	names    atomic.Pointer[[]checkpointName] // newest first
	made     uint64                           // the highest number in any name so far; needs changing
}

// set needs changing, unless the database is being opened.
func (c *Checkpoints) set(list []checkpoint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.list = list
	var names []checkpointName
	for _, each := range slices.Backward(list) {
		names = append(names, parseCheckpointName(each.name))
	}
	c.names.Store(&names)
}

type checkpoint struct {
	name string // a checkpointName
	db   *pebble.DB
	gap  bool
}

// BeforeGap reports whether a checkpoint is missing between this one and the next newer state.
func (c checkpoint) BeforeGap() bool { return c.gap }

// Ends returns the last record of each, newest first, apart from records that have been replaced since.
// It never waits for the disk.
func (c *Checkpoints) Ends() (ends []uint64) {
	if names := c.names.Load(); names != nil {
		for _, name := range *names {
			ends = append(ends, name.endIn(c.history.begun()))
		}
	}
	return ends
}

// Oldest returns the last record of the oldest, or zero.
func (c *Checkpoints) Oldest() uint64 {
	if ends := c.Ends(); len(ends) > 0 {
		return ends[len(ends)-1]
	}
	return 0
}

// Add durably keeps the keys as the Latest view shows them, until Drop. If it fails, it leaves a gap.
// The history must not be changed meanwhile.
func (c *Checkpoints) Add() error {
	if err := c.lifetime.Enter(); err != nil {
		return err
	}
	defer c.lifetime.Leave()
	c.changing.Lock()
	defer c.changing.Unlock()
	if err := c.add(); err != nil {
		c.markGap(len(c.list))
		return err
	}
	if len(c.list) > maxCheckpoints {
		// The oldest has every file, and the next shows which of those the first absence changed.
		c.discard(c.list[2].name)
	}
	return nil
}

// markGap durably notes that a checkpoint is missing after the oldest n. If it cannot, they go. It needs changing.
func (c *Checkpoints) markGap(n int) {
	if n == 0 || c.list[n-1].gap {
		return
	}
	if err := durable.Replace(c.fs, c.fs.PathJoin(c.path(c.list[n-1].name), gapFile), nil); err != nil {
		c.log.Warn("a gap cannot be noted, so the checkpoints before it are dropped", "error", err)
		for range n {
			c.remove(c.list[0].name)
		}
		return
	}
	list := slices.Clone(c.list)
	list[n-1].gap = true
	c.set(list)
}

// discard is remove for one that may have older ones before it.
func (c *Checkpoints) discard(name string) {
	older, _ := slices.BinarySearchFunc(c.list, name, func(old checkpoint, name string) int { return cmp.Compare(old.name, name) })
	c.markGap(older)
	c.remove(name)
}

func (c *Checkpoints) add() error {
	end, unapplied := c.history.unapplied()
	epoch := c.history.begun().of(end.seq)
	if len(c.list) > 0 {
		if newest := parseCheckpointName(c.list[len(c.list)-1].name); newest.epoch == epoch && newest.seq == end.seq {
			return nil
		}
	}
	c.made++
	name := checkpointName{c.made, epoch, end.seq}.String()
	// It is built where a crash leaves nothing behind.
	staged := c.fs.PathJoin(c.stagingDir, name)
	err := c.build(staged, end, unapplied)
	if err = cmp.Or(c.lifetime.Err(), err); err != nil {
		return errors.Join(err, c.fs.RemoveAll(staged))
	}
	if err := c.fs.Rename(staged, c.path(name)); err != nil {
		return errors.Join(err, c.fs.RemoveAll(staged))
	}
	return errors.Join(durable.SyncDirVia(c.fs.OpenDir, c.dir), c.open(name))
}

// build adds to Pebble's own checkpoint the records that it may lack. The last
// of those are not known to be committed, but their writers may have been told so.
func (c *Checkpoints) build(dir string, end position, unapplied []*wire.Record) (err error) {
	if err := c.source.Flush(); err != nil {
		return err
	}
	if err := c.source.Checkpoint(dir); err != nil {
		return err
	}
	failed := make(chan error, 1)
	options := c.options()
	options.ReadOnly, options.FS = false, c.source.NewOptions().FS // which is guarded
	options.EventListener.BackgroundError = compactor.WithBackoff(func(err error) {
		select {
		case failed <- err:
		default:
		}
	})
	db, err := pebble.Open(dir, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if p, err := readFlushed(db, positionKey, decodePosition); err != nil || p.era != end.era || p.seq > end.seq {
		return cmp.Or(err, errors.New("the history moved on while it was being kept"))
	}
	batch := db.NewBatch()
	for _, r := range unapplied {
		// The database has checked them, and a batch fails only when it is committed.
		_ = kv.Changes(r.Changes).Each(func(key, value []byte) {
			if value == nil {
				_ = batch.Delete(key, nil)
			} else {
				_ = batch.Set(key, value, nil)
			}
		})
	}
	_ = batch.Set(positionKey, end.encode(), nil)
	if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
		return err
	}
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case err := <-failed: // Pebble would try again for ever
		return err
	}
}

func (c *Checkpoints) options() *pebble.Options {
	o := c.source.NewOptions()
	o.ReadOnly, o.DisableAutomaticCompactions, o.DisableTableStats = true, true, true
	o.CacheSize, o.MemTableSize, o.MaxOpenFiles = checkpointCacheBytes, checkpointCacheBytes/2, 128
	o.L0StopWritesThreshold, o.FS = math.MaxInt32, c.fs
	// Damage also fails the read that meets it, which is enough.
	o.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	return o
}

func (c *Checkpoints) path(name string) string {
	return c.fs.PathJoin(c.dir, name)
}

// load opens those that the last process left.
func (c *Checkpoints) load() error {
	names, err := c.fs.List(c.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(c.fs.MkdirAll(c.dir, 0o700), durable.SyncDirVia(c.fs.OpenDir, c.fs.PathDir(c.dir)))
	}
	slices.Sort(names)
	for _, name := range names {
		c.made = max(c.made, parseCheckpointName(name).number)
		if err := c.open(name); err != nil {
			c.log.Error("a checkpoint cannot be opened, and is dropped", "name", name, "error", err)
			c.discard(name)
		}
	}
	return err
}

func (c *Checkpoints) open(name string) error {
	db, err := pebble.Open(c.path(name), c.options())
	if err != nil {
		return err
	}
	// Pebble takes damage at the end of a manifest for a torn write, and opens an earlier state.
	if p, err := readFlushed(db, positionKey, decodePosition); err != nil || p.seq != parseCheckpointName(name).seq {
		return errors.Join(cmp.Or(err, fmt.Errorf("it ends at record %d", p.seq)), db.Close())
	}
	_, err = c.fs.Stat(c.fs.PathJoin(c.path(name), gapFile))
	c.set(append(c.list, checkpoint{name: name, db: db, gap: !errors.Is(err, fs.ErrNotExist)}))
	return nil
}

// Drop removes them all.
func (c *Checkpoints) Drop() {
	if err := c.lifetime.Enter(); err != nil {
		return
	}
	defer c.lifetime.Leave()
	c.changing.Lock()
	defer c.changing.Unlock()
	for len(c.list) > 0 {
		c.remove(c.list[0].name)
	}
}

// remove needs changing. It syncs, or a power loss could bring back one whose contents have been
// deleted. What a failure or a crash leaves of one cannot be opened, and so goes at the next start.
func (c *Checkpoints) remove(name string) {
	var err error
	if i := slices.IndexFunc(c.list, func(old checkpoint) bool { return old.name == name }); i >= 0 {
		db := c.list[i].db
		c.set(slices.Concat(c.list[:i], c.list[i+1:]))
		err = db.Close()
	}
	if err := errors.Join(err, c.fs.RemoveAll(c.path(name)), durable.SyncDirVia(c.fs.OpenDir, c.dir)); err != nil {
		c.log.Warn("a checkpoint cannot be removed", "name", name, "error", err)
	}
}

func (c *Checkpoints) close() {
	for _, each := range c.list {
		_ = each.db.Close() // it was only read
	}
}

// Read calls read with the checkpoints, newest first. If it returns an error,
// nothing read may be believed, and the checkpoint that was at fault has been dropped.
func (c *Checkpoints) Read(read func([]kv.Reader)) error {
	if err := c.lifetime.Enter(); err != nil {
		return err
	}
	defer c.lifetime.Leave()
	var readers []kv.Reader
	c.mu.RLock()
	for _, each := range slices.Backward(c.list) {
		readers = append(readers, &checkpointReader{checkpoint: each})
	}
	read(readers)
	c.mu.RUnlock()

	for _, r := range readers {
		if r := r.(*checkpointReader); r.err != nil {
			c.changing.Lock()
			defer c.changing.Unlock()
			c.discard(r.name)
			return fmt.Errorf("reading checkpoint %s, which has been dropped: %w", r.name, r.err)
		}
	}
	return nil
}

// A checkpointReader is a kv.Reader that remembers its first error.
type checkpointReader struct {
	checkpoint
	err error
}

func (r *checkpointReader) Get(key []byte) ([]byte, bool) {
	value, closer, err := r.db.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.err = cmp.Or(r.err, err)
		}
		return nil, false
	}
	defer closer.Close()
	return notNil(bytes.Clone(value)), true
}

func (r *checkpointReader) Peek(key []byte) ([]byte, bool) { return r.Get(key) }

func (r *checkpointReader) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(lo, stateStart) < 0 {
		lo = stateStart
	}
	if bytes.Compare(lo, hi) >= 0 {
		return
	}
	it, err := r.db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		r.err = cmp.Or(r.err, err)
		return
	}
	for more := it.First(); more; more = it.Next() {
		value, err := it.ValueAndErr()
		r.err = cmp.Or(r.err, err)
		if err != nil || !visit(it.Key(), notNil(value)) {
			break
		}
	}
	r.err = cmp.Or(r.err, it.Close())
}
