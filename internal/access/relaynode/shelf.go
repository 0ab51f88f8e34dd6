package relaynode

import (
	"container/list"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// shelfFolder is made in the directory that the operator names, which may hold other things. Its name has the format's version.
	shelfFolder = "twinfs-relay-1"
	fileUnit    = 4 << 10
	// mostFiles bounds the index, which is in memory. On a disk that could hold more, each file is charged for its share.
	mostFiles = 1 << 24
	// mostWriting bounds the bytes that readers have left to be written. More are not kept, so that a slow disk does not slow them.
	mostWriting = 128 << 20
	// diskPatience is how long a reader waits for the disk. Nobody asks it again until that call has returned.
	diskPatience = 5 * time.Second
	keyBytes     = len(relay.Name{}) + 8 + 4
)

// A shelf keeps a file for each block, and evicts the unpinned one that was used longest ago. The files' names are its whole index.
// No block is synced or checked here: its reader finds out if it is bad, and has it discarded. docs/formats.md has the format.
// A nil shelf has nothing, and keeps nothing.
type shelf struct {
	fs        vfs.FS
	dir       string
	lock      io.Closer
	log       *slog.Logger
	complaint rate.Sometimes
	size      int64
	writing   *semaphore.Weighted
	stuck     atomic.Int32 // calls to the disk that have outlasted diskPatience
	tasks     sync.WaitGroup

	mu           sync.Mutex
	used, pinned int64
	slots        map[entryKey]*slot // of the blocks that are here, are pinned, or are being written or removed
	order        list.List          // of those that are here and not pinned; the next to be evicted is at the back
}

type slot struct {
	key     entryKey
	here    bool
	pins    int32
	busy    chan struct{} // closed once its file has been written or removed
	element *list.Element
}

func (k entryKey) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(b, k.name[:]...), k.ino), k.length)
}

func keyIn(b []byte) entryKey {
	return entryKey{relay.Name(b), binary.BigEndian.Uint64(b[len(relay.Name{}):]), binary.BigEndian.Uint32(b[keyBytes-4:])}
}

// space is the most that the block's file takes.
func (k entryKey) space() int64 {
	return (int64(k.length) + relay.BlockOverhead + fileUnit - 1) / fileUnit * fileUnit
}

func (s *shelf) cost(k entryKey) int64 { return max(k.space(), s.size/mostFiles) }

func (s *shelf) pathOf(k entryKey) string {
	name := hex.EncodeToString(k.append(nil))
	return s.fs.PathJoin(s.dir, name[:2], name)
}

// openShelf takes up what was kept before. A size of zero means half of what the disk has room for.
func openShelf(disk vfs.FS, dir string, size int64, log *slog.Logger) (_ *shelf, err error) {
	s := &shelf{
		fs: disk, dir: disk.PathJoin(dir, shelfFolder), log: log, complaint: rate.Sometimes{Interval: time.Minute}, size: size,
		writing: semaphore.NewWeighted(mostWriting), slots: map[entryKey]*slot{},
	}
	if err := disk.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	if s.lock, err = disk.Lock(disk.PathJoin(s.dir, "lock")); err != nil {
		return nil, fmt.Errorf("locking %s, which another relay may be using: %w", s.dir, err)
	}
	var space int64
	for first := range 256 {
		names, err := disk.List(disk.PathJoin(s.dir, fmt.Sprintf("%02x", first)))
		if !errors.Is(err, fs.ErrNotExist) {
			s.check(err)
		}
		for _, name := range names {
			if raw, _ := hex.DecodeString(name); len(raw) == keyBytes && int(raw[0]) == first && hex.EncodeToString(raw) == name {
				key := keyIn(raw)
				s.slots[key], space = &slot{key: key, here: true}, space+key.space()
				s.relist(s.slots[key])
			}
		}
	}
	if size == 0 {
		usage, err := disk.GetDiskUsage(s.dir)
		if s.size = (int64(usage.AvailBytes) + space) / 2; err != nil {
			return nil, errors.Join(err, s.lock.Close())
		}
	}
	for key := range s.slots {
		s.used += s.cost(key)
	}
	return s, nil
}

func (s *shelf) close() {
	s.tasks.Wait()
	s.check(s.lock.Close())
}

func (s *shelf) check(err error) {
	if err != nil {
		diskErrors.Inc()
		s.complaint.Do(func() { s.log.Warn("the cache's disk has failed; the stores are used instead", "error", err) })
	}
}

// relist puts a slot where its state says, as the last to be used.
func (s *shelf) relist(b *slot) {
	switch evictable := b.here && b.pins == 0; {
	case evictable && b.element == nil:
		b.element = s.order.PushFront(b)
	case evictable:
		s.order.MoveToFront(b.element)
	case b.element != nil:
		s.order.Remove(b.element)
		b.element = nil
	}
	if !b.here && b.pins == 0 && b.busy == nil {
		delete(s.slots, b.key)
	}
}

func (s *shelf) slotOf(key entryKey) *slot {
	if s.slots[key] == nil {
		s.slots[key] = &slot{key: key}
	}
	return s.slots[key]
}

