package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Writer builds one copy of any size. Nothing of it counts before Commit.
type Writer struct {
	disk     *Disk
	blob     Blob
	size     int64
	checksum uint32

	small []byte // the bytes, while they would still fit in a pack

	volume   *volume // where the file is; nil while there is none
	file     *appender
	leftover string // the file's path, until it is logged
	serial   uint64
	sums     blockSums
	promised int64
}

// Create starts a copy. The caller must Close the Writer.
func (d *Disk) Create(blob Blob) *Writer {
	return &Writer{disk: d, blob: blob, sums: blockSums{blob: blob}}
}

// Write adds bytes to the copy. After an error, only Close may be called.
func (w *Writer) Write(p []byte) (_ int, err error) {
	size := w.size + int64(len(p))
	if size > wire.MaxBlob {
		return 0, wire.Errorf(wire.TooLarge, "a blob holds at most %d bytes", wire.MaxBlob)
	}
	w.size, w.checksum = size, wire.Checksum(w.checksum, p)
	if size <= MaxPacked {
		w.small = append(w.small, p...)
		return len(p), nil
	}
	if w.volume == nil {
		if w.volume, err = w.disk.enter(); err != nil {
			return 0, err
		}
		w.volume.leave() // only Commit needs it to be open
	}
	v := w.volume
	if err := v.space.promise(size - w.promised); err != nil {
		return 0, err
	}
	w.promised = size
	defer v.waits.end(v.waits.begin())
	if w.file == nil {
		if err := w.createFile(); err != nil {
			return 0, v.fileFailed(err)
		}
	}
	w.sums.write(p)
	if err := w.file.write(p); err != nil {
		return 0, v.fileFailed(err)
	}
	return len(p), nil
}

// incomingPath is random, since an upload may outlast the volume that it began on.
func (v *volume) incomingPath() string {
	return v.path(filesDir, incomingDir, fmt.Sprintf("%016x", rand.Uint64()))
}

func (w *Writer) createFile() error {
	v := w.volume
	w.leftover = v.incomingPath()
	file, err := v.fs.Create(w.leftover, writeCategory)
	if err != nil {
		return err
	}
	w.file = &appender{device: v.device, path: w.leftover, file: file}
	w.sums.write(w.small)
	err = w.file.write(w.small)
	w.small = nil
	return err
}

// Sum returns the size and checksum of what has been written.
func (w *Writer) Sum() (int64, uint32) { return w.size, w.checksum }

// Commit returns once the copy is durable.
func (w *Writer) Commit() (c Copy, err error) {
	if w.size <= MaxPacked {
		return w.disk.Put(w.blob, w.small, w.checksum)
	}
	v := w.volume
	if !v.enter() {
		return c, errOutOfService(errReopening)
	}
	defer v.leave()
	defer v.waits.end(v.waits.begin())
	if w.serial, err = v.log.serials.reserve(); err != nil {
		return c, err
	}
	p := place{Copy: Copy{Name: Name{w.blob, w.serial}, Size: w.size, Checksum: w.checksum}}
	if err := w.finishFile(p); err != nil {
		v.groupMade.Store(0)
		return c, v.fileFailed(err)
	}
	if err := v.log.submit(&job{records: []record{{op: opFile, place: p}}}); err != nil {
		return c, err
	}
	w.leftover = ""
	return p.Copy, nil
}

// finishFile names the file before it syncs it, so that one commit of the file
// system's journal serves both. A power cut can then leave a torn file under a good
// name, but no receipt for it, and its checksums give it away.
func (w *Writer) finishFile(p place) error {
	v, group := w.volume, p.Serial>>groupShift
	if err := w.file.write(w.sums.finish()); err != nil {
		return err
	}
	if v.groupMade.Load() != group+1 {
		if err := v.present(); err != nil {
			return err
		}
		if err := v.makeDir(v.groupPath(group)); err != nil {
			return err
		}
		v.groupMade.Store(group + 1)
	}
	if err := v.fs.Rename(w.leftover, v.pathOf(p)); err != nil {
		return err
	}
	w.leftover = v.pathOf(p)
	if err := w.file.sync(); err != nil {
		return err
	}
	return v.syncDir(v.groupPath(group))
}

// Close removes what was written, unless it was committed.
func (w *Writer) Close() {
	v := w.volume
	if v == nil {
		return
	}
	if w.file != nil {
		w.file.close()
	}
	if w.leftover != "" {
		if err := v.remove(w.leftover); err != nil {
			v.logger.Warn("an unfinished copy stays for now", "error", err)
		}
	}
	v.log.serials.release(w.serial)
	v.space.release(w.promised)
	w.volume = nil
}

// fileFailed has the next probe try a file too: the log may work where new files do not.
func (v *volume) fileFailed(err error) error {
	v.filesFailed.Store(true)
	return err
}

func (v *volume) probeFile() error {
	path := v.incomingPath()
	file, err := v.fs.Create(path, writeCategory)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, sectorSize))
	return errors.Join(err, file.Sync(), file.Close(), v.remove(path))
}

// removeFiles durably removes those of the large copies that exist.
func (v *volume) removeFiles(files []place) error {
	groups := map[uint64]bool{}
	for _, p := range files {
		if err := v.remove(v.pathOf(p)); err != nil {
			return err
		}
		groups[p.Serial>>groupShift] = true
	}
	for group := range groups {
		if err := v.syncDir(v.groupPath(group)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if group < v.log.serials.lowWater()>>groupShift {
			_ = v.fs.Remove(v.groupPath(group)) // succeeds only if it is empty
		}
	}
	return nil
}
