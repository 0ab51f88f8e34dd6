package gridsim

import (
	"bytes"
	"io"
	"path"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/twinfs/twinfs/internal/testing/gridsim/simdisk"
)

// piecesInTables returns the pieces that are inline in a metadata server's database. A search of
// its disk misses those whose markers Pebble has compressed.
func piecesInTables(disk *simdisk.Disk) (pieces [][]byte) {
	for _, name := range disk.Files(dataDir) {
		if path.Ext(name) == ".sst" {
			eachValue(disk, name, func(value []byte) { pieces = append(pieces, piecesIn(value)...) })
		}
	}
	return pieces
}

// eachValue leaves out what cannot be read, as in a table that is damaged or half written.
func eachValue(disk *simdisk.Disk, name string, take func([]byte)) {
	file, err := disk.Open(name)
	if err != nil {
		return
	}
	defer file.Close()
	stored, _ := io.ReadAll(file) // a short table has no footer
	table, err := sstable.NewMemReader(stored, sstable.ReaderOptions{})
	if err != nil {
		return
	}
	defer table.Close()
	entries, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return
	}
	defer entries.Close()
	for entry := entries.First(); entry != nil; entry = entries.Next() {
		if value, _, err := entry.Value(nil); err == nil {
			take(value)
		}
	}
}

func piecesIn(value []byte) (pieces [][]byte) {
	for at := bytes.Index(value, markers[0]); at >= 0 && at+pieceBytes <= len(value); at = bytes.Index(value, markers[0]) {
		pieces, value = append(pieces, bytes.Clone(value[at:at+pieceBytes])), value[at+1:]
	}
	return pieces
}
