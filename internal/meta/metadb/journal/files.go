package journal

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentName = "%016x.segment"
	spareName   = "%016x.spare"
)

// IsSegment reports whether a file in a journal's folder holds records, by its name.
func IsSegment(name string) bool { return strings.HasSuffix(name, ".segment") }

func (j *Journal) path(pattern string, number uint64) string {
	return j.fs.PathJoin(j.dir, fmt.Sprintf(pattern, number))
}

// segmentPath returns where a segment is. Only a read-only journal can have one under a spare's name.
func (j *Journal) segmentPath(number uint64) string {
	return cmp.Or(j.unnamed[number], j.path(segmentName, number))
}

// startSegment syncs the present segment and durably begins the next.
func (j *Journal) startSegment(era, first, commit uint64) error {
	if err := j.Sync(); err != nil {
		return err
	}
	var salt [8]byte
	rand.Read(salt[:])
	h := header{number: j.head.number + 1, salt: le.Uint64(salt[:]), era: era, first: first, commit: commit}
	file, err := j.createSegment(h)
	if err != nil {
		return fmt.Errorf("starting a journal segment: %w", err)
	}
	previous := j.file
	j.file, j.head, j.offset, j.synced = file, h, firstBatchOffset, firstBatchOffset

	j.mu.Lock()
	j.link(&segment{header: h, from: first, bytes: j.segmentBytes})
	j.last, j.commit = first-1, commit
	j.mu.Unlock()
	if previous != nil {
		return previous.Close()
	}
	return nil
}

// createSegment gives a file its segment's name only once its header is durable. The name need
// not be, if the file's old one is, since Open finds it by either. Syncing a directory waits
// for all else that is being written to the file system, and saves would wait with it.
func (j *Journal) createSegment(h header) (vfs.File, error) {
	spare, durable := j.takeSpare()
	file, err := j.fs.OpenReadWrite(spare, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if _, err = file.WriteAt(h.encode(), 0); err == nil {
		err = file.SyncData()
	}
	if err == nil {
		err = j.fs.Rename(spare, j.path(segmentName, h.number))
	}
	if err == nil && (!durable || j.file == nil) { // Open looks for spares only beside a named segment
		err = j.dirFile.Sync()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// takeSpare returns a spare file's path, which is durable. With none ready it returns an unused
// name: a growing file syncs more slowly, but the writer need not wait.
func (j *Journal) takeSpare() (path string, durable bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.spares) == 0 {
		return j.nameSpare(), false
	}
	spare := j.spares[0]
	j.spares = j.spares[1:]
	return spare, true
}

func (j *Journal) nameSpare() string {
	j.nextSpare++
	return j.path(spareName, j.nextSpare)
}

// nextSpareName returns a name for a spare file, if there are fewer than limit.
func (j *Journal) nextSpareName(limit int) (path string, wanted bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.spares) >= limit {
		return "", false
	}
	return j.nameSpare(), true
}

func (j *Journal) addSpare(path string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.spares = append(j.spares, path)
}

// Provision makes a file ready to be the next segment, unless one is. A failure
// leaves the journal usable.
func (j *Journal) Provision() error {
	path, wanted := j.nextSpareName(1)
	if !wanted {
		return nil
	}
	file, err := j.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Blocks from fallocate would still change metadata when first written. Small
	// writes keep the page cache's folios small, and so each later sync.
	const stepBytes = 4 << 10
	zeros := make([]byte, stepBytes)
	for offset := int64(0); offset < j.segmentBytes && err == nil; offset += stepBytes {
		_, err = file.WriteAt(zeros, offset)
	}
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = j.dirFile.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, j.fs.Remove(path))
	}
	j.addSpare(path)
	return nil
}

// ShedSpare removes a spare file, other than the last, if the journal takes more disk
// than the limit. It reports whether there was one.
func (j *Journal) ShedSpare(limit int64) (bool, error) {
	over := j.Extent().Bytes > limit
	j.mu.Lock()
	if !over || len(j.spares) <= 1 {
		j.mu.Unlock()
		return false, nil
	}
	spare := j.spares[0]
	j.spares = j.spares[1:]
	j.mu.Unlock()
	return true, j.fs.Remove(spare)
}

// DropOldest gives up the oldest segment, unless it is the only one. Its file is kept
// for reuse if the journal then takes no more disk than the limit.
func (j *Journal) DropOldest(limit int64) error {
	hasRoom := j.Extent().Bytes <= limit
	j.mu.Lock()
	if len(j.segments) == 1 {
		j.mu.Unlock()
		return nil
	}
	oldest, newest := j.segments[0], j.segments[len(j.segments)-1]
	j.segments = j.segments[1:]
	j.mu.Unlock()

	// Open begins at the first segment that has its name, so the next one must.
	if j.durablyNamed <= oldest.number {
		if err := j.dirFile.Sync(); err != nil {
			return err
		}
	}
	path := j.path(segmentName, oldest.number)
	spare, _ := j.nextSpareName(math.MaxInt)
	wanted := hasRoom && oldest.bytes == j.segmentBytes
	var err error
	if wanted {
		err = j.fs.Rename(path, spare)
	} else {
		err = j.fs.Remove(path)
	}
	// The old name must be gone for good before the file is reused, and before the
	// next segment goes, or a power loss could leave a gap.
	if err == nil {
		err = j.dirFile.Sync()
	}
	if err != nil {
		return err
	}
	j.durablyNamed = newest.number
	if wanted {
		j.addSpare(spare)
	}
	return nil
}
