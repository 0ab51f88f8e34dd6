package uploads

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A mount gathers up to 32,768 writes for one save, but the primary refuses a save that rewrites over
// 10 MiB of a file's pages of extents. Ordinary writes, scattered over a large fragmented file
// such as a disk image or a database, must be saved all the same.
func TestK4WritesScatteredOverAFragmentedFileAreSaved(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	const pieces, stride = 1_500_000, 4096
	f, err := g.Client(gridtest.North).OpenFile(t.Context(), "image", os.O_WRONLY|os.O_CREATE, 0o644)
	succeed(t, err)
	for i := range int64(pieces) {
		_, err := f.WriteAt([]byte("old"), i*stride)
		succeed(t, err)
		if i%30_000 == 0 { // the Go client saves nothing unasked
			succeed(t, f.Sync())
		}
	}
	succeed(t, f.Close())

	for _, writes := range []int64{3_000, 30_000} {
		t.Run(fmt.Sprint(writes, " writes"), func(t *testing.T) {
			f, err := os.OpenFile(filepath.Join(g.Mount(gridtest.North), "image"), os.O_WRONLY, 0)
			succeed(t, err)
			for i := range writes {
				if _, err := f.WriteAt([]byte("new"), i*(pieces/writes)*stride); err != nil {
					t.Errorf("write %d: %v", i, err)
					break
				}
			}
			if err := f.Close(); err != nil {
				t.Errorf("with no fault and no limit in sight, the writes were thrown away: %v", err)
			}
		})
	}
}
