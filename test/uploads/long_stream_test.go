package uploads

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The fault comes when the mount has given up the first of the bytes, and has more on their way.
func TestALongStreamOutlastsAStoreOrASite(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const faultAt, blocks = 170, 200
	block := gridtest.Noise(1 << 20)
	numbered := func(i uint64) []byte {
		binary.BigEndian.PutUint64(block, i)
		return block
	}
	for _, c := range []struct{ victim, readAt string }{
		{gridtest.South + "-store1", gridtest.North},
		{gridtest.North, gridtest.South},
	} {
		t.Run(c.victim, func(t *testing.T) { // in turn, to spare the disk
			g := gridtest.Start(t, "--stores=2", "--centres=1", "--rtt=2ms")
			f, err := os.Create(g.Mount(gridtest.Centre) + "/stream")
			succeed(t, err)
			defer f.Close()
			for i := range uint64(blocks) {
				if i == faultAt {
					g.Kill(c.victim)
				}
				_, err := f.Write(numbered(i))
				succeed(t, err)
			}
			succeed(t, f.Close())

			saved, err := os.Open(g.Mount(c.readAt) + "/stream")
			succeed(t, err)
			defer saved.Close()
			got := make([]byte, len(block))
			for i := range uint64(blocks) {
				if _, err := io.ReadFull(saved, got); err != nil || !bytes.Equal(got, numbered(i)) {
					t.Fatalf("block %d is wrong: %v", i, err)
				}
			}
		})
	}
}
