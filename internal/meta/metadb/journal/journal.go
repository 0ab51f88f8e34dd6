// Package journal keeps a metadata server's log of records in segment files.
//
// Invariants:
//   - A segment is written by one lifetime of the process only, and is wholly synced
//     before the next one exists. So only the newest can have a torn tail.
//   - Nothing is truncated or overwritten while it counts. Opening, Cut and Reset
//     each start a segment whose header supersedes the records from its first on,
//     and that takes effect atomically, when the header is synced.
//   - A segment may still have its spare's name after a power loss. Its header then shows
//     that it is the next.
//   - Each batch says how much of its segment was synced before it. A bad batch
//     that a later one vouches for is damage, and is never taken for a torn tail.
//   - Segments are written over blocks that already exist, so that a sync has no
//     file-system metadata to commit.
//
// Write, Sync, Cut, Reset and Close are for one goroutine at a time, and after
// one of them fails only Close may follow. DropOldest and Provision are for one
// more. Anyone may call the rest. The only lock is never held during I/O.
//
// Why it is built this way:
//   - journal/015-journal-segments.md
package journal

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	// ErrDamaged reports that something which had been synced cannot be read.
	ErrDamaged = wire.Errorf(wire.Damaged, "the metadata on disk")
	// ErrTrimmed reports that the journal no longer has a record.
	ErrTrimmed = errors.New("the journal no longer reaches that far back")
)

// Options say how to open a journal.
type Options struct {
	SegmentBytes int64
	ReadOnly     bool
	// Frugal is for a full disk: if no spare file is ready, the first segment grows as it is written.
	Frugal bool
}

// A Journal is a contiguous run of records, and a mark of how many are committed.
type Journal struct {
	fs           vfs.FS
	dir          string
	dirFile      vfs.File
	segmentBytes int64
	unnamed      map[uint64]string // the paths of segments whose renaming a power loss undid; only Open changes it

	// The writer's own.
	file   vfs.File
	head   header
	offset int64
	synced int64
	buffer []byte

	durablyNamed uint64 // the segments up to this one are; it is DropOldest's own

	mu        sync.Mutex
	segments  []*segment // oldest first
	spares    []string
	nextSpare uint64
	last      uint64
	commit    uint64
}

// A segment holds the records from its own from up to the next segment's.
type segment struct {
	header
	from  uint64
	bytes int64
	hints []hint // rising
}

// A hint is a place where a batch starts.
type hint struct {
	first  uint64
	offset int64
}

const hintEveryBytes = 64 << 10

func (s *segment) remember(h hint) {
	if n := len(s.hints); n == 0 || h.offset >= s.hints[n-1].offset+hintEveryBytes {
		s.hints = append(s.hints, h)
	}
}

// Extent describes what a journal holds.
type Extent struct {
	Era         uint64 // as given to the last Reset
	First, Last uint64 // First is Last+1 if there are no records
	Commit      uint64
	Segments    int
	Bytes       int64 // on disk, spare files included
	SpareBytes  int64
	Second      uint64 // what First will be after DropOldest
}

// Extent returns what the journal holds now, synced or not.
func (j *Journal) Extent() Extent {
	j.mu.Lock()
	defer j.mu.Unlock()
	e := Extent{
		Era:      j.segments[len(j.segments)-1].era,
		First:    j.segments[0].from,
		Last:     j.last,
		Commit:   j.commit,
		Segments: len(j.segments),
		Bytes:    int64(len(j.spares)) * j.segmentBytes,
		Second:   j.segments[min(1, len(j.segments)-1)].from,
	}
	e.SpareBytes = e.Bytes
	for _, s := range j.segments {
		e.Bytes += s.bytes
	}
	return e
}

// First returns the lowest record that Read can return.
func (j *Journal) First() uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.segments[0].from
}

// Write adds records, which must follow the last, and raises the commit mark as
// far as the records go. Nothing is durable until Sync.
func (j *Journal) Write(records []*wire.Record, commit uint64) error {
	t := batch{first: j.last + 1, records: records}
	t.commit = max(j.commit, min(commit, t.next()-1))
	size := int64(batchHeadBytes)
	for i, r := range records {
		if r.Seq != t.first+uint64(i) {
			return invariant.Errorf("journal: record %d where %d belongs", r.Seq, t.first+uint64(i))
		}
		size += int64(len(r.Changes)) + 16
	}
	if size > maxBatchBytes {
		return wire.Errorf(wire.TooLarge, "a journal batch of %d bytes", size)
	}
	if j.offset > firstBatchOffset && j.offset+size > j.segmentBytes {
		if err := j.startSegment(j.head.era, t.first, j.commit); err != nil {
			return err
		}
	}
	t.synced = j.synced
	j.buffer = t.appendTo(j.buffer[:0], j.head.salt)
	if _, err := j.file.WriteAt(j.buffer, j.offset); err != nil {
		return fmt.Errorf("writing the journal: %w", err)
	}

	j.mu.Lock()
	defer j.mu.Unlock()
	s := j.segments[len(j.segments)-1]
	s.remember(hint{t.first, j.offset})
	j.offset += int64(len(j.buffer))
	s.bytes = max(s.bytes, j.offset)
	j.last, j.commit = t.next()-1, t.commit
	return nil
}

// Sync makes all that was written durable.
func (j *Journal) Sync() error {
	if j.synced == j.offset {
		return nil
	}
	if err := j.file.SyncData(); err != nil {
		return fmt.Errorf("syncing the journal: %w", err)
	}
	j.synced = j.offset
	return nil
}

// Cut durably drops the records after the given one.
func (j *Journal) Cut(after uint64) error {
	switch {
	case after < j.commit:
		return invariant.Errorf("journal: cut after %d, but %d is committed", after, j.commit)
	case after >= j.last:
		return nil
	}
	return j.startSegment(j.head.era, after+1, j.commit)
}

// Reset durably drops every record, and goes on after the given one, which
// counts as committed. The era must be higher than any before.
func (j *Journal) Reset(era, after uint64) error { return j.startSegment(era, after+1, after) }

// link adds a segment, and takes from the earlier ones what it supersedes.
func (j *Journal) link(s *segment) {
	for _, earlier := range slices.Backward(j.segments) {
		if earlier.era == s.era && earlier.from <= s.from {
			break
		}
		earlier.from = s.from
	}
	j.segments = append(j.segments, s)
}

// Close closes the files. It does not sync them.
func (j *Journal) Close() error {
	var err error
	if j.file != nil {
		err = j.file.Close()
	}
	return errors.Join(err, j.dirFile.Close())
}
