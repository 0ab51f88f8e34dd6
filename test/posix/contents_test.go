package posix

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// keptSize is that of a file whose pages the kernel keeps between opens.
const keptSize = 300_000

func filled(letter byte, size int) string { return strings.Repeat(string(letter), size) }

func wantRead(t *testing.T, f *os.File, after, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if n, _ := f.ReadAt(got, 0); string(got[:n]) != want {
		t.Fatalf("after %s, read %d bytes that start %q and end %q; want %d of %q", after, n, got[:1], got[len(got)-1:], len(want), want[:1])
	}
}

// Several opens at once, since one must not overtake another's dropping of the pages.
func keptPagesFollowClose(t *testing.T, dir twins) {
	file := dir.join("file")
	for round := range 12 {
		text := filled('a'+byte(round), keptSize)
		writer := open(t, []string{file.there, file.here}[round/2%2], os.O_WRONLY|os.O_CREATE)
		write(t, writer, text)
		must(t, writer.Close())
		must(t, unix.Utimes(file.there, []unix.Timeval{{Sec: 1}, {Sec: 1}}))
		var readers errgroup.Group
		for range 6 {
			readers.Go(func() error {
				fd, err := unix.Open(file.here, unix.O_RDONLY|unix.O_CLOEXEC, 0) // and no fstat
				if err != nil {
					return err
				}
				defer unix.Close(fd)
				got := make([]byte, keptSize)
				if _, err = unix.Read(fd, got); err == nil && string(got) != text {
					err = fmt.Errorf("round %d read %q ... %q", round, got[:1], got[keptSize-1:])
				}
				return err
			})
		}
		must(t, readers.Wait())
	}
}

func keptPagesCatchUp(t *testing.T, dir twins) {
	for name, act := range map[string]func(*os.File) error{
		"fsync":        (*os.File).Sync,
		"fstat":        func(f *os.File) error { _, err := f.Stat(); return err },
		"lock":         func(f *os.File) error { return errors.Join(flock(f, unix.LOCK_SH), flock(f, unix.LOCK_UN)) },
		"another open": func(f *os.File) error { return closeOpened(unix.Open(f.Name(), unix.O_RDONLY|unix.O_CLOEXEC, 0)) },
	} {
		file := dir.join(name)
		save(t, file.there, filled('0', keptSize))
		reader := open(t, file.here, os.O_RDONLY)
		wantRead(t, reader, "the open", filled('0', keptSize))
		for i, size := range []int{keptSize, 2 * keptSize, keptSize + 1, keptSize + 1} {
			text := filled('a'+byte(i), size)
			save(t, file.there, text)
			must(t, act(reader))
			wantRead(t, reader, name, text)
			if end, err := reader.Seek(0, io.SeekEnd); end != int64(size) {
				t.Fatalf("after %s the end is at %d, and not %d: %v", name, end, size, err)
			}
		}
	}
}

// The kernel drops the pages for an open to write only once it has the reply. A reader that is
// brought up to date before that must not count on it.
func keptPagesCatchUpBesideOpens(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.there, filled('0', keptSize))
	reader, writer := open(t, file.here, os.O_RDONLY), open(t, file.there, os.O_WRONLY)
	for round := range 200 {
		text := filled('a'+byte(round%26), 4096)
		_, err := writer.WriteAt([]byte(text), 0)
		must(t, errors.Join(err, writer.Sync()))
		var both errgroup.Group
		both.Go(func() error { return closeOpened(unix.Open(file.here, unix.O_WRONLY|unix.O_CLOEXEC, 0)) })
		time.Sleep(rand.N(500 * time.Microsecond))
		must(t, reader.Sync())
		wantRead(t, reader, "fsync", text)
		must(t, both.Wait())
		wantRead(t, reader, "the other open", text)
	}
}

