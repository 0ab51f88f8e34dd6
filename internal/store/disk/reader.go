package disk

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk/device"
)

// A Reader reads one copy, and goes on doing so if it is moved or deleted.
type Reader struct {
	Copy
	set   *copySet
	place place
	file  vfs.File
}

// Reader opens a copy. It fails with NotFound or Damaged if this disk has no good
// one. The caller must Close the Reader.
func (d *Disk) Reader(name Name) (*Reader, error) {
	v, err := d.enter()
	if err != nil {
		return nil, err
	}
	defer v.leave()
	return v.reader(name)
}

func (s *copySet) reader(name Name) (*Reader, error) {
	for {
		p, err := s.index.find(name)
		if err != nil {
			return nil, err
		}
		file, err := s.FS.Open(s.pathOf(p))
		if err == nil {
			return &Reader{Copy: p.Copy, set: s, place: p, file: file}, nil
		}
		if moved, err := s.unreadable(p, err); !moved {
			return nil, err
		}
	}
}

// unreadable deals with an error from a copy's file.
func (s *copySet) unreadable(p place, cause error) (moved bool, err error) {
	if err := s.blameDisk(cause); err != nil {
		return false, err
	}
	switch {
	case errors.Is(cause, fs.ErrNotExist):
		return s.damaged(p, absent, "its file is missing")
	case errors.Is(cause, io.EOF):
		return s.damaged(p, absent, "its file is cut short")
	}
	return s.damaged(p, rotten, cause.Error())
}

// damaged records damage, unless the copy was moved or deleted meanwhile. It always
// returns an error.
func (s *copySet) damaged(p place, how damage, why string) (moved bool, err error) {
	if !s.enter() {
		return false, errOutOfService(errReopening)
	}
	defer s.leave()
	there, err := s.setDamage([]place{p}, how, "a copy is damaged: "+why)
	if err != nil {
		return false, err
	}
	return len(there) == 0, wire.Errorf(wire.Damaged, "copy %#x of inode %d: %s", p.Serial, p.Ino, why)
}

func (r *Reader) rotten(why string) error {
	_, err := r.set.damaged(r.place, rotten, why)
	return err
}

// Close releases the copy.
func (r *Reader) Close() { _ = r.file.Close() }

var blocks = sync.Pool{New: func() any { return new([blockSize]byte) }}

// Fill fills p with verified bytes from offset. The range must be in the copy.
func (r *Reader) Fill(p []byte, offset int64) error {
	if offset < 0 || offset > r.Size || int64(len(p)) > r.Size-offset {
		return wire.Errorf(wire.Invalid, "%d bytes at %d are outside a blob of %d", len(p), offset, r.Size)
	}
	_, err := r.FillRanges(p, ranges.Set{ranges.Of(uint64(offset), uint64(len(p)))})
	return err
}

// FillRanges is Fill for several ranges, which fill p one after another. It reads no block twice. It also returns the bytes'
// checksum. For whole blocks that comes from the stored ones, and so covers their time in memory.
func (r *Reader) FillRanges(p []byte, set ranges.Set) (sum uint32, err error) {
	if set.Limit() > uint64(r.Size) || set.Size() != uint64(len(p)) {
		return 0, wire.Errorf(wire.Invalid, "ranges of %d bytes up to %d, for %d of a blob of %d", set.Size(), set.Limit(), len(p), r.Size)
	}
	defer r.set.Waits.End(r.set.Waits.Begin())
	buffer, held := blocks.Get().(*[blockSize]byte), int64(-1) // the last block of which only a part was wanted
	defer blocks.Put(buffer)
	for _, want := range set {
		for offset, end := int64(want.From), int64(want.To); offset < end; {
			skip, n := offset%blockSize, end-offset
			if end < r.Size {
				n -= n % blockSize
			}
			if skip == 0 && n > 0 {
				sum, err = r.readBlocks(sum, p[:n], offset)
			} else {
				block := buffer[:min(blockSize, r.Size-(offset-skip))]
				if held != offset-skip {
					held = offset - skip
					_, err = r.readBlocks(0, block, held)
				}
				n = int64(copy(p[:end-offset], block[skip:]))
				sum = wire.Checksum(sum, block[skip:][:n])
			}
			if err != nil {
				return 0, err
			}
			p, offset = p[n:], offset+n
		}
	}
	return sum, nil
}

// readBlocks reads and verifies whole blocks, and extends sum with them.
func (r *Reader) readBlocks(sum uint32, p []byte, offset int64) (uint32, error) {
	block := offset / blockSize
	sums := make([]byte, storedSize(int64(len(p)))-int64(len(p)))
	if err := r.readStored(p, offset); err != nil {
		return 0, err
	}
	if err := r.readStored(sums, r.Size+block*sumSize); err != nil {
		return 0, err
	}
	for ; len(p) > 0; block++ {
		n := min(len(p), blockSize)
		stored := order.Uint32(sums) ^ blockSalt(r.Blob, block)
		if wire.Checksum(0, p[:n]) != stored {
			return 0, r.rotten("a block fails its checksum")
		}
		sum, p, sums = wire.JoinChecksums(sum, stored, n), p[n:], sums[sumSize:]
	}
	return sum, nil
}

// readStored reads without verifying.
func (r *Reader) readStored(p []byte, offset int64) error {
	n, err := r.file.ReadAt(p, r.place.offset+offset)
	if n == len(p) {
		return nil
	}
	_, err = r.set.unreadable(r.place, err)
	return err
}

const verifyStep = 4 * blockSize

// Verify reads and checks the whole of a copy. If it is good, it is no longer listed as damaged.
func (d *Disk) Verify(ctx context.Context, name Name) error {
	return d.during(ctx, func(ctx context.Context, v *volume) error {
		return v.verify(name, func(int) error { return ctx.Err() })
	})
}

// verify calls pace before it reads each piece.
func (s *copySet) verify(name Name, pace func(bytes int) error) error {
	r, err := s.reader(name)
	if err != nil {
		return err
	}
	defer r.Close()
	// It is the device that is in question. Nor should a scrub fill the kernel's cache.
	device.Evict(r.file, r.place.offset, r.place.end())
	if r.place.pack == 0 {
		defer device.Evict(r.file, 0, r.place.end())
	}
	buffer := make([]byte, min(r.Size, verifyStep))
	var sum uint32
	for offset := int64(0); offset < r.Size; offset += verifyStep {
		piece := buffer[:min(r.Size-offset, verifyStep)]
		if err := pace(len(piece)); err != nil {
			return err
		}
		if err := r.Fill(piece, offset); err != nil {
			return err
		}
		sum = wire.Checksum(sum, piece)
	}
	if sum != r.Checksum {
		return r.rotten("the whole fails its checksum")
	}
	if r.place.damage != undamaged {
		_, err = s.setDamage([]place{r.place}, undamaged, "a copy that was damaged is whole again")
	}
	return err
}
