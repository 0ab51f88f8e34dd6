package mounts

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// An open that creates may lose a race at the end of a symbolic link, and find the link gone
// on its second try. That ends at another name, where it must not lose again.
func TestACreateThroughALinkThatGoesLosesNoSecondRace(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t)
	var racers sync.WaitGroup
	const dirs = 24
	for i := range dirs {
		succeed(t, os.Mkdir(fmt.Sprint(g.Mount(gridtest.North), "/", i), 0o755))
	}
	until := time.Now().Add(8 * time.Second)
	create := func(path string) error {
		fd, err := unix.Open(path, unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
		if err != nil {
			return err
		}
		return unix.Close(fd)
	}
	for i := range dirs {
		near, far := fmt.Sprint(g.Mount(gridtest.North), "/", i), fmt.Sprint(g.Mount(gridtest.South), "/", i)
		repeat := func(act func() error) {
			racers.Go(func() {
				for ; time.Now().Before(until); time.Sleep(rand.N(20 * time.Millisecond)) {
					if err := act(); errors.Is(err, unix.ESTALE) {
						t.Errorf("in directory %d: %v", i, err)
					}
				}
			})
		}
		repeat(func() error { return create(far + "/a") })
		repeat(func() error { return errors.Join(create(near+"/b"), unix.Unlink(near+"/b")) })
		repeat(func() error {
			return errors.Join(unix.Symlink("b", near+"/a"), create(near+"/a"), unix.Unlink(near+"/a"), create(near+"/a"), unix.Unlink(near+"/a"))
		})
	}
	racers.Wait()
}