func keptPagesFollowWrites(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.there, filled('0', keptSize))
	reader := open(t, file.here, os.O_RDONLY)
	writer := open(t, file.here, os.O_WRONLY)
	ctx, stop := context.WithCancel(t.Context())
	var refiller errgroup.Group
	refiller.Go(func() (err error) {
		for page := make([]byte, 4096); ctx.Err() == nil && err == nil; {
			_, err = reader.ReadAt(page, 0)
		}
		return err
	})
	defer func() {
		stop()
		must(t, refiller.Wait())
	}()
	for round := range 300 {
		text := filled('a'+byte(round%26), 5000)
		_, err := writer.WriteAt([]byte(text), 0)
		must(t, err)
		wantRead(t, reader, "a write", text)
	}
}

func keptPagesFollowGrowth(t *testing.T, dir twins) {
	log := dir.join("log")
	save(t, log.there, filled('0', keptSize))
	reader := open(t, log.here, os.O_RDONLY)
	_, err := io.Copy(io.Discard, reader)
	must(t, err)
	for i := range 6 {
		writer := open(t, log.both()[i%2], os.O_WRONLY|os.O_APPEND)
		want := fmt.Sprintln("line", i)
		write(t, writer, want)
		must(t, writer.Close())
		if got, err := io.ReadAll(reader); string(got) != want {
			t.Fatalf("got %q, %v; want %q", got, err, want)
		}
	}
}

// cachingMount is a mount with a cache on disk, and its metrics.
type cachingMount struct {
	extraMount
	metrics string
}

func mountCaching(t *testing.T, g *gridtest.Grid, cacheDir string) cachingMount {
	address := gridtest.FreeAddress(t)
	return cachingMount{mountAgain(t, g, "--cache-dir", cacheDir, "--metrics", address), "http://" + address}
}

func (m cachingMount) figure(t *testing.T, name string) float64 {
	match := regexp.MustCompile(`\ntwinfs_content_cache_` + regexp.QuoteMeta(name) + ` (\S+)\n`).FindStringSubmatch(metricsAt(t, m.metrics))
	if match == nil {
		t.Fatalf("there is no metric %s", name)
	}
	value, err := strconv.ParseFloat(match[1], 64)
	must(t, err)
	return value
}

func contentsAreKept(t *testing.T, g *gridtest.Grid) {
	const files, size, fromStores = 40, 200_000, `fetched_bytes_total{from="stores"}` // too large to go inline in the journal
	cacheDir := t.TempDir()
	m := mountCaching(t, g, cacheDir)
	dir := twins{m.dir, g.Mount(gridtest.North)}.fresh(t)
	name := func(i int) twins { return dir.join(fmt.Sprint(i)) }
	for i := range files {
		save(t, name(i).there, filled('A'+byte(i), size))
	}
	wantContents(t, name(17).here, filled('A'+17, size))
	if got := m.figure(t, "prefetched_bytes_total"); got != 0 {
		t.Errorf("one file's reader had %v bytes fetched ahead", got)
	}
	wantContents(t, name(3).here, filled('A'+3, size))
	gridtest.Eventually(t, "the rest to be fetched ahead", func() error {
		if blocks, _ := filepath.Glob(cacheDir + "/*/*"); len(blocks) != files {
			return fmt.Errorf("%d are on the disk", len(blocks))
		}
		return nil
	})
	fetched := m.figure(t, fromStores)
	wantContents(t, name(3).here, filled('A'+3, size))
	if again := m.figure(t, fromStores) - fetched; again != 0 {
		t.Errorf("a second read of a file fetched %v bytes", again)
	}

	must(t, errors.Join(m.process.Process.Signal(syscall.SIGTERM), m.process.Wait()))
	save(t, name(5).there, filled('!', size))
	m = mountCaching(t, g, cacheDir)
	dir.here = filepath.Join(m.dir, filepath.Base(dir.there))
	for _, i := range rand.Perm(files) {
		if i != 5 {
			wantContents(t, name(i).here, filled('A'+byte(i), size))
		}
	}
	wantContents(t, name(5).here, filled('!', size))
	if got := m.figure(t, fromStores); got != size {
		t.Errorf("after a restart %v bytes came from the stores, and only %d had changed", got, size)
	}
}
