package metadb

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// ChangedKeys visits, once each, the keys from lo up to hi that records after since
// have written, until visit returns false. It fails with ErrTrimmed, before any
// visit, if they are not known. It is for a database that was opened read-only, and
// its memory follows the size of the journal.
func (d *DB) ChangedKeys(since uint64, lo, hi []byte, visit func(key []byte) bool) error {
	d.trimmer.mu.Lock()
	defer d.trimmer.mu.Unlock()
	indexed := d.First() > since+1
	if indexed && !d.trimmer.index.reaches(since) {
		return ErrTrimmed
	}
	recent, err := d.journalKeys(max(since+1, d.First()), lo, hi)
	if err != nil {
		return err
	}
	if indexed {
		stopped := false
		err := d.trimmer.index.keys(since, lo, hi, func(key []byte) bool {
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

func (d *DB) journalKeys(from uint64, lo, hi []byte) (map[string]bool, error) {
	keys := map[string]bool{}
	for _, last := d.Last(); from <= last; {
		records, err := d.Read(from, applyBytes)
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
