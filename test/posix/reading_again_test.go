package posix

import (
	"errors"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

const largeSize = 1_100_000

func TestReadingAgain(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	runEach(t, twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}, []twinTest{
		{"a large file's reader follows only once it has found the end", largeFilesReaderFollows},
		{"a large file's reader sees its own mount's writes", largeFilesReaderSeesOwnWrites},
		{"locks that are taken again and again exclude just what they name", repeatedLocksExclude},
	})
}

func wantRest(t *testing.T, f *os.File, want string) {
	t.Helper()
	got, err := io.ReadAll(f)
	if must(t, err); string(got) != want {
		t.Fatalf("read %d bytes that end in %q, want %d", len(got), got[max(len(got)-8, 0):], len(want))
	}
}

func largeFilesReaderFollows(t *testing.T, dir twins) {
	file := dir.join("f")
	save(t, file.there, filled('a', largeSize))
	f, appender := open(t, file.here, os.O_RDONLY), open(t, file.there, os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	write(t, appender, "one")
	wantRest(t, f, filled('a', largeSize))
	wantRest(t, f, "one")
	write(t, appender, "two")
	wantRest(t, f, "two")
}

func largeFilesReaderSeesOwnWrites(t *testing.T, dir twins) {
	file := dir.join("f")
	save(t, file.there, filled('a', largeSize))
	f := open(t, file.here, os.O_RDONLY)
	wantRest(t, f, filled('a', largeSize))
	write(t, open(t, file.here, os.O_WRONLY|os.O_APPEND), "more")
	wantRest(t, f, "more")
	write(t, open(t, file.here, os.O_WRONLY), "b")
	_, err := f.Seek(0, io.SeekStart)
	must(t, err)
	wantRest(t, f, "b"+filled('a', largeSize-1)+"more")
}

func repeatedLocksExclude(t *testing.T, dir twins) {
	lock := func(f *os.File, kind int16, at int64) error {
		return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: at, Len: 1})
	}
	for name, kind := range map[string]int16{"shared": unix.F_RDLCK, "exclusive": unix.F_WRLCK} {
		file := dir.join(name)
		save(t, file.there, "old")
		f, neighbour, rival := open(t, file.here, os.O_RDWR), open(t, file.here, os.O_RDWR), open(t, file.there, os.O_RDWR|os.O_SYNC)
		for range 5 {
			must(t, errors.Join(lock(f, kind, 0), lock(f, unix.F_UNLCK, 0)))
		}
		write(t, rival, "new")
		must(t, lock(f, kind, 1))
		wantRest(t, f, "new")
		wantError(t, lock(neighbour, unix.F_WRLCK, 1), unix.EAGAIN)
		must(t, lock(rival, unix.F_WRLCK, 0))
		wantError(t, lock(rival, unix.F_WRLCK, 1), unix.EAGAIN)
		wantError(t, lock(f, kind, 0), unix.EAGAIN)
		must(t, errors.Join(lock(f, unix.F_UNLCK, 1), lock(rival, unix.F_WRLCK, 1)))
	}
}
