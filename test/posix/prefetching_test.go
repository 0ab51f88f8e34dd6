package posix

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The kernel has only so many background requests in flight, and reading ahead shares them with
// writing pages back. Reads that wait for a mapping lease to end must not keep that lease's
// pages from being written back.
func TestF1ARecallEndsThoughAMapperIsPrefetching(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms")
	t.Run("with nobody else writing", func(t *testing.T) { prefetchBesideStores(t, g, false) })
	t.Run("while another mount writes", func(t *testing.T) { prefetchBesideStores(t, g, true) })
}

func prefetchBesideStores(t *testing.T, g *gridtest.Grid, rival bool) {
	const page, mapped, prefetches, size = 4096, 16 << 20, 30_000, 1 << 30
	extra := mountAgain(t, g)
	dir := twins{extra.dir, g.Mount(gridtest.North)}.fresh(t)
	file, unrelated := dir.join("file"), dir.join("unrelated")
	must(t, os.WriteFile(unrelated.there, make([]byte, 1<<20), 0o644))
	f := open(t, file.here, os.O_RDWR|os.O_CREATE)
	must(t, f.Truncate(size))
	reader, other := open(t, file.here, os.O_RDONLY), open(t, file.there, os.O_WRONLY)
	memory, err := unix.Mmap(int(f.Fd()), 0, mapped, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	for i := 0; i < mapped; i += page {
		memory[i] = 1
	}

	written, synced := make(chan error, 1), make(chan error, 1)
	go func() {
		for i := range int64(prefetches) {
			if i == 1 && rival {
				go func() {
					_, err := other.WriteAt([]byte("x"), size-1)
					written <- err
				}()
			}
			if err := unix.Fadvise(int(reader.Fd()), 2*mapped+2*i*page, page, unix.FADV_WILLNEED); err != nil {
				synced <- err
				return
			}
		}
		synced <- unix.Msync(memory, unix.MS_SYNC)
	}()
	select {
	case err := <-synced:
		if rival {
			err = errors.Join(err, <-written)
		}
		must(t, errors.Join(err, unix.Munmap(memory)))
		return
	case <-time.After(gridtest.Patience / 2):
		t.Errorf("the program has been stuck for %v", gridtest.Patience/2)
	}
	read := make(chan error, 1)
	go func() {
		_, err := os.ReadFile(unrelated.here)
		read <- err
	}()
	select {
	case <-read:
	case <-time.After(5 * time.Second):
		t.Error("and so is a reader of another file on that mount")
	}
	// Nothing else frees them.
	must(t, extra.process.Process.Kill())
	_ = extra.process.Wait()
	<-synced
	must(t, errors.Join(unix.Munmap(memory), unix.Unmount(extra.dir, unix.MNT_DETACH)))
}
