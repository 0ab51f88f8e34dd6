package leases

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func openL(g grid, path string, flags int) (fd int) {
	g.Helper()
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
	g.must(err)
	g.Cleanup(func() { unix.Close(fd) })
	return fd
}

// readToTheEnd reads a file in small pieces, with no fstat first.
func readToTheEnd(g grid, fd int) (all []byte) {
	g.Helper()
	for buffer := make([]byte, 8<<10); ; {
		n, err := syscall.Read(fd, buffer)
		if g.must(err); n == 0 {
			return all
		}
		all = append(all, buffer[:n]...)
	}
}

// Through its pages, a file is read up to the size that the kernel has. That size is too
// large if the file has been made shorter elsewhere, and the kernel has had no look-up since, or has passed over its reply.
func TestL7AReaderThatIsUpToDateReadsNoZerosBeyondTheEnd(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	const rtt, longer, shorter, kept = 300 * time.Millisecond, 1 << 20, 300_000, 200_000
	lab := gridtest.Start(t, "--stores=2", "--centres=1", fmt.Sprint("--rtt=", rtt))
	want := append(bytes.Repeat([]byte("o"), kept), bytes.Repeat([]byte("n"), shorter-kept)...)

	// shorten has a writer at a site give the file a new and earlier end, and returns once its close has. Just
	// before the writer's last step, it calls meanwhile.
	shorten := func(g grid, meanwhile func()) {
		f, err := os.OpenFile(g.north, os.O_WRONLY, 0)
		g.must(err)
		_, err = f.WriteAt(want[kept:], kept)
		g.must(errors.Join(err, f.Sync()))
		meanwhile()
		g.must(errors.Join(f.Truncate(shorter), f.Close()))
	}
	for i, c := range []struct {
		name  string
		story func(g grid) (fd int)
	}{
		{"control, a later open", func(g grid) int {
			shorten(g, func() {})
			return openL(g, g.south, unix.O_RDONLY)
		}},
		{"a later lock", func(g grid) int {
			fd := openL(g, g.south, unix.O_RDONLY)
			shorten(g, func() {})
			g.must(unix.Flock(fd, unix.LOCK_SH))
			return fd
		}},
		{"a later fsync", func(g grid) int {
			fd := openL(g, g.south, unix.O_RDONLY)
			shorten(g, func() {})
			g.must(unix.Fsync(fd))
			return fd
		}},
		{"a later open, while another program's is under way", func(g grid) int {
			shorten(g, func() {
				go func() {
					if fd, err := unix.Open(g.south, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
						unix.Close(fd)
					}
				}()
				time.Sleep(rtt * 3 / 4) // a server has answered its look-up, and has yet to answer its open
			})
			return openL(g, g.south, unix.O_RDONLY)
		}},
		{"a later open by way of proc", func(g grid) int {
			fd := openL(g, g.south, unix.O_PATH)
			shorten(g, func() {})
			return openL(g, fmt.Sprint("/proc/self/fd/", fd), unix.O_RDONLY)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			name := fmt.Sprint("/f", i)
			g := grid{lab, t, lab.Mount(gridtest.North) + name, lab.Mount(gridtest.Centre) + name} // the reader is at a centre
			g.must(os.WriteFile(g.north, bytes.Repeat([]byte("o"), longer), 0o644))
			_, err := os.ReadFile(g.south)
			g.must(err)

			if got := readToTheEnd(g, c.story(g)); !bytes.Equal(got, want) {
				t.Errorf("the file was closed with %d bytes and no zeros, and the reader got %d bytes, %d of them zeros", shorter, len(got), bytes.Count(got, []byte{0}))
			}
		})
	}
}
