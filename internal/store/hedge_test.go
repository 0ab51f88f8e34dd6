package store

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// keepWriting shows that store 0's disk is not at a standstill, which spares it from being
// given up until one operation has waited for a long time.
func (r *rig) keepWriting() {
	put := &wire.StoreCommand{Epoch: 1, Put: []*wire.InodeBlob{{Blob: &wire.Blob{}}}}
	var writer sync.WaitGroup
	writer.Go(func() {
		for wait.Sleep(r.t.Context(), 100*time.Millisecond) {
			r.primary.Command(r.t.Context(), r.nodes[0].info, put)
		}
	})
	r.t.Cleanup(writer.Wait)
}

func (r *rig) expectStalledButNotGivenUp() {
	r.t.Helper()
	if reply, err := r.raw(0).Ping(r.t.Context(), &wire.StorePing{}); !reply.GetStalled() {
		r.t.Fatalf("the store answers a ping with %v, %v", reply, err)
	}
}

func TestReadsPassAStalledDiskBeforeItIsGivenUp(t *testing.T) {
	r := newRig(t, 0, 1)
	saves := map[int]*wire.Upload{small: r.save(random(small)), large: r.save(random(large))}
	r.keepWriting()
	r.nodes[0].readsHang.Store(true)
	for size, u := range saves {
		r.expectBytes(storeclient.BlobOf(u), random(size))
	}
	r.expectStalledButNotGivenUp()
}

// hangsDisk is a writer that hangs a store's disk once it has been given something.
type hangsDisk struct {
	bytes.Buffer
	node *node
}

func (w *hangsDisk) Write(p []byte) (int, error) {
	w.node.readsHang.Store(true)
	return w.Buffer.Write(p)
}

func TestAHedgeGoesOnFromWhereTheDiskHung(t *testing.T) {
	r := newRig(t, 0, 1)
	data := random(32 * large)
	blob := storeclient.BlobOf(r.save(data))
	r.crossed.Store(0)
	r.keepWriting()
	got := &hangsDisk{node: r.nodes[0]}
	r.check(r.client.Copy(t.Context(), got, storeclient.Range{Grant: r.grant(nil), Ino: ino, Blob: blob, Offset: 3, Length: int64(len(data) - 3)}))
	if crossed := r.crossed.Load(); !bytes.Equal(got.Bytes(), data[3:]) || crossed == 0 || crossed >= int64(got.Len()) {
		t.Errorf("of %d bytes, %d crossed the link, and some may be wrong", got.Len(), crossed)
	}
}

func TestAReadWaitsForAStalledDiskThatHasTheOnlyGoodCopy(t *testing.T) {
	r := newRig(t, 0, 1)
	data := random(small)
	blob := storeclient.BlobOf(r.save(data))
	r.nodes[1].rot(data)
	r.nodes[0].readsHang.Store(true)
	time.AfterFunc(2*stallLimit, func() { r.nodes[0].readsHang.Store(false) })
	r.expectBytes(blob, data)
}
