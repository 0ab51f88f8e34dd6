package meta

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/primary"
	"github.com/twinfs/twinfs/internal/meta/rules"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const paddingBytes = 1 << 20

// paddedRequest is a request of one kind, as the server would decode it.
func paddedRequest(t *testing.T, kind protoreflect.FieldDescriptor) (*wire.Request, primary.Cost) {
	req := new(wire.Request)
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, paddingBytes))
	req.ProtoReflect().Mutable(kind).Message().SetUnknown(padding)
	data, _ := (&wire.Requests{Requests: []*wire.Request{req}}).MarshalVT()
	var batch weighedRequests
	if err := batch.UnmarshalVT(data); err != nil {
		t.Fatal(err)
	}
	return batch.GetRequests()[0], batch.weights[0]
}

// The kinds come from the protocol's own description, so a new one is tested as soon as it is added.
// The server has no database, so work that is done out of turn cannot go unnoticed.
func TestEveryKindOfRequestTakesItsTurnAndIsChargedUntilItIsLetGo(t *testing.T) {
	kinds := new(wire.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range kinds.Len() {
		t.Run(string(kinds.Get(i).Name()), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { testKind(t, kinds.Get(i)) })
		})
	}
}

func testKind(t *testing.T, kind protoreflect.FieldDescriptor) {
	const limit = 64 * paddingBytes
	f := &frontend{driver: &driver{}, rules: &rules.Runner{}, tasks: &tasks{}, limits: newClientLimits(), now: func() time.Duration { return 0 }}
	f.readers = &readers{turns: f.limits.Turns, listingTurns: f.limits.Turns, tasks: f.tasks}
	memory := limits.NewPool(0, limits.ForAll(limits.Limit{Account: limit}))
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	c := &caller{budget: semaphore.NewWeighted(streamBudget), memory: memory, quiet: time.NewTimer(keepAlive)}
	c.Client = primary.Client{Ctx: ctx, Who: limits.Of("user/mallory"), Replies: c, Wake: wait.NewNotifier()}
	for f.limits.Turns.TryAcquire(c.Who, 1) { // until she has none left
	}

	req, weight := paddedRequest(t, kind)
	if req.Class() == wire.Malformed {
		t.Fatal("it has no class")
	}
	// Changes take turns in the sequencer, and KeepAlives are bounded by the rate of holds.
	waitsHere := req.Class() != wire.Change && req.GetKeepAlive() == nil
	kept := weak.Make(req)
	if err := f.take(c, []*wire.Request{req}, []primary.Cost{weight}); err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
	if waitsHere && len(c.replies) > 0 {
		t.Error("it was answered without a turn")
	}
	if memory.TryAcquire(c.Who, limit-paddingBytes) {
		t.Fatal("its account is not charged for its padding")
	}

	hangUp()
	synctest.Wait()
	if len(c.replies) != 1 {
		t.Errorf("it has %d replies", len(c.replies))
	}
	if runtime.GC(); kept.Value() != nil {
		t.Error("it is kept after it has been answered")
	}
	if c.depart(); !memory.TryAcquire(c.Who, limit) {
		t.Error("its account is still charged")
	}
	runtime.KeepAlive(f)
}

func TestX520AStreamHasNoMoreQuestionsWaitingThanReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &frontend{driver: &driver{}, tasks: &tasks{}, limits: newClientLimits(), now: func() time.Duration { return 0 }}
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		c := &caller{budget: semaphore.NewWeighted(streamBudget), memory: f.limits.memory, quiet: time.NewTimer(keepAlive)}
		c.Client = primary.Client{Ctx: ctx, Who: limits.Of("user/mallory"), Replies: c, Wake: wait.NewNotifier()}
		for f.limits.Turns.TryAcquire(c.Who, 1) { // until she has none left
		}
		const most = streamBudget / readCost
		question := &wire.Request{Op: &wire.Request_AskHolder{AskHolder: &wire.AskHolder{Session: 1}}}
		go f.take(c, slices.Repeat([]*wire.Request{question}, 4*most), make([]primary.Cost, 4*most))
		synctest.Wait()
		if n := c.waiting.Load(); n == 0 || n > most {
			t.Errorf("%d questions are waiting", n)
		}
	})
}

// What comes beside a batch's requests is charged only until the next batch is read.
func TestEveryOtherPartOfABatchIsKnownToBeBounded(t *testing.T) {
	bounds := map[protoreflect.Name]string{
		"requests":  "each is charged",
		"lease":     "paceLease",
		"awaited":   "maxAwaited, and only the numbers are kept",
		"receipts":  "only a store's are taken",
		"withdrawn": "wire.MaxWithdrawn, and they are copied",
	}
	parts := new(wire.Requests).ProtoReflect().Descriptor().Fields()
	for i := range parts.Len() {
		part := parts.Get(i)
		sized := part.IsList() || part.Message() != nil || part.Kind() == protoreflect.BytesKind || part.Kind() == protoreflect.StringKind
		if sized && bounds[part.Name()] == "" {
			t.Errorf("bound the work and memory that Requests.%s can cost, and say here how", part.Name())
		}
	}
}
