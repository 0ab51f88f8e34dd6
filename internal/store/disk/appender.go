package disk

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// writebackBytes bounds an upload's dirty pages, so that neither its own sync
	// nor anyone else's on the same disk has much to wait for.
	writebackBytes = 2 << 20
	// cachedBytes of every copy go through the cache, so middling ones are there to be read.
	cachedBytes = 8 << 20
	// An upload whose last segment took longer than this gains nothing by going
	// directly, and would keep memory from those that do.
	quickSegment = 50 * time.Millisecond
)

// An appender writes a new file from start to end.
//
// Filling the page cache can take longer than the disk does. So a long file that
// arrives quickly goes past it, each segment being written while the next arrives.
// No page is written both ways.
type appender struct {
	*device
	path string
	file vfs.File
	size int64

	started int64     // writeback has been started up to here
	began   time.Time // when the present segment did

	direct   vfs.File // the same file; nil until it is needed
	noDirect bool
	segment  []byte     // the present one; nil if it goes through the cache
	behind   chan error // the outcome of the one before; nil if none is being written
}

func (a *appender) write(p []byte) error {
	for len(p) > 0 {
		at := a.size % segmentSize
		if at == 0 {
			a.beginSegment()
		}
		n := min(int64(len(p)), segmentSize-at)
		var err error
		if a.segment == nil {
			err = a.writeCached(p[:n])
		} else if copy(a.segment[at:], p[:n]); at+n == segmentSize {
			err = a.writeBehind(a.size - at)
		}
		if err != nil {
			return err
		}
		p, a.size = p[n:], a.size+n
	}
	return nil
}

func (a *appender) writeCached(p []byte) error {
	_, err := a.file.WriteAt(p, a.size)
	if end := a.size + int64(len(p)); err == nil && end-a.started >= writebackBytes {
		a.started = end &^ (blockSize - 1) // not the page that the next write will change
		_, err = a.file.SyncTo(a.started)
	}
	return err
}

// beginSegment chooses the way for the next segment.
func (a *appender) beginSegment() {
	quick := time.Since(a.began) < quickSegment
	if a.began = time.Now(); quick && a.size >= cachedBytes && a.openDirect() {
		a.segment = a.segments.take()
	}
}

// openDirect reports whether the file can be written directly, as not all can.
func (a *appender) openDirect() bool {
	if a.direct == nil && !a.noDirect {
		var err error
		if a.direct, err = a.fs.OpenReadWrite(a.path, writeCategory); err == nil {
			err = bypassCache(a.direct)
		}
		a.noDirect = err != nil
	}
	return !a.noDirect
}

// writeBehind starts to write the present segment, which is full.
func (a *appender) writeBehind(offset int64) error {
	if err := a.catchUp(); err != nil {
		return err
	}
	segment, done := a.segment, make(chan error, 1)
	a.segment, a.behind = nil, done
	go func() {
		wait := a.waits.begin()
		_, err := a.direct.WriteAt(segment, offset)
		a.waits.end(wait)
		if err == nil {
			a.waits.wrote()
		}
		a.segments.release(segment)
		done <- err
	}()
	return nil
}

func (a *appender) catchUp() (err error) {
	if a.behind != nil {
		err, a.behind = <-a.behind, nil
	}
	return err
}

// sync returns once all that was written is durable. Only close may follow it.
func (a *appender) sync() error {
	if err := a.catchUp(); err != nil {
		return err
	}
	if a.segment != nil {
		rest := a.size % segmentSize
		if _, err := a.file.WriteAt(a.segment[:rest], a.size-rest); err != nil {
			return err
		}
	}
	return a.file.Sync()
}

// close ignores errors: the file is either synced or unwanted.
func (a *appender) close() {
	_ = a.catchUp()
	if a.segment != nil {
		a.segments.release(a.segment)
	}
	if a.direct != nil {
		_ = a.direct.Close()
	}
	_ = a.file.Close()
}
