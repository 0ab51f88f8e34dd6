package meta

import (
	"testing"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/primary"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAWatcherIsToldOnlyOfItsSessionsCommits(t *testing.T) {
	var w commitWatch
	c := &caller{Client: primary.Client{Wake: wait.NewNotifier()}}
	w.watch(c, 7)
	for i, session := range []byte{8, 7, 8} {
		outcome := kv.Changes(nil).Append([]byte{'o', 0, 0, 0, 0, 0, 0, 0, session, 1}, []byte{1})
		w.noteRecords([]*wire.Record{{Epoch: 1, Seq: uint64(i + 1), Changes: outcome}})
	}
	for seq, want := range []uint64{0, 0, 2, 0} {
		if w.advance(1, uint64(seq)); c.committed.Swap(nil).GetSeq() != want {
			t.Errorf("with record %d committed, the watcher should have been told of %d", seq, want)
		}
	}
	w.leave(c)
	if w.watch(c, 7); len(w.watchers)+len(w.awaited) > 0 {
		t.Error("a stream that has ended is kept")
	}
}
