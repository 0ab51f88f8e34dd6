package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/kv"
)

// The index of changed keys maps each key to the last record that wrote it, and to
// what that wrote. It stands in for journal records that are gone, and puts those that
// remain in order of key. Everything in this file needs keepMu.

// foldBytes bounds the memory for the keys that go into one table of the index.
const foldBytes = 64 << 20

// An entry of the index is a record's number and then one of these, or else nothing:
// the value is large, and must be read from the state. Small ones are repeated here
// because each would cost a block of a large state.
const (
	entryDeleted = iota
	entryValue   // which follows

	maxIndexedValue = 512
)

func appendEntry(b []byte, seq uint64, value []byte) []byte {
	switch b = binary.AppendUvarint(b, seq); {
	case value == nil:
		return append(b, entryDeleted)
	case len(value) <= maxIndexedValue:
		return append(append(b, entryValue), value...)
	}
	return b
}

func decodeEntry(b []byte) (seq uint64, value []byte, known bool, err error) {
	seq, n := binary.Uvarint(b)
	switch {
	case n <= 0:
	case n == len(b):
		return seq, nil, false, nil
	case b[n] == entryValue:
		return seq, b[n+1:], true, nil
	case b[n] == entryDeleted && n+1 == len(b):
		return seq, nil, true, nil
	}
	return 0, nil, false, errBookkeeping
}

// An indexSpan says that the index has every key written in (after, through].
type indexSpan struct {
	after, through uint64
	bytes          uint64 // put in since it was last empty, repeats included
}

func (s indexSpan) encode() []byte { return encodeNumbers(s.after, s.through, s.bytes) }

func decodeIndexSpan(b []byte) (s indexSpan, err error) {
	err = decodeFields(b, &s.after, &s.through, &s.bytes)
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

// changedKeys collects the entries for as many records in (after, through] as fit.
func (l *Ledger) changedKeys(after, through uint64) (changed map[string][]byte, reached uint64, err error) {
	const entryOverhead = 64
	changed = make(map[string][]byte)
	for size := 0; after < through && size < foldBytes; {
		records, err := l.journal.Read(after+1, applyBytes)
		if err != nil {
			return nil, 0, err
		}
		for _, r := range records[:min(uint64(len(records)), through-after)] {
			err := kv.Changes(r.Changes).Each(func(key, value []byte) {
				entry := appendEntry(make([]byte, 0, 8+min(len(value), maxIndexedValue)), r.Seq, value)
				changed[string(key)] = entry
				size += len(key) + cap(entry) + entryOverhead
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
func (l *Ledger) writeIndex(changed map[string][]byte, span indexSpan, afresh bool) error {
	s := l.newStaging()
	defer s.discard()
	if afresh {
		s.clear(indexStart, indexKey)
	}
	indexed := bytes.Clone(indexStart)
	for _, key := range slices.Sorted(maps.Keys(changed)) {
		indexed = append(indexed[:len(indexStart)], key...)
		entry := changed[key]
		s.put(indexed, entry)
		span.bytes += uint64(len(key) + len(entry))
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
		indexBytes = min(indexBytes, l.index.bytes)
		stateBytes, err := l.db.EstimateDiskUsage(stateStart, stateEnd)
		if err != nil || indexBytes <= max(stateBytes, uint64(l.options.JournalBytes)) {
			return err
		}
		l.options.Log.Warn("too many keys have changed; absent servers will need the whole state", "index_bytes", indexBytes)
	}
	return l.writeIndex(nil, indexSpan{}, true)
}
