package metadb

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Builder makes a new database from runs of keys that are written side by side.
// Unlike Seed it is not atomic: after a failure the folder is of no use.
type Builder struct {
	database *DB

	mu     sync.Mutex
	sealed *engine.Staging
}

// A Run takes keys in rising order. No key of another run may lie between two of them.
type Run struct {
	builder *Builder
	staging *engine.Staging
}

// NewBuilder begins a database in a folder that holds none.
func NewBuilder(fs vfs.FS, dir string) (*Builder, error) {
	d, err := Open(fs, dir, Options{CacheBytes: 64 << 20})
	if err != nil {
		return nil, err
	}
	return &Builder{database: d, sealed: d.engine.NewStaging()}, nil
}

// NewRun may be called from any goroutine.
func (b *Builder) NewRun() *Run { return &Run{b, b.database.engine.NewStaging()} }

// Put adds a key. A failure is kept for Close.
func (r *Run) Put(key, value []byte) { r.staging.Put(key, value) }

// Close hands the run to its builder.
func (r *Run) Close() error {
	err := r.staging.Seal()
	r.builder.mu.Lock()
	defer r.builder.mu.Unlock()
	r.builder.sealed.Adopt(r.staging)
	return err
}

// Finish adds a few more keys, which may lie anywhere, and marks the database whole.
func (b *Builder) Finish(head *wire.StateHead, rest kv.Changes) error {
	d := b.database
	p, err := d.admit(head)
	if err == nil {
		err = b.sealed.Ingest()
	}
	if err != nil {
		return err
	}
	// As a table they would span all the runs, and one compaction would rewrite them all.
	batch := d.engine.NewBatch()
	defer batch.Close()
	err = rest.Each(func(key, value []byte) { _ = batch.Set(key, value, nil) })
	if err := errors.Join(err, batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	s := d.engine.NewStaging()
	stageBookkeeping(s, p, head.Epochs)
	if err := s.Seal(); err != nil {
		return err
	}
	if err := d.install(s, p, head.Epochs); err != nil {
		return err
	}
	return d.SetWhole()
}

// Close closes the database, whether it was finished or not.
func (b *Builder) Close() error { return b.database.Close() }
