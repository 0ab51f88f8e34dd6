package blockcache

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
)

// stored is a blob, and a source for it.
type stored struct {
	name    Blob
	data    []byte
	refusal error
	fetched atomic.Int64
	workers sync.WaitGroup
}

func newStored(number uint64, size int64) *stored {
	s := &stored{name: Blob{Grid: "grid", Ino: 7, Session: 1, Number: number, Size: size}, data: make([]byte, size)}
	rand.NewChaCha8([32]byte{byte(number)}).Read(s.data)
	return s
}

func (s *stored) ReadAt(_ context.Context, p []byte, at int64) error {
	if s.refusal == nil {
		s.fetched.Add(int64(copy(p, s.data[at:])))
	}
	return s.refusal
}

func (s *stored) Go(work func(context.Context)) { s.workers.Go(func() { work(context.Background()) }) }

func (s *stored) check(t *testing.T, c *Cache, at, length int64) {
	t.Helper()
	p := make([]byte, length)
	if err := c.ReadAt(t.Context(), s.name, s, p, at, Medium); err != nil || !bytes.Equal(p, s.data[at:][:length]) {
		t.Errorf("wrong bytes in %d at %d of blob %d: %v", length, at, s.name.Number, err)
	}
}

// fetches returns how many bytes a read takes from the source.
func (s *stored) fetches(t *testing.T, c *Cache, at, length int64) int64 {
	t.Helper()
	s.check(t, c, at, length)
	s.workers.Wait()
	return s.fetched.Swap(0)
}

func want(t *testing.T, what string, got, want int64) {
	t.Helper()
	if got != want {
		t.Errorf("%s: %d bytes, and not %d", what, got, want)
	}
}

