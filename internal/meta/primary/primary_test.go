package primary

import (
	"log/slog"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/fairqueue"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/rules"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestABugInABackgroundTransactionFailsItAndWritesNothing(t *testing.T) {
	seq := &sequencer{ctx: t.Context(), jobs: fairqueue.New[job](aheadHorizon)}
	own := transactions{sequencer: seq, rules: &rules.Runner{Log: slog.New(slog.DiscardHandler)}}
	record := kv.NewDraft(&kv.Memory{})
	go func() { // as the sequencer would
		<-seq.jobs.Filled()
		j := seq.jobs.Take(0)
		j.run(record, namespace.Env{})
		j.done(nil)
	}()
	err := own.Update(t.Context(), func(tx kv.Txn, _ catalog.Env) error {
		tx.Put([]byte("half"), []byte("done"))
		panic("a bug")
	})
	if wire.KindOf(err) != wire.Internal || len(record.Changes()) > 0 {
		t.Errorf("it gave %v, and wrote %q", err, record.Changes())
	}
}
