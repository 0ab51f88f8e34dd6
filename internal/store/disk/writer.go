package disk

import (
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk/device"
)

// A Writer builds one copy of any size. Nothing of it counts before Commit.
type Writer struct {
	// Background says that no save waits for the copy, so that saves may pass it.
	Background bool

	disk     *Disk
	blob     Blob
	size     int64
	checksum uint32

	small []byte // the bytes, while they would still fit in a pack

	volume    *volume // where its room and its file are; nil while it has neither
	file      *device.Appender
	leftover  string // the file's path, until it is logged
	serial    uint64
	sums      blockSums
	promised  int64
	unwritten int64 // of what is promised
}

// Create starts a copy. The caller must Close the Writer.
func (d *Disk) Create(blob Blob) *Writer {
	return &Writer{disk: d, blob: blob, sums: blockSums{blob: blob}}
}

// Reserve sets room aside for the copy to grow to size, and fails with NoSpace unless that leaves spare bytes free.
func (w *Writer) Reserve(size, spare int64) (err error) {
	if size <= w.promised {
		return nil
	}
	if w.volume == nil {
		if w.volume, err = w.disk.enter(); err != nil {
			return err
		}
		w.volume.leave() // only Commit needs it to be open
	}
	if err := w.volume.space.promise(size-w.promised, spare); err != nil {
		return err
	}
	w.promised = size
	w.noteUnwritten(size - w.size)
	return nil
}

func (w *Writer) noteUnwritten(bytes int64) {
	w.volume.space.unwritten.Add(bytes - w.unwritten)
	w.unwritten = bytes
}

// Write adds bytes to the copy. After an error, only Close may be called.
func (w *Writer) Write(p []byte) (_ int, err error) {
	size := w.size + int64(len(p))
	if size > wire.MaxBlob {
		return 0, wire.Errorf(wire.TooLarge, "a blob holds at most %d bytes", wire.MaxBlob)
	}
	if w.size = size; size <= MaxPacked {
		w.small, w.checksum = append(w.small, p...), wire.Checksum(w.checksum, p)
		return len(p), nil
	}
	if err := w.Reserve(size, 0); err != nil {
		return 0, err
	}
	w.noteUnwritten(w.promised - size)
	v := w.volume
	defer v.Waits.End(v.Waits.Begin())
	if w.file == nil {
		if err := w.createFile(); err != nil {
			return 0, v.files.fail(err)
		}
	}
	w.sums.write(p)
	w.checksum = w.sums.whole()
	if err := w.file.Write(p); err != nil {
		return 0, v.files.fail(err)
	}
	return len(p), nil
}

func (w *Writer) createFile() error {
	v := w.volume
	w.leftover = v.files.incomingPath()
	file, err := v.FS.Create(w.leftover, device.WriteCategory)
	if err != nil {
		return err
	}
	w.file = v.NewAppender(w.leftover, file)
	w.sums.write(w.small)
	err = w.file.Write(w.small)
	w.small = nil
	return err
}

// Sum returns the size and checksum of what has been written.
func (w *Writer) Sum() (int64, uint32) { return w.size, w.checksum }

// Commit returns once the copy is durable.
func (w *Writer) Commit() (c Copy, err error) {
	if w.size <= MaxPacked {
		w.Close() // put makes a promise of its own
		return w.disk.put(Small{w.blob, w.small, w.checksum}, w.Background)
	}
	v := w.volume
	if !v.enter() {
		return c, errOutOfService(errReopening)
	}
	defer v.leave()
	defer v.Waits.End(v.Waits.Begin())
	if w.serial, err = v.log.serials.reserve(); err != nil {
		return c, err
	}
	p := place{Copy: Copy{Name: Name{w.blob, w.serial}, Size: w.size, Checksum: w.checksum}}
	if err := w.finishFile(p); err != nil {
		v.files.groupMade.Store(0)
		return c, v.files.fail(err)
	}
	v.log.serials.synced(w.serial)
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
	if err := w.file.Write(w.sums.finish()); err != nil {
		return err
	}
	if err := v.files.makeGroup(group); err != nil {
		return err
	}
	if err := v.FS.Rename(w.leftover, v.pathOf(p)); err != nil {
		return err
	}
	w.leftover = v.pathOf(p)
	if err := w.file.Sync(); err != nil {
		return err
	}
	return v.SyncDir(v.groupPath(group))
}

// Close removes what was written, unless it was committed.
func (w *Writer) Close() {
	v := w.volume
	if v == nil {
		return
	}
	if w.file != nil {
		w.file.Close()
	}
	if w.leftover != "" {
		if err := v.remove(w.leftover); err != nil {
			v.Log.Warn("an unfinished copy stays for now", "error", err)
		}
	}
	v.log.serials.release(w.serial)
	v.space.release(w.promised)
	w.noteUnwritten(0)
	w.volume = nil
}
