// Package admission decides how large a save may be and still carry its contents in the
// journal, inline. That spares the save a round trip, but costs the grid three
// times the writing. So all small saves go inline while that is affordable. When it is not, a
// limited rate goes to the smallest, where it buys the most round trips.
//
// Invariants:
//   - The limit is advice to clients. A save is turned away only while admission control is shut.
//   - Nothing here reads a clock or takes a lock.
//
// Why it is built this way:
//   - journal/044-inline-data.md
//   - journal/613-one-stall-and-other-loose-ends.md
//   - journal/622-a-jobs-first-wave.md
package admission

import (
	"cmp"
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// Tick is how often Adjust is due.
	Tick = 25 * time.Millisecond
	// destageBacklog is how many bytes may await destaging before admission control narrows.
	destageBacklog = catalog.MaxInlineBytes / 8

	// Shares of the rate: what goes inline when not all can, and a load too light to be
	// the cause of any trouble.
	inlineShare = 4
	lightShare  = 32

	// The journal has a queue if, for queueTicks, even the quickest commit took this much
	// longer than the quickest of the last few seconds. A shorter hiccup is gone before
	// narrowing could help, and the saves that it turned away would only be slower. So would
	// they after a queue of less than the round trip that the stores add.
	queueDelay  = 10 * time.Millisecond
	queueTicks  = 4
	memoryTicks = 400
	// calmTicks must pass between one step and a wider one.
	calmTicks = 8

	// A disk that cannot take the rate may stall in fits, with quick commits between. If the
	// average commit is stallDelay late, the stores would be no slower, and the rate is cut to
	// a share of what went inline. It recovers by a share each second, faster under a light load.
	stallDelay    = 20 * time.Millisecond
	stallTicks    = 16 // between cuts
	lateTicks     = 6  // before a cut; one is forgotten each second, so a lone hiccup costs nothing
	stallShare    = 0.6
	deepestCut    = 16
	recovery      = 0.04
	lightRecovery = 0.3
	// One long stall looks like such a disk. So the first cuts in aloneTicks are undone, once there has been none for undoTicks.
	aloneTicks = 1200
	undoTicks  = 40
)

// A Controller is one primary's. Take and Limit are for anyone, Committed for one goroutine,
// and Adjust for one other.
type Controller struct {
	tuning config.Tuning

	limit atomic.Int64 // what clients are told
	burst atomic.Uint32
	shut  atomic.Bool // inline bytes are refused

	middling middling

	// Since the last tick.
	offered, inlined atomic.Int64 // bytes of small saves, and those of them that were inline
	quickest         atomic.Int64 // of the commits, in nanoseconds; zero if there was none
	commits, took    atomic.Int64 // their number, and their nanoseconds in all

	// Only Adjust uses these.
	most                    int64
	rate                    float64 // bytes a second
	offeredRate, inlineRate float64
	floors                  [2]time.Duration // the quickest commits of this memory and the last
	afforded                float64          // the rate, as far as stalls have left it
	uncut                   float64          // what was afforded before cuts that are yet to be undone; otherwise zero
	usualCommit             time.Duration    // an average
	late                    float64          // ticks, of late, with the average commit late
	lastCut                 int              // a tick
	ticks, calm, slow       int
}

// New returns an admission controller that is fully open.
func New(t config.Tuning) *Controller {
	v := &Controller{tuning: t, afforded: float64(t.InlineRate), lastCut: -aloneTicks}
	v.fit(0)
	v.limit.Store(v.most)
	v.shareBurst(1)
	return v
}

// shareBurst divides a tick's bytes among the clients. When a job starts, all its writers send a save before the limit can move.
// The clients are rounded up to a power of two, since each is told of every change.
func (v *Controller) shareBurst(clients int) {
	share := int64(float64(v.tuning.InlineRate)*Tick.Seconds()) >> bits.Len(uint(max(clients, 1)-1))
	v.burst.Store(uint32(min(max(share, catalog.MaxInline), math.MaxUint32)))
}

// fit narrows admission control to a link that is full at the given rate. Zero is one that has
// room. The journal is not paced, so what goes inline in it must be small beside the link,
// both in all and in any one burst.
func (v *Controller) fit(linkRate float64) {
	v.most, v.rate = min(v.tuning.InlineBytes, catalog.MaxInline), v.afforded
	if linkRate > 0 {
		v.most, v.rate = min(v.most, max(int64(linkRate/8000), wire.TinyInline)), min(v.rate, linkRate/16)
	}
}

// Take counts a change, and reports whether it may have inline bytes. A client may
// not have heard the latest limit, so only an admission controller that is shut refuses.
func (v *Controller) Take(req *wire.Request) bool {
	uploads := wire.SaveIn(req).GetUploads()
	isMiddling := v.tuning.InlineMiddling && len(uploads) > 0 && int64(len(uploads[0].GetInline())) > v.tuning.InlineBytes
	for _, u := range uploads {
		if isMiddling {
			v.middling.inlined.Add(int64(len(u.GetInline())))
			continue
		}
		v.inlined.Add(int64(len(u.GetInline())))
		bundled := u.GetReceiptsFollow() && u.GetSize() <= uint64(v.limit.Load()) // by its client's own choice
		if u.GetSize() <= uint64(v.tuning.InlineBytes) && !bundled {
			v.offered.Add(int64(u.GetSize()))
		}
	}
	return !v.shut.Load()
}

