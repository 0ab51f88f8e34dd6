package wire

import "math"

// SnapshotsDir is the name by which a project's top leads to its snapshots. No listing shows it.
const SnapshotsDir = ".twinfs-snapshots"

// SnapshotList is the snapshot in the Attr and the Ref of a SnapshotsDir, whose inode is that of the project's top.
const SnapshotList = math.MaxUint64

// IsSnapshotsDir reports whether a name is SnapshotsDir.
func IsSnapshotsDir(name []byte) bool { return string(name) == SnapshotsDir }

// inSnapshot returns the effects of a request that names something in a snapshot. An inode has the same number
// there as in the present, so no lease or answered work may be taken to apply. A cache must file the answer under the snapshot too.
func (e Effects) inSnapshot() Effects {
	for i := range e.Parts {
		e.Parts[i].Use = 0
	}
	if e.Is(ReadsPath) || e.CachedAs == AsksEntries && e.Parts[0].Ref.GetSnapshot() == SnapshotList { // whose entries are each in another snapshot
		e.CachedAs, e.Detail = NotCached, nil
	}
	return Effects{Parts: e.Parts, Traits: e.Traits & OnlyLooks, CachedAs: e.CachedAs, Detail: e.Detail}
}
