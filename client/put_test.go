package client_test

import (
	"io"
	"io/fs"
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
