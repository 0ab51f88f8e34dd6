package disk

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/durable"
	"github.com/twinfs/twinfs/internal/wire"
)

const recoveryFlushLimit = time.Minute

func (d *Disk) recover() error {
	for _, dir := range []string{d.packDir(), d.filesDir()} {
		if err := d.fs.MkdirAll(dir, 0o700); err != nil {
			return err
		}
	}
	d.measure()
	if d.opts.PackBytes == 0 {
		d.opts.PackBytes = min(defaultPackBytes, d.space.reserve/4)
	}
	if err := d.checkRoom(); err != nil {
		return err
	}
	if err := d.loadIdentity(); err != nil {
		return err
	}
	if err := d.openIndex(); err != nil {
		return err
	}
	if err := errors.Join(durable.SyncDirVia(d.fs.OpenDir, d.dir), durable.SyncDirVia(d.fs.OpenDir, d.fs.PathDir(d.dir)), durable.SyncDirVia(d.fs.OpenDir, d.packDir())); err != nil {
		return err
	}
	if _, err := load(d.index, key(keyCheckpoint), d.head.fields()...); err != nil {
		return err
	}
	if err := d.loadPacks(); err != nil {
		return err
	}
	if err := d.replay(); err != nil {
		return err
	}
	// Whatever replay did not take must never be looked at again.
	d.head.pack, d.head.offset = d.newest+1, 0
	if err := d.index.Set(key(keyCheckpoint), d.head.encode(), pebble.NoSync); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), recoveryFlushLimit)
	defer cancel()
	if err := d.flushIndex(ctx); err != nil {
		return wire.Errorf(wire.Internal, "the index cannot be written; is the disk full? %v", err)
	}
	return d.removeUnloggedFiles()
}

// numbered returns the numbers in a folder's names that end in suffix.
func (d *Disk) numbered(dir, suffix string) ([]uint64, error) {
	names, err := d.fs.List(dir)
	var numbers []uint64
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, suffix)
		if number, err := strconv.ParseUint(digits, 16, 64); ok && err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func (d *Disk) loadPacks() error {
	numbers, err := d.numbered(d.packDir(), packSuffix)
	if err != nil {
		return err
	}
	d.newest = d.head.pack
	for _, number := range numbers {
		info, err := d.fs.Stat(d.packPath(number))
		if err != nil {
			return err
		}
		d.packs[number], d.newest = &packUse{size: info.Size()}, max(d.newest, number)
	}
	return d.scan(key(keyPack, 0), key(keyPack, math.MaxUint64), func(number uint64, value []byte) (bool, error) {
		var live uint64
		err := decodeValue(value, &live)
		if d.packs[number] == nil {
			d.opts.Log.Error("a pack is missing", "file", d.packPath(number))
			d.packs[number] = &packUse{}
		}
		d.packs[number].live = int64(live)
		return true, err
	})
}

// replay applies the frames after the checkpoint, as far as they run without a
// gap. After a crash that is all that were synced. After rot it may be fewer, and
// then the lower last serial tells the primary exactly which copies are lost.
func (d *Disk) replay() error {
	start := d.head
	for _, number := range slices.Sorted(maps.Keys(d.packs)) {
		var offset int64
		if number == start.pack {
			offset = int64(start.offset)
		}
		if number < start.pack || offset >= d.packs[number].size {
			continue
		}
		if gap, err := d.replayPack(number, offset); err != nil {
			return err
		} else if gap {
			d.opts.Log.Error("the log is damaged; later copies are given up", "last_serial", d.head.lastSerial)
			return nil
		}
	}
	return nil
}

func (d *Disk) replayPack(number uint64, offset int64) (gap bool, err error) {
	file, err := d.fs.OpenReadWrite(d.packPath(number), writeCategory)
	if err != nil {
		return false, err
	}
	defer file.Close()
	// A killed process may have left frames that are only in the page cache.
	if err := file.Sync(); err != nil {
		return false, err
	}
	next, err := readFrame(file, offset)
	for f := next; f != nil && err == nil; f = next {
		repeated := offset == 0 && f.frame == d.head.frame // see Disk.log
		if f.frame != d.head.frame+1 && !repeated {
			return true, nil
		}
		if next, err = readFrame(file, offset+f.length()); err != nil {
			break
		}
		// A frame with a successor was synced. Only the last can be torn.
		if next == nil {
			data, err := readExactly(file, offset+f.dataAt(), int64(f.dataLen))
			if data == nil || wire.Checksum(0, data) != f.dataSum {
				return false, err
			}
		}
		err = d.apply(number, offset, f.header, f.list)
		offset += f.length()
	}
	return false, err
}

type frame struct {
	header
	list []entry
}

// readFrame returns nil if there is no whole header with its entries at offset.
func readFrame(r io.ReaderAt, offset int64) (*frame, error) {
	b, err := readExactly(r, offset, headerSize)
	h, ok := decodeHeader(b)
	if !ok {
		return nil, err
	}
	b, err = readExactly(r, offset+headerSize, h.dataAt()-headerSize)
	entries, ok := decodeEntries(h, b)
	if !ok {
		return nil, err
	}
	return &frame{h, entries}, nil
}

// readExactly returns nil, and no error, if the file ends too soon.
func readExactly(r io.ReaderAt, offset, length int64) ([]byte, error) {
	b := make([]byte, length)
	n, err := r.ReadAt(b, offset)
	switch {
	case n == len(b):
		return b, nil
	case errors.Is(err, io.EOF):
		return nil, nil
	}
	return nil, err
}
