package posix

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A program at each site locks and unlocks a file again and again, and then the sites are cut apart.
func TestX2252ReleasedLocksAreInNobodysWayInACut(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=2ms")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	written, read := dir.join("written"), dir.join("read")
	save(t, written.there, "old")
	save(t, read.there, "old")
	lock := func(f *os.File, kind int16) error {
		return unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind, Len: 1})
	}
	unlock := func(f *os.File) error {
		return unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
	}
	writer, reader := open(t, written.there, os.O_RDWR), open(t, read.here, os.O_RDONLY)
	for range 5 {
		must(t, errors.Join(lock(writer, unix.F_WRLCK), unlock(writer), lock(reader, unix.F_RDLCK), unlock(reader)))
	}
	must(t, reader.Close())
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)

	t.Run("a writer does not wait for the reader's locks to expire", func(t *testing.T) {
		const locksAreSafeFor = 26 * time.Second
		gridtest.Eventually(t, "the other site to take writes", func() error { return os.WriteFile(dir.join("new").there, nil, 0o644) })
		f := open(t, read.there, os.O_RDWR)
		began := time.Now()
		must(t, lock(f, unix.F_WRLCK))
		if took := time.Since(began); took > locksAreSafeFor {
			t.Errorf("F_SETLK took %v", took)
		}
	})
	gridtest.Eventually(t, "flagged answers", func() error { return expect(xattr(t, written.here, "user.twinfs.stale"), "1") })
	t.Run("the site that is cut off shows no lock", func(t *testing.T) {
		held := unix.Flock_t{Type: unix.F_WRLCK, Start: 100, Len: 1}
		must(t, unix.FcntlFlock(open(t, written.here, os.O_RDONLY).Fd(), unix.F_GETLK, &held))
		must(t, expect(held.Type, unix.F_UNLCK))
	})
	t.Run("and gives a reader one", func(t *testing.T) {
		must(t, lock(open(t, written.here, os.O_RDONLY), unix.F_RDLCK))
	})
}
