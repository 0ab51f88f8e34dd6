package caching

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestOneChangingFileLeavesItsNeighboursCached(t *testing.T) {
	g := start(t)
	here, there := g.Mount(centre)+"/d0", g.Mount(gridtest.North)+"/d0"
	fill(t, g.Mount(gridtest.North), "old", 1, 2, 10)
	var writer sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer writer.Wait()
	defer stop()
	must(t, os.WriteFile(there+"/log", nil, 0o644))
	writer.Go(func() {
		for i := 0; wait.Sleep(ctx, 20*time.Millisecond); i++ {
			if err := os.WriteFile(there+"/log", fmt.Append(nil, i), 0o644); err != nil {
				t.Error(err)
			}
		}
	})
	for round := range 3 {
		version, absent := fmt.Sprint(round), fmt.Sprint("/absent", round)
		must(t, os.WriteFile(there+"/f000000", []byte(contentsOf("f000000", version, 10)), 0o644))
		must(t, checkFile(here+"/f000000", version, 10))
		eventuallyAtMost(t, g, misses, afterALapse, func() {
			for range 50 {
				must(t, checkFile(here+"/f000000", version, 10))
				// Where the kernel checks permissions, a stat would ask for the directory's times too.
				if err := unix.Access(here+absent, unix.F_OK); !errors.Is(err, fs.ErrNotExist) {
					t.Fatalf("a name that is free: %v", err)
				}
				time.Sleep(5 * time.Millisecond) // so that a round spans many changes
			}
		})
		must(t, os.WriteFile(there+absent, nil, 0o644))
		must(t, checkFile(here+absent, "", 0))
	}
}
