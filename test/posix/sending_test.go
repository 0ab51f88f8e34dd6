package posix

import (
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// sendfile, splice and mappings go by the size that the kernel has. The kernel ignores a look-up's
// size if anything else has touched the inode meanwhile, so an open must not count on it.
func TestF14ASendfileAfterAnOpenSeesTheLastClose(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("file")
	save(t, file.there, "")
	sink := open(t, os.DevNull, os.O_WRONLY)

	var others sync.WaitGroup
	var done atomic.Bool
	defer others.Wait()
	defer done.Store(true)
	for range 4 {
		others.Go(func() {
			for !done.Load() {
				_, _ = os.ReadFile(file.here)
			}
		})
	}

	for round, began := 0, time.Now(); time.Since(began) < gridtest.Patience/2; round++ {
		size := 200_000 + rand.N(100_000)
		must(t, os.WriteFile(file.there, make([]byte, size), 0o644))
		var senders errgroup.Group
		var short atomic.Pointer[int]
		for range 4 {
			senders.Go(func() error {
				fd, err := unix.Open(file.here, unix.O_RDONLY|unix.O_CLOEXEC, 0)
				if err != nil {
					return err
				}
				sent := 0
				for n := 1; n > 0 && err == nil; sent += max(n, 0) {
					n, err = unix.Sendfile(int(sink.Fd()), fd, nil, 1<<20)
				}
				if err == nil && sent != size {
					short.Store(&sent)
				}
				return errors.Join(err, unix.Close(fd))
			})
		}
		must(t, senders.Wait())
		if sent := short.Load(); sent != nil {
			t.Fatalf("in round %d a file of %d bytes was closed, and an open after that sent %d", round, size, *sent)
		}
	}
}
