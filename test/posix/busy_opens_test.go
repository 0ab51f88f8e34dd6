package posix

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

var busyOpens = flag.Int("opens", 4000, "how many opens TestL7OpensBesideBusyReadersSeeTheLastClose checks on each mount")

// A file grows and shrinks, by either mount, while others keep reading, mapping and examining it. It never
// holds a zero. After each close, every way of reading it must give exactly what was written.
func TestL7OpensBesideBusyReadersSeeTheLastClose(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	for name, here := range map[string]string{"default": g.Mount(gridtest.South), "page-cache": mountAgain(t, g, "--old-kernel").dir} {
		t.Run(name, func(t *testing.T) {
			const files = 3
			var all sync.WaitGroup
			for i := range files {
				all.Go(func() {
					t.Run(fmt.Sprint(i), func(t *testing.T) {
						openBesideBusyReaders(t, twins{here, g.Mount(gridtest.North)}.fresh(t).join("file"), *busyOpens/files)
					})
				})
			}
			all.Wait()
		})
	}
}

const busyFileLimit = 400_000

// A wayToRead reads a whole file that is thought to have some size, without a stat.
type wayToRead func(fd, size int) ([]byte, error)

func openBesideBusyReaders(t *testing.T, file twins, opens int) {
	save(t, file.there, "first")
	ways := []wayToRead{byRead, bySendfile, bySplice, byMapping, bySeekingTheEnd}
	held := open(t, file.here, os.O_RDONLY)

	var done atomic.Bool
	var busy errgroup.Group
	defer func() {
		done.Store(true)
		must(t, busy.Wait())
	}()
	// On a local disk too, a truncation puts zeros in the rest of a page that is waiting in a pipe.
	for _, reader := range []struct {
		way     wayToRead
		tooMany int
	}{{byRead, 1}, {bySendfile, os.Getpagesize()}, {touchPages, 1}, {statOnly, 1}} {
		busy.Go(func() error {
			for !done.Load() {
				got, err := openAndRead(file.here, reader.way, busyFileLimit)
				if zeros := bytes.Count(got, []byte{0}); err != nil || bytes.Contains(got, make([]byte, reader.tooMany)) {
					return fmt.Errorf("a busy reader got %d bytes, %d of them zeros: %v", len(got), zeros, err)
				}
			}
			return nil
		})
	}

	const checkers, each = 5, 5
	for round := 0; round*checkers*each < opens; round++ {
		want := bytes.Repeat([]byte{byte(1 + round%255)}, 1+rand.N([]int{5000, busyFileLimit}[rand.N(2)]))
		writer, err := os.OpenFile([]string{file.there, file.there, file.here}[rand.N(3)], os.O_WRONLY|os.O_TRUNC*rand.N(2), 0)
		must(t, err)
		_, err = writer.Write(want)
		must(t, errors.Join(err, writer.Truncate(int64(len(want))), writer.Close()))

		check := func(how string, way int, got []byte, err error) error {
			if err == nil && bytes.Equal(got, want) {
				return nil
			}
			return fmt.Errorf("in round %d, after %s, way %d gave %d bytes of %d, with %d right and %d zeros: %v",
				round, how, way, len(got), len(want), bytes.Count(got, want[:1]), bytes.Count(got, []byte{0}), err)
		}
		var checks errgroup.Group
		for range checkers {
			checks.Go(func() (failure error) {
				for range each {
					way := rand.N(len(ways))
					got, err := openAndRead(file.here, ways[way], len(want))
					failure = errors.Join(failure, check("an open", way, got, err))
				}
				return failure
			})
		}
		checks.Go(func() error {
			fd, way := int(held.Fd()), rand.N(len(ways)-1) // lseek is not among what a lock brings up to date
			how, err := "fsync", error(nil)
			switch round % 3 {
			case 0:
				err = unix.Fsync(fd)
			case 1:
				how, err = "a lock", errors.Join(unix.Flock(fd, unix.LOCK_SH), unix.Flock(fd, unix.LOCK_UN))
			case 2:
				how, err = "fstat", unix.Fstat(fd, new(unix.Stat_t))
			}
			got, readErr := ways[way](fd, len(want))
			return check(how, way, got, errors.Join(err, readErr))
		})
		must(t, checks.Wait())
	}
}

func openAndRead(path string, read wayToRead, size int) ([]byte, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	got, err := read(fd, size)
	return got, errors.Join(err, unix.Close(fd))
}

func byRead(fd, _ int) (all []byte, err error) {
	for buffer := make([]byte, 64<<10); ; {
		n, err := unix.Pread(fd, buffer, int64(len(all)))
		if n <= 0 {
			return all, err
		}
		all = append(all, buffer[:n]...)
	}
}

func bySendfile(fd, _ int) ([]byte, error) {
	return throughPipe(func(pipe int, offset int64) (int, error) { return unix.Sendfile(pipe, fd, &offset, 32<<10) })
}

func bySplice(fd, _ int) ([]byte, error) {
	return throughPipe(func(pipe int, offset int64) (int, error) {
		n, err := unix.Splice(fd, &offset, pipe, nil, 32<<10, 0)
		return int(n), err
	})
}

func throughPipe(fill func(pipe int, offset int64) (int, error)) (all []byte, err error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	for buffer := make([]byte, 32<<10); ; {
		n, err := fill(pipe[1], int64(len(all)))
		if n > 0 {
			n, err = unix.Read(pipe[0], buffer)
		}
		if n <= 0 {
			return all, err
		}
		all = append(all, buffer[:n]...)
	}
}

func byMapping(fd, size int) (all []byte, err error) {
	memory, err := unix.Mmap(fd, 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	defer unix.Munmap(memory)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("SIGBUS: %v", fault)
		}
	}()
	return bytes.Clone(memory), nil
}

func bySeekingTheEnd(fd, size int) ([]byte, error) {
	if end, err := unix.Seek(fd, 0, io.SeekEnd); end != int64(size) {
		return nil, fmt.Errorf("the end is at %d: %v", end, err)
	}
	return byRead(fd, size)
}

// touchPages fills the kernel's pages, as far as the end. What lies beyond that is no answer.
func touchPages(fd, size int) ([]byte, error) {
	memory, err := unix.Mmap(fd, 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	_ = unix.Madvise(memory, unix.MADV_POPULATE_READ)
	return nil, unix.Munmap(memory)
}

func statOnly(fd, _ int) ([]byte, error) { return nil, unix.Fstat(fd, new(unix.Stat_t)) }
