package journal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Open opens the journal in dir, which must exist, or begins one there. It reads
// only the newest segment in full. Unless the journal is read-only, every record
// that it finds is durable on return.
func Open(fs vfs.FS, dir string, o Options) (*Journal, error) {
	dirFile, err := fs.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	j := &Journal{fs: fs, dir: dir, dirFile: dirFile, segmentBytes: o.SegmentBytes, unnamed: map[uint64]string{}}
	err = j.list()
	switch {
	case err != nil:
	case len(j.segments) > 0:
		err = j.recoverNewest(o.ReadOnly)
	case o.ReadOnly:
		err = wire.Errorf(wire.NotFound, "no journal in %s", dir)
	}
	if err == nil && !o.ReadOnly {
		err = j.resume(o.Frugal)
	}
	if err != nil {
		return nil, errors.Join(err, j.Close())
	}
	return j, nil
}

func (j *Journal) resume(frugal bool) error {
	for _, number := range slices.Sorted(maps.Keys(j.unnamed)) {
		if err := j.fs.Rename(j.unnamed[number], j.path(segmentName, number)); err != nil {
			return err
		}
	}
	clear(j.unnamed)
	// Numbers begin again in a new journal, so an old one's headers must not be met later.
	for len(j.segments) == 0 && len(j.spares) > 0 {
		spare, _ := j.takeSpare()
		if err := j.fs.Remove(spare); err != nil {
			return err
		}
	}
	// A killed process may have left a rename that a power loss could yet undo.
	if err := j.dirFile.Sync(); err != nil {
		return err
	}
	if !frugal {
		if err := j.Provision(); err != nil {
			return err
		}
	}
	return j.startSegment(j.head.era, j.last+1, j.commit)
}

// list finds the files, and reads every segment's header.
func (j *Journal) list() error {
	names, err := j.fs.List(j.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var named []uint64
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, spareName, &number); err == nil {
			j.spares = append(j.spares, j.path(spareName, number))
			j.nextSpare = number
		}
		if _, err := fmt.Sscanf(name, segmentName, &number); err == nil {
			named = append(named, number)
		}
	}
	if len(named) == 0 {
		return nil
	}
	inSpares, err := j.spareHeaders()
	if err != nil {
		return err
	}
	for number := named[0]; number <= named[len(named)-1] || inSpares[number] != ""; number++ {
		if spare := inSpares[number]; spare != "" && !slices.Contains(named, number) {
			j.unnamed[number] = spare
			j.spares = slices.DeleteFunc(j.spares, func(path string) bool { return path == spare })
		}
		path := j.segmentPath(number)
		switch s, err := j.loadSegment(path); {
		case errors.Is(err, os.ErrNotExist), err == nil && s.number != number:
			return fmt.Errorf("%w: a segment is missing or misnamed at %s", ErrDamaged, path)
		case err != nil:
			return fmt.Errorf("%w, in %s", err, path)
		default:
			j.link(s)
			j.head = s.header
		}
	}
	return nil
}

// spareHeaders returns the spare files that have a segment's header, by its number. That of
// one which is waiting to be reused is below every segment's.
func (j *Journal) spareHeaders() (map[uint64]string, error) {
	paths := map[uint64]string{}
	for _, path := range j.spares {
		if s, err := j.loadSegment(path); err == nil {
			paths[s.number] = path
		} else if !errors.Is(err, ErrDamaged) {
			return nil, fmt.Errorf("%w, in %s", err, path)
		}
	}
	return paths, nil
}

func (j *Journal) loadSegment(path string) (*segment, error) {
	file, err := j.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	b := make([]byte, headerBytes)
	n, err := file.ReadAt(b, 0)
	if err != nil && err != io.EOF {
		return nil, err
	}
	h, err := decodeHeader(b[:n])
	return &segment{header: h, from: h.first, bytes: max(info.Size(), j.segmentBytes)}, err
}

// recoverNewest syncs the newest segment, and finds where its records end.
func (j *Journal) recoverNewest(readOnly bool) error {
	path := j.segmentPath(j.head.number)
	file, err := j.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if !readOnly {
		if err := file.SyncData(); err != nil {
			return err
		}
		durable.DropCache(file)
	}
	contents := bytes.NewBuffer(make([]byte, 0, j.segments[len(j.segments)-1].bytes+bytes.MinRead))
	if _, err := contents.ReadFrom(file); err != nil {
		return err
	}
	if j.last, j.commit, err = findEnd(contents.Bytes(), j.head); err != nil {
		return fmt.Errorf("%w, in %s", err, path)
	}
	return nil
}

// findEnd returns the last record and the commit mark of a segment whose tail
// may be torn.
func findEnd(contents []byte, h header) (last, commit uint64, err error) {
	last, commit = h.first-1, h.commit
	end := min(firstBatchOffset, len(contents))
	for {
		t, n := decodeBatch(contents[end:], h.salt)
		if n == 0 {
			break
		}
		if t.first != last+1 || t.commit >= t.next() {
			return 0, 0, fmt.Errorf("%w: a batch is out of place at offset %d", ErrDamaged, end)
		}
		last, commit = t.next()-1, t.commit
		end += n
	}
	// Unsynced writes reach the disk in any order, so a good batch beyond the end
	// proves damage only if it was written after the end had been synced.
	salt := le.AppendUint64(nil, h.salt)
	for rest := contents[end:]; ; rest = rest[1:] {
		i := bytes.Index(rest, salt)
		if i < 0 {
			return last, commit, nil
		}
		rest = rest[i:]
		if t, n := decodeBatch(rest, h.salt); n > 0 && t.synced > int64(end) {
			return 0, 0, fmt.Errorf("%w: synced records after %d are unreadable at offset %d", ErrDamaged, last, end)
		}
	}
}
