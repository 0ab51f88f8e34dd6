package meta

import (
	"log/slog"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/fairqueue"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestABugInTheRulesFailsOneRequest(t *testing.T) {
	s := &server{log: slog.New(slog.DiscardHandler)}
	reply := s.runChange(nil, namespace.Env{Peer: auth.Identity{Role: auth.RoleUser}}, &wire.Request{})
	if wire.KindOf(reply.Failure.Err()) != wire.Internal {
		t.Errorf("the reply is %v", reply)
	}
}

func TestABugInABackgroundTransactionFailsItAndWritesNothing(t *testing.T) {
	s := &server{log: slog.New(slog.DiscardHandler)}
	o := &office{server: s, ctx: t.Context(), jobs: fairqueue.New[job]()}
	record := kv.NewDraft(&kv.Memory{})
	go func() { // as the sequencer would
		<-o.jobs.Filled()
		j := o.jobs.Take(0)
		j.run(record, namespace.Env{})
		j.done(nil)
	}()
	err := o.Update(t.Context(), func(tx kv.Txn, _ catalog.Env) error {
		tx.Put([]byte("half"), []byte("done"))
		panic("a bug")
	})
	if wire.KindOf(err) != wire.Internal || len(record.Changes()) > 0 {
		t.Errorf("it gave %v, and wrote %q", err, record.Changes())
	}
}
