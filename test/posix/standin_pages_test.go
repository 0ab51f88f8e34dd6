package posix

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1764ALockFromACutDoesNotShowTheSameMountsWriter(t *testing.T) {
	knownbug.Open(t, "X1764")
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir := g.AddMount(gridtest.South, "--old-kernel")
	save(t, dir+"/file", "old")
	reader, writer := open(t, dir+"/file", os.O_RDONLY), open(t, dir+"/file", os.O_RDWR)
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "the mount to refuse changes", func() error {
		return expect(errors.Is(os.Mkdir(dir+"/probe", 0o755), unix.EROFS), true)
	})
	must(t, flock(reader, unix.LOCK_SH))
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(dir+"/healed", 0o755) })
	if err := flock(writer, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		must(t, expect(errors.Is(err, unix.EWOULDBLOCK), true))
		return
	}
	copy(mapFile(t, writer, 3, unix.PROT_READ|unix.PROT_WRITE), "n")
	got := make([]byte, 3)
	if _, err := reader.ReadAt(got, 0); err == nil && string(got) != "old" {
		t.Errorf("the reader got %q under its lock", got)
	}
}
