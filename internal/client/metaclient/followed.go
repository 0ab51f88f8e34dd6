package metaclient

import (
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// followedLinks keeps the symbolic links that each user has read, until a change has told the primary of them.
// A dead client's late change to such a link then cannot take the path from under a save. One report is enough,
// since a change to the link that is made after it is from a client that was alive when the link was read.
// Directories that it has looked up are kept in the same way.
// See journal/bugs/X979-a-late-change-above-a-save.md.
type followedLinks struct {
	mu     wait.Latch
	byUser map[uint32]*linkList
	swept  time.Time

	pinned map[uint64]time.Time // directories that any user may pass unseen until then
}

// A linkList is in the order of the links' numbers. Link zero stands for those that did not fit.
type linkList struct {
	links []uint64
	reads []time.Time // when each was last read
}

// keep drops the links for which wanted is false.
func (l *linkList) keep(wanted func(link uint64, read time.Time) bool) {
	kept := 0
	for i, link := range l.links {
		if wanted(link, l.reads[i]) {
			l.links[kept], l.reads[kept] = link, l.reads[i]
			kept++
		}
	}
	l.links, l.reads = l.links[:kept], l.reads[:kept]
}

// A linkReport is the links that one change names.
type linkReport struct {
	linkList
	made time.Time
}

func (f *followedLinks) note(caller *wire.Caller, link uint64, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sweep(now)
	f.add(caller, link, now)
}

// notePinned is note for all users, and for the length of a lease.
func (f *followedLinks) notePinned(dir uint64, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sweep(now)
	if f.pinned == nil {
		f.pinned = map[uint64]time.Time{}
	}
	if _, known := f.pinned[dir]; !known && len(f.pinned) >= wire.MaxFollowed {
		dir = 0
	}
	f.pinned[dir] = now.Add(wire.CacheLease)
}

func (f *followedLinks) add(caller *wire.Caller, link uint64, now time.Time) {
	if f.byUser == nil {
		f.byUser = map[uint32]*linkList{}
	}
	l := f.byUser[caller.GetUid()]
	if l == nil {
		l = new(linkList)
		f.byUser[caller.GetUid()] = l
	}
	at, known := slices.BinarySearch(l.links, link)
	if !known && len(l.links) >= wire.MaxFollowed {
		link, at, known = 0, 0, l.links[0] == 0
	}
	if known {
		if l.reads[at].Before(now) {
			l.reads[at] = now
		}
	} else {
		l.links, l.reads = slices.Insert(l.links, at, link), slices.Insert(l.reads, at, now)
	}
}

// sweep drops what was read so long ago that no change of a client that had died by then can still begin.
func (f *followedLinks) sweep(now time.Time) {
	if now.Sub(f.swept) < wire.EchoLasts {
		return
	}
	f.swept = now
	maps.DeleteFunc(f.pinned, func(_ uint64, until time.Time) bool { return now.Sub(until) > wire.EchoLasts })
	maps.DeleteFunc(f.byUser, func(_ uint32, l *linkList) bool {
		l.keep(func(_ uint64, read time.Time) bool { return now.Sub(read) <= wire.EchoLasts })
		return len(l.links) == 0
	})
}

// reportFor returns what a change is to name, if it is of a kind that is made to a path.
func (f *followedLinks) reportFor(req *wire.Request, now time.Time) linkReport {
	if !req.Effects().Is(wire.ByPath) {
		return linkReport{}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sweep(now)
	for dir, until := range f.pinned {
		if now.Before(until) {
			until = now
		}
		f.add(req.Caller, dir, until)
	}
	l := f.byUser[req.Caller.GetUid()]
	if l == nil || len(l.links) == 0 {
		return linkReport{}
	}
	return linkReport{linkList{slices.Clone(l.links), slices.Clone(l.reads)}, now}
}

// toldLinks is when each link was last named on one stream. The primary applies what a change names to the
// stream's later changes too, until one has been made (primary/followed.go). So each reading of a link need be
// named only once, however many changes are in flight.
type toldLinks map[uint64]time.Time

// tell returns the part of a report that is news to the stream, for a change that is being sent on it now.
func (told toldLinks) tell(r linkReport, now time.Time) (news []uint64) {
	if told == nil {
		return r.links
	} else if len(told) > 16*wire.MaxFollowed {
		clear(told)
	}
	for i, link := range r.links {
		if !r.reads[i].Before(told[link]) {
			news, told[link] = append(news, link), now
		}
	}
	return news
}

// forget is for the report of a change that has been made.
func (f *followedLinks) forget(caller *wire.Caller, r linkReport) {
	if len(r.links) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if l := f.byUser[caller.GetUid()]; l != nil {
		l.keep(func(link uint64, read time.Time) bool {
			return !read.Before(r.made) || !slices.Contains(r.links, link) // the first has been read again since
		})
	}
}