func openDisk(t *testing.T, dir string, bytes int64) *Disk {
	t.Helper()
	d, err := OpenDisk(dir, bytes, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return d
}

func blockFiles(dir string) []string {
	names, _ := filepath.Glob(filepath.Join(dir, folder, "*"))
	return names
}

func TestSmallFilesOutlastAPassOverALargeOne(t *testing.T) {
	c, small, large := New(4*Large, nil), newStored(1, 100_000), newStored(2, 16*Large)
	want(t, "a part of a small blob", small.fetches(t, c, 10, 10), 100_000)
	for at := int64(0); at < 16*Large; at += Large {
		want(t, "a large block", large.fetches(t, c, at, Large), Large)
	}
	want(t, "the small blob again", small.fetches(t, c, 0, 100_000), 0)
}

func TestAFailureIsNotRemembered(t *testing.T) {
	c, s := New(Large, nil), newStored(1, 1000)
	s.refusal = errors.New("no grant")
	if err := c.ReadAt(t.Context(), s.name, s, make([]byte, 10), 0, Medium); err != s.refusal {
		t.Errorf("got %v", err)
	}
	s.workers.Wait()
	s.refusal = nil
	want(t, "afterwards", s.fetches(t, c, 0, 10), 1000)
}

func TestAnEvictedBlockNeverShowsItsSuccessorsBytes(t *testing.T) {
	c, s := New(Medium+blockOverhead, nil), newStored(1, 4*Large)
	s.fetches(t, c, 0, 1)
	first := c.find(s.name, 0)
	s.fetches(t, c, Medium, 1)
	if p := make([]byte, 8); first.read(p, 0) != 0 {
		t.Errorf("a late reader got %q", p)
	}
}

func TestTheDiskOutlivesItsCacheAndServesParts(t *testing.T) {
	dir, s := t.TempDir(), newStored(1, 2*Large+5)
	d := openDisk(t, dir, 8*Large)
	want(t, "at first", s.fetches(t, New(8*Large, d), 0, s.name.Size), s.name.Size)
	d.Close()
	d = openDisk(t, dir, 8*Large)
	want(t, "a part", s.fetches(t, New(8*Large, d), Large+3*Medium-1, 2), 0)
	want(t, "the whole", s.fetches(t, New(8*Large, d), 0, s.name.Size), 0)
	d.Close()
	openDisk(t, dir, Large+Medium)
	if left := blockFiles(dir); len(left) != 2 {
		t.Errorf("a smaller cache kept %v", left)
	}
}

func TestTheSameNumbersElsewhereAreAnotherBlob(t *testing.T) {
	c, first := New(Large, openDisk(t, t.TempDir(), Large)), newStored(1, 1000)
	first.fetches(t, c, 0, 1000)
	for i, change := range []func(*Blob){
		func(b *Blob) { b.Grid = "another" }, func(b *Blob) { b.Checksum++ }, func(b *Blob) { b.Ino++ },
	} {
		other := newStored(uint64(i+2), 1000)
		other.name = first.name
		change(&other.name)
		want(t, "a namesake", other.fetches(t, c, 0, 1000), 1000)
	}
}

func TestADamagedFileIsFetchedAgain(t *testing.T) {
	for how, damage := range map[string]func(own, other []byte) []byte{
		"a flipped bit":   func(own, _ []byte) []byte { own[70_000] ^= 1; return own },
		"cut short":       func(own, _ []byte) []byte { return own[:len(own)-1] },
		"emptied":         func(_, _ []byte) []byte { return nil },
		"zeroed":          func(own, _ []byte) []byte { return make([]byte, len(own)) },
		"another's bytes": func(_, other []byte) []byte { return other },
	} {
		dir, s, other := t.TempDir(), newStored(1, 2*Medium), newStored(2, 2*Medium)
		d := openDisk(t, dir, Large)
		contents := func(s *stored) (path string, data []byte) {
			s.fetches(t, New(Large, d), 0, 1)
			path = filepath.Join(dir, folder, fileKeyOf(keyOf(s.name, Large, 0)).name())
			data, _ = os.ReadFile(path)
			return path, data
		}
		path, own := contents(s)
		_, others := contents(other)
		if err := os.WriteFile(path, damage(own, others), 0o600); err != nil {
			t.Fatal(err)
		}
		want(t, how, s.fetches(t, New(Large, d), 0, 2*Medium), 2*Medium)
		want(t, how+", once mended", s.fetches(t, New(Large, d), 0, 2*Medium), 0)
	}
}

func TestTheFolderIsPrivate(t *testing.T) {
	dir := t.TempDir()
	d := openDisk(t, dir, Large)
	if _, err := OpenDisk(dir, Large, nil); err == nil {
		t.Error("two caches share a folder")
	}
	d.Close()
	if err := os.Chmod(filepath.Join(dir, folder), 0o750); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenDisk(dir, Large, nil); err == nil {
		t.Error("a folder that others can read was used")
	}
}

func TestManyReadersInLittleRoom(t *testing.T) {
	const memory, disk = 3 * Large, 5 * Large
	dir := t.TempDir()
	c := New(memory, openDisk(t, dir, disk))
	var blobs []*stored
	for i, size := range []int64{1, Small, Medium + 1, Whole, Whole + 1, Large + Small, 5*Large - 1} {
		blobs = append(blobs, newStored(uint64(i), size))
	}
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 300 {
				s := blobs[random.IntN(len(blobs))]
				at := random.Int64N(s.name.Size)
				length := 1 + random.Int64N(min(s.name.Size-at, 2<<random.IntN(21)))
				if random.IntN(4) == 0 {
					c.Prefetch(s.name, s, []int64{Small, Medium, Large}[random.IntN(3)], at, length)
				}
				s.check(t, c, at, length)
			}
		})
	}
	readers.Wait()
	for _, s := range blobs {
		s.workers.Wait()
	}
	var inMemory, onDisk int64
	for _, b := range c.blocks {
		inMemory += int64(len(b.data))
	}
	for _, name := range blockFiles(dir) {
		info, _ := os.Stat(name)
		onDisk += info.Size()
	}
	if inMemory > memory || onDisk > disk || onDisk == 0 {
		t.Errorf("%d bytes are in memory, and %d on the disk", inMemory, onDisk)
	}
}

// Whoever can write the directory could otherwise have root fill, and evict from, any private one.
func TestTheFolderMayNotBeALink(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	if err := errors.Join(os.Chmod(elsewhere, 0o700), os.Symlink(elsewhere, filepath.Join(dir, folder))); err != nil {
		t.Fatal(err)
	}
	if d, err := OpenDisk(dir, Large, slog.New(slog.DiscardHandler)); err == nil {
		d.Close()
		t.Error("it was followed")
	}
}
