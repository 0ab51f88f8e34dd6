package gateway

import (
	"errors"
	"net/url"
	"path"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// snapshotsAtOnce is how many the file browser is sent at a time. Each costs a look-up.
const snapshotsAtOnce = 20

// A snapshotsPage says what a project's snapshots have at one path, newest first.
type snapshotsPage struct {
	Project   string          `json:"project,omitempty"` // its top; empty if the path is in none
	Schedule  [][2]int64      `json:"schedule"`          // how often and for how long, in milliseconds
	Total     int             `json:"total"`
	Spent     bool            `json:"spent,omitempty"` // the project's allowance
	Snapshots []snapshotEntry `json:"snapshots"`
	Next      string          `json:"next,omitempty"` // what to send as "before" for the older ones
	Stale     bool            `json:"stale"`
}

type snapshotEntry struct {
	Name    string `json:"name"`
	Taken   int64  `json:"taken"`
	Path    string `json:"path"`
	Has     *row   `json:"has,omitempty"`
	Same    bool   `json:"same,omitempty"`    // as the file is now
	Problem string `json:"problem,omitempty"` // why it is not known whether it has anything there
}

func escapedPath(p string) string { return (&url.URL{Path: p}).EscapedPath() }

// listSnapshots takes a path that need not exist any longer.
func (x *exchange) listSnapshots() error {
	page := snapshotsPage{Schedule: [][2]int64{}, Snapshots: []snapshotEntry{}}
	place, err := x.grid.SnapshotPath(x.ctx, x.path)
	if err != nil {
		return err
	} else if place == nil {
		page.Stale = x.sawStale()
		return x.reply(page)
	}
	page.Project, page.Total = escapedPath(place.Project.Path), len(place.Project.Snapshots)
	page.Spent = place.Project.KeptBytes > place.Project.Allowance
	for _, rule := range place.Project.Schedule {
		page.Schedule = append(page.Schedule, [2]int64{rule.Every.Milliseconds(), rule.Keep.Milliseconds()})
	}
	var shown []client.Snapshot
	if shown, page.Next, err = pageOfSnapshots(place.Project.Snapshots, x.URL.Query().Get("before")); err != nil {
		return err
	}
	now, _ := x.grid.Lstat(x.ctx, place.Now()) // without it, none is called the same
	page.Snapshots = make([]snapshotEntry, len(shown))
	var asking errgroup.Group
	asking.SetLimit(describedAtOnce)
	for i, s := range shown {
		asking.Go(func() error {
			page.Snapshots[i] = x.describeSnapshot(s, place.In(s.Name), now)
			return x.ctx.Err()
		})
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	page.Stale = x.sawStale()
	return x.reply(page)
}

// pageOfSnapshots returns the newest of those that were taken before a time. It goes by time so that a deletion between
// two pages hides none, and so it never parts two that were taken at the same moment.
func pageOfSnapshots(all []client.Snapshot, before string) (page []client.Snapshot, next string, err error) {
	limit, err := strconv.ParseInt(before, 10, 64)
	if err != nil && before != "" {
		return nil, "", wire.Errorf(wire.Invalid, "before must be the next of an earlier answer")
	}
	slices.SortStableFunc(all, func(a, b client.Snapshot) int { return b.Taken.Compare(a.Taken) })
	for _, s := range all {
		if before != "" && s.Taken.UnixNano() >= limit {
			continue
		}
		if n := len(page); n >= snapshotsAtOnce && s.Taken.Before(page[n-1].Taken) {
			return page, strconv.FormatInt(page[n-1].Taken.UnixNano(), 10), nil
		}
		page = append(page, s)
	}
	return page, "", nil
}

func (x *exchange) describeSnapshot(s client.Snapshot, inside string, now *client.Info) snapshotEntry {
	e := snapshotEntry{Name: url.PathEscape(s.Name), Taken: s.Taken.UnixMilli(), Path: escapedPath(inside)}
	switch then, err := x.grid.Lstat(x.ctx, inside); {
	case err == nil:
		e.Has, e.Same = new(rowOf(path.Base(inside), then)), now != nil && then.SameContents(now)
	case errors.Is(err, wire.NotFound), errors.Is(err, wire.NotDirectory):
	default:
		e.Problem = wire.KindOf(err).Error()
	}
	return e
}

// restoreSnapshot takes a path that leads through a snapshot.
func (x *exchange) restoreSnapshot() error {
	grid, onlyAdds := x.restorer()
	var done client.SnapshotRestored
	err := x.onTree(func() (err error) {
		done, err = grid.RestoreSnapshot(x.ctx, x.path, "")
		return err
	})
	if err != nil && !errors.Is(err, client.ErrPartlyRestored) {
		return err
	}
	if onlyAdds && done.Changed == 0 && len(done.FirstLeft) > 0 && errors.Is(done.FirstLeft[0].Err, wire.Exists) {
		return errPrecondition
	}
	why := []string{}
	for _, left := range done.FirstLeft {
		reason := left.Err.Error()
		if errors.Is(left.Err, wire.OverQuota) { // whose own words name the quota by number
			reason = "that would go over a quota"
		}
		why = append(why, left.Path+": "+reason)
	}
	return x.reply(map[string]any{"restored": done.Changed, "left": done.Left, "why": why})
}
