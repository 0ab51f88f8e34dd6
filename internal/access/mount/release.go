package mount

import (
	"cmp"
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A release is a version of Linux. The zero one is a simulated kernel's, which is just what its protocol says.
type release struct{ major, minor int }

func runningRelease() (release, error) {
	var system unix.Utsname
	if err := unix.Uname(&system); err != nil {
		return release{}, err
	}
	return parseRelease(unix.ByteSliceToString(system.Release[:]))
}

func parseRelease(text string) (r release, err error) {
	if _, err := fmt.Sscanf(text, "%d.%d", &r.major, &r.minor); err != nil {
		return release{}, fmt.Errorf("cannot read the kernel's release %q: %w", text, err)
	}
	return r, nil
}

func (r release) isBefore(major, minor int) bool {
	return r != release{} && cmp.Or(cmp.Compare(r.major, major), cmp.Compare(r.minor, minor)) < 0
}

// learnLocking finds out how the kernel locks, which no flag tells. Vendors give old kernels a newer FUSE protocol
// without the rest of its release. So both must be new enough, and otherwise the mount takes the way that suits every kernel.
func (fs *fileSystem) learnLocking(settings *fuse.InitIn) {
	has := func(protocol uint32, major, minor int) bool {
		return settings.SupportsVersion(7, protocol) && !fs.linux.isBefore(major, minor)
	}
	fs.seeSyscall = has(33, 5, 11) // before that, the question needs a lock that exec holds during look-ups
	fs.unlocksWritten = has(34, 5, 14)
	fs.awaitsWriteBack = fs.direct && has(44, 6, 16)
}
