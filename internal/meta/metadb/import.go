package metadb

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// importWriters is how many tables an import makes at once.
const importWriters = 6

// Import takes on the state that another database exports, and restarts the journal there.
// A failure or a crash leaves either the old history or the new state, and views work throughout.
// The uncommitted records go only with the rest, since they may have been committed elsewhere.
//
// A whole state replaces any history, even a longer one. A list of changes is
// refused unless it continues this one. Import keeps the chunks for a while.
func (d *DB) Import(ctx context.Context, recv func() (*wire.StateChunk, error)) error {
	if err := d.lifetime.Enter(); err != nil {
		return err
	}
	defer d.lifetime.Leave()
	if err := d.waitApplied(ctx); err != nil {
		return err
	}
	in := &importer{db: d.engine, lifetime: d.lifetime, received: &d.transfers.importBytes, ctx: ctx, recv: recv, staging: d.engine.NewStaging()}
	defer in.staging.Discard()

	chunk, err := in.next()
	if err != nil {
		return err
	}
	head := chunk.Head
	p, err := d.admit(head)
	if err != nil {
		return err
	}
	stageBookkeeping(in.staging, p, head.Epochs)
	if err := in.stage(chunk, head.Since == 0); err != nil {
		return err
	}
	return d.install(in.staging, p, head.Epochs)
}

// stageBookkeeping is for a state that comes from elsewhere.
func stageBookkeeping(s *engine.Staging, p position, history epochs) {
	s.Put(epochsKey, history.encode())
	s.Put(positionKey, p.encode())
	// The keys that arrive say nothing of when they changed, so the index starts over.
	s.Clear(indexStart, indexKey)
	s.Put(indexKey, indexSpan{}.encode())
}

// install makes the staged state the database's. The ingestion is the point of no
// return: Open finishes the rest, since it finds the journal an era behind.
func (d *DB) install(s *engine.Staging, p position, history epochs) error {
	d.trimmer.mu.Lock()
	defer d.trimmer.mu.Unlock()
	d.writer.mu.Lock()
	defer d.writer.mu.Unlock()
	// Ingest would flush too, but could not give up if the disk were full.
	if err := cmp.Or(d.lifetime.Err(), d.engine.Flush()); err != nil {
		return err
	}
	if err := s.Ingest(); err != nil {
		return err
	}
	if err := d.journal.Reset(p.era, p.seq); err != nil {
		return d.lifetime.Stop(err)
	}
	d.trimmer.index.span, d.trimmer.foundAtOpen, d.writer.marked = indexSpan{}, 0, p.seq

	d.restart(newBase(d.engine, d.lifetime, p), history)
	d.trimmer.wake.Notify()
	return nil
}

// An importer checks a stream of chunks and stages their keys.
type importer struct {
	db       *engine.Engine
	lifetime *engine.Lifetime
	received *atomic.Uint64 // bytes
	ctx      context.Context
	recv     func() (*wire.StateChunk, error)
	staging  *engine.Staging
	stream   ExportChecker
	lastKey  []byte
}

func (in *importer) next() (*wire.StateChunk, error) {
	if err := errors.Join(in.ctx.Err(), in.lifetime.Err()); err != nil {
		return nil, err
	}
	chunk, err := in.recv()
	if errors.Is(err, io.EOF) {
		return nil, wire.Errorf(wire.Unreachable, "the copy of the database ended early")
	} else if err != nil {
		return nil, err
	}
	if err := in.stream.Check(chunk); err != nil {
		return nil, err
	}
	in.received.Add(uint64(chunk.SizeVT()))
	return chunk, nil
}

// stage takes the keys of the first chunk and of all that follow. Making a table is
// slower than reading one, so several are made at once.
func (in *importer) stage(chunk *wire.StateChunk, whole bool) (err error) {
	var writers errgroup.Group
	writers.SetLimit(importWriters)
	var parts []*engine.Staging
	defer func() {
		err = cmp.Or(err, writers.Wait(), in.staging.Seal())
		for _, part := range parts {
			in.staging.Adopt(part)
		}
	}()
	var failed atomic.Bool
	for lo := stateStart; chunk != nil && !failed.Load(); {
		var keys []kv.Changes
		if keys, chunk, err = in.gather(chunk); err != nil {
			return err
		}
		part, from, to := in.db.NewStaging(), lo, stateEnd
		if chunk != nil {
			to = append(bytes.Clone(in.lastKey), 0)
		}
		parts, lo = append(parts, part), to
		writers.Go(func() error {
			if whole {
				part.Clear(from, to)
			}
			for _, some := range keys {
				_ = some.Each(part.Put) // gather has checked them
			}
			err := part.Seal()
			if err != nil {
				failed.Store(true)
			}
			return err
		})
	}
	return nil
}

// gather checks about a table's worth of chunks, from the given one on. It returns
// their keys and the next chunk, which is nil after the last.
func (in *importer) gather(chunk *wire.StateChunk) (keys []kv.Changes, next *wire.StateChunk, err error) {
	for size := uint64(0); size < in.staging.TableBytes; {
		ordered := true
		err = kv.Changes(chunk.Changes).Each(func(key, _ []byte) {
			ordered = ordered && kv.ValidKey(key) && bytes.Compare(in.lastKey, key) < 0
			in.lastKey = key
		})
		if err != nil || !ordered {
			return nil, nil, wire.Errorf(wire.Invalid, "the copy of the database has keys that are malformed or out of order")
		}
		keys, size = append(keys, chunk.Changes), size+uint64(len(chunk.Changes))
		if chunk.Last {
			return keys, nil, nil
		}
		if chunk, err = in.next(); err != nil {
			return nil, nil, err
		}
	}
	return keys, chunk, nil
}

// admit checks that an exported state fits this database, and returns where it leads.
func (h *history) admit(head *wire.StateHead) (position, error) {
	if head == nil || head.Seq > math.MaxInt64 || !epochs(head.Epochs).describes(head.Seq) {
		return position{}, wire.Errorf(wire.Invalid, "the copy of the database has no valid head")
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	own := h.committed
	if head.Since != 0 && (head.Since > own || head.Seq < own || epochs(head.Epochs).of(own) != h.epochs.of(own)) {
		return position{}, wire.Errorf(wire.Invalid,
			"the changes from record %d to %d do not continue this history, which is at %d", head.Since, head.Seq, own)
	}
	return position{era: h.base.era + 1, seq: head.Seq, retained: min(h.retained, head.Seq)}, nil
}
