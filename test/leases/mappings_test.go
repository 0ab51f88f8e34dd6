package leases

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func (w writer) maps(size int) []byte {
	w.Helper()
	memory, err := unix.Mmap(int(w.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	w.must(err)
	w.Cleanup(func() { unix.Munmap(memory) })
	return memory
}

// storing is buffering, through a mapping.
func (g grid) storing(name string) (writer, []byte) {
	g.Helper()
	g.save(g.north+name, "........")
	w := g.open(g.south+name, 0)
	memory := w.maps(8)
	copy(memory, "ssss")
	g.reads(g.north+name, "........")
	return w, memory
}

func TestALaterWriteOutlastsAStoreThroughAFailover(t *testing.T) {
	g := startAlone(t)
	w, memory := g.storing("/f")
	g.Kill(g.Status().Primary)
	g.patch(g.north+"/f", "NN", 3)
	memory[4] = 's'
	w.closes()
	g.reads(g.north+"/f", "sssNs...")
}

func TestAMapperThatCannotAnswer(t *testing.T) {
	g := startAlone(t)
	overwritten, _ := g.storing("/overwritten")
	spared, _ := g.storing("/spared")
	g.Pause(southMount)
	g.patch(g.north+"/overwritten", "NN", 3)
	g.patch(g.north+"/spared", "NN", 4)
	g.Resume(southMount)

	spared.closes()
	if err := overwritten.Close(); !errors.Is(err, syscall.EIO) {
		t.Errorf("closing over a later write gave %v", err)
	}
	for _, dir := range []string{g.north, g.south} {
		g.reads(dir+"/overwritten", "...NN...")
		g.reads(dir+"/spared", "ssssNN..")
	}
}

// Two mounts take turns to store and to write the same bytes. Meanwhile threads on both keep
// faulting pages in, and set the size, so that recalls meet locked pages and each other.
func TestStoresAndWritesKeepTheirOrderAmongBusyMappers(t *testing.T) {
	gridtest.Long(t)
	const page, pages, threads, turns = 4096, 256, 4, 40
	g := startAlone(t)
	for kind, flags := range map[string][]string{"direct": nil, "page-cache": {"--old-kernel"}} {
		dirs := []string{g.AddMount(gridtest.North, flags...), g.AddMount(gridtest.South, flags...)}
		t.Run(kind, func(t *testing.T) {
			g := grid{g.Grid, t, g.north, g.south}
			want := make([]byte, page*pages)
			g.save(g.north+"/"+kind, string(want))
			var files []writer
			var mapped [][]byte
			for _, dir := range dirs {
				w := g.open(dir+"/dir/"+kind, 0)
				files, mapped = append(files, w), append(mapped, w.maps(len(want)))
			}
			var done atomic.Bool
			var busy sync.WaitGroup
			defer busy.Wait()
			defer done.Store(true)
			for i := range threads {
				busy.Go(func() {
					for n := uint64(1); !done.Load(); n++ {
						at := (1+rand.IntN(pages-1))*page + 8*i
						binary.LittleEndian.PutUint64(mapped[i%2][at:], n)
						binary.LittleEndian.PutUint64(want[at:], n)
						if i < 2 && n%20_000 == 0 {
							if err := files[i].Truncate(page * pages); err != nil {
								t.Error(err)
							}
						}
					}
				})
			}
			for turn := range turns {
				storer, at := turn%2, 8*turn
				copy(mapped[storer][at:], "SSSS")
				files[1-storer].writes("wwww", int64(at+2))
				mapped[storer][at+5] = 'T'
				copy(want[at:], "SSwwwT")
			}
			done.Store(true)
			busy.Wait()
			for _, w := range files {
				w.closes()
			}
			if got, err := os.ReadFile(g.south + "/" + kind); err != nil || !bytes.Equal(got, want) {
				t.Errorf("the file is wrong: %v; it starts %q", err, got[:min(len(got), 8*turns)])
			}
		})
	}
}
