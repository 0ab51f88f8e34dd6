package client_test

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/twinfs/twinfs/client"
)

// Contents that are in memory take a shorter way, on which the commit alone judges what has the name.
func testPutFromMemory(t trial) {
	t.must(t.near.MkdirAll(t.ctx, "d/dir", 0o755), t.near.Symlink(t.ctx, "dir/target", "d/link"))
	t.must(errOf(t.near.Make(t.ctx, "d/fifo", client.NewFile{Mode: fs.ModeNamedPipe | 0o644})))
	for way, wrap := range map[string]func(io.Reader) io.Reader{
		"from memory": func(r io.Reader) io.Reader { return r },
		"streamed":    func(r io.Reader) io.Reader { return io.MultiReader(r) },
	} {
		put := func(name string, o client.PutOptions) error {
			return t.near.Put(t.ctx, name, wrap(strings.NewReader(way)), o)
		}
		t.fails(put("d/dir", client.PutOptions{}), syscall.EISDIR)
		t.fails(put("d/fifo", client.PutOptions{}), syscall.EEXIST)
		t.fails(put("d/missing/f", client.PutOptions{}), syscall.ENOENT)
		t.fails(put("d/link", client.PutOptions{Exclusive: true}), syscall.EEXIST)
		t.must(put("d/link", client.PutOptions{Mode: 0o600}), put("d/link", client.PutOptions{}))
		t.holds("d/dir/target", way)
		if info, err := t.far.Stat(t.ctx, "d/link"); err != nil || info.Mode() != 0o600 {
			t.Errorf("%s, the file did not keep its mode: %v, %v", way, info, err)
		}
		t.must(t.near.Remove(t.ctx, "d/dir/target"))
	}
}

// A small file is read first, and a long one of the grid's is copied by the stores. Either way the rest of it is saved, and used up.
func testPutFromFiles(t trial) {
	for _, size := range []int{0, 3000, 1<<20 + 1, 5 << 20} {
		data, skip := make([]byte, size), int64(min(size, 7))
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		t.write("source", string(data))
		name := filepath.Join(t.TempDir(), "source")
		t.must(os.WriteFile(name, data, 0o644))
		local, errLocal := os.Open(name)
		onGrid, errGrid := t.near.Open(t.ctx, "source")
		ofAnother, errAnother := t.far.Open(t.ctx, "source")
		t.must(errLocal, errGrid, errAnother)
		for _, from := range []io.ReadSeekCloser{local, onGrid, ofAnother} {
			// A program that mends such a failure and tries again must not save an empty file.
			t.must(errOf(from.Seek(skip, io.SeekStart)))
			t.fails(t.near.Put(t.ctx, "missing/copy", from, client.PutOptions{}), fs.ErrNotExist)
			t.must(t.near.Mkdir(t.ctx, "copy", 0o755))
			t.fails(t.near.Put(t.ctx, "copy", from, client.PutOptions{}), syscall.EISDIR)
			t.must(t.near.Remove(t.ctx, "copy"), t.near.Put(t.ctx, "copy", from, client.PutOptions{}))
			t.holds("copy", string(data[skip:]))
			if at, err := from.Seek(0, io.SeekCurrent); at != int64(size) || err != nil {
				t.Errorf("a %T of %d bytes was left at %d (%v)", from, size, at, err)
			}
			t.must(from.Close())
			t.fails(t.near.Put(t.ctx, "copy", from, client.PutOptions{}), fs.ErrClosed)
			t.holds("copy", string(data[skip:]))
			t.must(t.near.Remove(t.ctx, "copy"))
		}
	}
	status, err := os.Open("/proc/self/status") // which says that it is empty
	t.must(err)
	t.must(t.near.Put(t.ctx, "status", status, client.PutOptions{}), status.Close())
	if got, err := t.far.ReadFile(t.ctx, "status"); !strings.HasPrefix(string(got), "Name:") || !strings.Contains(string(got), "\nThreads:") {
		t.Errorf("a file that is longer than it says was saved as %q (%v)", got, err)
	}
}
