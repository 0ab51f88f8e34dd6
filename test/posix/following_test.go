package posix

import (
	"bytes"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The kernel's last page of a file ends in zeros. Nobody may read those once the file has grown.
func TestF5AFollowerOfAGrowingFileReadsNoZeros(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms")
	mounts := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	t.Run("alone", func(t *testing.T) { followGrowingFile(t, mounts.fresh(t).join("log"), func(string) {}) })
	t.Run("while another program opens it", func(t *testing.T) {
		followGrowingFile(t, mounts.fresh(t).join("log"), func(path string) {
			if f, err := os.Open(path); err == nil {
				f.Close()
			}
		})
	})
	t.Run("while another program lists it", func(t *testing.T) {
		followGrowingFile(t, mounts.fresh(t).join("log"), func(path string) { _, _ = os.Stat(path) })
	})
}

func followGrowingFile(t *testing.T, log twins, look func(path string)) {
	record := bytes.Repeat([]byte("x"), 3001)
	writer := open(t, log.there, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	write(t, writer, string(bytes.Repeat(record, 10_000)))
	must(t, writer.Sync())
	follower := open(t, log.here, os.O_RDONLY)
	for round := range 20 {
		_, err := follower.Seek(0, io.SeekStart)
		must(t, err)
		end, err := io.Copy(io.Discard, struct{ io.Reader }{follower})
		must(t, err)
		write(t, writer, string(record))
		must(t, writer.Sync())

		var other errgroup.Group
		other.Go(func() error { look(log.here); return nil })
		time.Sleep(time.Duration(round) * 200 * time.Microsecond)
		got := make([]byte, 512)
		n, _ := follower.ReadAt(got, end)
		must(t, other.Wait())
		if zeros := bytes.Count(got[:n], []byte{0}); zeros > 0 {
			t.Fatalf("in round %d, %d of the %d bytes read at %d are zeros, and none was ever written", round, zeros, n, end)
		}
	}
}
