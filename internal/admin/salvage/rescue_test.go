package salvage

import (
	"os"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

type folder struct{ *os.Root }

func (d folder) Create(name string) (File, error) { return d.Root.Create(name) }

func (d folder) Lchtimes(name string, atime, mtime time.Time) error {
	return d.Chtimes(name, atime, mtime)
}

func TestX1263AFileHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	r := &rescue{file: &wire.DivergedFile{Attr: &wire.Attr{Mode: 0o100644, Size: 9}}, name: "d/f", to: folder{root}}
	for i, part := range []string{"one", "two", "six"} {
		r.write(uint64(3*i), &wire.Chunk{Data: []byte(part), Checksum: wire.Checksum(0, []byte(part))})
		if data, err := root.ReadFile("d/f"); err == nil {
			t.Fatalf("a command that was killed now would leave the file with %q", data)
		}
	}
	item := r.finish()
	if data, err := root.ReadFile("d/f"); !item.Recovered || string(data) != "onetwosix" {
		t.Errorf("%+v has %q (%v)", item, data, err)
	}
}
