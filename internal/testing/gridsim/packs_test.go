package gridsim

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simdisk"
)

func must[T any](t *testing.T) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func TestOnlyCopiesThatAStoreHasNotDeletedAreFound(t *testing.T) {
	memory := vfs.NewMem() // a simulated disk is only for use under package sched
	check := func(err error) { t.Helper(); must[any](t)(nil, err) }
	check(memory.MkdirAll(dataDir, 0o700))
	store := must[*disk.Disk](t)(disk.Open(memory, dataDir, disk.Options{}))
	store.Suspend()
	check(store.Begin(1))
	put := func(ino uint64, piece []byte) disk.Name {
		return must[disk.Copy](t)(store.Put(disk.Blob{Ino: ino}, piece, wire.Checksum(0, piece))).Name
	}
	kept, deleted, madeAgain, deletedLater := newPiece(), newPiece(), newPiece(), newPiece()
	put(1, kept)
	check(store.Delete(1, []disk.Name{put(2, deleted), put(3, madeAgain)}))
	put(3, madeAgain)
	last := put(4, deletedLater)
	check(store.Close())
	store = must[*disk.Disk](t)(disk.Open(memory, dataDir, disk.Options{})) // which starts a new pack
	check(store.Delete(1, []disk.Name{last}))
	check(store.Close())

	snapshot := watchedDisk{simdisk.New()}
	check(snapshot.MkdirAll(packsDir, 0o700))
	for _, name := range must[[]string](t)(memory.List(packsDir)) {
		check(vfs.CopyAcrossFS(memory, packsDir+"/"+name, snapshot, packsDir+"/"+name))
	}
	wantPieces := func(when string, want ...[]byte) {
		t.Helper()
		// Each is found once for each of its markers.
		if got := slices.Collect(piecesOn(snapshot.Copy())); !slices.EqualFunc(got, slices.Concat(want, want), bytes.Equal) {
			t.Errorf("%s, found %d copies, which are not the %d that are left", when, len(got)/len(markers), len(want))
		}
	}
	wantPieces("with every pack", kept, madeAgain)
	check(snapshot.Remove(snapshot.Files(packsDir)[1]))
	wantPieces("without the pack that has the last deletion", kept, madeAgain)
	check(snapshot.RemoveAll(indexDir))
	wantPieces("without the index too", kept, madeAgain, deletedLater)
}
