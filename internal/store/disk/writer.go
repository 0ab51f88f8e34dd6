package disk

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/twinfs/twinfs/internal/durable"
	"github.com/twinfs/twinfs/internal/wire"
)

const folderShift = 12 // a folder holds 4,096 consecutive file numbers

// A Writer builds one copy of any size. Nothing of it counts before Commit.
type Writer struct {
	disk     *Disk
	blob     Blob
	size     int64
	checksum uint32

	small []byte // the bytes, while they would still fit in a pack

	number   uint64 // of the file, until it is logged or removed
	file     *appender
	sums     blockSums
	reserved int64
}

// Create starts a copy. The caller must Close the Writer.
func (d *Disk) Create(blob Blob) *Writer {
	return &Writer{disk: d, blob: blob, sums: blockSums{blob: blob}}
}

// Write adds bytes to the copy. After an error, only Close may be called.
func (w *Writer) Write(p []byte) (int, error) {
	size := w.size + int64(len(p))
	if size > wire.MaxBlob {
		return 0, wire.Errorf(wire.TooLarge, "a blob holds at most %d bytes", wire.MaxBlob)
	}
	w.size, w.checksum = size, wire.Checksum(w.checksum, p)
	if size <= MaxPacked {
		w.small = append(w.small, p...)
		return len(p), nil
	}
	if err := w.disk.reserve(size - w.reserved); err != nil {
		return 0, err
	}
	w.reserved = size
	defer w.disk.waits.end(w.disk.waits.begin())
	if w.file == nil {
		if err := w.createFile(); err != nil {
			return 0, err
		}
	}
	w.sums.write(p)
	if err := w.file.write(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (w *Writer) createFile() error {
	d := w.disk
	d.mu.Lock()
	w.number = d.nextFile
	d.nextFile++
	d.unlogged[w.number] = struct{}{}
	d.mu.Unlock()

	if err := d.makeFolder(w.number >> folderShift); err != nil {
		return err
	}
	path := d.filePath(w.number)
	file, err := d.fs.Create(path, writeCategory)
	if err != nil {
		return err
	}
	w.file = &appender{disk: d, path: path, file: file}
	w.sums.write(w.small)
	err = w.file.write(w.small)
	w.small = nil
	return err
}

// Sum returns the size and checksum of what has been written.
func (w *Writer) Sum() (int64, uint32) { return w.size, w.checksum }

// Commit returns once the copy is durable.
func (w *Writer) Commit() (Copy, error) {
	d := w.disk
	if w.size <= MaxPacked {
		return d.Put(w.blob, w.small, w.checksum)
	}
	defer d.waits.end(d.waits.begin())
	if err := w.file.write(w.sums.finish()); err != nil {
		return Copy{}, err
	}
	if err := w.file.sync(); err != nil {
		return Copy{}, err
	}
	if err := durable.SyncDirVia(d.fs.OpenDir, d.folderPath(w.number>>folderShift)); err != nil {
		return Copy{}, err
	}
	j := &job{entries: []entry{{op: opFile, Copy: Copy{Name: Name{Blob: w.blob}, Size: w.size, Checksum: w.checksum}, file: w.number}}}
	if err := d.submit(j); err != nil {
		return Copy{}, err
	}
	w.releaseNumber()
	return j.entries[0].Copy, nil
}

// releaseNumber lets the file floor pass the file, which is now logged or removed.
func (w *Writer) releaseNumber() {
	w.disk.mu.Lock()
	defer w.disk.mu.Unlock()
	delete(w.disk.unlogged, w.number)
	w.number = 0
}

// Close removes what was written, unless it was committed.
func (w *Writer) Close() {
	if w.file != nil {
		w.file.close()
		w.file = nil
	}
	if w.number != 0 {
		if err := w.disk.removeFiles([]uint64{w.number}); err != nil {
			w.disk.opts.Log.Warn("a partial copy stays until the next start", "error", err)
		} else {
			w.releaseNumber()
		}
	}
	w.disk.release(w.reserved)
	w.reserved = 0
}

func (d *Disk) filesDir() string { return d.fs.PathJoin(d.dir, "blobs") }

func (d *Disk) folderPath(folder uint64) string {
	return d.fs.PathJoin(d.filesDir(), fmt.Sprintf("%07x", folder))
}

func (d *Disk) filePath(number uint64) string {
	return d.fs.PathJoin(d.folderPath(number>>folderShift), fmt.Sprintf("%010x", number))
}

// makeFolder returns once the folder durably exists.
func (d *Disk) makeFolder(folder uint64) error {
	if d.folderMade.Load() == folder+1 {
		return nil
	}
	if err := d.fs.MkdirAll(d.folderPath(folder), 0o700); err != nil {
		return err
	}
	if err := durable.SyncDirVia(d.fs.OpenDir, d.filesDir()); err != nil {
		return err
	}
	d.folderMade.Store(folder + 1)
	return nil
}

// removeFiles durably removes those of the files that exist.
func (d *Disk) removeFiles(numbers []uint64) error {
	folders := map[uint64]bool{}
	for _, number := range numbers {
		if err := d.fs.Remove(d.filePath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		folders[number>>folderShift] = true
	}
	for folder := range folders {
		if err := durable.SyncDirVia(d.fs.OpenDir, d.folderPath(folder)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if folder < d.checkpoint().fileFloor>>folderShift {
			_ = d.fs.Remove(d.folderPath(folder)) // succeeds only if it is empty
		}
	}
	return nil
}

// removeUnloggedFiles clears away the uploads that a crash interrupted. It looks
// only above the file floor, so its cost does not grow with the disk.
func (d *Disk) removeUnloggedFiles() error {
	d.nextFile = max(d.head.nextFile, 1)
	folders, err := d.numbered(d.filesDir(), "")
	if err != nil {
		return err
	}
	var partial []uint64
	for _, folder := range folders {
		if folder < d.head.fileFloor>>folderShift {
			continue
		}
		numbers, err := d.numbered(d.folderPath(folder), "")
		if err != nil {
			return err
		}
		for _, number := range numbers {
			if logged, err := load(d.index, key(keyFile, number)); err != nil {
				return err
			} else if !logged {
				partial = append(partial, number)
			}
		}
	}
	return d.removeFiles(partial)
}
