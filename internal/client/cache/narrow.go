package cache

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// One callback covers all of a quiet directory. One whose entries keep changing gets none, so there an answer rests only
// on the name or the file that it shows. That costs the primary a callback for each, and so is only for questions that recur.
// See journal/487-callbacks-by-name.md.
const (
	missesForNarrow = 3
	maxRecurring    = 1 << 14
)

// dependenciesFor chooses what an answer is to rest on.
func (c *Cache) dependenciesFor(now time.Time, k key, reply *wire.Reply) *wire.Dependencies {
	contested := func(s uint64) bool { return wire.Subject(s).IsEntries() && c.isContested(now, wire.Subject(s)) }
	if reply.NarrowDependencies == nil || !slices.ContainsFunc(reply.Dependencies.Subjects, contested) {
		return reply.Dependencies
	}
	if c.recurring == nil || len(c.recurring) >= maxRecurring {
		c.recurring = map[key]int{}
	}
	if c.recurring[k]++; c.recurring[k] < missesForNarrow {
		return reply.Dependencies
	}
	return reply.NarrowDependencies
}

// isContested reports whether the primary has lately refused or recalled a subject. It is false
// while the client merely holds off after a change of its own, since more of those are likely.
func (c *Cache) isContested(now time.Time, s wire.Subject) bool {
	return c.bySubject[s] == nil && c.isUnsettled(now, s) && c.unsettled[s].length > 0
}
