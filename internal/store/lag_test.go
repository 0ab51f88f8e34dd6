package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A store is given up once its disk has stood still for some seconds, so these tests slow one and do not hang it.
const slowSync = 700 * time.Millisecond

// ask makes one put, and returns the store's reply.
func (r *rig) ask(store int, header *wire.UploadHeader, data []byte) *wire.StoreReply {
	r.t.Helper()
	header.Grant, header.Ino, header.Blob = r.grant(nil), ino, &wire.BlobID{Session: session, Number: r.blobs.Add(1)}
	calls, err := r.raw(store).Calls(r.t.Context())
	r.check(err)
	put := &wire.PutBlob{Header: header, Chunk: &wire.Chunk{Data: data, Checksum: wire.Checksum(0, data)}}
	r.check(calls.Send(&wire.StoreRequests{Requests: []*wire.StoreRequest{{Put: put}}}))
	replies, err := calls.Recv()
	r.check(err)
	return replies.GetReplies()[0]
}

// clog keeps a store's disk slow and at work until the test ends.
func (r *rig) clog(store int) {
	r.nodes[store].syncTakes.Store(int64(slowSync))
	only := storeclient.New(storeclient.Options{
		Dialer: r.user, Sites: func() wire.Sites { return wire.BothSites },
		Stores: func(context.Context) ([]*wire.StoreInfo, error) { return []*wire.StoreInfo{r.nodes[store].info}, nil }, Patience: time.Nanosecond,
	})
	var writers sync.WaitGroup
	for _, size := range []int{small, large} {
		writers.Go(func() {
			for r.t.Context().Err() == nil {
				_, _ = only.Upload(r.t.Context(), r.upload(whole(random(size)))) // it makes one copy, and then fails
			}
		})
	}
	r.t.Cleanup(func() {
		writers.Wait()
		r.nodes[store].syncTakes.Store(0)
		r.check(only.Close())
	})
	r.eventually("the store declines", func() bool {
		return errors.Is(r.ask(store, &wire.UploadHeader{Patience: int64(slowSync / 2)}, random(small)).GetFailure().Err(), wire.Declined)
	})
}

func TestADeclinedPutIsNotForwardedAndOneWithNoPatienceIsNeverDeclined(t *testing.T) {
	r := newRig(t, 0, 1)
	r.clog(0)
	reply := r.ask(0, &wire.UploadHeader{Patience: 1, Forward: new(uint32(1))}, random(small))
	if !errors.Is(reply.GetFailure().Err(), wire.Declined) || reply.GetReceipt() != nil || reply.GetForwarded() != nil {
		t.Errorf("an impatient put got %v", reply)
	}
	if reply := r.ask(0, &wire.UploadHeader{}, random(small)); reply.GetReceipt() == nil {
		t.Errorf("a patient put got %v", reply)
	}
}

func TestAStoreForwardsPastAQueueOnlyIfTheClientLetsIt(t *testing.T) {
	r := newRig(t, 0, 1, 1)
	r.clog(1)
	// In the other order, the slow store's time would be the only one known, and so the typical one.
	for i, anyForward := range []bool{true, false} {
		data, want := random(small), []uint32{2, 1}[i]
		placed := r.ask(0, &wire.UploadHeader{Forward: new(uint32(1)), AnyForward: anyForward}, data).GetForwarded()
		if placed.GetStore() != want || placed.GetReceipt().GetCopy().GetStore() != want {
			t.Fatalf("with any_forward %v, the second hop gave %v", anyForward, placed)
		}
		r.expectBytes(blobIn(placed.GetReceipt()), data)
	}
}

func TestUploadsThatMeetAQueueOnEitherHopAreStillAtBothSites(t *testing.T) {
	for _, size := range []int{small, large} {
		for _, clogged := range []int{0, 2} {
			t.Run(fmt.Sprint(size, " bytes, store ", clogged), func(t *testing.T) {
				r := newRig(t, 0, 0, 1, 1)
				r.clog(clogged)
				for range 8 {
					data := random(size)
					r.expectAtBothSites(r.save(data), data)
				}
			})
		}
	}
}

func TestAnUploadWaitsIfEveryStoreWouldDeclineIt(t *testing.T) {
	r := newRig(t, 0, 0, 1)
	r.clog(0)
	r.clog(1)
	if u := r.save(random(small)); len(u.GetReceipts()) != 2 {
		t.Errorf("it has the receipts %v", u.GetReceipts())
	}
}

// Both a stream's decline and a store's mark go by these times.
func TestX4540AStreamsWritesAndItsCommitAreTimed(t *testing.T) {
	r := newRig(t, 0, 1)
	isTimed := func(what string, work func()) {
		busy := make([]int64, len(r.nodes))
		for i, n := range r.nodes {
			idle := n.idleBeats.Load()
			r.eventually("the store has told of all earlier work", func() bool { return n.idleBeats.Load() > idle })
			busy[i] = n.busyBeats.Load()
		}
		work()
		for i, n := range r.nodes {
			r.eventually("a heartbeat has the time of "+what, func() bool { return n.busyBeats.Load() > busy[i] })
		}
	}
	data := random(4 * storeclient.PartSize)
	source := newSpool(data, len(data))
	var saved func() *wire.Upload
	isTimed("the writes", func() { saved = r.saving(source) })
	isTimed("the commit", source.finish)
	r.expectCopies(saved(), data, 0, 1)
}
