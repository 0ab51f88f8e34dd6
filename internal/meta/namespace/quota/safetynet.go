package quota

import (
	"cmp"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Each user's safety net (namespace/safetynet.go) is counted as a project with a trash and no directory.
// What counts there counts nowhere else. The account exists only while the net has something.

// SafetyNetTime is how long a safety net keeps things.
const SafetyNetTime = int64(7 * 24 * time.Hour)

// firstSafetyNet is above every inode's number, and so above every true project's.
const firstSafetyNet = 1 << 63

// SafetyNet returns the number of a user's safety net, as a project.
func SafetyNet(uid uint32) uint64 { return firstSafetyNet | uint64(uid) }

// IsSafetyNet reports whether a project's number is a safety net's.
func IsSafetyNet(project uint64) bool { return project >= firstSafetyNet }

// EachSafetyNet visits the users whose safety nets have something.
func EachSafetyNet(r kv.Reader, visit func(uid uint32, used Usage) bool) error {
	return Each(r, wire.Quota_PROJECT, firstSafetyNet, func(s Subject, a Account) bool { return visit(uint32(s.ID), a.Usage) })
}

// Exceeds reports whether a safety net has more than its owner's limits would allow a second time.
func (u Usage) Exceeds(l Limits) bool {
	bytes, files := cmp.Or(l.Bytes.Hard, l.Bytes.Soft), cmp.Or(l.Files.Hard, l.Files.Soft)
	return bytes > 0 && u.Bytes > bytes || files > 0 && u.Files > files || Limit{Hard: files}.isFullWith(u.Records)
}

// Items returns how many things take room on the metadata servers' disks.
func (u Usage) Items() int64 { return u.Files + u.Records }

// Less returns what is left of u without v.
func (u Usage) Less(v Usage) Usage {
	u.add(v, -1)
	return u
}
