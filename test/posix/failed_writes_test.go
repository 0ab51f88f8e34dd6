package posix

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The kernel puts a write in its pages before it asks the mount, and may keep them if that refuses.
func TestX1AWriteThatFailedIsNotReadFromThePageCache(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms")
	dir, saved := g.AddMount(gridtest.South, "--old-kernel"), bytes.Repeat([]byte("saved "), 3000)
	var writers []*os.File
	for name, flags := range map[string]int{"write-only": os.O_WRONLY, "read-write": os.O_RDWR} {
		must(t, os.WriteFile(filepath.Join(g.Mount(gridtest.North), name), saved, 0o644))
		writers = append(writers, open(t, filepath.Join(dir, name), flags))
	}

	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "the mount to be read-only", func() error {
		if err := os.Chmod(dir, 0o777); !errors.Is(err, unix.EROFS) {
			return errors.Join(errors.New("it is not"), err)
		}
		return nil
	})
	for _, f := range writers {
		if _, err := f.Write(bytes.Repeat([]byte("failed"), 3000)); err == nil {
			t.Fatal("a write succeeded at a site that is cut off")
		}
		f.Close()
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to save again", func() error { return os.WriteFile(filepath.Join(dir, "other"), saved, 0o644) })

	for _, f := range writers {
		if got, err := os.ReadFile(f.Name()); err != nil || !bytes.Equal(got, saved) {
			t.Errorf("%s begins %.12q (%v)", filepath.Base(f.Name()), got, err)
		}
	}
}
