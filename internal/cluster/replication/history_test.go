package replication

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// historyOf returns the history of a journal whose records have the given epochs.
func historyOf(epochs []uint64) (history []*wire.Position) {
	for i, epoch := range epochs {
		if i == 0 || epoch != epochs[i-1] {
			history = append(history, &wire.Position{Epoch: epoch, Seq: uint64(i + 1)})
		}
	}
	return history
}

func TestCommonPrefixFindsWhereJournalsPart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		journal := func(name string) (epochs []uint64) {
			epoch := uint64(1)
			for _, rise := range rapid.SliceOfN(rapid.Uint64Range(0, 2), 0, 8).Draw(t, name) {
				epoch += rise / 2
				epochs = append(epochs, epoch)
			}
			return epochs
		}
		a, b := journal("a"), journal("b")
		want := 0
		for want < len(a) && want < len(b) && a[want] == b[want] {
			want++
		}
		if got := CommonPrefix(historyOf(a), uint64(len(a)), historyOf(b), uint64(len(b))); got != uint64(want) {
			t.Fatalf("%v and %v agree through %d, not %d", a, b, want, got)
		}
	})
}
