package salvage

import (
	"slices"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// By their epochs, each of these is the beginning of the one before.
func TestX950TheChosenHistoryDoesNotHideTheOneThatWasGivenUp(t *testing.T) {
	var histories []History
	for i, name := range []string{"chosen", "given up", "its neighbour"} {
		histories = append(histories, History{Diverged: &wire.Diverged{
			Folder: name, Last: &wire.Position{Epoch: 2, Seq: uint64(30 - i)}, Epochs: []*wire.Position{{Epoch: 2, Seq: 1}}, Ambiguous: true,
		}})
	}
	for _, c := range []struct {
		paths map[string]string
		want  []string
	}{
		{map[string]string{"given up": "/b", "its neighbour": "/b"}, []string{"given up"}},
		{map[string]string{"chosen": "/deleted-since", "given up": "/b", "its neighbour": "/b"}, []string{"chosen", "given up"}},
		{nil, []string{"chosen"}},
	} {
		var got []string
		for _, h := range Distinct(histories, func(h History, report func(Item)) error {
			if path, ok := c.paths[h.Folder]; ok {
				report(Item{Change: "new", Path: path, History: h.Name()})
			}
			return nil
		}) {
			got = append(got, h.Folder)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("with %v it reads %q, want %q", c.paths, got, c.want)
		}
	}
}

func TestX1342HistoriesThatRewroteOneFileAreToldApart(t *testing.T) {
	var histories []History
	for i, name := range []string{"chosen", "given up", "its neighbour"} {
		histories = append(histories, History{Diverged: &wire.Diverged{
			Folder: name, Last: &wire.Position{Epoch: 2, Seq: uint64(30 - i)}, Epochs: []*wire.Position{{Epoch: 2, Seq: 1}}, Ambiguous: true,
		}})
	}
	saved := map[string]int64{"chosen": 100, "given up": 200, "its neighbour": 200}
	var got []string
	for _, h := range Distinct(histories, func(h History, report func(Item)) error {
		attr := &wire.Attr{Ino: 7, Mode: syscall.S_IFREG, Size: 1000, Generation: 2, Ctime: saved[h.Folder]}
		r := rescue{file: &wire.DivergedFile{Change: wire.DivergedFile_CHANGED, Path: []byte("/state"), Attr: attr}}
		report(r.finish())
		return nil
	}) {
		got = append(got, h.Folder)
	}
	if want := []string{"chosen", "given up"}; !slices.Equal(got, want) {
		t.Errorf("it reads %q, want %q", got, want)
	}
}
