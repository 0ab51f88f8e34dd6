package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// AgeLimits returns where the classes of an [AgedUsage] end. One more class has all that is older.
func AgeLimits() []time.Duration { return slices.Clone(wire.AgeLimits[:]) }

// AgedUsage is one owner's regular files in one project, by how long ago each was last read or written.
type AgedUsage struct {
	Project string // the path of its top, or empty for files that are in none
	UID     int
	ByAge   []Usage // one for each class: see AgeLimits
}

// Ages is what [Dir.UsageByAge] finds.
type Ages struct {
	Usage      []AgedUsage // in order of project and owner
	Unreadable int64       // directories whose contents are left out, for want of permission
	// Since is when the grid began to note reads, or zero if it always has. No file from before then counts as older.
	Since time.Time
}

// UsageByAge adds up a tree's regular files by their last use, which is the later of their access and modification times.
// A file with several names counts once. The servers do the work, and the primary none of it while another can.
func (d *Dir) UsageByAge(ctx context.Context, name string) (ages Ages, err error) {
	defer d.describe(ctx, &err, "du", name)
	at, err := d.walk(ctx, name, true)
	if err != nil {
		return Ages{}, err
	}
	type owner struct {
		project uint64
		uid     uint32
	}
	usage, paths, linked := map[owner][]Usage{}, map[uint64][]byte{}, map[uint64]*wire.Ages_Sum{}
	add := func(sum *wire.Ages_Sum) {
		of := owner{sum.Project, sum.Uid}
		if usage[of] == nil {
			usage[of] = make([]Usage, len(wire.AgeLimits)+1)
		}
		class := &usage[of][min(int(sum.Class), len(wire.AgeLimits))]
		class.Bytes, class.Files = class.Bytes+int64(sum.Bytes), class.Files+int64(sum.Files)
	}
	now := time.Now().UnixNano()
	err = at.survey(ctx, func(parts [][]byte) *wire.Request {
		return &wire.Request{Op: &wire.Request_AgeSurvey{AgeSurvey: &wire.AgeSurvey{Dir: at.ref, Parts: parts, Now: now}}}
	}, func(reply *wire.Reply) {
		maps.Copy(paths, reply.Ages.GetProjects())
		ages.Unreadable, ages.Since = ages.Unreadable+int64(reply.Ages.GetUnreadable()), timeOrZero(reply.Ages.GetSince())
		for _, sum := range reply.Ages.GetSums() {
			if other := linked[sum.Linked]; sum.Linked == 0 {
				add(sum)
			} else if other == nil || sum.Class < other.Class {
				linked[sum.Linked] = sum
			}
		}
	})
	if err != nil {
		return Ages{}, err
	}
	for _, sum := range linked {
		add(sum)
	}
	for of, byAge := range usage {
		ages.Usage = append(ages.Usage, AgedUsage{string(paths[of.project]), int(of.uid), byAge})
	}
	slices.SortFunc(ages.Usage, func(a, b AgedUsage) int { return cmp.Or(cmp.Compare(a.Project, b.Project), cmp.Compare(a.UID, b.UID)) })
	return ages, nil
}

// ReadsNotedSince returns [Ages.Since]. It fails with syscall.EOPNOTSUPP while an upgrade from 0.4.0 is unfinished, as
// no access time then says whether a file is in use.
func (c *Client) ReadsNotedSince(ctx context.Context) (time.Time, error) {
	reply, err := c.do(ctx, &wire.Request{Op: &wire.Request_AgeSurvey{AgeSurvey: &wire.AgeSurvey{Dir: &wire.Ref{Ino: wire.RootIno}, OnlySince: true}}})
	if errors.Is(err, wire.Invalid) { // from a server of 0.4.0
		err = wire.Errorf(wire.NotSupported, "the grid does not note reads yet; ask its administrator to finish its upgrade")
	}
	return timeOrZero(reply.GetAges().GetSince()), err
}
