// Package spool keeps a client's unsaved bytes on its own disk. Any number of buffers share
// a few files, so a job with a great many files open needs no descriptor for each.
//
// Invariants:
//   - The files have no names, so a crash leaves nothing behind.
//   - While buffers are few, each has a file to itself, and writers share no lock in the kernel.
//   - A buffer never shows another's bytes: its blocks are reused only once its calls have returned.
//
// Lock order: Buffer.io, Spool.mu.
package spool

import (
	"cmp"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	maxFiles = 64
	// blockSize is the unit in which a file is shared out. Files are sparse, so the unused
	// end of a block takes no space.
	blockSize = 4 << 20
)

// A File is where buffers are kept.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Discard frees the disk space of a range, if it can.
	Discard(offset, length int64)
}

// A Spool hands out buffers. It is safe for concurrent use.
type Spool struct {
	create func() (File, error)

	mu    sync.Mutex
	files []*sharedFile
}

type sharedFile struct {
	File
	// Guarded by Spool.mu.
	buffers int
	end     int64
	free    []int64 // offsets of blocks
}

// New returns a spool that keeps its buffers in the files that create makes.
func New(create func() (File, error)) *Spool { return &Spool{create: create} }

// In returns a function that makes nameless files in a directory, or in os.TempDir.
func In(dir string) func() (File, error) {
	return func() (File, error) {
		f, err := os.CreateTemp(dir, "twinfs-spool-")
		if err != nil {
			return nil, err
		}
		if err := os.Remove(f.Name()); err != nil {
			f.Close()
			return nil, err
		}
		return osFile{f}, nil
	}
}

type osFile struct{ *os.File }

// A Buffer is bytes in a spool. It is safe for concurrent use, and must be freed.
type Buffer struct {
	spool *Spool
	file  *sharedFile

	io     sync.RWMutex // held for reading during each read and write
	freed  bool
	blocks []int64 // their offsets in the file; guarded by Spool.mu
}

// NewBuffer returns an empty buffer.
func (s *Spool) NewBuffer() (*Buffer, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.files) < maxFiles {
		if f, err := s.create(); err == nil {
			s.files = append(s.files, &sharedFile{File: f})
		} else if len(s.files) == 0 {
			return nil, err
		}
	}
	f := slices.MinFunc(s.files, func(a, b *sharedFile) int { return cmp.Compare(a.buffers, b.buffers) })
	f.buffers++
	return &Buffer{spool: s, file: f}, nil
}

// WriteAt writes all of p, or fails. It fails with os.ErrClosed once the buffer is freed.
func (b *Buffer) WriteAt(p []byte, at int64) error { return b.transfer(p, at, b.file.WriteAt) }

// ReadAt fills p from a range that has been written. It fails as WriteAt does.
func (b *Buffer) ReadAt(p []byte, at int64) error { return b.transfer(p, at, b.file.ReadAt) }

func (b *Buffer) transfer(p []byte, at int64, move func([]byte, int64) (int, error)) error {
	b.io.RLock()
	defer b.io.RUnlock()
	if b.freed {
		return os.ErrClosed
	}
	for len(p) > 0 {
		n := min(int64(len(p)), blockSize-at%blockSize)
		if _, err := move(p[:n], b.block(at/blockSize)+at%blockSize); err != nil {
			return err
		}
		p, at = p[n:], at+n
	}
	return nil
}

// block returns where in the file the buffer's i'th block is.
func (b *Buffer) block(i int64) int64 {
	b.spool.mu.Lock()
	defer b.spool.mu.Unlock()
	for f := b.file; int64(len(b.blocks)) <= i; {
		if last := len(f.free) - 1; last >= 0 {
			b.blocks, f.free = append(b.blocks, f.free[last]), f.free[:last]
		} else {
			b.blocks, f.end = append(b.blocks, f.end), f.end+blockSize
		}
	}
	return b.blocks[i]
}

// Free gives the buffer's space back. For a gibibyte that takes a tenth of a second.
func (b *Buffer) Free() {
	b.io.Lock()
	defer b.io.Unlock()
	b.freed = true
	for _, offset := range b.blocks {
		b.file.Discard(offset, blockSize)
	}
	if b.leaveFile() {
		b.file.Close()
	}
}

// leaveFile reports whether the buffer was the file's last.
func (b *Buffer) leaveFile() (last bool) {
	s, f := b.spool, b.file
	s.mu.Lock()
	defer s.mu.Unlock()
	f.free = append(f.free, b.blocks...)
	f.buffers--
	if f.buffers == 0 {
		s.files = slices.DeleteFunc(s.files, func(other *sharedFile) bool { return other == f })
	}
	return f.buffers == 0
}

// Error describes a failure of a spool's file.
func Error(err error) error {
	return wire.Errorf(wire.KindOf(err), "cannot spool written data on this machine: %v", err)
}
