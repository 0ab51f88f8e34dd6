package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/client/storeclient"
)

// These run three stores a site on the real disk, with no delay between the sites.

func spread(b *testing.B, workers int, do func(i int64) error) {
	var next atomic.Int64
	took := make([]time.Duration, b.N)
	var group sync.WaitGroup
	b.ResetTimer()
	for range workers {
		group.Go(func() {
			for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
				began := time.Now()
				if err := do(i); err != nil {
					b.Error(err)
					return
				}
				took[i] = time.Since(began)
			}
		})
	}
	group.Wait()
	b.StopTimer()
	slices.Sort(took)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(took[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[b.N*99/100].Seconds()*1000, "p99-ms")
}

func BenchmarkUpload(b *testing.B) {
	for _, c := range []struct{ size, workers int }{{4 << 10, 1}, {4 << 10, 512}, {64 << 10, 128}, {1 << 20, 16}, {256 << 20, 1}} {
		b.Run(fmt.Sprintf("%dKiB-by-%d", c.size>>10, c.workers), func(b *testing.B) {
			r, source := newRig(b, 0, 0, 0, 1, 1, 1), whole(random(c.size))
			b.SetBytes(int64(c.size))
			spread(b, c.workers, func(int64) error {
				_, err := r.client.Upload(b.Context(), r.upload(source))
				return err
			})
		})
	}
}

func BenchmarkRead(b *testing.B) {
	const blobSize = 64 << 20
	for _, c := range []struct{ size, workers int }{{4 << 10, 1}, {4 << 10, 64}, {4 << 20, 4}} {
		b.Run(fmt.Sprintf("%dKiB-by-%d", c.size>>10, c.workers), func(b *testing.B) {
			r := newRig(b, 0, 0, 0, 1, 1, 1)
			blob, grant := storeclient.BlobOf(r.save(random(blobSize))), r.grant(nil)
			buffers := sync.Pool{New: func() any { return new(make([]byte, c.size)) }}
			b.SetBytes(int64(c.size))
			spread(b, c.workers, func(i int64) error {
				p := buffers.Get().(*[]byte)
				defer buffers.Put(p)
				return r.client.ReadAt(b.Context(), grant, ino, blob, *p, i*int64(c.size)%blobSize)
			})
		})
	}
}
