package meta

import (
	"errors"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	saveSeconds = monitor.New.NewHistogram(prometheus.HistogramOpts{
		Name: "twinfs_save_seconds", Help: "From a save's arrival at the primary to its confirmation.", Buckets: monitor.LatencyBuckets,
	})

	lagSeconds = monitor.New.NewHistogramVec(prometheus.HistogramOpts{
		Name: "twinfs_journal_ack_seconds", Buckets: monitor.LatencyBuckets,
		Help: "The age of the oldest record that an in-sync follower lacked, as each of its acknowledgements arrived.",
	}, []string{"follower"})
)

// A lagGauge follows how far behind one follower's journal is. It is guarded by
// driver.mu.
type lagGauge struct {
	peak monitor.Peak
	acks prometheus.Observer
}

// noteLag is called just before an acknowledgement takes effect. The lag is then at
// its greatest, so no peak is missed.
func (d *driver) noteLag(r *replication.Replica, now time.Duration, from membership.ID) {
	if lag := r.Lag(now, from); lag > 0 {
		g := &d.lags[from]
		if g.acks == nil {
			g.acks = lagSeconds.WithLabelValues(d.holder.Names()[from])
		}
		g.acks.Observe(lag.Seconds())
		g.peak.Note(now, lag)
	}
}

func (s *server) traffic() *wire.Traffic {
	t := &wire.Traffic{Boot: s.holder.Boot, LinkBytes: []uint64{s.stores.sites[0].crossed.Load(), s.stores.sites[1].crossed.Load()}}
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
	switch st := s.driver.availability.Load(); {
	case !st.Current(s.holder.Now()):
		return errors.New("it holds no lease: it is catching up, or out of a primary's reach")
	case st.Role == wire.Availability_PRIMARY && !st.Writable:
		return errors.New("too few machines are in sync to take changes")
	}
	return nil
}

// Figures implements monitor.Subject.
func (s *server) Figures(sheet monitor.Sheet) {
	var status *wire.Status
	var peaks [membership.Witness]time.Duration
	var tickGap time.Duration
	s.driver.step(func(r *replication.Replica, now time.Duration) {
		status, tickGap = r.Status(now), s.driver.tickGap.Note(now, 0)
		for member := range membership.Witness {
			peaks[member] = s.driver.lags[member].peak.Note(now, r.Lag(now, member))
		}
	})
	if status == nil {
		return
	}
	role := s.availability().Role
	for number, name := range wire.Availability_Role_name {
		sheet.Flag("twinfs_role", "1 for the server's role.", role == wire.Availability_Role(number), "role", strings.ToLower(name))
	}
	sheet.Gauge("twinfs_epoch", "The membership's epoch.", float64(status.Epoch))
	sheet.Gauge("twinfs_voter_pause_max_seconds", "The longest that this server's voter has been held up in the last minute or two. At 1.6 a primary loses its lease.", tickGap.Seconds())
	withheld, _ := s.withheld.Shares()
	sheet.Gauge("twinfs_withheld_share", "The share of this server's time that has lately been stolen, stopped or taken by other programs.", withheld)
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
	if p := s.driver.primary.Load(); p != nil && status.Serving {
		p.Figures(sheet, s.grid.Sites)
	}
	sheet.Flag("twinfs_metadata_full", "1 if this server is primary, and refuses new files for want of room for metadata.", status.Full)
	sheet.Gauge("twinfs_damaged_databases", "Databases that this server could not read, and has set aside.", float64(len(*s.damagedDatabases.Load())))
	databaseFigures(sheet, s.database)
	s.link.figures(sheet)
	snapshotFigures(sheet, status.Snapshots)
}

// snapshotFigures gives zeros on any server but the primary.
func snapshotFigures(sheet monitor.Sheet, t *wire.SnapshotTotals) {
	sheet.Gauge("twinfs_snapshots", "Snapshots of all projects, as the primary counts them.", float64(t.GetSnapshots()))
	sheet.Gauge("twinfs_snapshot_kept_bytes", "Bytes that only snapshots hold.", float64(t.GetKeptBytes()))
	sheet.Gauge("twinfs_projects_without_snapshots", "Projects that are not scratch, and have neither a snapshot nor a schedule.", float64(t.GetUnprotected()))
	sheet.Gauge("twinfs_projects_over_snapshot_allowance", "Projects whose snapshots keep more than they may.", float64(t.GetOverAllowance()))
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
	sheet.Gauge("twinfs_metadb_sublevels", "The depth of Pebble's level 0. Look-ups slow as it grows, and at 100 Pebble stalls.", float64(st.Sublevels))
	sheet.Counter("twinfs_metadb_stalled_seconds_total", "Time in which Pebble took no writes, because its flushes or compactions were behind.", st.Stalled.Seconds())
	sheet.Gauge("twinfs_metadb_cache_bytes", "The size of the block cache.", float64(st.CacheBytes))
	sheet.Counter("twinfs_metadb_cache_hits_total", "Blocks found in the cache.", float64(st.CacheHits))
	sheet.Counter("twinfs_metadb_cache_misses_total", "Blocks read from disk.", float64(st.CacheMisses))
	sheet.Counter("twinfs_metadb_keys_read_total", "Keys read from the namespace.", float64(st.KeysRead))
	sheet.Counter("twinfs_metadb_scrubs_total", "Passes of the scrub over the namespace.", float64(st.Scrubs))
	sheet.Counter("twinfs_metadb_syncs_total", "Syncs of the journal.", float64(st.Syncs))
	sheet.Counter("twinfs_metadb_sync_seconds_total", "Time spent in syncs of the journal.", st.SyncTime.Seconds())
	sheet.Counter("twinfs_metadb_export_bytes_total", "State sent to servers that were catching up.", float64(st.ExportBytesSent))
	sheet.Counter("twinfs_metadb_import_bytes_total", "State fetched while catching up.", float64(st.ImportBytes))
}
