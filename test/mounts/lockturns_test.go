package mounts

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// As in PyTorch's file:// rendezvous. The readers leave no gap, so without a queue the writer never finishes.
func TestX4660AWriterGetsItsLockAmongPollingReaders(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=1")
	paths := []string{g.Mount(gridtest.North) + "/store", g.Mount(gridtest.South) + "/store"}
	succeed(t, os.WriteFile(paths[0], nil, 0o644))
	var readers atomic.Int32
	var writing atomic.Bool
	under := func(path string, how int, do func()) {
		fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		for err == nil || err == unix.EINTR {
			if err = unix.Flock(fd, how); err == nil {
				do()
				err = errors.Join(unix.Flock(fd, unix.LOCK_UN), unix.Close(fd))
				break
			}
		}
		if err != nil {
			t.Error(err)
		}
	}
	for i := range 16 {
		defer meanwhile(func() {
			under(paths[i%2], unix.LOCK_SH, func() {
				if readers.Add(1); writing.Load() {
					t.Error("a reader has the lock beside the writer")
				}
			})
		})()
	}
	gridtest.Eventually(t, "the readers to be polling", func() error {
		if readers.Load() < 64 {
			return errors.New("too few have had the lock")
		}
		return nil
	})
	for range 10 {
		under(paths[1], unix.LOCK_EX, func() {
			writing.Store(true)
			defer writing.Store(false)
			succeed(t, os.Chmod(paths[1], 0o644)) // which takes a while
		})
	}
}

func TestSharedLocksThatComeAndGoAsADatabasesDo(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=1", "--rtt=2ms")
	own, other := g.Mount(gridtest.North)+"/db", g.Mount(gridtest.South)+"/db"
	succeed(t, os.WriteFile(own, []byte{0}, 0o644))
	reader := gridtest.OpenUntilTheEnd(t, own, os.O_RDONLY)
	set := func(f *os.File, kind int16, start, length int64) error {
		return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length})
	}
	query := func() error {
		return errors.Join(set(reader, unix.F_RDLCK, 100, 1), set(reader, unix.F_RDLCK, 102, 10), set(reader, unix.F_UNLCK, 100, 1))
	}
	for _, path := range []string{other, own} {
		writer := gridtest.OpenUntilTheEnd(t, path, os.O_RDWR)
		for round := range byte(10) {
			succeed(t, errors.Join(query(), set(reader, unix.F_UNLCK, 0, 0), query()))
			succeed(t, set(writer, unix.F_WRLCK, 100, 1)) // which the reader has unlocked
			if err := set(writer, unix.F_WRLCK, 105, 1); err != unix.EAGAIN {
				t.Fatalf("a lock on a byte that the reader has gave %v", err)
			}
			succeed(t, errors.Join(set(writer, unix.F_UNLCK, 0, 0), set(reader, unix.F_UNLCK, 0, 0), query(), set(reader, unix.F_UNLCK, 0, 0)))

			// A lock brings its reader up to date, even if the writer took none.
			_, err := writer.WriteAt([]byte{round + 1}, 0)
			succeed(t, errors.Join(err, writer.Sync(), query()))
			got := []byte{0}
			if _, err := reader.ReadAt(got, 0); err != nil || got[0] != round+1 {
				t.Fatalf("under its lock the reader got %d, and not %d: %v", got[0], round+1, err)
			}

			succeed(t, set(reader, unix.F_UNLCK, 0, 0))
			found := unix.Flock_t{Type: unix.F_WRLCK}
			if succeed(t, unix.FcntlFlock(writer.Fd(), unix.F_OFD_GETLK, &found)); found.Type != unix.F_UNLCK {
				t.Fatalf("after every unlock the file has the lock %+v", found)
			}
		}
	}
}
