package salvage

import (
	"slices"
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
