package store

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// sRestartWithWritesThatCanHang gives a store a disk whose writes wait while the switch is on. Its
// reads go on, as those do that the kernel's cache answers.
func sRestartWithWritesThatCanHang(n *node) *atomic.Bool {
	r, hang := n.rig, new(atomic.Bool)
	n.stop()
	fs := errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "packs") && hang.Load() {
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	}))
	ctx, cancel := context.WithCancel(context.Background())
	l, done := n.listen(), make(chan error, 1)
	go func() {
		done <- Serve(ctx, l, Options{Dialer: r.grid.Dialer(n.info.Name), Meta: n, FS: fs, Dir: "/data", Pacer: r})
	}()
	n.stop = sync.OnceFunc(func() {
		hang.Store(false)
		cancel()
		<-done
	})
	r.eventually("the store takes copies", func() bool {
		reply, err := r.primary.Command(r.t.Context(), n.info, &wire.StoreCommand{Epoch: 1, Put: []*wire.InodeBlob{{Blob: &wire.Blob{}}}})
		return err == nil && reply.Results[0].Receipt != nil
	})
	return hang
}

// One site is down, so an older file has one copy in reach. The disk with that copy stops writing.
// Its store says so after 5 s, and two others are sound, so every save can go on.
func TestS5ASavePassesOverAHungDiskThatTheClientGoesOnReadingFrom(t *testing.T) {
	knownbug.Open(t, "S5")
	for how, reading := range map[string]bool{"control, with no reader": false, "with a reader": true} {
		t.Run(how, func(t *testing.T) {
			r := newRig(t, 0, 0, 0)
			r.sites.Store(uint32(wire.SiteSet(0)))
			hang := sRestartWithWritesThatCanHang(r.nodes[0])
			var older *wire.Blob
			r.eventually("a copy is on the first store", func() bool {
				for _, receipt := range r.save(random(small)).Receipts {
					if receipt.Copy.Store == 0 {
						older = blobIn(receipt)
					}
				}
				return older != nil
			})
			var tasks sync.WaitGroup
			defer tasks.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			tasks.Go(func() {
				for reading && wait.Sleep(ctx, 200*time.Millisecond) {
					r.read(older)
				}
			})

			hang.Store(true)
			const saves, patience = 32, 40 * time.Second
			var saved atomic.Int32
			for range saves {
				tasks.Go(func() {
					if _, err := r.client.Upload(ctx, r.upload(whole(random(small)))); err == nil {
						saved.Add(1)
					}
				})
			}
			for began := time.Now(); saved.Load() < saves; time.Sleep(50 * time.Millisecond) {
				if time.Since(began) > patience {
					_, says := r.raw(0).Ping(ctx, &wire.StorePing{})
					t.Fatalf("after %v, %d of %d saves still wait for a store that answers each ping with: %v", patience, saves-saved.Load(), saves, says)
				}
			}
		})
	}
}
