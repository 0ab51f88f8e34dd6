package saveplan

import "sync/atomic"

// A client is crowded from when crowdBegins saves are under way, until only crowdEnds are. The gap keeps a steady load on one route.
// A bundle has about one file for each 20 saves under way, and with fewer than two it is slower and dearer than going inline.
// See journal/254-the-servers-share-of-a-save.md.
const crowdBegins, crowdEnds = 96, 40

// A Crowd counts a client's saves that are under way. The zero Crowd has none. It is safe for concurrent use.
type Crowd struct {
	saves   atomic.Int32
	crowded atomic.Bool
}

// Enter counts a save until Leave.
func (c *Crowd) Enter() {
	if c.saves.Add(1) >= crowdBegins {
		c.crowded.Store(true)
	}
}

// Leave follows Enter.
func (c *Crowd) Leave() {
	if c.saves.Add(-1) <= crowdEnds {
		c.crowded.Store(false)
	}
}

// Crowded gives Facts.Crowded.
func (c *Crowd) Crowded() bool { return c.crowded.Load() }
