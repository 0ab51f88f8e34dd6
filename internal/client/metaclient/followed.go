package metaclient

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// followedLinks keeps the symbolic links that each user has read, until a change has told the primary of them.
// A dead client's late change to such a link then cannot take the path from under a save. One report is enough,
// since a change to the link that is made after it is from a client that was alive when the link was read.
// Directories that it has looked up are kept in the same way.
// See journal/bugs/X979-a-late-change-above-a-save.md.
type followedLinks struct {
	mu     sync.Mutex
	byUser map[uint32]map[uint64]time.Time // when each was last read; link zero stands for those that did not fit
	swept  time.Time
}

// A linkReport is the links that one change names.
type linkReport struct {
	links []uint64
	reads []time.Time // when each was last read
	made  time.Time
}

func (f *followedLinks) note(caller *wire.Caller, link uint64, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sweep(now)
	if f.byUser == nil {
		f.byUser = map[uint32]map[uint64]time.Time{}
	}
	links := f.byUser[caller.GetUid()]
	if links == nil {
		links = map[uint64]time.Time{}
		f.byUser[caller.GetUid()] = links
	}
	if _, known := links[link]; !known && len(links) >= wire.MaxFollowed {
		link = 0
	}
	links[link] = now
}

// sweep drops what was read so long ago that no change of a client that had died by then can still begin.
func (f *followedLinks) sweep(now time.Time) {
	if now.Sub(f.swept) < wire.EchoLasts {
		return
	}
	f.swept = now
	maps.DeleteFunc(f.byUser, func(_ uint32, links map[uint64]time.Time) bool {
		maps.DeleteFunc(links, func(_ uint64, read time.Time) bool { return now.Sub(read) > wire.EchoLasts })
		return len(links) == 0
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
	links := f.byUser[req.Caller.GetUid()]
	if len(links) == 0 {
		return linkReport{}
	}
	r := linkReport{slices.AppendSeq(make([]uint64, 0, len(links)), maps.Keys(links)), make([]time.Time, len(links)), now}
	slices.Sort(r.links)
	for i, link := range r.links {
		r.reads[i] = links[link]
	}
	return r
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
	links := f.byUser[caller.GetUid()]
	for _, link := range r.links {
		if links[link].Before(r.made) { // or it has been read again since
			delete(links, link)
		}
	}
}
