package saveplan

import (
	"sync/atomic"
	"time"
)

// Inline bytes hold up all of a client's later changes, and the journal's other records, for as long as they take on the way.
// So a middling save goes inline only if the last one, by whichever route, took under promptSave, and ended within paceLasts.
const promptSave, paceLasts = 100 * time.Millisecond, time.Minute

// A Pace remembers how a client's last middling save went. The zero Pace has seen none. It is safe for concurrent use.
type Pace struct{ prompt atomic.Pointer[time.Time] }

// Note is for a middling save that has ended.
func (p *Pace) Note(began, ended time.Time, err error) {
	if err != nil || ended.Sub(began) >= promptSave {
		p.prompt.Store(nil)
	} else {
		p.prompt.Store(&ended)
	}
}

// IsPrompt reports whether the paths have lately carried such a save promptly.
func (p *Pace) IsPrompt(now time.Time) bool {
	ended := p.prompt.Load()
	return ended != nil && now.Sub(*ended) < paceLasts
}
