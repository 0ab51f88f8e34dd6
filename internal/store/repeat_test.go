package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// usualAfter is enough requests for a client to know how long they take.
const usualAfter = 8

func (r *rig) expectAtBothSites(u *wire.Upload, data []byte) {
	r.t.Helper()
	var sites []uint32
	for _, receipt := range u.GetReceipts() {
		r.expectBytes(blobIn(receipt), data)
		sites = append(sites, r.nodes[receipt.GetCopy().GetStore()].info.GetSite())
	}
	if !slices.Equal(sites, []uint32{0, 1}) {
		r.t.Fatalf("the copies are at the sites %v", sites)
	}
}

func TestAnUploadThatASlowStoreHasTakenIsFinishedByOthers(t *testing.T) {
	for _, size := range []int{small, large} {
		for _, site := range []int{0, 1} {
			t.Run(fmt.Sprint(size, " bytes, site ", site), func(t *testing.T) {
				r := newRig(t, 0, 0, 1, 1)
				for range usualAfter {
					r.save(random(size))
				}
				before, turn := r.client.Overtaken(), 0
				r.eventually("a repeat has won", func() bool {
					turn++ // a store that is known to be slow is passed over
					slow, data := r.nodes[2*site+turn%2], random(size)
					slow.syncTakes.Store(int64(slowSync))
					slow.commitTakes.Store(int64(slowSync))
					r.expectAtBothSites(r.save(data), data)
					slow.syncTakes.Store(0)
					slow.commitTakes.Store(0)
					return r.client.Overtaken() > before
				})
			})
		}
	}
}

func TestALargeUploadThatIsHeldUpIsFinishedByOtherStores(t *testing.T) {
	r, data := newRig(t, 0, 0, 0, 1, 1, 1), random(int(sizes.Middling)+2)
	// An upload whose second copy needed another try is not timed.
	for saves := 0; !r.client.JudgesLargeUploads(); saves++ {
		if saves == 2*usualAfter {
			t.Fatalf("the client does not know its usual time after %d uploads", saves)
		}
		r.expectAtBothSites(r.save(data), data)
	}
	r.eventually("a repeat has won", func() bool {
		r.holdNext.Store(true)
		source := newSpool(data, len(data)-1)
		saved := r.saving(source)
		r.eventually("the upload is held", func() bool { return !r.holdNext.Load() })
		source.finish()
		r.expectAtBothSites(saved(), data)
		return r.client.Overtaken() > 0
	})
}

func TestALateReadIsFinishedByTheOtherCopy(t *testing.T) {
	for _, size := range []int{small, large} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			r, data := newRig(t, 0, 1), random(size)
			blob := storeclient.BlobOf(r.save(data))
			r.eventually("a repeat has won", func() bool {
				for range usualAfter {
					r.expectBytes(blob, data)
				}
				before := r.client.Overtaken()
				r.nodes[0].readTakes.Store(int64(slowSync / 2))
				r.expectBytes(blob, data)
				r.nodes[0].readTakes.Store(0)
				return r.client.Overtaken() > before
			})
		})
	}
}
