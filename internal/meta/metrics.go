package meta

import (
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	commitSeconds = monitor.New.NewHistogram(prometheus.HistogramOpts{
		Name: "twinfs_commit_seconds", Help: "From numbering a record to its commit.", Buckets: monitor.LatencyBuckets,
	})
	saveSeconds = monitor.New.NewHistogram(prometheus.HistogramOpts{
		Name: "twinfs_save_seconds", Help: "From a save's arrival at the primary to its confirmation.", Buckets: monitor.LatencyBuckets,
	})
	receiptWaits = monitor.New.NewCounterVec(prometheus.CounterOpts{
		Name: "twinfs_receipt_waits_total", Help: "Saves that waited for the stores' receipts. If those were late, the client sends the save again.",
	}, []string{"outcome"})
	receiptsCame, receiptsLate = receiptWaits.WithLabelValues("ok"), receiptWaits.WithLabelValues("late")

	lagSeconds = monitor.New.NewHistogramVec(prometheus.HistogramOpts{
		Name: "twinfs_journal_ack_seconds", Buckets: monitor.LatencyBuckets,
		Help: "The age of the oldest record that an in-sync follower lacked, as each of its acknowledgements arrived.",
	}, []string{"follower"})
)

// A lagGauge follows how far behind one follower's journal is. It is guarded by
// server.mu.
type lagGauge struct {
	peak monitor.Peak
	acks prometheus.Observer
}

// noteLag is called just before an acknowledgement takes effect. The lag is then at
// its greatest, so no peak is missed.
func (s *server) noteLag(r *replication.Replica, now time.Duration, from membership.ID) {
	if lag := r.Lag(now, from); lag > 0 {
		g := &s.lags[from]
		if g.acks == nil {
			g.acks = lagSeconds.WithLabelValues(s.holder.Names()[from])
		}
		g.acks.Observe(lag.Seconds())
		g.peak.Note(now, lag)
	}
}

// heartbeatLate is a little more than a store ever leaves between heartbeats.
const heartbeatLate = 1400 * time.Millisecond

// storeNews is what the heartbeats of one site's stores have told.
type storeNews struct {
	due     atomic.Int64  // when the next one will be late
	crossed atomic.Uint64 // bytes from that site to the other, as any store reports
}

func (s *server) noteHeartbeat(peer auth.Identity, beat *wire.StoreHeartbeat) {
	if site, ok := s.grid.SiteIndex(peer.Site); ok && peer.Role == auth.RoleStore {
		s.storeDisks.note(s.holder.Now(), peer, beat)
		s.stores[site].due.Store(int64(s.holder.Now() + heartbeatLate))
		s.stores[site].crossed.Add(beat.GetLinkSent())
		s.stores[1-site].crossed.Add(beat.GetLinkReceived())
	}
}

func (s *server) silentStores() (sites wire.Sites) {
	for site := range s.stores {
		if s.holder.Now() > time.Duration(s.stores[site].due.Load()) {
			sites |= wire.SiteSet(site)
		}
	}
	return sites
}

func (s *server) traffic() *wire.Traffic {
	t := &wire.Traffic{Boot: s.holder.Boot, LinkBytes: []uint64{s.stores[0].crossed.Load(), s.stores[1].crossed.Load()}}
	sent, received := transport.Crossed()
	t.LinkBytes[s.holder.ID.Site()] += sent
	t.LinkBytes[1-s.holder.ID.Site()] += received
	var saves dto.Metric
	if saveSeconds.Write(&saves) == nil {
		t.Saves = saves.Histogram.GetSampleCount()
		for _, bucket := range saves.Histogram.GetBucket() {
			t.SavesWithin = append(t.SavesWithin, &wire.Bucket{Seconds: bucket.GetUpperBound(), Count: bucket.GetCumulativeCount()})
		}
	}
	return t
}

// Ready implements monitor.Subject. A server is ready when it could take over.
func (s *server) Ready() error {
	switch st := s.standing.Load(); {
	case !st.Current(s.holder.Now()):
		return errors.New("it holds no lease: it is catching up, or out of a primary's reach")
	case st.Role == wire.Standing_PRIMARY && !st.Writable:
		return errors.New("too few machines are in sync to take changes")
	}
	return nil
}

