package blockcache

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/base/monitor"
)

var (
	reads = monitor.New.NewCounterVec(prometheus.CounterOpts{
		Name: "twinfs_content_cache_reads_total", Help: "Reads of contents. A hit found all its blocks in memory, or on their way.",
	}, []string{"result"})
	hits, misses = reads.WithLabelValues("hit"), reads.WithLabelValues("miss")

	fetched = monitor.New.NewCounterVec(prometheus.CounterOpts{
		Name: "twinfs_content_cache_fetched_bytes_total", Help: "Contents that were not in memory, by where they were found.",
	}, []string{"from"})
	fromDisk, fromStores = fetched.WithLabelValues("disk"), fetched.WithLabelValues("stores")

	prefetched = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_content_cache_prefetched_bytes_total", Help: "Contents that were fetched before anybody asked for them.",
	})
	diskErrors = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_content_cache_disk_errors_total", Help: "Blocks that the cache's disk could not write, or gave back damaged.",
	})
)

func countRead(hit bool) {
	if hit {
		hits.Inc()
	} else {
		misses.Inc()
	}
}
