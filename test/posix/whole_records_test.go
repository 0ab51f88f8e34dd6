package posix

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// One mount saves a record in place, again and again. On another, each stat brings the file up to date beside its readers.
func TestX2251OneReadOfALargeFileGivesOneGeneration(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const record = 256 << 10
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("f")
	save(t, file.there, filled('a', 2<<20))
	reader, writer := open(t, file.here, os.O_RDONLY), open(t, file.there, os.O_WRONLY|os.O_SYNC)
	var readers sync.WaitGroup
	var done atomic.Bool
	defer readers.Wait()
	defer done.Store(true)
	readers.Go(func() {
		for !done.Load() && !t.Failed() {
			if _, err := reader.Stat(); err != nil {
				t.Error(err)
			}
		}
	})
	for range 2 {
		readers.Go(func() {
			for got := make([]byte, record); !done.Load() && !t.Failed(); {
				if _, err := reader.ReadAt(got, 0); err != nil {
					t.Error(err)
				} else if n := bytes.Count(got, got[:1]); n != record {
					t.Errorf("one read gave %d bytes of one save, and %d of others", n, record-n)
				}
			}
		})
	}
	for i := 0; i < 100 && !t.Failed(); i++ {
		_, err := writer.WriteAt(bytes.Repeat([]byte{byte(i)}, record), 0)
		must(t, err)
	}
}
