package replication

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// misleadsFor is how long after a flagged answer a program may destroy a file because of it.
const misleadsFor = 24 * time.Hour

// A hearsay is what a server knows of flagged answers, its own and the others'. Servers pass it on in their gossip,
// so the primary has it before one of them rejoins, and it lasts unless all who know restart together.
// See journal/429-servers-tell-of-flagged-answers.md.
type hearsay struct {
	until time.Duration
	// minutes is what to tell the others. It errs short, or each message's delay would put the end off again.
	minutes uint32
}

func (h *hearsay) tick(now time.Duration, flagged bool) {
	if flagged {
		h.until = now + misleadsFor
	}
	h.minutes = uint32(max(0, (h.until-now)/time.Minute-1))
}

func (h *hearsay) hear(now time.Duration, said *wire.JournalState) {
	if left := time.Duration(said.GetMisledMinutes()) * time.Minute; left > 0 {
		h.until = max(h.until, now+min(left, misleadsFor))
	}
}