// Figures implements monitor.Subject.
func (s *server) Figures(sheet monitor.Sheet) {
	var status *wire.Status
	var peaks [membership.Witness]time.Duration
	s.step(func(r *replication.Replica, now time.Duration) {
		status = r.Status(now)
		for member := range membership.Witness {
			peaks[member] = s.lags[member].peak.Note(now, r.Lag(now, member))
		}
	})
	if status == nil {
		return
	}
	role := s.describe(s.standing.Load()).Role
	for number, name := range wire.Standing_Role_name {
		sheet.Flag("twinfs_role", "1 for the server's role.", role == wire.Standing_Role(number), "role", strings.ToLower(name))
	}
	sheet.Gauge("twinfs_epoch", "The membership's epoch.", float64(status.Epoch))
	sheet.Gauge("twinfs_sites_in_sync", "Sites that the membership counts in sync: 1 in single-site mode.", float64(wire.Sites(status.Sites).Count()))
	sheet.Flag("twinfs_history_conflict", "1 if two histories have met, and an operator must choose one.", status.Conflict)
	sheet.Flag("twinfs_writable", "1 if this server is primary and takes changes.", status.Writable)
	for member, v := range status.Voters {
		sheet.Flag("twinfs_voter_heard", "1 if this server hears the voter.", v.Heard, "voter", v.Name)
		if member < len(peaks) && status.Serving && v.Name != status.Server {
			sheet.Flag("twinfs_follower_in_sync", "1 if commits wait for the follower.", v.InSync, "follower", v.Name)
			sheet.Gauge("twinfs_journal_lag_seconds", "The age of the oldest record that an in-sync follower lacks.", time.Duration(v.LagNanos).Seconds(), "follower", v.Name)
			sheet.Gauge("twinfs_journal_lag_max_seconds", "The greatest that lag has been in the last minute or two.", peaks[member].Seconds(), "follower", v.Name)
		}
	}
	if status.Serving {
		s.primaryFigures(sheet)
	}
	sheet.Flag("twinfs_metadata_full", "1 if this server is primary, and refuses new files for want of room for metadata.", status.Full)
	sheet.Gauge("twinfs_damaged_databases", "Databases that this server could not read, and has set aside.", float64(len(*s.damagedDatabases.Load())))
	databaseFigures(sheet, s.database)
	s.linkFigures(sheet)
}

func (s *server) primaryFigures(sheet monitor.Sheet) {
	o := s.office.Load()
	if o == nil {
		return
	}
	o.leaseFigures(sheet)
	for site, usable := range o.repairer.UsableStores() {
		sheet.Gauge("twinfs_usable_stores", "Stores that could take a new copy.", float64(usable), "site", s.grid.Sites[site])
	}
	sheet.Flag("twinfs_stores_suffice", "1 if there are the stores that a save needs.", o.repairer.CanDestage(o.Sites()))
	d, err := o.repairer.Backlog(o.ctx)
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

func databaseFigures(sheet monitor.Sheet, l *metadb.DB) {
	st := l.Stats()
	for stage, seq := range map[string]uint64{"first": st.First, "applied": st.Applied, "committed": st.Committed, "synced": st.Synced, "last": st.Last} {
		sheet.Gauge("twinfs_metadb_sequence", "Positions in this server's journal.", float64(seq), "stage", stage)
	}
	sheet.Gauge("twinfs_metadb_journal_bytes", "The journal's size on disk.", float64(st.JournalBytes))
	sheet.Gauge("twinfs_metadb_state_bytes", "The namespace's size on disk.", float64(st.StateBytes))
	sheet.Gauge("twinfs_metadb_unapplied_bytes", "Records held in memory until they are applied.", float64(st.UnappliedBytes))
	sheet.Gauge("twinfs_metadb_compaction_debt_bytes", "What Pebble has yet to compact.", float64(st.CompactionDebt))
	sheet.Counter("twinfs_metadb_compacted_bytes_total", "Bytes written by compactions.", float64(st.CompactedBytes))
	sheet.Gauge("twinfs_metadb_cache_bytes", "The size of the block cache.", float64(st.CacheBytes))
	sheet.Counter("twinfs_metadb_cache_hits_total", "Blocks found in the cache.", float64(st.CacheHits))
	sheet.Counter("twinfs_metadb_cache_misses_total", "Blocks read from disk.", float64(st.CacheMisses))
	sheet.Counter("twinfs_metadb_keys_read_total", "Keys read from the namespace.", float64(st.KeysRead))
	sheet.Counter("twinfs_metadb_scrubs_total", "Passes of the scrub over the namespace.", float64(st.Scrubs))
	sheet.Counter("twinfs_metadb_syncs_total", "Syncs of the journal.", float64(st.Syncs))
	sheet.Counter("twinfs_metadb_sync_seconds_total", "Time spent in them.", st.SyncTime.Seconds())
	sheet.Counter("twinfs_metadb_export_bytes_total", "State sent to servers that were catching up.", float64(st.ExportBytesSent))
	sheet.Counter("twinfs_metadb_import_bytes_total", "State fetched while catching up.", float64(st.ImportBytes))
}
