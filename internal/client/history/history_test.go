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

func TestX4501AFileThatIsDeletedAgainIsListedByItsLastDeletion(t *testing.T) {
	const s = int64(time.Second)
	// File 1 is deleted at 2, and file 2 at 4. File 1 is restored at 5, and deleted again at 7.
	for saved, want := range map[int64]string{s: "f@2=1 f@4=2 f@7=1 ", 6 * s: "f@4=2 f@7=1 "} {
		entry := func(ino uint64, born, saved, from, until int64) *wire.HistoryEntry {
			file := &wire.Attr{Ino: ino, Generation: 1, Mode: syscall.S_IFREG, Size: 1}
			return &wire.HistoryEntry{Name: []byte("f"), From: from, Until: until, Born: born, Saved: saved, Attr: file, Removed: true}
		}
		d := &Directory{Entries: []*wire.HistoryEntry{entry(1, 5*s, saved, s, 2*s), entry(2, 3*s, 3*s, 3*s, 4*s), entry(1, 5*s, saved, 5*s, 7*s)}}
		show := func(all []Earlier) (text string) {
			for _, e := range all {
				text += fmt.Sprintf("%s@%d=%d ", e.Name(), e.Until/s, e.Attr.Ino)
			}
			return text
		}
		if got := show(d.Earlier()); got != "f@4=2 f@7=1 " {
			t.Errorf("saved at %d: the list is %s", saved/s, got)
		}
		if got := show(d.labelled()); got != want {
			t.Errorf("saved at %d: the labels are %s, want %s", saved/s, got, want)
		}
	}
}
