package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

const shownOfEach = 5

type court struct {
	*history
	skew   int64
	out    io.Writer
	broken map[string]int
}

// judge prints the breaches, each fault's longest calls, and the counts.
func judge(h *history, skew int64, out io.Writer) error {
	j := &court{h, skew, out, map[string]int{}}
	slices.SortStableFunc(h.calls, func(a, b *call) int { return cmp.Compare(a.End, b.End) })
	byPath, counts := map[string][]*call{}, map[string]int{}
	for _, c := range h.calls {
		j.call(c)
		byPath[c.Path] = append(byPath[c.Path], c)
		counts[c.Client[strings.LastIndex(c.Client, "-")+1:]]++
		for what, is := range map[string]bool{"confirmed": c.confirmed(), "flagged": c.Stale, "read back": c.Audit, c.Errno: c.Errno != ""} {
			if is {
				counts[what]++
			}
		}
	}
	for _, calls := range byPath {
		if shared(calls[0].Path) {
			j.sharedFile(calls)
		} else {
			j.file(calls)
		}
		j.counter(calls)
	}
	for _, w := range h.windows {
		j.window(w)
	}
	for _, e := range h.episodes {
		j.pauses(e)
	}
	fmt.Fprintf(out, "%d calls, %d faults: %v\n", len(h.calls), len(h.episodes), counts)
	if len(j.broken) > 0 {
		return fmt.Errorf("violations: %v", j.broken)
	}
	return nil
}

func (j *court) breach(what string, calls ...*call) {
	if j.broken[what]++; j.broken[what] <= shownOfEach {
		fmt.Fprintf(j.out, "BROKEN: %s: %v\n", what, calls)
	}
}

func (j *court) during(c *call) (episodes []*episode) {
	for _, e := range j.episodes {
		if e.Start <= c.End+j.skew && c.Start-j.skew <= e.End {
			episodes = append(episodes, e)
		}
	}
	return episodes
}

func (e *episode) strands(site string) bool { return e.Refusals && e.Spared != site }

func (j *court) call(c *call) {
	var stranded, noReads, singleSite bool
	for _, e := range j.during(c) {
		stranded, noReads, singleSite = stranded || e.strands(c.Site), noReads || e.NoReads, singleSite || e.SingleSite
	}
	switch {
	case c.Torn != "":
		j.breach("a torn read", c)
	case c.Stale && !stranded:
		j.breach("a flag with a lease holder in reach", c)
	case c.Errno == "":
		if c.Op == "mark" && len(c.Sites) != 2 && !singleSite {
			j.breach("a single-site save with both sites up", c)
		}
	case c.changes() && stranded && (c.Errno == "EROFS" || c.Errno == "EIO"):
	case !c.changes() && !c.Audit && noReads && c.Errno == "EIO":
	case c.Op == "mark" && c.Stale && c.Errno == "ENOENT":
	default:
		j.breach("an error that no fault excuses", c)
	}
}

// file takes a file's calls in the order that they ended. Each confirmed save and each
// unflagged read raises a floor, under which no later answer may fall.
func (j *court) file(calls []*call) {
	var floors []*call
	saves := map[uint64]*call{}
	for _, c := range j.unfinished {
		if c.Path == calls[0].Path {
			saves[c.Value] = c
		}
	}
	for _, c := range calls {
		if c.Op == "save" {
			saves[c.Value] = c
		}
		if (c.Op == "save" || c.Op == "read" && !c.Stale) && c.Errno == "" && (floors == nil || c.Value > floors[len(floors)-1].Value) {
			floors = append(floors, c)
		}
	}
	for _, c := range calls {
		if c.Op != "read" || c.Errno != "" || c.Torn != "" {
			continue
		}
		by := j.mustKnow(c)
		n := sort.Search(len(floors), func(i int) bool { return floors[i].End+j.skew >= by })
		switch save := saves[c.Value]; {
		case n > 0 && c.Value < floors[n-1].Value && (c.Stale || c.Audit):
			j.breach("a lost save", c, floors[n-1])
		case n > 0 && c.Value < floors[n-1].Value:
			j.breach("an old answer with no flag", c, floors[n-1])
		case c.Value == 0:
		case save == nil || c.End+j.skew < save.Start:
			j.breach("a read of what nobody had saved", c)
		case save.Errno == "EROFS":
			j.breach("a refused save that happened", c, save)
		}
	}
}

