package disk

import (
	"math"

	"github.com/twinfs/twinfs/internal/wire"
)

const (
	// The reserve is the part of the disk that new copies may not use. It is for
	// the index, deletions, and copies on their way out of a half-dead pack.
	minReserve = 16 << 20
	maxReserve = 1 << 30

	// The ballast is a file that holds some space against other users of the disk,
	// and is given up when there is no other way to log a deletion.
	ballastBytes = 2 << 20

	// flushRoom is the least room in which the index is flushed. Pebble retries a
	// failed flush without a pause, and cannot go on after a failed manifest.
	flushRoom = 256 << 10

	fullBelow = 64 << 10
	unbounded = math.MaxInt64 / 4
)

var errFull = wire.Errorf(wire.NoSpace, "the store is full")

type space struct {
	capacity int64 // a limit on the sum of the copies' sizes, or zero
	pending  int64 // promised to copies that are being written
	total    int64 // of the disk
	reserve  int64
	free     int64 // on the disk, less the reserve and what was promised since it was measured
}

// room returns what is left on the disk, the reserve included.
func (s *space) room() int64 { return s.free + s.reserve }

// Space is how much a disk can hold.
type Space struct {
	Capacity, Free int64
	Full           bool
}

// SetCapacity limits the sum of the copies' sizes. Zero leaves only the disk's limit.
func (d *Disk) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.space.capacity = bytes
}

// Space reports on the space for new copies.
func (d *Disk) Space() Space {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := Space{Capacity: d.space.total, Free: d.freeLocked()}
	if d.space.capacity > 0 {
		s.Capacity = min(s.Capacity, d.space.capacity)
	}
	s.Full = s.Free < fullBelow
	return s
}

func (d *Disk) freeLocked() int64 {
	free := d.space.free
	if d.space.capacity > 0 {
		free = min(free, d.space.capacity-int64(d.head.used)-d.space.pending)
	}
	return max(free, 0)
}

func (d *Disk) reserve(bytes int64) error {
	if d.tryReserve(bytes) {
		return nil
	}
	d.measure() // space may have come back since the last look
	if d.tryReserve(bytes) {
		return nil
	}
	return errFull
}

func (d *Disk) tryReserve(bytes int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytes > d.freeLocked() {
		return false
	}
	d.space.pending += bytes
	d.space.free -= bytes
	return true
}

func (d *Disk) release(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.space.pending -= bytes
}

// measure looks at the disk's free space, and takes or gives up the ballast.
func (d *Disk) measure() {
	total, free, reserve := int64(unbounded), int64(unbounded), int64(maxReserve)
	if usage, err := d.fs.GetDiskUsage(d.dir); err == nil {
		total = int64(usage.TotalBytes)
		reserve = min(max(total/50, minReserve), maxReserve)
		free = int64(usage.AvailBytes) - reserve
		if usage.AvailBytes < ballastBytes && d.dropBallast() {
			free += ballastBytes
		} else if usage.AvailBytes > minReserve/2 {
			d.takeBallast()
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.space.total, d.space.free, d.space.reserve = total, free, reserve
}

func (d *Disk) checkRoom() error {
	d.measure()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.space.room() < flushRoom {
		return wire.Errorf(wire.NoSpace, "the disk is full even of its reserve; free a few MiB on it")
	}
	return nil
}

func (d *Disk) ballastPath() string { return d.fs.PathJoin(d.dir, "ballast") }

// takeBallast is best effort: not every file system can preallocate.
func (d *Disk) takeBallast() {
	if _, err := d.fs.Stat(d.ballastPath()); err == nil {
		return
	}
	if file, err := d.fs.Create(d.ballastPath(), writeCategory); err == nil {
		_ = file.Preallocate(0, ballastBytes)
		_ = file.Close()
	}
}

func (d *Disk) dropBallast() bool { return d.fs.Remove(d.ballastPath()) == nil }
