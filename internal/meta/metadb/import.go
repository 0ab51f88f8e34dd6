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
	"github.com/twinfs/twinfs/internal/net/wire"
)

// importWriters is how many tables an import makes at once.
const importWriters = 6

// Import drops the uncommitted records, then takes on the state that another
// database exports, and restarts the journal there. A failure or a crash leaves
// either the old committed state or the new one, and views work throughout.
//
// A whole state replaces any history, even a longer one. A list of changes is
// refused unless it continues this one. Import keeps the chunks for a while.
func (l *DB) Import(ctx context.Context, recv func() (*wire.StateChunk, error)) error {
	if err := l.enter(); err != nil {
		return err
	}
	defer l.users.Done()
	if err := l.Cut(l.Committed()); err != nil {
		return err
	}
	if err := l.waitApplied(ctx); err != nil {
		return err
	}
	in := &importer{database: l, ctx: ctx, recv: recv, staging: l.newStaging()}
	defer in.staging.discard()

	chunk, err := in.next()
	if err != nil {
		return err
	}
	head := chunk.Head
	p, err := l.admit(head)
	if err != nil {
		return err
	}
	in.staging.begin(p, head.Epochs)
	if err := in.stage(chunk, head.Since == 0); err != nil {
		return err
	}
	return l.install(in.staging, p, head.Epochs)
}

// begin stages the bookkeeping of a state that comes from elsewhere.
func (s *staging) begin(p position, history epochs) {
	s.put(epochsKey, history.encode())
	s.put(positionKey, p.encode())
	// The keys that arrive say nothing of when they changed, so the index starts over.
	s.clear(indexStart, indexKey)
	s.put(indexKey, indexSpan{}.encode())
}

// admit checks that a snapshot fits this database, and returns where it leads.
func (l *DB) admit(head *wire.StateHead) (position, error) {
	if head == nil || head.Seq > math.MaxInt64 || !epochs(head.Epochs).describes(head.Seq) {
		return position{}, wire.Errorf(wire.Invalid, "the snapshot has no valid head")
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	own := l.committed
	if head.Since != 0 && (head.Since > own || head.Seq < own || epochs(head.Epochs).of(own) != l.epochs.of(own)) {
		return position{}, wire.Errorf(wire.Invalid,
			"the changes from record %d to %d do not continue this history, which is at %d", head.Since, head.Seq, own)
	}
	return position{era: l.base.era + 1, seq: head.Seq, retained: min(l.retained, head.Seq)}, nil
}

// install makes the staged state the database's. The ingestion is the point of no
// return: Open finishes the rest, since it finds the journal an era behind.
func (l *DB) install(s *staging, p position, history epochs) error {
	l.keepMu.Lock()
	defer l.keepMu.Unlock()
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	// Ingest would flush too, but could not give up if the disk were full.
	if err := cmp.Or(l.reason(), l.flush()); err != nil {
		return err
	}
	if err := s.ingest(); err != nil {
		return err
	}
	if err := l.journal.Reset(p.era, p.seq); err != nil {
		return l.stop(err)
	}
	l.index, l.marked = indexSpan{}, p.seq

	next := l.newBase(p)
	l.mu.Lock()
	previous := l.setBase(next)
	l.overlay, l.epochs, l.tail = nil, history, tail{before: p.seq}
	l.durable, l.synced, l.committed, l.retained = p.seq, p.seq, p.seq, p.retained
	l.servePins()
	l.mu.Unlock()
	l.release(previous)
	l.wakeStoreWorker.Notify()
	return nil
}

// An importer checks a stream of chunks and stages their keys.
type importer struct {
	database *DB
	ctx      context.Context
	recv     func() (*wire.StateChunk, error)
	staging  *staging
	stream   SnapshotChecker
	lastKey  []byte
}

func (in *importer) next() (*wire.StateChunk, error) {
	if err := errors.Join(in.ctx.Err(), in.database.reason()); err != nil {
		return nil, err
	}
	chunk, err := in.recv()
	if errors.Is(err, io.EOF) {
		return nil, wire.Errorf(wire.Unreachable, "the snapshot ended early")
	} else if err != nil {
		return nil, err
	}
	if err := in.stream.Check(chunk); err != nil {
		return nil, err
	}
	in.database.counters.importBytes.Add(uint64(chunk.SizeVT()))
	return chunk, nil
}

// stage takes the keys of the first chunk and of all that follow. Making a table is
// slower than reading one, so several are made at once.
func (in *importer) stage(chunk *wire.StateChunk, whole bool) (err error) {
	var writers errgroup.Group
	writers.SetLimit(importWriters)
	var parts []*staging
	defer func() {
		err = cmp.Or(err, writers.Wait(), in.staging.seal())
		for _, part := range parts {
			in.staging.paths = append(in.staging.paths, part.paths...)
		}
	}()
	var failed atomic.Bool
	for lo := stateStart; chunk != nil && !failed.Load(); {
		var keys []kv.Changes
		if keys, chunk, err = in.gather(chunk); err != nil {
			return err
		}
		part, from, to := in.database.newStaging(), lo, stateEnd
		if chunk != nil {
			to = append(bytes.Clone(in.lastKey), 0)
		}
		parts, lo = append(parts, part), to
		writers.Go(func() error {
			if whole {
				part.clear(from, to)
			}
			for _, some := range keys {
				_ = some.Each(part.put) // gather has checked them
			}
			if part.seal() != nil {
				failed.Store(true)
			}
			return part.err
		})
	}
	return nil
}

// gather checks about a table's worth of chunks, from the given one on. It returns
// their keys and the next chunk, which is nil after the last.
func (in *importer) gather(chunk *wire.StateChunk) (keys []kv.Changes, next *wire.StateChunk, err error) {
	for size := uint64(0); size < in.staging.tableBytes; {
		ordered := true
		err = kv.Changes(chunk.Changes).Each(func(key, _ []byte) {
			ordered = ordered && kv.ValidKey(key) && bytes.Compare(in.lastKey, key) < 0
			in.lastKey = key
		})
		if err != nil || !ordered {
			return nil, nil, wire.Errorf(wire.Invalid, "the snapshot's keys are malformed or out of order")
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