// sharedFile takes the calls on a file that anyone may save. Numbers give no order there.
// But a save that had ended, even in an error, is replaced by any that begins afterwards.
func (j *court) sharedFile(calls []*call) {
	saves := map[uint64]*call{0: {}}
	for _, c := range j.unfinished {
		if c.Path == calls[0].Path {
			saves[c.Value] = &call{Value: c.Value, Start: c.Start, End: math.MaxInt64 - j.skew}
		}
	}
	for _, c := range calls {
		if c.Op == "save" {
			saves[c.Value] = c
		}
	}
	for _, c := range calls {
		switch save := saves[c.Value]; {
		case c.Op != "read" || c.Errno != "" || c.Torn != "":
		case save == nil || c.End+j.skew < save.Start:
			j.breach("a read of what nobody had saved", c)
		case save.Errno == "EROFS":
			j.breach("a refused save that happened", c, save)
		default:
			by := j.mustKnow(c)
			for _, later := range saves {
				if later.Op == "save" && later.confirmed() && save.End+j.skew < later.Start && later.End+j.skew < by {
					j.breach("a save that an earlier one undid", c, save, later)
					break
				}
			}
		}
	}
}

// mustKnow returns the time up to which a read must know of every confirmed save.
func (j *court) mustKnow(read *call) int64 {
	by := read.Start
	for _, e := range j.during(read) {
		if !read.Stale || read.Audit {
			break
		} else if e.OldDisks {
			return 0
		}
		by = min(by, max(e.Start, e.Synced))
	}
	return by
}

func (j *court) counter(calls []*call) {
	winners := map[uint64]*call{}
	for _, c := range calls {
		if c.Op != "count" || !c.confirmed() {
			continue
		}
		if rival := winners[c.Value]; rival != nil {
			j.breach("two writers with one ETag", rival, c)
		}
		winners[c.Value] = c
	}
}

func (j *court) window(w *window) {
	var first *call
	for _, c := range j.calls {
		switch {
		case c.Start-j.skew < w.Start || w.End < c.End+j.skew:
		case c.confirmed() && w.ReadOnly:
			j.breach("a change with nowhere safe to put it", c)
		case c.confirmed() && w.Split:
			if first = cmp.Or(first, c); first.Site != c.Site {
				j.breach("two sites writing", first, c)
			}
		case c.Op == "mark" && c.Errno == "" && (slices.Contains(c.Sites, w.Down) || w.Split && len(c.Sites) != 1):
			j.breach("a mark that names a site out of reach", c)
		}
	}
}

// pauses prints the longest calls of the clients that go on, and how long the others
// waited, at most, for their first EROFS.
func (j *court) pauses(e *episode) {
	var write, read, refusal int64
	refused := map[string]bool{}
	for _, c := range j.calls {
		switch took := c.End - c.Start; {
		case c.End < e.Start || e.End < c.Start || c.Audit:
		case e.strands(c.Site):
			if c.Errno == "EROFS" && c.Start >= e.Start && !refused[c.Client] {
				refusal, refused[c.Client] = c.End-e.Start, true
			}
		case c.Op == "save":
			write = max(write, took)
		case c.Op == "read":
			read = max(read, took)
		}
	}
	seconds := func(d int64) float64 { return time.Duration(d).Seconds() }
	fmt.Fprintf(j.out, "%s %-32s write %5.2f s, read %5.2f s, EROFS after %5.2f s\n",
		time.Unix(0, e.Start).Format(time.TimeOnly), e.Fault, seconds(write), seconds(read), seconds(refusal))
}
