package gridsim

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"path"
	"slices"

	"github.com/twinfs/twinfs/internal/testing/gridsim/simdisk"
)

// The format of a store's packs, as docs/formats.md gives it. The judge shares no code with the store.
const (
	packsDir, indexDir = dataDir + "/packs", dataDir + "/index"

	markerBytes = 8
	kindAt      = 8
	nameAt      = 9
	sizeAt      = 41
	headerBytes = 53

	blockBytes, checksumBytes = 64 << 10, 4

	kindNew, kindMoved, kindDeleted = 1, 3, 4
)

// A packRecord is a header, and where the copy that follows it lies.
type packRecord struct {
	kind     byte
	name     string
	pack     string
	from, to int64
}

// piecesOn yields the canaries' pieces that are on a disk, but for those in copies that its
// store has deleted. Their bytes stay until the pack is rewritten, and keep no file safe
// (journal/098-deterministic-simulation.md).
func piecesOn(disk *simdisk.Disk) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		deleted := deletedCopies(disk)
		for i, marker := range markers {
			for place, piece := range disk.Search(marker, i*secondMarker, pieceBytes) {
				holds := func(r packRecord) bool { return r.from <= place.Offset && place.Offset < r.to }
				if !slices.ContainsFunc(deleted[place.File], holds) && !yield(piece) {
					return
				}
			}
		}
	}
}

// deletedCopies returns, for each pack, the copies in it that a later record has deleted.
func deletedCopies(disk *simdisk.Disk) map[string][]packRecord {
	deleted := map[string][]packRecord{}
	copies := map[string][]packRecord{} // by name; one that was moved may be in two packs
	noteDeletion := func(name string) {
		for _, c := range copies[name] {
			deleted[c.pack] = append(deleted[c.pack], c)
		}
	}
	packs := slices.AppendSeq(disk.Files(packsDir), maps.Keys(disk.Notes))
	slices.Sort(packs)
	for _, pack := range slices.Compact(packs) {
		for _, r := range readPack(disk, pack) {
			switch r.kind {
			case kindNew, kindMoved:
				copies[r.name] = append(copies[r.name], r)
			case kindDeleted:
				noteDeletion(r.name)
			}
		}
		for _, name := range disk.Notes[pack] {
			noteDeletion(name)
		}
	}
	return deleted
}

// A watchedDisk notes the deletions in each pack that is removed, since the deleted bytes
// may be in an older pack that stays.
type watchedDisk struct{ *simdisk.Disk }

// Remove implements vfs.FS.
func (d watchedDisk) Remove(name string) error {
	if path.Dir(name) == packsDir {
		var deletions []string
		for _, r := range readPack(d.Disk, name) {
			if r.kind == kindDeleted {
				deletions = append(deletions, r.name)
			}
		}
		d.Notes[name] = deletions
	}
	return d.Disk.Remove(name)
}

// RemoveAll implements vfs.FS. An index that is rebuilt knows only of the packs that are
// left, so the bytes that the others deleted become copies again.
func (d watchedDisk) RemoveAll(name string) error {
	if name == indexDir {
		clear(d.Notes)
	}
	return d.Disk.RemoveAll(name)
}

// readPack leaves out a damaged record, which does not end where the next begins.
func readPack(disk *simdisk.Disk, pack string) (records []packRecord) {
	file, err := disk.Open(pack)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, _ := file.Stat()
	marker, header := make([]byte, markerBytes), make([]byte, headerBytes)
	_, _ = file.ReadAt(marker, 0) // if that fails, no header matches
	readHeader := func(at int64) bool {
		_, err := file.ReadAt(header, at)
		return err == nil && bytes.HasPrefix(header, marker)
	}
	for at := int64(0); at < info.Size(); {
		if found := readHeader(at); !found {
			at++
			continue
		}
		r := packRecord{kind: header[kindAt], name: string(header[nameAt:sizeAt]), pack: pack, from: at + headerBytes, to: at + headerBytes}
		if r.kind == kindNew || r.kind == kindMoved {
			size := int64(binary.BigEndian.Uint32(header[sizeAt:]))
			r.to += size + (size+blockBytes-1)/blockBytes*checksumBytes
		}
		if whole := r.to == info.Size() || readHeader(r.to); whole {
			records, at = append(records, r), r.to
		} else {
			at++
		}
	}
	return records
}
