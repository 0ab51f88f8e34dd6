package device

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// writebackBytes bounds an upload's dirty pages, so that neither its own sync
	// nor anyone else's on the same disk has much to wait for.
	writebackBytes = 2 << 20
	// CachedBytes of every copy go through the cache, so middling ones are there to be read.
	CachedBytes = 8 << 20
	// An upload whose last segment took longer than this gains nothing by going
	// directly, and would keep memory from those that do.
	quickSegment = 50 * time.Millisecond
)

// An Appender writes a new file from start to end.
//
// Filling the page cache can take longer than the disk does. So a long file that
// arrives quickly goes past it, each segment being written while the next arrives.
// No page is written both ways.
type Appender struct {
	device *Device
	path   string
	file   vfs.File
	size   int64

	started int64     // writeback has been started up to here
	began   time.Time // when the present segment did

	direct   vfs.File // the same file; nil until it is needed
	noDirect bool
	segment  []byte     // the present one; nil if it goes through the cache
	behind   chan error // the outcome of the one before; nil if none is being written
}

// NewAppender takes over a file that has just been created.
func (d *Device) NewAppender(path string, file vfs.File) *Appender {
	return &Appender{device: d, path: path, file: file}
}

// Write adds to the file. It does not keep p.
func (a *Appender) Write(p []byte) error {
	for len(p) > 0 {
		at := a.size % SegmentSize
		if at == 0 {
			a.beginSegment()
		}
		n := min(int64(len(p)), SegmentSize-at)
		var err error
		if a.segment == nil {
			err = a.writeCached(p[:n])
		} else {
			copy(a.segment[at:], p[:n])
			if at+n == SegmentSize {
				err = a.writeBehind(a.size - at)
			}
		}
		if err != nil {
			return err
		}
		p, a.size = p[n:], a.size+n
	}
	return nil
}

func (a *Appender) writeCached(p []byte) error {
	_, err := a.file.WriteAt(p, a.size)
	if end := a.size + int64(len(p)); err == nil && end-a.started >= writebackBytes {
		a.started = end &^ (wire.ChecksumBlock - 1) // not the page that the next write will change
		_, err = a.file.SyncTo(a.started)
	}
	return err
}

// beginSegment chooses the way for the next segment.
func (a *Appender) beginSegment() {
	quick := time.Since(a.began) < quickSegment
	a.began = time.Now()
	if quick && a.size >= CachedBytes && a.openDirect() {
		a.segment = a.device.Segments.Take()
	}
}

// openDirect reports whether the file can be written directly, as not all can.
func (a *Appender) openDirect() bool {
	if a.direct == nil && !a.noDirect {
		var err error
		if a.direct, err = a.device.FS.OpenReadWrite(a.path, WriteCategory); err == nil {
			err = bypassCache(a.direct)
		}
		a.noDirect = err != nil
	}
	return !a.noDirect
}

// writeBehind starts to write the present segment, which is full.
func (a *Appender) writeBehind(offset int64) error {
	if err := a.catchUp(); err != nil {
		return err
	}
	segment, done := a.segment, make(chan error, 1)
	a.segment, a.behind = nil, done
	go func() {
		wait := a.device.Waits.Begin()
		_, err := a.direct.WriteAt(segment, offset)
		a.device.Waits.End(wait)
		if err == nil {
			a.device.Waits.Wrote()
		}
		a.device.Segments.release(segment)
		done <- err
	}()
	return nil
}

func (a *Appender) catchUp() (err error) {
	if a.behind != nil {
		err, a.behind = <-a.behind, nil
	}
	return err
}

// Sync returns once all that was written is durable. Only Close may follow it.
func (a *Appender) Sync() error {
	if err := a.catchUp(); err != nil {
		return err
	}
	if a.segment != nil {
		rest := a.size % SegmentSize
		if _, err := a.file.WriteAt(a.segment[:rest], a.size-rest); err != nil {
			return err
		}
	}
	return a.file.Sync()
}

// Close ignores errors: the file is either synced or unwanted.
func (a *Appender) Close() {
	_ = a.catchUp()
	if a.segment != nil {
		a.device.Segments.release(a.segment)
	}
	if a.direct != nil {
		_ = a.direct.Close()
	}
	_ = a.file.Close()
}
