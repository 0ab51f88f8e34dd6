package metadb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// ChangedKeys visits, once each, the keys from lo up to hi that records after since
// have written, until visit returns false. It fails with ErrTrimmed, before any
// visit, if they are not known. It is for a database that was opened read-only, and
// its memory follows the size of the journal.
func (l *DB) ChangedKeys(since uint64, lo, hi []byte, visit func(key []byte) bool) error {
	l.keepMu.Lock()
	defer l.keepMu.Unlock()
	indexed := l.First() > since+1
	if indexed && !l.indexReaches(since) {
		return ErrTrimmed
	}
	recent, err := l.journalKeys(max(since+1, l.First()), lo, hi)
	if err != nil {
		return err
	}
	if indexed {
		stopped := false
		err := l.indexedKeys(since, lo, hi, func(key []byte) bool {
			stopped = !recent[string(key)] && !visit(key)
			return !stopped
		})
		if err != nil || stopped {
			return err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(recent)) {
		if !visit([]byte(key)) {
			break
		}
	}
	return nil
}

func (l *DB) journalKeys(from uint64, lo, hi []byte) (map[string]bool, error) {
	keys := map[string]bool{}
	for _, last := l.Last(); from <= last; {
		records, err := l.Read(from, applyBytes)
		if err != nil || len(records) == 0 {
			return nil, cmp.Or(err, error(ErrTrimmed))
		}
		for _, r := range records {
			err := kv.Changes(r.Changes).Each(func(key, _ []byte) {
				if bytes.Compare(lo, key) <= 0 && bytes.Compare(key, hi) < 0 {
					keys[string(key)] = true
				}
			})
			if err != nil {
				return nil, err
			}
			from = r.Seq + 1
		}
	}
	return keys, nil
}

func (l *DB) indexedKeys(since uint64, lo, hi []byte, visit func(key []byte) bool) error {
	index, err := l.db.NewIter(&pebble.IterOptions{LowerBound: slices.Concat(indexStart, lo), UpperBound: slices.Concat(indexStart, hi)})
	if err != nil {
		return err
	}
	for more := index.First(); more; more = index.Next() {
		if seq, _ := binary.Uvarint(index.Value()); seq > since && !visit(index.Key()[len(indexStart):]) {
			break
		}
	}
	return index.Close()
}
