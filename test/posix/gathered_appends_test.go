package posix

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The kernel cuts a writev into requests of 256 parts, however short those are.
func TestF8ARecordThatIsAppendedByWritevIsNotTorn(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms")
	mounts := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	for _, parts := range []int{100, 300} {
		t.Run(fmt.Sprint(parts, " parts"), func(t *testing.T) {
			appendInParts(t, mounts.fresh(t).join("log"), parts)
		})
	}
}

// appendInParts has two mounts append records at once, and wants them all whole.
func appendInParts(t *testing.T, file twins, parts int) {
	const partSize, records = 16, 30
	save(t, file.here, "")
	var writers errgroup.Group
	for i, path := range file.both() {
		f := open(t, path, os.O_WRONLY|os.O_APPEND|unix.O_DSYNC)
		record := slices.Repeat([][]byte{bytes.Repeat([]byte{'a' + byte(i)}, partSize)}, parts)
		writers.Go(func() error {
			for range records {
				if n, err := unix.Writev(int(f.Fd()), record); n != parts*partSize {
					return fmt.Errorf("wrote %d bytes: %v", n, err)
				}
			}
			return nil
		})
	}
	must(t, writers.Wait())
	all, err := os.ReadFile(file.here)
	must(t, err)
	torn := 0
	for record := range slices.Chunk(all, parts*partSize) {
		if bytes.Count(record, record[:1]) != len(record) {
			torn++
		}
	}
	if torn > 0 || len(all) != 2*records*parts*partSize {
		t.Errorf("%d of %d records of %d bytes are torn, in a file of %d bytes", torn, 2*records, parts*partSize, len(all))
	}
}
