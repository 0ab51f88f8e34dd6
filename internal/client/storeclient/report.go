package storeclient

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	reportQueue = 1024
	// reportMemory is how long a copy is not reported again.
	reportMemory = 5 * time.Second
)

// reports passes on word of bad copies without holding up the reads that found
// them. What does not fit is dropped: the next read or scrub finds it again.
type reports struct{ queue chan *wire.ReportCopy }

func newReports() *reports { return &reports{make(chan *wire.ReportCopy, reportQueue)} }

func (r *reports) add(report *wire.ReportCopy) {
	select {
	case r.queue <- report:
	default:
	}
}

func (r *reports) run(ctx context.Context, send func(context.Context, *wire.ReportCopy)) {
	type key struct {
		store  uint32
		serial uint64
	}
	recent, since := map[key]bool{}, time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case report := <-r.queue:
			if time.Since(since) > reportMemory {
				recent, since = map[key]bool{}, time.Now()
			}
			if k := (key{report.Copy.GetStore(), report.Copy.GetSerial()}); !recent[k] {
				recent[k] = true
				send(ctx, report)
			}
		}
	}
}