// find reports whether a block is here, and whether it is pinned.
func (s *shelf) find(key entryKey) (here, pinned bool) {
	if s == nil {
		return false, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.slots[key]
	if b == nil {
		return false, false
	}
	s.relist(b)
	return b.here, b.pins > 0
}

var errSlowDisk = wire.Errorf(wire.Unreachable, "the cache's disk has not answered for %v", diskPatience)

// patiently waits for some work on the disk, unless that hangs. The work may go on afterwards.
func (s *shelf) patiently(work func() error) error {
	if s.stuck.Load() > 0 {
		return errSlowDisk
	}
	outcome, late := make(chan error, 1), time.NewTimer(diskPatience)
	defer late.Stop()
	s.tasks.Go(func() { outcome <- work() })
	select {
	case err := <-outcome:
		return err
	case <-late.C:
	}
	s.stuck.Add(1)
	s.tasks.Go(func() {
		s.check(<-outcome)
		s.stuck.Add(-1)
	})
	return errSlowDisk
}

// read returns part of a block, or nil. The caller frees the buffers.
func (s *shelf) read(key entryKey, span relay.Span) []transport.Buffer {
	var parts []transport.Buffer
	err := s.patiently(func() (err error) {
		if parts, err = s.readFile(key, span); err != nil {
			s.drop(key)
		}
		return err
	})
	if s.check(err); err != nil {
		return nil
	}
	return parts
}

func (s *shelf) readFile(key entryKey, span relay.Span) (parts []transport.Buffer, err error) {
	f, err := s.fs.Open(s.pathOf(key))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	} else if info.Size() <= max(span.Tail, int64(key.length)) || info.Size() > key.space() {
		return nil, fmt.Errorf("%s has the wrong length", s.pathOf(key))
	}
	for from, to := range partsOf(span, info.Size()) {
		part := transport.NewBuffer(int(to - from))
		if n, err := f.ReadAt(part.ReadOnlyData(), from); n < part.Len() {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts, nil
}

// putLater keeps a block, if the disk is keeping up.
func (s *shelf) putLater(key entryKey, block transport.Buffer) {
	if s == nil || s.stuck.Load() > 0 || !s.writing.TryAcquire(key.space()) {
		return
	}
	block.Ref()
	s.tasks.Go(func() {
		defer s.writing.Release(key.space())
		defer block.Free()
		s.check(s.put(context.Background(), key, block.ReadOnlyData()))
	})
}

// put returns once a block is here.
func (s *shelf) put(ctx context.Context, key entryKey, block []byte) error {
	s.mu.Lock()
	b := s.slotOf(key)
	for ; b.busy != nil; b = s.slotOf(key) {
		busy := b.busy
		s.mu.Unlock()
		select {
		case <-busy:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mu.Lock()
	}
	if b.here {
		s.mu.Unlock()
		return nil
	}
	b.busy, s.used = make(chan struct{}), s.used+s.cost(key)
	s.mu.Unlock()

	var err error
	written := s.trim() || s.isPinned(b)
	if written {
		if err = s.writeFile(key, block); err != nil {
			written, _ = false, s.fs.Remove(s.pathOf(key)) // there may be none
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.here = written; !written {
		s.used -= s.cost(key)
	}
	s.settle(b)
	return err
}

func (s *shelf) isPinned(b *slot) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return b.pins > 0
}

func (s *shelf) settle(b *slot) {
	close(b.busy)
	b.busy = nil
	s.relist(b)
}

func (s *shelf) writeFile(key entryKey, block []byte) error {
	name := s.pathOf(key)
	f, err := s.fs.Create(name, vfs.WriteCategoryUnspecified)
	if errors.Is(err, fs.ErrNotExist) && s.fs.MkdirAll(s.fs.PathDir(name), 0o700) == nil {
		f, err = s.fs.Create(name, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	scratch := transport.NewBuffer(partBytes) // a vfs.File may change what it is given
	defer scratch.Free()
	for room := scratch.ReadOnlyData(); len(block) > 0 && err == nil; {
		n := copy(room, block)
		_, err = f.Write(room[:n])
		block = block[n:]
	}
	return errors.Join(err, f.Close())
}

// trim evicts blocks until the rest fit, and reports whether they do.
func (s *shelf) trim() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.used > s.size && s.order.Len() > 0 {
		s.remove(s.order.Back().Value.(*slot))
	}
	return s.used <= s.size
}

// discard is drop for a caller that cannot wait long. It reports whether the block was here.
func (s *shelf) discard(key entryKey) bool {
	here, _ := s.find(key)
	if here {
		s.check(s.patiently(func() error { s.drop(key); return nil }))
	}
	return here
}

// drop forgets a block that is bad. If it is pinned, so is the next copy.
func (s *shelf) drop(key entryKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.slots[key]; b != nil && b.here {
		s.remove(b)
	}
}

// remove deletes the file of a block that is here. It releases s.mu meanwhile.
func (s *shelf) remove(b *slot) {
	b.here, b.busy, s.used = false, make(chan struct{}), s.used-s.cost(b.key)
	s.relist(b)
	s.mu.Unlock()
	if err := s.fs.Remove(s.pathOf(b.key)); !errors.Is(err, fs.ErrNotExist) {
		s.check(err)
	}
	s.mu.Lock()
	s.settle(b)
}

// pin keeps a block from being evicted, whether or not it is here yet. It fails if the pinned blocks would then take more than most.
func (s *shelf) pin(key entryKey, most int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.slotOf(key)
	defer s.relist(b)
	if b.pins == 0 {
		if s.pinned > most-s.cost(key) {
			return false
		}
		s.pinned += s.cost(key)
	}
	b.pins++
	return true
}

func (s *shelf) unpin(key entryKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.slots[key]
	if b.pins--; b.pins == 0 {
		s.pinned -= s.cost(key)
	}
	s.relist(b)
}

func (s *shelf) totals() (used, pinned int64) {
	if s == nil {
		return 0, 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used, s.pinned
}

// isIntact reports whether a block's file is there, and of a likely length.
func (s *shelf) isIntact(key entryKey) bool {
	parts := s.read(key, relay.Span{Tail: int64(key.length)})
	free(parts)
	return parts != nil
}
