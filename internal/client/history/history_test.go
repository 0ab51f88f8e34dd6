package history

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1412ANameHasNoLabelForWhatItsFileHeldWhileItWasAnothers(t *testing.T) {
	const s = int64(time.Second)
	file := func(ino, generation uint64, links uint32) *wire.Attr {
		return &wire.Attr{Ino: ino, Generation: generation, Nlink: links, Mode: syscall.S_IFREG, Size: 1}
	}
	// "new" is saved at 2 and 3, renamed over "report" at 4, and saved again at 5.
	versions := []*wire.Version{{From: 2 * s, Until: 3 * s, Attr: file(2, 1, 1)}, {From: 3 * s, Until: 5 * s, Attr: file(2, 2, 1)}}
	d := &Directory{Entries: []*wire.HistoryEntry{
		{Name: []byte("report"), From: 4 * s, Saved: 5 * s, Attr: file(2, 3, 1), Versions: versions},
		{Name: []byte("new"), From: 2 * s, Until: 4 * s, Saved: 5 * s, Attr: file(2, 3, 1), Versions: versions},
		{Name: []byte("report"), From: s, Until: 4 * s, Saved: s, Attr: file(1, 1, 0), Removed: true},
	}}
	var got string
	for _, e := range d.Earlier() {
		got += fmt.Sprintf("%s@%d=%d.%d ", e.Name(), e.Until/s, e.Attr.Ino, e.Attr.Generation)
	}
	if want := "new@3=2.1 report@4=1.1 report@5=2.2 "; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestZ12ATimeThatWasSkippedShowsNoOtherContents(t *testing.T) {
	file := &wire.Attr{Ino: 1, Nlink: 1, Mode: syscall.S_IFREG, Size: 1}
	d := &Directory{Entries: []*wire.HistoryEntry{{Name: []byte("f"), Saved: 30, Attr: file, Versions: []*wire.Version{{From: 10, Until: 20, Attr: file}}}}}
	for at, want := range map[int64]bool{15: true, 25: false, 35: true} {
		if shown := d.FilesAt(at)[0].Attr != nil; shown != want {
			t.Errorf("at %d, that the file can be opened is %v", at, shown)
		}
	}
}
