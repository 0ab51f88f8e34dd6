package disk

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/durable"
	"github.com/twinfs/twinfs/internal/wire"
)

// A job is some entries on their way into the log, with their stored bytes. The
// committer fills in the serials of new copies.
type job struct {
	entries []entry
	data    [][]byte
	epoch   uint64
	done    chan error
}

func (j *job) add(s Small) {
	sums := blockSums{blob: s.Blob}
	if len(s.Data) <= blockSize {
		sums.sum, sums.filled = s.Checksum, len(s.Data)
	} else {
		sums.write(s.Data)
	}
	j.entries = append(j.entries, entry{op: opPack, Copy: Copy{Name: Name{Blob: s.Blob}, Size: int64(len(s.Data)), Checksum: s.Checksum}})
	j.data = append(j.data, s.Data, sums.finish())
}

func (j *job) size() int {
	size := len(j.entries) * entrySize
	for _, p := range j.data {
		size += len(p)
	}
	return size
}

type activePack struct {
	vfs.File
	number uint64
	size   int64
}

var errSuspended = wire.Errorf(wire.Unreachable, "the store is not registered")

// submit returns once the job is durable and in the index.
func (d *Disk) submit(j *job) error {
	j.done = make(chan error, 1)
	d.jobs <- j
	return <-j.done
}

// commitGroups commits, as one group, whatever arrived during the last sync. It
// never waits for a group to fill.
func (d *Disk) commitGroups() {
	defer close(d.stopped)
	for first := range d.jobs {
		group := []*job{first}
		for size := first.size(); size < groupBytes && len(d.jobs) > 0; {
			next := <-d.jobs
			group, size = append(group, next), size+next.size()
		}
		d.commit(group)
	}
}

func (d *Disk) commit(group []*job) {
	defer d.waits.end(d.waits.begin())
	d.logMu.Lock()
	defer d.logMu.Unlock()
	m := d.nextMarks()
	var entries []entry
	var data [][]byte
	taken := group[:0]
	for _, j := range group {
		if len(j.entries) > 0 && j.entries[0].isNew() { // then all are
			if d.serial == 0 {
				j.done <- errSuspended
				continue
			}
			for i := range j.entries {
				d.serial++
				j.entries[i].Serial, m.lastSerial = d.serial, d.serial
			}
		}
		m.epoch = max(m.epoch, j.epoch)
		entries, data = append(entries, j.entries...), append(data, j.data...)
		taken = append(taken, j)
	}
	if len(taken) == 0 {
		return
	}
	err := d.log(m, entries, data)
	if errors.Is(err, syscall.ENOSPC) && d.dropBallast() {
		err = d.log(m, entries, data)
	}
	for _, j := range taken {
		j.done <- err
	}
}

func (d *Disk) nextMarks() marks {
	d.mu.Lock()
	defer d.mu.Unlock()
	m := d.head.marks
	m.frame++
	m.nextFile, m.fileFloor = d.nextFile, d.nextFile
	for file := range d.unlogged {
		m.fileFloor = min(m.fileFloor, file)
	}
	return m
}

// log appends one frame, syncs it and applies it. After any failure the pack is
// left for good, since a later sync of it would prove nothing. The next frame
// then has the same number as the failed one, which replay allows for.
func (d *Disk) log(m marks, entries []entry, data [][]byte) error {
	if d.active == nil {
		if err := d.openPack(); err != nil {
			return fmt.Errorf("start a pack: %w", err)
		}
	}
	pack := d.active
	h := d.encodeFrame(m, entries, data)
	_, err := pack.Write(d.buffer)
	if err == nil {
		err = pack.SyncData()
	}
	if err == nil {
		err = d.apply(pack.number, pack.size, h, entries)
	}
	if err != nil {
		d.closePack()
		return fmt.Errorf("append to pack %x: %w", pack.number, err)
	}
	if pack.size += h.length(); pack.size >= d.opts.PackBytes {
		d.closePack()
	}
	return nil
}

func (d *Disk) encodeFrame(m marks, entries []entry, data [][]byte) header {
	h := header{marks: m, entries: uint32(len(entries))}
	b := append(d.buffer[:0], make([]byte, headerSize)...)
	for i := range entries {
		b = entries[i].append(b)
	}
	for _, p := range data {
		b = append(b, p...)
	}
	h.entriesSum = wire.Checksum(0, b[headerSize:h.dataAt()])
	h.dataLen, h.dataSum = uint32(len(b[h.dataAt():])), wire.Checksum(0, b[h.dataAt():])
	h.append(b[:0])
	d.buffer = b
	return h
}

func (d *Disk) packDir() string { return d.fs.PathJoin(d.dir, "packs") }

func (d *Disk) packPath(number uint64) string {
	return d.fs.PathJoin(d.packDir(), fmt.Sprintf("%010x%s", number, packSuffix))
}

const packSuffix = ".pack"

func (d *Disk) openPack() error {
	d.mu.Lock()
	d.newest++
	number := d.newest
	d.writing, d.packs[number] = number, &packUse{}
	d.mu.Unlock()

	file, err := d.fs.Create(d.packPath(number), writeCategory)
	if err == nil {
		d.active = &activePack{File: file, number: number}
		err = durable.SyncDirVia(d.fs.OpenDir, d.packDir())
	}
	if err != nil {
		d.closePack()
	}
	return err
}

func (d *Disk) closePack() {
	if d.active != nil {
		_ = d.active.Close() // all that counts was synced
		d.active = nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writing = 0
}
