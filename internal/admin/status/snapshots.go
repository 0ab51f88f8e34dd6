package status

import (
	"fmt"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Snapshots sums up the snapshots of all projects. It may lag by some seconds.
type Snapshots struct {
	Count         uint64 `json:"count"`
	KeptBytes     int64  `json:"kept_bytes"`
	Projects      uint64 `json:"projects"`
	Unprotected   uint64 `json:"projects_without"` // that have neither a snapshot nor a schedule, and are not scratch
	OverAllowance uint64 `json:"projects_over_allowance"`
}

func snapshotsOf(t *wire.SnapshotTotals) *Snapshots {
	if t == nil {
		return nil
	}
	return &Snapshots{t.Snapshots, t.KeptBytes, t.Projects, t.Unprotected, t.OverAllowance}
}

// lines are no part of Report.AtRisk, which is about the copies of what has been saved.
func (s *Snapshots) lines() []string {
	if s == nil || s.Projects == 0 {
		return nil
	}
	lines := []string{fmt.Sprintf("%s in %s, keeping %s", human.Number(s.Count), human.Count(s.Projects, "project"), human.Bytes(s.KeptBytes))}
	if s.Unprotected > 0 {
		lines = append(lines, fmt.Sprintf("none taken or scheduled in %s; see `twinfs snapshot schedule --help`", human.Count(s.Unprotected, "project")))
	}
	if s.OverAllowance > 0 {
		lines = append(lines, fmt.Sprintf("cut back in %s, whose allowance is spent; delete some, or see `twinfs snapshot allow --help`", human.Count(s.OverAllowance, "project")))
	}
	return lines
}
