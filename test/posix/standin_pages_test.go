package posix

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1764ALockFromACutDoesNotShowTheSameMountsWriter(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir := g.AddMount(gridtest.South, "--old-kernel")
	save(t, dir+"/file", "old")
	reader, writer := open(t, dir+"/file", os.O_RDONLY), open(t, dir+"/file", os.O_RDWR)
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "the mount to refuse changes", func() error {
		return expect(errors.Is(os.Mkdir(dir+"/probe", 0o755), unix.EROFS), true)
	})
	must(t, flock(reader, unix.LOCK_SH))
	lockByte := func(f *os.File, kind int16, at int64) error {
		return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: at, Len: 1})
	}
	must(t, lockByte(reader, unix.F_RDLCK, 1))
	must(t, unix.FcntlFlock(reader.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: 2, Len: 1}))
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(dir+"/healed", 0o755) })
	must(t, expect(flock(writer, unix.LOCK_EX|unix.LOCK_NB), error(unix.EWOULDBLOCK)))
	must(t, expect(lockByte(writer, unix.F_WRLCK, 1), error(unix.EAGAIN)))
	must(t, lockByte(writer, unix.F_WRLCK, 0))
	held := unix.Flock_t{Type: unix.F_WRLCK, Len: 2}
	must(t, unix.FcntlFlock(writer.Fd(), unix.F_OFD_GETLK, &held))
	must(t, expect([3]int64{int64(held.Type), held.Start, held.Len}, [3]int64{unix.F_RDLCK, 1, 1}))

	// A process's own lock does not stand in its way, whichever descriptor it came through.
	for _, kind := range []int16{unix.F_WRLCK, unix.F_UNLCK} {
		must(t, unix.FcntlFlock(writer.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind, Start: 2, Len: 1}))
	}
	must(t, lockByte(writer, unix.F_WRLCK, 2))

	must(t, reader.Close())
	// A child that another test has just forked may have the descriptor for a moment.
	gridtest.Eventually(t, "the close to free the lock", func() error { return flock(writer, unix.LOCK_EX|unix.LOCK_NB) })
	must(t, lockByte(writer, unix.F_WRLCK, 1))
}
