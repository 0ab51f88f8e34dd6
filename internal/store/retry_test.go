package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// withRoomFor gives a store room for so many bytes, and a few more.
func (n *node) withRoomFor(size int) {
	n.capacity = int64(size + 100)
	n.powerCycle()
}

// The far site has room for the blob once. Its store pauses just as the upload ends.
func TestX235ARetryIsNotRefusedForTheRoomThatItsFirstAttemptTook(t *testing.T) {
	for range 12 {
		t.Run("", pauseAStoreThatHasRoomOnce)
	}
}

func pauseAStoreThatHasRoomOnce(t *testing.T) {
	r := newRig(t, 0, 1)
	far := r.nodes[1]
	far.capacity = large + small
	far.powerCycle()
	data := random(large)
	far.freezesAtCommit.Store(true)
	wait := r.saving(whole(data))
	r.eventually("the store pauses", far.frozen.Load)
	time.Sleep(4 * time.Second)
	far.frozen.Store(false)
	r.expectCopies(wait(), data, 0, 1)
}

func TestX235AFullStoreVouchesAgainOnlyForTheSameBytes(t *testing.T) {
	for _, size := range []int{small, large} {
		for full := range 2 {
			t.Run(fmt.Sprint(size, " bytes, full at site ", full), func(t *testing.T) {
				r := newRig(t, 0, 1)
				r.nodes[full].withRoomFor(size)
				data := random(size)
				first := r.save(data)
				u := r.upload(whole(data))
				u.ID = first.Id
				again, err := r.client.Upload(t.Context(), u)
				r.check(err)
				r.expectCopies(again, data, 0, 1)

				for _, receipt := range first.Receipts {
					if receipt.Copy.Store != uint32(full) {
						u.Source = nil
						fetched, err := r.client.TopUp(t.Context(), u, &wire.Upload{Id: u.ID, Size: first.Size, Receipts: []*wire.Receipt{receipt}})
						r.check(err)
						r.expectCopies(fetched, data, 0, 1)
					}
				}

				other := random(size)
				other[size-1]++
				u.Source = whole(other)
				_, err = r.client.Upload(t.Context(), u)
				r.expectError("other bytes under the same name", err, wire.NoSpace)

				r.nodes[full].rot(data)
				u.Source = whole(data)
				_, err = r.client.Upload(t.Context(), u)
				r.expectError("the same bytes, when the copy has rotted", err, wire.NoSpace)
			})
		}
	}
}

func TestX235ARetryWaitsForAnAttemptThatStillHoldsItsRoom(t *testing.T) {
	r := newRig(t, 0, 1)
	far := r.nodes[1]
	far.withRoomFor(large)
	data := random(large)
	u := r.upload(whole(data))
	// The first attempt stays open, as if the store had not yet heard that it was given up.
	first, err := r.raw(1).Upload(t.Context())
	r.check(err)
	r.check(first.Send(&wire.UploadPart{Header: &wire.UploadHeader{Grant: u.Grant(), Ino: u.Ino, Blob: u.ID}}))
	for range 3 {
		r.check(first.Send(&wire.UploadPart{Data: make([]byte, large/8)}))
	}
	r.eventually("it holds room", func() bool { return len(far.files("/data/blobs")) == 1 })

	attempts, grant := 0, u.Grant
	u.Grant = func() *wire.Grant {
		if attempts++; attempts == 3 {
			r.check(first.CloseSend())
		}
		return grant()
	}
	saved, err := r.client.Upload(t.Context(), u)
	r.check(err)
	r.expectCopies(saved, data, 0, 1)
}
