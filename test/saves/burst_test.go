package saves

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A burst's files are saved in the journal or through the
// stores by turns. A fault in the middle must fail no call and lose no file.
func TestABurstOfNewFilesSurvivesAFault(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for _, victim := range []string{gridtest.North, gridtest.South, "northgate-meta1", "southmere-store1"} {
		t.Run(victim+" is killed", func(t *testing.T) {
			t.Parallel()
			g := gridtest.Start(t, "--set=inline_bytes=4KiB")
			survivor := gridtest.South
			if victim == gridtest.South {
				survivor = gridtest.North
			}
			saved := burstThrough(t, g.Mount(survivor), func() { g.Kill(victim) })
			verifyBurst(t, g.Mount(survivor), saved)
			g.Start(victim)
			g.WaitHealthy()
			g.Kill(survivor) // so that only the other site's copies can be read
			other := map[string]string{gridtest.South: gridtest.North, gridtest.North: gridtest.South}[survivor]
			verifyBurst(t, g.Mount(other), saved)
		})
	}
}

func burstFile(mount string, n int64) (path string, contents []byte) {
	contents = make([]byte, n%16*600)
	rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16)}).Read(contents)
	return filepath.Join(mount, fmt.Sprint(n)), contents
}

// burstThrough saves files before, during and after a fault, and returns how many.
func burstThrough(t *testing.T, mount string, fault func()) int64 {
	const writers = 32
	group, ctx := errgroup.WithContext(t.Context())
	var begun, saved atomic.Int64
	var stop atomic.Bool
	for range writers {
		group.Go(func() error {
			for ; !stop.Load(); saved.Add(1) {
				path, contents := burstFile(mount, begun.Add(1)-1)
				if err := os.WriteFile(path, contents, 0o644); err != nil {
					return err
				}
			}
			return nil
		})
	}
	awaitSaves := func() {
		want := saved.Load() + 5*writers
		gridtest.Eventually(t, "more saves", func() error {
			if saved.Load() < want && ctx.Err() == nil {
				return errors.New("the writers are stuck")
			}
			return nil
		})
	}
	awaitSaves()
	fault()
	awaitSaves()
	stop.Store(true)
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	return saved.Load()
}

func verifyBurst(t *testing.T, mount string, saved int64) {
	t.Helper()
	for n := range saved {
		path, want := burstFile(mount, n)
		if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%s has %d bytes that are not the %d saved: %v", path, len(got), len(want), err)
		}
	}
}
