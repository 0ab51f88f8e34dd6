package metadb

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const chunkBytes = 128 << 10

// Export sends the committed state to a server that has the history through
// since: only the keys that changed afterwards if those are known, and otherwise,
// or if since is zero, all of them. Send may keep the chunks.
func (d *DB) Export(ctx context.Context, since uint64, send func(*wire.StateChunk) error) error {
	if err := d.lifetime.Enter(); err != nil {
		return err
	}
	defer d.lifetime.Leave()
	if err := d.waitApplied(ctx); err != nil {
		return err
	}
	view, changed, err := d.beginExport(ctx, since)
	if err != nil {
		return err
	}
	defer view.Close()

	head := &wire.StateHead{Seq: view.seq, Epochs: view.epochs.through(view.seq)}
	out := &exporter{lifetime: d.lifetime, sent: d.noteExport, ctx: ctx, send: send, limit: int(min(chunkBytes, d.options.segmentBytes()))}
	state, err := view.base.snapshot.NewIter(&pebble.IterOptions{LowerBound: stateStart, UpperBound: stateEnd})
	if changed != nil {
		defer changed.Close()
		head.Since = since
	}
	if err != nil {
		return err
	}
	defer state.Close()
	if err := out.emit(&wire.StateChunk{Head: head}); err != nil {
		return err
	}
	if changed != nil {
		err = out.addChanged(state, changed, head)
	} else {
		err = out.addAll(state)
	}
	if err != nil {
		return err
	}
	return out.emit(&wire.StateChunk{Changes: out.changes, Last: true})
}

// beginExport returns a view that is all in Pebble and, if the index can be made
// to cover the records from since to there, an iterator over that.
func (d *DB) beginExport(ctx context.Context, since uint64) (*View, *pebble.Iterator, error) {
	d.trimmer.mu.Lock()
	defer d.trimmer.mu.Unlock()
	view := d.viewApplied()
	var changed *pebble.Iterator
	err := view.err
	switch {
	case err != nil || since == 0:
	case since > view.seq:
		err = wire.Errorf(wire.Invalid, "asked for the changes since record %d, but only %d is committed", since, view.seq)
	default:
		err = d.trimmer.index.extend(ctx, since, view.seq)
		if err == nil {
			changed, err = d.engine.NewIter(&pebble.IterOptions{LowerBound: indexStart, UpperBound: indexKey})
		} else if errors.Is(err, ErrTrimmed) || errors.Is(err, ErrDamaged) {
			d.options.Log.Info("exporting the whole state", "since", since, "because", err)
			err = nil
		} else if ctx.Err() == nil {
			// The index only saves time, and the follower has no other way to catch up.
			d.options.Log.Error("the journal cannot be indexed, so the whole state is exported; check this disk", "since", since, "error", err)
			err = nil
		}
	}
	if err != nil {
		view.Close()
		return nil, nil, err
	}
	return view, changed, nil
}

func (d *DB) noteExport(keysRead uint64, bytes int) {
	d.transfers.exportKeys.Add(keysRead)
	d.transfers.exportBytes.Add(uint64(bytes))
	d.trimmer.awaitFollower()
}

// An exporter cuts keys into chunks.
type exporter struct {
	lifetime *engine.Lifetime
	sent     func(keysRead uint64, bytes int)
	ctx      context.Context
	send     func(*wire.StateChunk) error
	limit    int
	changes  kv.Changes
	checksum uint32
	keysRead uint64 // since the last chunk
}

func (e *exporter) addAll(state *pebble.Iterator) error {
	for more := state.First(); more; more = state.Next() {
		e.keysRead++
		value, err := state.ValueAndErr()
		if err == nil {
			err = e.add(state.Key(), notNil(value))
		}
		if err != nil {
			return err
		}
	}
	return state.Error()
}

func (e *exporter) addChanged(state, changed *pebble.Iterator, head *wire.StateHead) error {
	for more := changed.First(); more; more = changed.Next() {
		e.keysRead++
		seq, value, known, err := decodeEntry(changed.Value())
		if err != nil {
			return errors.Join(err, changed.Error())
		}
		if seq <= head.Since {
			continue
		}
		key := changed.Key()[len(indexStart):]
		// After a crash, the index may be ahead of what is known to be committed.
		if !known || seq > head.Seq {
			e.keysRead++
			value = nil // unless the state has the key
			if state.SeekPrefixGE(key) {
				value = notNil(state.Value())
			}
			if err := state.Error(); err != nil {
				return err
			}
		}
		if err := e.add(key, value); err != nil {
			return err
		}
	}
	return changed.Error()
}

func (e *exporter) add(key, value []byte) error {
	e.changes = e.changes.Append(key, value)
	if len(e.changes) < e.limit {
		return nil
	}
	chunk := &wire.StateChunk{Changes: e.changes}
	e.changes = make(kv.Changes, 0, e.limit+e.limit/16)
	return e.emit(chunk)
}

func (e *exporter) emit(chunk *wire.StateChunk) error {
	if err := errors.Join(e.ctx.Err(), e.lifetime.Err()); err != nil {
		return err
	}
	e.checksum = extendChecksum(e.checksum, chunk)
	chunk.Checksum = e.checksum
	e.sent(e.keysRead, chunk.SizeVT())
	e.keysRead = 0
	return e.send(chunk)
}

// extendChecksum runs through the whole stream, so that a lost, repeated or
// misplaced chunk is noticed too.
func extendChecksum(sum uint32, chunk *wire.StateChunk) uint32 {
	if head := chunk.Head; head != nil {
		sum = wire.Checksum(sum, encodeNumbers(head.Seq, head.Since))
		sum = wire.Checksum(sum, epochs(head.Epochs).encode())
	}
	if chunk.Last {
		sum = wire.Checksum(sum, []byte("last"))
	}
	return wire.Checksum(sum, chunk.Changes)
}
