// Package longcut keeps files open through a long cut. It has a process of its own, and runs
// nothing in parallel: any fork would close a copy of each descriptor, and every close saves.
package longcut

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

// A mount is cut off for long enough to lose its locks, and for the grid to delete whatever
// nobody holds. If the primary is at its site, the next one never hears what it has open.
func TestALongCutTakesLocksAndNothingElse(t *testing.T) {
	// A mount keeps no copy of a whole blob once the stores have it.
	const moreThanABlob = wire.MaxBlob + 64<<20
	for _, test := range []struct {
		name, site string
		unsaved    int
	}{
		{"with a failover", gridtest.North, 8 << 20},
		{"with a failover and a large file", gridtest.North, moreThanABlob},
		{"with a large file", gridtest.South, moreThanABlob},
	} {
		t.Run(test.name, func(t *testing.T) {
			if test.unsaved == moreThanABlob {
				gridtest.Long(t)
			}
			longCut(t, test.site, test.unsaved)
		})
	}
}

func longCut(t *testing.T, site string, unsaved int) {
	const (
		grace    = 3 * time.Second
		reported = 3 * time.Second // a client says within 2 s what it has open
	)
	g := gridtest.Start(t, "--rtt=2ms", "--set=session_timeout=6s", "--set=grace="+grace.String())
	other := map[string]string{gridtest.South: gridtest.North, gridtest.North: gridtest.South}[site]
	here, there := g.Mount(site), g.Mount(other)
	block := make([]byte, 1<<20)
	rand.Read(block)

	must(t, os.WriteFile(there+"/unlinked", block, 0o644))
	unlinked := open(t, here+"/unlinked", os.O_RDWR)
	must(t, os.Remove(here+"/unlinked"))
	large := open(t, here+"/large", os.O_WRONLY|os.O_CREATE)
	for range unsaved / len(block) {
		write(t, large, string(block))
	}
	must(t, os.WriteFile(here+"/locked", []byte("contents"), 0o644))
	locked, rival := open(t, here+"/locked", os.O_RDWR), open(t, there+"/locked", os.O_RDWR)
	must(t, flock(locked, unix.LOCK_EX))
	write(t, locked, "LATE")
	time.Sleep(reported)

	g.Cut(site, other)
	g.Cut(site, gridtest.Witness)
	gridtest.Eventually(t, "the lock to expire", func() error { return flock(rival, unix.LOCK_EX|unix.LOCK_NB) })
	write(t, rival, "next")
	must(t, rival.Close())
	time.Sleep(4 * grace)
	g.Heal()

	// The very first change to get through is refused, though the mount learns of the loss only by sending it.
	gridtest.Eventually(t, "the mount to take changes", func() error {
		err := os.Remove(here + "/locked")
		if errors.Is(err, unix.EROFS) {
			return err
		}
		wantError(t, err, unix.EIO)
		return nil
	})
	g.WaitHealthy()
	time.Sleep(2 * grace) // for the stores that have returned to delete what they may

	if got, err := io.ReadAll(unlinked); err != nil || !bytes.Equal(got, block) {
		t.Errorf("read %d bytes of the unlinked file: %v", len(got), err)
	}
	if _, err := unlinked.Write(block); err != nil || unlinked.Sync() != nil {
		t.Errorf("the unlinked file cannot be changed: %v", errors.Join(err, unlinked.Sync()))
	}
	if err := large.Close(); err != nil {
		t.Fatalf("the large file was not saved: %v", err)
	}
	saved, got := open(t, there+"/large", os.O_RDONLY), make([]byte, len(block))
	for i := range unsaved / len(block) {
		if _, err := io.ReadFull(saved, got); err != nil || !bytes.Equal(got, block) {
			t.Fatalf("block %d of the large file is wrong: %v", i, err)
		}
	}
	wantError(t, os.Chmod(here+"/locked", 0o600), unix.EIO)
	wantError(t, locked.Close(), unix.EIO)
	wantContents(t, there+"/locked", "nextents")

	gridtest.Eventually(t, "the lost lock to be let go", func() error { return os.Chmod(here+"/locked", 0o600) })
	again := open(t, here+"/locked", os.O_RDWR)
	must(t, flock(again, unix.LOCK_EX))
	wantError(t, flock(open(t, there+"/locked", os.O_RDONLY), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	write(t, again, "last")
	must(t, again.Close())
	wantContents(t, there+"/locked", "lastents")
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func wantContents(t *testing.T, path, want string) {
	t.Helper()
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		t.Fatalf("%s has %q, not %q: %v", path, got, want, err)
	}
}

func open(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	f, err := os.OpenFile(path, flags, 0o644)
	must(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

func write(t *testing.T, f *os.File, text string) {
	t.Helper()
	_, err := f.WriteString(text)
	must(t, err)
}

func flock(f *os.File, how int) error {
	for {
		if err := unix.Flock(int(f.Fd()), how); err != unix.EINTR {
			return err
		}
	}
}
