// Package saveplan decides how a save is made, and what follows when it fails. It does no I/O and reads no clock.
//
// A save is one or more attempts, and an attempt is one or more rounds. Make plans a round. Next says whether
// a round's error calls for another round. Judge says what becomes of the bytes when an attempt has failed.
package saveplan

import (
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Route is how a save's bytes reach both sites.
type Route int

const (
	// Uploaded bytes are on the stores before the request is sent, and the request has their receipts.
	// That is for a retry, and for where Named would gain nothing.
	Uploaded Route = iota
	// Inline bytes are in the request.
	Inline
	// Named bytes travel while the request does. That names their blob, and waits at the primary for the stores' receipts.
	Named
)

// Facts are what a plan depends on.
type Facts struct {
	Buffers  int   // that the edits use
	Unsent   int64 // the size of the only buffer, or zero if its upload has begun
	Nameable int64 // the size of the buffer whose stores will tell the primary, or could yet be asked to; else zero
	Attrs    bool  // a change of attributes has been answered, and waits for this save
	Crowded  bool  // the client is at the site without the primary, and has many saves under way

	InlineLimit int64 // the most that the primary takes inline
	// MiddlingLimit is the same for this save, if it is longer, and the primary and the paths have room to spare.
	MiddlingLimit int64
	BothSites     bool // both are in sync
	PrimaryFar    bool // the primary is at another place than this client
	Protocol8     bool // any blob may be named, and not only a save's one blob of up to sizes.Middling
}

// ReceiptsMayFollow reports whether a request may set out before its receipts exist.
// Beside the primary there is no time to gain: the receipts pass the client on their way.
func (f Facts) ReceiptsMayFollow() bool { return f.BothSites && f.PrimaryFar }

// IsMiddling reports whether a save has one buffer that is yet to set out, and is not small.
func (f Facts) IsMiddling() bool { return f.Buffers == 1 && f.Unsent > max(f.InlineLimit, small) }

// small is the default of inline_bytes.
const small = 64 << 10

// A History is what the earlier rounds of an attempt have shown. The first round's is the zero History.
type History struct {
	Rounds  int
	Refused bool // the primary had no room for inline bytes, or no receipts in time
	Backlog bool // the router would not queue answered work behind other changes
}

// A Plan is one round.
type Plan struct {
	Route Route
	// AttrsFirst commits the answered change of attributes by itself, ahead of the bytes. Another client
	// may be waiting to see that change, and must not have to wait for a second round or a queue.
	AttrsFirst bool
}

// Make plans a round.
func Make(f Facts, h History) Plan {
	route, fits := Uploaded, f.Buffers == 1 && f.Unsent > 0 && f.Unsent <= f.InlineLimit
	switch {
	case h.Refused:
	// At the far site the stores are about as quick as the journal, and in bundles they cost the grid far less.
	case fits && f.Crowded && f.BothSites && !f.Attrs:
		route = Named
	case fits, f.IsMiddling() && f.Unsent <= f.MiddlingLimit && f.BothSites && !f.Attrs:
		route = Inline
	case f.Nameable > 0 && f.ReceiptsMayFollow() && (f.Protocol8 || f.Buffers == 1 && f.Nameable <= sizes.Middling):
		route = Named
	}
	return Plan{Route: route, AttrsFirst: f.Attrs && f.Buffers > 0 && (h.Refused || h.Backlog)}
}

// maxRounds bounds how often one attempt is amended and sent again.
const maxRounds = 8

// A Step follows a round. The zero Step ends the attempt.
type Step struct {
	Again bool
	Pause time.Duration // before the next round; it also lets news of a change of mode arrive
	TopUp bool          // after the pause, the uploads get more copies
}

// Next takes the outcome of a round. Every error that leads to another round has changed nothing.
func Next(p Plan, h History, demand Demand, err error) (Step, History) {
	step := Step{Again: true}
	pause := 10 * time.Millisecond << h.Rounds
	switch {
	case errors.Is(err, metaclient.ErrBacklog) && !h.Backlog:
		h.Backlog = true
		return step, h // nothing was sent, so it was no round
	case errors.Is(err, wire.SessionExpired), errors.Is(err, wire.LocksExpired):
	case errors.Is(err, wire.NeedsCopy) && p.Route != Uploaded:
		h.Refused = true
	case errors.Is(err, wire.NeedsCopy):
		step.Pause, step.TopUp = pause, true
	case errors.Is(err, wire.NeedsRepair) && demand != Background:
		step.Pause = pause
	default:
		return Step{}, h
	}
	if h.Rounds++; h.Rounds == maxRounds {
		return Step{}, h
	}
	return step, h
}