// Committed notes how long a record took.
func (v *Controller) Committed(took time.Duration) {
	v.took.Add(int64(took))
	v.commits.Add(1)
	if was := v.quickest.Load(); was == 0 || int64(took) < was {
		v.quickest.Store(int64(took))
	}
}

// queued reports whether records are waiting for the link or a disk.
func (v *Controller) queued() bool {
	v.ticks++
	if v.ticks%memoryTicks == 0 {
		v.floors = [2]time.Duration{0, v.floors[0]}
	}
	quickest := time.Duration(v.quickest.Swap(0))
	if quickest == 0 {
		return false
	}
	v.floors[0] = min(cmp.Or(v.floors[0], quickest), quickest)
	v.slow++
	if quickest <= queueDelay+v.floor() {
		v.slow = 0
	}
	return v.slow >= queueTicks
}

// floor returns the quickest commit of the last few seconds.
func (v *Controller) floor() time.Duration {
	return min(cmp.Or(v.floors[0], v.floors[1]), cmp.Or(v.floors[1], v.floors[0]))
}

// learn finds the rate that the disks can take.
func (v *Controller) learn(elapsed time.Duration) {
	if commits := v.commits.Swap(0); commits > 0 {
		v.usualCommit += (time.Duration(v.took.Swap(0)/commits) - v.usualCommit) / 4
	}
	most := float64(v.tuning.InlineRate)
	v.late = max(v.late-elapsed.Seconds(), 0)
	if v.usualCommit >= v.floor()+stallDelay {
		v.late = min(v.late+1, 2*lateTicks)
	}
	switch light := most / lightShare; {
	case v.offeredRate < light:
		v.afforded *= 1 + lightRecovery*elapsed.Seconds()
	case v.usualCommit < v.floor()+stallDelay:
		v.afforded *= 1 + recovery*elapsed.Seconds()
	case v.late >= lateTicks && v.inlineRate > most/deepestCut && v.ticks >= v.lastCut+stallTicks:
		if v.ticks >= v.lastCut+aloneTicks {
			v.uncut = v.afforded
		}
		v.afforded, v.lastCut = stallShare*min(v.inlineRate, v.afforded), v.ticks
	}
	if v.ticks >= v.lastCut+undoTicks && v.usualCommit < v.floor()+stallDelay {
		v.afforded, v.uncut = max(v.afforded, v.uncut), 0
	}
	v.afforded = min(max(v.afforded, most/deepestCut), most)
	v.rate = min(v.rate, v.afforded)
}

// Conditions are what an admission controller cannot see for itself.
type Conditions struct {
	Undestaged   uint64  // bytes that have ridden, and are not yet on the stores
	CanDestage   bool    // there are stores to take them
	FullLinkRate float64 // bytes a second; zero while the link has room
	Clients      int     // that could begin to save
}

// Adjust moves the limit a step, given what has happened since the last.
func (v *Controller) Adjust(elapsed time.Duration, c Conditions) {
	v.fit(c.FullLinkRate)
	v.shareBurst(c.Clients)
	inlineNow := float64(v.inlined.Swap(0)) / elapsed.Seconds()
	v.offeredRate += (float64(v.offered.Swap(0))/elapsed.Seconds() - v.offeredRate) / 4
	v.inlineRate += (inlineNow - v.inlineRate) / 4
	limit, queued := v.limit.Load(), v.queued()
	v.learn(elapsed)
	allowed := v.rate
	if v.offeredRate > v.rate {
		allowed /= inlineShare
	}
	v.calm++
	switch {
	case c.Undestaged > destageBacklog, min(inlineNow, v.inlineRate) > allowed, queued && inlineNow > v.rate/lightShare:
		limit, v.calm = limit/2, 0
	case v.offeredRate < v.rate/lightShare:
		limit = v.most
	case v.calm >= calmTicks && (v.offeredRate <= v.rate || 2*v.inlineRate < allowed):
		limit, v.calm = limit*2, 0
	}
	v.limit.Store(min(max(limit, wire.TinyInline), v.most))
	v.shut.Store(!c.CanDestage || v.most == 0)
	idle := limit >= v.most && !queued && c.FullLinkRate == 0 && v.offeredRate < v.rate/lightShare && c.Undestaged < destageBacklog/2
	v.middling.adjust(elapsed, idle && v.tuning.InlineMiddling, v.rate)
}

// Limit returns the most bytes that should go inline in one save.
func (v *Controller) Limit() uint32 {
	if v.shut.Load() {
		return 0
	}
	return uint32(v.limit.Load())
}

// Limits are what clients are told: Limit, MiddlingLimit, and wire.Availability's InlineBurst.
type Limits struct{ Small, Middling, Burst uint32 }

// Limits returns them.
func (v *Controller) Limits() Limits { return Limits{v.Limit(), v.MiddlingLimit(), v.burst.Load()} }
