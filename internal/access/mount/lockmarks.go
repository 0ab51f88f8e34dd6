package mount

import (
	"errors"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A mount in a new container may lack the last one's lockNotes. But a job can go on only where the two share
// the directory that they cover. So while a mount has notes, that directory has an extended attribute that names the mount.

// lockMarks are those attributes. A nil one keeps none.
type lockMarks struct {
	covered int // a descriptor
	prefix  string

	mu    sync.Mutex
	notes int // that this mount has
}

// openLockMarks must come before the mount is made.
func openLockMarks(mountPoint string) (*lockMarks, error) {
	fd, err := unix.Open(mountPoint, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	var below unix.Statfs_t
	if err = unix.Fstatfs(fd, &below); err == nil && below.Type == unix.FUSE_SUPER_MAGIC {
		err = errors.New("it is on FUSE, for which no lock should wait")
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	for _, prefix := range []string{"trusted.twinfs-locks.", "user.twinfs-locks."} {
		if err = unix.Fremovexattr(fd, prefix+"none"); errors.Is(err, unix.ENODATA) {
			return &lockMarks{covered: fd, prefix: prefix}, nil
		}
	}
	return nil, errors.Join(err, unix.Close(fd))
}

func (m *lockMarks) name(device, mount string) string { return m.prefix + device + " " + mount }

// earlier returns the device and the caller.Incarnation of each mount that has left a mark.
func (m *lockMarks) earlier() (mounts [][2]string) {
	if m == nil {
		return nil
	}
	const longestList = 64 << 10
	names := make([]byte, longestList)
	n, _ := unix.Flistxattr(m.covered, names) // a failure shows none
	for name := range strings.SplitSeq(string(names[:max(n, 0)]), "\x00") {
		if rest, is := strings.CutPrefix(name, m.prefix); is && strings.Contains(rest, " ") && !strings.Contains(rest, "/") {
			mounts = append(mounts, [2]string(strings.SplitN(rest, " ", 2)))
		}
	}
	return mounts
}

// count follows the making of a note, and comes before its removal.
func (m *lockMarks) count(more int, device, mount string) error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	switch m.notes += more; {
	case m.covered < 0:
	case m.notes == 0:
		return unix.Fremovexattr(m.covered, m.name(device, mount))
	case m.notes == more:
		return unix.Fsetxattr(m.covered, m.name(device, mount), nil, 0)
	}
	return nil
}

// has reports whether an earlier mount's mark may still be there.
func (m *lockMarks) has(device, mount string) bool {
	if m == nil {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	_, err := unix.Fgetxattr(m.covered, m.name(device, mount), nil)
	return !errors.Is(err, unix.ENODATA)
}

// erase removes an earlier mount's.
func (m *lockMarks) erase(device, mount string) {
	if m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		_ = unix.Fremovexattr(m.covered, m.name(device, mount)) // or the next mount will
	}
}

// close leaves the marks as they are.
func (m *lockMarks) close() {
	if m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		_, m.covered = unix.Close(m.covered), -1 // it was only read
	}
}
