package metadb

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// On a slow disk that the grid cannot do without, every writer waits for each of these syncs.
func TestZ14ASmallJournalSharesItsSyncs(t *testing.T) {
	o := small
	o.JournalBytes = 128 << 10
	l := openDatabase(t, vfs.NewMem(), o)
	var burst []*wire.Record
	for seq := range uint64(24) {
		burst = append(burst, &wire.Record{Epoch: 1, Seq: seq + 1, Changes: changes("a", strings.Repeat("x", 1000))})
	}
	l.Append(burst)
	eventually(t, "all is synced", func() bool { return l.Synced() == 24 })
	if syncs, segments := l.Stats().Syncs, l.journal.Extent().Segments; syncs > 2 || segments > 1 {
		t.Fatalf("24 KB of records took %d syncs and %d segments, want at most 2 and 1", syncs, segments)
	}
}
