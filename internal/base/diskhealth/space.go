package diskhealth

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/human"
)

// BallastFile holds space that a node gives up when its disk has no other.
const BallastFile = "ballast"

// Space says how much room a node wants. On a small disk it gets less. The zero value
// asks for none, and leaves the node to find out from its own writes.
type Space struct {
	// Reserve is the free space below which the disk counts as full, though it still works.
	Reserve uint64
	// Ballast is set aside while there is room. When something else takes the reserve
	// too, it lets the node go on with what needs little, such as deleting.
	Ballast uint64
}

// checkSpace says whether the disk is full, and takes or gives up the ballast.
func (m *Monitor) checkSpace() error {
	if m.Space == (Space{}) {
		return nil
	}
	usage, err := m.fs.GetDiskUsage(m.dir)
	if err != nil {
		return nil // not every file system can tell, and this one has just been written to
	}
	ballast, wanted := min(m.Space.Ballast, usage.TotalBytes/16), min(m.Space.Reserve, usage.TotalBytes/4)
	if m.Full() {
		wanted += wanted / 4 // so that a disk at the limit does not come and go
	}
	info, err := m.fs.Stat(m.ballastPath())
	held := err == nil && uint64(info.Size()) >= ballast
	if !held {
		wanted += ballast
	}
	switch {
	case usage.AvailBytes >= wanted && held:
		return nil
	case usage.AvailBytes >= wanted:
		return m.takeBallast(int64(ballast))
	case usage.AvailBytes < ballast/8:
		// No sooner, or whatever is filling the disk would take this as well.
		m.dropBallast()
	}
	return fullError{free: usage.AvailBytes, wanted: wanted}
}

type fullError struct{ free, wanted uint64 }

func (e fullError) Error() string {
	return fmt.Sprintf("%s is free, and it needs %s", human.Bytes(e.free), human.Bytes(e.wanted))
}

func (fullError) Unwrap() error { return syscall.ENOSPC }

func (m *Monitor) ballastPath() string { return m.fs.PathJoin(m.dir, BallastFile) }

func (m *Monitor) takeBallast(size int64) error {
	file, err := m.fs.Create(m.ballastPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Where blocks cannot be set aside, the file is a hole: useless, and harmless.
	if err = file.Preallocate(0, size); err == nil || errors.Is(err, errors.ErrUnsupported) {
		_, err = file.WriteAt([]byte{0}, max(size-1, 0))
	}
	if err = errors.Join(err, file.Close()); err != nil {
		m.fs.Remove(m.ballastPath())
	}
	return err
}

func (m *Monitor) dropBallast() {
	if err := m.fs.Remove(m.ballastPath()); err == nil {
		m.log.Warn("gave up the ballast, to make room on the disk")
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.log.Error("cannot give up the ballast", "error", err)
	}
}
