package mount

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files"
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
	stageSeconds = monitor.New.NewHistogramVec(prometheus.HistogramOpts{
		Name: "twinfs_mount_save_stage_seconds", Help: "How long saves spent in each stage that they went through.",
		Buckets: monitor.LatencyBuckets,
	}, []string{"stage"})
	deferredCreates = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_mount_deferred_creates_total", Help: "Files that were opened before they were committed, in a directory that the mount held.",
	})
	earlyLookups = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_mount_early_lookups_total", Help: "Names that were looked up before the kernel locked their directory.",
	})
	callErrors = monitor.New.NewCounterVec(prometheus.CounterOpts{
		Name: "twinfs_mount_errors_total", Help: "Errors that programs were given.",
	}, []string{"errno"})
)

var stageObservers = func() (observers [stages.Count]prometheus.Observer) {
	for s := range stages.Count {
		observers[s] = stageSeconds.WithLabelValues(s.String())
	}
	return observers
}()

// timeSave ends a close or an fsync. A save is put in the log once, by the first call that waits for it.
func (fs *fileSystem) timeSave(f *openFile, began time.Time) {
	now, work := time.Now(), f.LastSave()
	saveSeconds.Observe(now.Sub(began).Seconds())
	if work == nil { // as when a shell closes a duplicate before it writes, which commits the file's creation
		f.clock.Add(stages.Open, now.Sub(began))
		return
	}
	if f.logged.Swap(work) == work {
		return
	}
	f.clock.Explain(now.Sub(began), work)
	times := f.clock.Take()
	for s, took := range times {
		if took > 0 {
			stageObservers[s].Observe(took.Seconds())
		}
	}
	fs.saves.Note(stages.Save{Ino: fs.stIno(f.node.Ino), Size: f.Attr().Size, Ended: now, Times: times})
}

// watched is the mount as its operator sees it.
type watched struct {
	router *metaclient.Router
	engine *files.Engine
	nodes  *nodes.Table
	saves  *stages.Log
}

// ServeHTTP serves the page that says where the time of saves went.
func (w watched) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	if r.URL.Path != stages.Path {
		http.NotFound(out, r)
		return
	}
	out.Header().Set("Content-Type", "application/json")
	json.NewEncoder(out).Encode(w.saves.Report())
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
	sheet.Counter("twinfs_mount_metadata_misses_total", "Questions about names and attributes that went to a server.", float64(cached.Misses))
	sheet.Counter("twinfs_mount_recalls_total", "Callbacks that the primary has recalled.", float64(cached.Recalls))
	sheet.Counter("twinfs_mount_callbacks_resumed_total", "Callbacks that have outlived a failover, so that their answers were not fetched again.", float64(cached.Resumed))
	sheet.Gauge("twinfs_mount_metadata_bytes", "The size of the cached answers.", float64(cached.Bytes))
	sheet.Gauge("twinfs_mount_callbacks", "Subjects that the primary is to recall before they change.", float64(cached.Callbacks))
	sheet.Counter("twinfs_mount_overtaken_total", "Uploads and reads that were late at one store, and were finished by another.", float64(w.engine.Overtaken()))
	sheet.Counter("twinfs_mount_unnoted_reads_total", "Reads that will not show in an atime, since too many were waiting for the primary.", float64(w.router.Reads().Lost()))
	behind := w.router.Leases().Stats()
	sheet.Counter("twinfs_mount_written_behind_total", "Changes that were answered before they were committed.", float64(behind.Answered))
	sheet.Counter("twinfs_mount_lost_changes_total", "Changes that were written behind, and then could not be made.", float64(behind.Lost))
	sheet.Counter("twinfs_mount_delegations_total", "Times that a user of the mount has begun to write behind.", float64(behind.Delegations))
	sheet.Gauge("twinfs_mount_inodes", "Inodes that the kernel holds, each of which takes memory in the mount.", float64(w.nodes.Count()))
}
