package mount

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/client/metaclient"
)

var (
	kernelCalls = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_mount_calls_total", Help: "Calls from the kernel.",
	})
	saveSeconds = monitor.New.NewHistogram(prometheus.HistogramOpts{
		Name: "twinfs_mount_save_seconds", Help: "How long programs waited in close and fsync for files open for writing.",
		Buckets: monitor.LatencyBuckets,
	})
	deferredCreates = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_mount_deferred_creates_total", Help: "Files that were opened before they were committed, in a directory that the mount held.",
	})
	callErrors = monitor.New.NewCounterVec(prometheus.CounterOpts{
		Name: "twinfs_mount_errors_total", Help: "Errors that programs were given.",
	}, []string{"errno"})
)

func timeSave(began time.Time) { saveSeconds.Observe(time.Since(began).Seconds()) }

// watched is the mount as its operator sees it.
type watched struct {
	router *metaclient.Router
	nodes  *nodeTable
}

// Ready implements monitor.Subject.
func (w watched) Ready() error {
	if !w.router.Current() {
		return errors.New("its reads may be stale")
	}
	return w.router.Writable()
}

// Figures implements monitor.Subject.
func (w watched) Figures(sheet monitor.Sheet) {
	sheet.Flag("twinfs_mount_writable", "1 unless changes fail at once.", w.router.Writable() == nil)
	sheet.Flag("twinfs_mount_stale", "1 if no server within reach gives current answers.", !w.router.Current())
	cached := w.router.CacheStats()
	sheet.Counter("twinfs_mount_metadata_hits_total", "Questions about names and attributes that were answered from the cache.", float64(cached.Hits))
	sheet.Counter("twinfs_mount_metadata_misses_total", "Those that went to a server.", float64(cached.Misses))
	sheet.Counter("twinfs_mount_recalls_total", "Callbacks that the primary has recalled.", float64(cached.Recalls))
	sheet.Gauge("twinfs_mount_metadata_bytes", "The size of the cached answers.", float64(cached.Bytes))
	sheet.Gauge("twinfs_mount_callbacks", "Subjects that the primary is to recall before they change.", float64(cached.Callbacks))
	sheet.Gauge("twinfs_mount_inodes", "Inodes that the kernel holds, each of which takes memory in the mount.", float64(w.nodes.count()))
}
