package posix

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

const accessACL, defaultACL = "system.posix_acl_access", "system.posix_acl_default"

// aclWithReader has the owner, a user, the group, the mask and others, each as its tag and rights and then its number.
func aclWithReader(uid uint32) []byte {
	const read, none = 4 << 16, math.MaxUint32
	list, _ := binary.Append(nil, binary.LittleEndian, []uint32{2, read | 1, none, read | 2, uid, read | 4, none, read | 16, none, read | 32, none})
	return list
}

func fileAndDirectory(t *testing.T) (dir twins, start *os.File) {
	t.Parallel()
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "acting as several users needs root")
	}
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir = twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	must(t, errors.Join(os.WriteFile(dir.join("file").there, nil, 0o644), os.Mkdir(dir.join("dir").there, 0o755)))
	return dir, openToAll(t, dir)
}

func TestX3574ADescriptorShowsThePresentACL(t *testing.T) {
	gridtest.Long(t)
	dir, start := fileAndDirectory(t)
	for _, c := range []struct{ name, kind string }{{"file", accessACL}, {"dir", accessACL}, {"dir", defaultACL}} {
		var fd int
		as(t, stranger.Uid, nil, "an open, for which the kernel reads the ACL", func() (err error) {
			fd, err = unix.Open(within(start, c.name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
			return err
		})
		for uid := uint32(3001); uid < 3004; uid++ {
			must(t, unix.Setxattr(dir.join(c.name).there, c.kind, aclWithReader(uid), 0))
			got := make([]byte, 100)
			if n, err := unix.Fgetxattr(fd, c.kind, got); err != nil || string(got[:n]) != string(aclWithReader(uid)) {
				t.Errorf("%s of the %s is %x, %v, and lacks user %d", c.kind, c.name, got[:max(n, 0)], err, uid)
			}
		}
		must(t, unix.Close(fd))
	}
}

// Each of those calls voids the replies that it crosses.
func TestX3574ANewModeHoldsBesideReadersOfTheACL(t *testing.T) {
	gridtest.Long(t)
	dir, start := fileAndDirectory(t)
	var stop atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop.Store(true)
	for _, name := range []string{"file", "dir"} {
		fd := int(open(t, dir.join(name).here, os.O_RDONLY).Fd())
		readers.Go(func() {
			for !stop.Load() {
				if _, err := unix.Fgetxattr(fd, accessACL, nil); err != unix.ENODATA {
					t.Error(err)
					return
				}
			}
		})
		for range 30 {
			for mode, want := range map[uint32]error{0o640: unix.EACCES, 0o644: nil} {
				must(t, unix.Chmod(dir.join(name).there, mode))
				as(t, stranger.Uid, want, "asking to read the "+name, func() error {
					return unix.Faccessat2(unix.AT_FDCWD, within(start, name), unix.R_OK, unix.AT_EACCESS)
				})
			}
		}
	}
}

func TestX3910SoItDoesOnceTheOpenerHasGone(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	dir, start := fileAndDirectory(t)
	defer startJob(t, `exec python3 -c "$1" "$2"`, `import os, sys
os.open(sys.argv[1], os.O_RDONLY)
if os.fork(): os._exit(0)
print(flush=True); input()`, dir.join("dir").here)()
	save(t, dir.join("dir/f").there, "")
	look := func() error { return unix.Stat(within(start, "dir/f"), new(unix.Stat_t)) }
	var stop atomic.Bool
	var pollers sync.WaitGroup
	defer pollers.Wait()
	defer stop.Store(true)
	for range 8 {
		pollers.Go(func() {
			as(t, stranger.Uid, nil, "polling", func() error {
				for !stop.Load() {
					_ = look() // either answer may be right
				}
				return nil
			})
		})
	}
	for began := time.Now(); time.Since(began) < 10*time.Second && !t.Failed(); {
		for mode, want := range map[uint32]error{0o740: unix.EACCES, 0o755: nil} {
			must(t, unix.Chmod(dir.join("dir").there, mode))
			as(t, stranger.Uid, want, "a stat in the directory", look)
		}
	}
}

func TestX3731APathDescriptorShowsThePresentACL(t *testing.T) {
	knownbug.Open(t, "X3731")
	gridtest.Long(t)
	dir, _ := fileAndDirectory(t)
	path := fmt.Sprint("/proc/self/fd/", open(t, dir.join("file").here, unix.O_PATH).Fd())
	for uid := uint32(3001); uid < 3004; uid++ {
		must(t, unix.Setxattr(dir.join("file").there, accessACL, aclWithReader(uid), 0))
		must(t, expect(xattr(t, path, accessACL), string(aclWithReader(uid))))
	}
}
