package diskhealth

import (
	"fmt"
	"syscall"

	"github.com/twinfs/twinfs/internal/base/human"
)

// Space says how much room a node wants. On a small disk it gets less. The zero value
// asks for none, and leaves the node to find out from its own writes.
type Space struct {
	// Reserve is the free space below which the disk counts as full, though it still works.
	Reserve uint64
	// Ballast is set aside while there is room. When something else takes the reserve
	// too, it lets the node go on with what needs little, such as deleting.
	Ballast uint64
}

// checkSpace says whether the disk is full, and fills the ballast.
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
	lacks := ballast - min(ballast, uint64(m.Ballast.Held()))
	plenty := usage.AvailBytes >= wanted+lacks
	if err := m.Ballast.Take(int64(ballast), plenty); err != nil || plenty {
		return err
	}
	return fullError{free: usage.AvailBytes, wanted: wanted + lacks}
}

type fullError struct{ free, wanted uint64 }

func (e fullError) Error() string {
	return fmt.Sprintf("%s is free, and it needs %s", human.Bytes(e.free), human.Bytes(e.wanted))
}

func (fullError) Unwrap() error { return syscall.ENOSPC }
