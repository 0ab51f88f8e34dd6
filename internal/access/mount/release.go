package mount

import (
	"cmp"
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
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

// locking says how the kernel locks, which no flag tells. Vendors give old kernels a newer FUSE protocol
// without the rest of its release. So both must be new enough, and otherwise the mount takes the way that suits every kernel.
// Before Linux 5.11, asking which system call a caller is in needs a lock that exec holds during look-ups.
func (r release) locking(settings *fuse.InitIn) (seeSyscall bool, pages kernelcache.Locking) {
	has := func(protocol uint32, major, minor int) bool {
		return settings.SupportsVersion(7, protocol) && !r.isBefore(major, minor)
	}
	return has(33, 5, 11), kernelcache.Locking{UnlocksWritten: has(34, 5, 14), AwaitsWriteBack: has(44, 6, 16)}
}
