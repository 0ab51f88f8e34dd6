package primary

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	commitSeconds = monitor.New.NewHistogram(prometheus.HistogramOpts{
		Name: "twinfs_commit_seconds", Help: "From numbering a record to its commit.", Buckets: monitor.LatencyBuckets,
	})
	receiptWaits = monitor.New.NewCounterVec(prometheus.CounterOpts{
		Name: "twinfs_receipt_waits_total", Help: "Saves that waited for the stores' receipts. If those were late, the client sends the save again.",
	}, []string{"outcome"})
	sequencerSeconds = monitor.New.NewCounter(prometheus.CounterOpts{
		Name: "twinfs_sequencer_busy_seconds_total", Help: "Time spent making records. The primary is at its limit when this grows by one each second.",
	})
	runsAhead = monitor.New.NewCounterVec(prometheus.CounterOpts{
		Name: "twinfs_runs_ahead_total", Help: "Changes that were run on a snapshot, ahead of their turns, by whether that run stood, was out of date, or had not ended.",
	}, []string{"outcome"})
	runsStood, runsRepeated    = runsAhead.WithLabelValues("stood"), runsAhead.WithLabelValues("repeated")
	runsOvertaken              = runsAhead.WithLabelValues("overtaken")
	receiptsCame, receiptsLate = receiptWaits.WithLabelValues("ok"), receiptWaits.WithLabelValues("late")
)

// rollCall is how long stores usually take to report to a new primary. A status that came
// sooner would call them all unknown.
const rollCall = 300 * time.Millisecond

// AwaitStores returns once the stores have had time to report.
func (p *Primary) AwaitStores() { time.Sleep(rollCall - time.Since(p.began)) }

// Age returns for how long this server has been the primary.
func (p *Primary) Age() time.Duration { return time.Since(p.began) }

// AddStatus adds what only a primary knows.
func (p *Primary) AddStatus(ctx context.Context, peer auth.Identity, status *wire.Status) {
	status.LinkUse, status.LostChanges = p.link.uses(), p.lost.shownTo(peer)
	// Before the backlog, which a store's return can add to.
	for _, store := range status.Stores {
		if stream, heard := p.storeStreams.Load(store.Name); !heard || stream.(context.Context).Err() != nil {
			status.HungUpStores = append(status.HungUpStores, store.Name)
		}
	}
	if backlog, err := p.repairer.Backlog(ctx); err == nil { // with the rates, which the catalog lacks
		status.Backlog = backlog
	}
	status.Snapshots = p.snapshotTotals.get(ctx, p.own)
}

// snapshotTotals remembers a sum that reads every project, for a time that grows with their number.
type snapshotTotals struct {
	mu     sync.Mutex
	totals *wire.SnapshotTotals
	until  time.Time
}

func (s *snapshotTotals) get(ctx context.Context, t transactions) *wire.SnapshotTotals {
	s.mu.Lock()
	totals, began := s.totals, time.Now()
	fresh := began.Before(s.until)
	s.mu.Unlock()
	if fresh {
		return totals
	}
	err := t.View(ctx, func(r kv.Reader) (err error) {
		totals, err = namespace.SnapshotTotals(r)
		return err
	})
	if err != nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals, s.until = totals, began.Add(time.Duration(totals.Projects/1000)*time.Second)
	return totals
}

// Figures writes the primary's metrics, given the sites' names.
func (p *Primary) Figures(sheet monitor.Sheet, sites [2]string) {
	p.leaseFigures(sheet)
	for site, usable := range p.repairer.UsableStores() {
		sheet.Gauge("twinfs_usable_stores", "Stores that could take a new copy.", float64(usable), "site", sites[site])
	}
	for name, slow := range p.repairer.SlowStores() {
		sheet.Flag("twinfs_store_slow", "1 if the store is far slower than the others at its site.", slow, "store", name)
	}
	sheet.Flag("twinfs_stores_suffice", "1 if there are the stores that a save needs.", p.repairer.CanDestage(p.lease.sites()))
	d, err := p.repairer.Backlog(p.ctx)
	if err != nil {
		return
	}
	sheet.Gauge("twinfs_single_site_files", "Files that are not whole at both sites.", float64(d.SingleSiteFiles))
	sheet.Gauge("twinfs_unreachable_files", "Files with a part that no running store holds.", float64(d.UnreachableFiles))
	sheet.Gauge("twinfs_inline_files", "Files whose contents are still in the journal.", float64(d.InlineFiles))
	sheet.Gauge("twinfs_underreplicated_files", "Files that are short of a copy.", float64(d.Files))
	sheet.Gauge("twinfs_underreplicated_bytes", "The size of the missing copies.", float64(d.Bytes))
	sheet.Gauge("twinfs_dead_copies", "Copies that await deletion.", float64(d.DeadCopies))
}

func (p *Primary) leaseFigures(sheet monitor.Sheet) {
	stats := p.leases.Stats()
	sheet.Gauge("twinfs_lease_holders", "Clients that have asked this primary for a cache lease.", float64(stats.Holders))
	sheet.Gauge("twinfs_callbacks", "Promises to tell a client before something that it has cached changes.", float64(stats.Callbacks))
	sheet.Gauge("twinfs_changes_awaiting_recall", "Changes that wait for a client to release a callback.", float64(stats.Waiting))
	sheet.Counter("twinfs_callbacks_granted_total", "Callbacks granted in this epoch.", float64(stats.Granted))
	sheet.Counter("twinfs_callbacks_refused_total", "Callbacks refused in this epoch, mostly on what was changing.", float64(stats.Refused))
	sheet.Counter("twinfs_recalls_total", "Callbacks recalled in this epoch.", float64(stats.Recalled))
	for account, late := range stats.Late {
		sheet.Counter("twinfs_recalls_late_total", "Recalls that a credential's clients did not answer in time.", float64(late), "account", account)
	}
}
