package posix

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A file of over 64 extents takes several requests to lay out. Others' saves, to other parts of
// it, must not make a save or a read start again until it gives up.
func TestF16OthersSavesFailNoSaveAndNoRead(t *testing.T) {
	gridtest.Long(t)
	const page = 4096
	g := gridtest.Start(t, "--centres=1", "--mounts=2", "--stores=2")
	others := []string{g.Mount("northgate"), g.Mount("southmere"), g.Mount("northgate-2"), g.Mount("southmere-2")}
	fragmented := func(t *testing.T, extents int64) (name string) {
		name = "/" + strings.ReplaceAll(t.Name(), "/", " ")
		f := open(t, others[0]+name, os.O_RDWR|os.O_CREATE)
		for i := range extents {
			_, err := f.WriteAt([]byte("x"), (2*i+1)*page)
			must(t, err)
		}
		must(t, f.Close())
		return name
	}
	// meanwhile has each of the other mounts save over and over, until the test ends.
	meanwhile := func(t *testing.T, name string, mounts []string, saver func(rank int, f *os.File) func() error) {
		var done atomic.Bool
		var savers errgroup.Group
		for rank, mount := range mounts {
			save := saver(rank+1, open(t, mount+name, os.O_RDWR))
			must(t, save())
			savers.Go(func() (err error) {
				for err == nil && !done.Load() {
					err = save()
				}
				return err
			})
		}
		t.Cleanup(func() {
			done.Store(true)
			if err := savers.Wait(); err != nil {
				t.Errorf("one of the others failed: %v", err)
			}
		})
	}

	for _, busy := range []int{0, len(others)} {
		t.Run(fmt.Sprintf("msync beside %d mappers", busy), func(t *testing.T) {
			name := fragmented(t, 3000)
			ownPage := func(rank int, f *os.File) func() error {
				memory := mapFile(t, f, 2*page*(rank+1), unix.PROT_READ|unix.PROT_WRITE)[2*page*rank:]
				return func() error {
					memory[0]++
					return unix.Msync(memory, unix.MS_SYNC)
				}
			}
			save := ownPage(0, open(t, g.Mount(gridtest.Centre)+name, os.O_RDWR))
			meanwhile(t, name, others[:busy], ownPage)
			for range 5 {
				if err := save(); err != nil {
					t.Fatalf("msync of a page that nobody else uses, with no fault: %v", err)
				}
			}
		})
		t.Run(fmt.Sprintf("the Go client's open beside %d writers", busy), func(t *testing.T) {
			name := fragmented(t, 100_000)
			meanwhile(t, name, others[:busy], func(rank int, f *os.File) func() error {
				return func() error {
					_, err := f.WriteAt([]byte("y"), int64(2*page*rank))
					return errors.Join(err, f.Sync())
				}
			})
			f, err := g.Client(gridtest.South).Open(t.Context(), name)
			must(t, err)
			must(t, f.Close())
		})
	}
}
