package disk

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/wire"
)

// A Reader reads one copy, and goes on doing so if it is moved or deleted.
type Reader struct {
	Copy
	disk  *Disk
	file  vfs.File
	start int64
}

// Reader opens a copy. It fails with NotFound or Damaged if the disk cannot
// serve it. The caller must Close the Reader.
func (d *Disk) Reader(name Name) (*Reader, error) {
	var tried place
	for {
		p, err := d.find(name)
		if err != nil {
			return nil, err
		}
		if p == tried { // so it was neither moved nor deleted under us
			return nil, d.damaged(name, "its file is missing")
		}
		path := d.packPath(p.pack)
		if p.file != 0 {
			path = d.filePath(p.file)
		}
		file, err := d.fs.Open(path)
		if err == nil {
			return &Reader{Copy: p.Copy, disk: d, file: file, start: p.offset}, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		tried = p
	}
}

func (d *Disk) damaged(name Name, why string) error {
	if _, known := d.bad.Swap(name.Serial, true); !known {
		d.findings.Add(1)
	}
	d.opts.OnDamage(name)
	return wire.Errorf(wire.Damaged, "copy %#x of inode %d: %s", name.Serial, name.Ino, why)
}

// Close releases the copy.
func (r *Reader) Close() { _ = r.file.Close() }

var blocks = sync.Pool{New: func() any { return new([blockSize]byte) }}

// Fill fills p with verified bytes from offset. The range must be in the copy.
func (r *Reader) Fill(p []byte, offset int64) error {
	if offset < 0 || offset > r.Size || int64(len(p)) > r.Size-offset {
		return wire.Errorf(wire.Invalid, "%d bytes at %d are outside a blob of %d", len(p), offset, r.Size)
	}
	defer r.disk.waits.end(r.disk.waits.begin())
	for len(p) > 0 {
		skip, n := offset%blockSize, len(p)
		if offset+int64(n) < r.Size {
			n -= n % blockSize
		}
		var err error
		if skip == 0 && n > 0 {
			err = r.readBlocks(p[:n], offset)
		} else {
			buffer := blocks.Get().(*[blockSize]byte)
			block := buffer[:min(blockSize, r.Size-(offset-skip))]
			if err = r.readBlocks(block, offset-skip); err == nil {
				n = copy(p, block[skip:])
			}
			blocks.Put(buffer)
		}
		if err != nil {
			return err
		}
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

// readBlocks reads and verifies whole blocks.
func (r *Reader) readBlocks(p []byte, offset int64) error {
	block := offset / blockSize
	sums := make([]byte, storedSize(int64(len(p)))-int64(len(p)))
	if err := r.readStored(p, offset); err != nil {
		return err
	}
	if err := r.readStored(sums, r.Size+block*sumSize); err != nil {
		return err
	}
	for ; len(p) > 0; block++ {
		n := min(len(p), blockSize)
		if wire.Checksum(0, p[:n])^blockSalt(r.Blob, block) != order.Uint32(sums) {
			return r.disk.damaged(r.Name, "a block fails its checksum")
		}
		p, sums = p[n:], sums[sumSize:]
	}
	return nil
}

// readStored reads without verifying. Only errors that are about the copy count
// as damage: running out of memory or descriptors must not get it thrown away.
func (r *Reader) readStored(p []byte, offset int64) error {
	n, err := r.file.ReadAt(p, r.start+offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return r.disk.damaged(r.Name, "its file is cut short")
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.EBADMSG):
		return r.disk.damaged(r.Name, err.Error())
	}
	return err
}

const verifyStep = 4 * blockSize

// Verify reads and checks the whole of a copy.
func (d *Disk) Verify(ctx context.Context, name Name) error {
	return d.verify(name, func(int) error { return ctx.Err() })
}

// verify calls pace before it reads each piece.
func (d *Disk) verify(name Name, pace func(bytes int) error) error {
	r, err := d.Reader(name)
	if err != nil {
		return err
	}
	defer r.Close()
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
		return d.damaged(name, "the whole fails its checksum")
	}
	return nil
}
