package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/kv"
)

// The index of changed keys maps each key to the last record that wrote it. It
// stands in for journal records that are gone, and puts those that remain in order
// of key. Everything in this file needs keepMu.

// foldBytes bounds the memory for the keys that go into one table of the index.
const foldBytes = 32 << 20

// An indexSpan says that the index has every key written in (after, through].
type indexSpan struct {
	after, through uint64
	keyBytes       uint64 // put in since it was last empty, repeats included
}

func (s indexSpan) encode() []byte { return encodeNumbers(s.after, s.through, s.keyBytes) }

func decodeIndexSpan(b []byte) (s indexSpan, err error) {
	err = decodeFields(b, &s.after, &s.through, &s.keyBytes)
	return s, err
}

// indexReaches reports whether the index, with the journal after it, has every
// key written after the given record.
func (l *Ledger) indexReaches(after uint64) bool {
	return l.index.through > 0 && l.index.after <= after && l.index.through+1 >= l.journal.First()
}

// indexThrough durably makes the index cover (after, through], which must have
// been applied. It returns ErrTrimmed if nothing tells what changed that long ago.
func (l *Ledger) indexThrough(ctx context.Context, after, through uint64) error {
	span, afresh := l.index, !l.indexReaches(after)
	if afresh {
		span = indexSpan{after: after, through: after}
	}
	for span.through < through {
		if err := ctx.Err(); err != nil {
			return err
		}
		changed, reached, err := l.changedKeys(span.through, through)
		if err != nil {
			return err
		}
		span.through = reached
		if err := l.writeIndex(changed, span, afresh); err != nil {
			return err
		}
		afresh = false
	}
	return nil
}

// changedKeys collects the keys of as many records in (after, through] as fit.
func (l *Ledger) changedKeys(after, through uint64) (changed map[string]uint64, reached uint64, err error) {
	const entryOverhead = 64
	changed = make(map[string]uint64)
	for size := 0; after < through && size < foldBytes; {
		records, err := l.journal.Read(after+1, applyBytes)
		if err != nil {
			return nil, 0, err
		}
		for _, r := range records[:min(uint64(len(records)), through-after)] {
			err := kv.Changes(r.Changes).Each(func(key, _ []byte) {
				before := len(changed)
				changed[string(key)] = r.Seq
				size += (len(changed) - before) * (len(key) + entryOverhead)
			})
			if err != nil {
				return nil, 0, err
			}
			after = r.Seq
		}
	}
	return changed, after, nil
}

// writeIndex adds to the index, or replaces it, in one atomic and durable step.
func (l *Ledger) writeIndex(changed map[string]uint64, span indexSpan, afresh bool) error {
	s := l.newStaging()
	defer s.discard()
	if afresh {
		s.clear(indexStart, indexKey)
	}
	entry, value := bytes.Clone(indexStart), []byte(nil)
	for _, key := range slices.Sorted(maps.Keys(changed)) {
		entry = append(entry[:len(indexStart)], key...)
		value = binary.AppendUvarint(value[:0], changed[key])
		s.put(entry, value)
		span.keyBytes += uint64(len(key))
	}
	s.put(indexKey, span.encode())
	if err := s.seal(); err != nil {
		return err
	}
	if err := s.ingest(); err != nil {
		return err
	}
	l.index = span
	return nil
}

// pruneIndex drops the index when nobody needs it, or when it has grown so large
// that the whole state is as cheap to send.
func (l *Ledger) pruneIndex() error {
	if l.index.through == 0 {
		return nil
	}
	if l.Retained() < l.index.through && l.indexReaches(l.index.after) {
		indexBytes, err := l.db.EstimateDiskUsage(indexStart, indexKey)
		if err != nil {
			return err
		}
		// The estimate also counts an earlier index that has not been compacted away.
		indexBytes = min(indexBytes, l.index.keyBytes)
		stateBytes, err := l.db.EstimateDiskUsage(stateStart, stateEnd)
		if err != nil || indexBytes <= max(stateBytes, uint64(l.options.JournalBytes)) {
			return err
		}
		l.options.Log.Warn("too many keys have changed; absent servers will need the whole state", "index_bytes", indexBytes)
	}
	return l.writeIndex(nil, indexSpan{}, true)
}
