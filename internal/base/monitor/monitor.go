// Package monitor is how a process shows itself to those who run it: metrics,
// health checks and profiles over HTTP, and a word to systemd once it is running.
//
// A process runs one node, so metrics belong to the process. A package counts
// events in collectors of its own, made with New. Figures that can be read at any
// time are read only when someone asks, from the Subject that is being watched.
//
// Nothing that happens here may stop a node: a port that is taken is tried again.
//
// Lock order: watching, then the subject's locks.
//
// Why it is built this way:
//   - journal/031-monitoring.md
package monitor

import (
	"errors"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/twinfs/twinfs/internal/base/invariant"
)

var registry = prometheus.NewRegistry()

// New makes collectors that the process serves.
var New = promauto.With(registry)

// LatencyBuckets are bounds in seconds. They are close together around a few round
// trips between the sites, where the promises about time are.
var LatencyBuckets = []float64{
	.001, .002, .004, .006, .008, .01, .012, .014, .017, .02, .023, .027, .032, .04, .05, .07, .1, .2, .5, 1, 2, 5, 10,
}

func init() {
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		Collector(figures),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "twinfs_panics_total", Help: "Broken invariants, and other bugs, that the node has survived. The log has each stack.",
		}, func() float64 { return float64(invariant.Count()) }),
	)
}

// A Subject is a running node.
type Subject interface {
	// Ready says why the node is not doing its full job, or returns nil.
	Ready() error
	// Figures reports the node's state.
	Figures(Sheet)
}

var (
	watching sync.RWMutex
	subject  Subject
)

// Watch announces that the process's node is running. Once stop has returned, the
// node is not asked anything more.
func Watch(s Subject) (stop func()) {
	watching.Lock()
	subject = s
	watching.Unlock()
	Started()
	return func() {
		watching.Lock()
		defer watching.Unlock()
		if subject == s {
			subject = nil
		}
	}
}

func running() bool {
	watching.RLock()
	defer watching.RUnlock()
	return subject != nil
}

func ready() error {
	watching.RLock()
	defer watching.RUnlock()
	if subject == nil {
		return errors.New("it is starting or stopping")
	}
	return subject.Ready()
}

func figures(sheet Sheet) {
	sheet.Flag("twinfs_ready", "1 if the node is doing its full job, as /readyz says.", ready() == nil)
	watching.RLock()
	defer watching.RUnlock()
	if subject != nil {
		subject.Figures(sheet)
	}
}
