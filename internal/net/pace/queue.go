package pace

import (
	"cmp"
	"slices"
)

// Among saves, each class gets its weight's share when all want the link.
var weights = [classes]float64{Small: 8, Awaited: 3, Large: 1}

// narrowRate, in bytes a second, is that below which the classes of saves share alike. A small request then
// takes a good part of a second anyway, and a twelfth of the link would keep a file of under a MiB waiting for minutes.
// See journal/438-large-saves-on-a-narrow-link.md.
const narrowRate = 1e6

// A claim is the bytes that one sender's flow has asked for and not been permitted.
type claim struct {
	Flow
	id           uint64
	from         *sender
	wanted, unit int64
	leaf         *share // nil unless it is in the queue
}

// A share is a node of the queue: a group of claims, or one. It divides what it
// gets among those below it, by start-time fair queueing or in order of turn.
type share struct {
	key     int64
	weight  float64
	inTurn  bool
	bounded bool // it is a class that the window bounds
	parent  *share
	claim   *claim
	groups  map[int64]*share
	waiting []*share
	active  bool    // it is among its parent's waiting
	served  float64 // bytes over weight, on its parent's clock
	clock   float64
}

// A queue decides whose bytes cross next. It does no I/O.
//
//	saves ─┬─ small ─── user ─── flows
//	       ├─ awaited ─ user ─── flows
//	       └─ large ─── user ─┬─ flows with no turn
//	repair ─ flows            └─ files, in turn
type queue struct {
	root                 share
	saves, large, repair *share
}

func newQueue() *queue {
	q := &queue{}
	q.saves, q.repair = &share{parent: &q.root}, &share{parent: &q.root, bounded: true}
	q.saves.group(int64(Awaited), weights[Awaited]).bounded = true
	q.large = q.saves.group(int64(Large), weights[Large])
	q.setRepairPercent(DefaultRepairPercent)
	return q
}

func (q *queue) setRepairPercent(percent uint32) {
	q.repair.weight, q.saves.weight = float64(percent), float64(100-percent)
}

// weigh suits the classes' shares to the link's rate.
func (q *queue) weigh(rate float64) {
	for class := range Repair {
		weight := weights[class]
		if rate < narrowRate {
			weight = weights[Awaited]
		}
		q.saves.group(int64(class), weight).weight = weight
	}
}

func (s *share) group(key int64, weight float64) *share {
	g := s.groups[key]
	if g == nil {
		if s.groups == nil {
			s.groups = map[int64]*share{}
		}
		g = &share{key: key, weight: weight, parent: s}
		s.groups[key] = g
	}
	return g
}

func (q *queue) groupOf(f Flow) *share {
	if f.Class >= Repair {
		return q.repair
	}
	user := q.saves.group(int64(f.Class), weights[f.Class]).group(int64(f.User), 1)
	if f.Turn == 0 {
		return user.group(0, 1)
	}
	files := user.group(1, 1)
	files.inTurn = true
	return files
}

// bounds reports whether the window does. It always bounds the grid's own work.
func (q *queue) bounds(c Class) bool {
	return c == Awaited || c == Repair || c == Large && q.large.bounded
}

func (q *queue) empty() bool { return len(q.root.waiting) == 0 }

// add puts a claim in the queue, if it is not there.
func (q *queue) add(c *claim) {
	if c.leaf != nil {
		return
	}
	c.leaf = &share{key: c.Turn, weight: 1, parent: q.groupOf(c.Flow), claim: c}
	for s := c.leaf; s.parent != nil && !s.active; s = s.parent {
		// It gains nothing by having been idle, and is not forgiven what it has had.
		s.active, s.served = true, max(s.served, s.parent.clock)
		s.parent.waiting = append(s.parent.waiting, s)
	}
}

func (q *queue) remove(c *claim) {
	for s := c.leaf; s != nil && s.parent != nil && len(s.waiting) == 0; s = s.parent {
		i := slices.Index(s.parent.waiting, s)
		s.active, s.parent.waiting = false, slices.Delete(s.parent.waiting, i, i+1)
	}
	c.leaf = nil
}

// wants reports whether any claim below a share can be served, given the room in the window.
func (s *share) wants(room int64) bool {
	if s.bounded && room <= 0 {
		return false
	}
	return s.claim != nil || slices.ContainsFunc(s.waiting, func(below *share) bool { return below.wants(room) })
}

// next returns the share below s whose turn it is.
func (s *share) next(room int64) *share {
	ready := s.waiting
	if room <= 0 {
		ready = slices.DeleteFunc(slices.Clone(ready), func(below *share) bool { return !below.wants(room) })
	}
	next := slices.MinFunc(ready, s.compare)
	s.clock = max(s.clock, next.served)
	if len(ready) < len(s.waiting) {
		for _, below := range s.waiting {
			below.served = max(below.served, s.clock) // none is owed what it could not use
		}
	}
	return next
}

// take serves the next claim with about a quantum. The root must want the link.
func (q *queue) take(quantum, room int64) (c *claim, bytes int64) {
	s := &q.root
	for s.claim == nil {
		s = s.next(room)
	}
	c = s.claim
	bytes = min(c.wanted, max(quantum, c.unit))
	if q.bounds(c.Class) {
		bytes = min(bytes, max(room, minQuantum))
	}
	for ; s.parent != nil; s = s.parent {
		s.served += float64(bytes) / s.weight
	}
	c.wanted -= bytes
	if c.wanted == 0 {
		q.remove(c)
	}
	return c, bytes
}

func (s *share) compare(a, b *share) int {
	if s.inTurn {
		return cmp.Compare(a.key, b.key)
	}
	return cmp.Compare(a.served, b.served)
}

// tidy forgets the users who want nothing.
func (q *queue) tidy() {
	for _, class := range q.saves.groups {
		for key, user := range class.groups {
			if !user.active {
				delete(class.groups, key)
			}
		}
	}
}
