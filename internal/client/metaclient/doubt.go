package metaclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// errShown marks the refusal of a change whose earlier attempt may have been in a journal that flagged
// reads were answered from. The grid's history lacks that attempt, so the change can be tried again. But
// its caller must not be told that nothing happened. See journal/bugs/X535-a-refused-change-was-seen.md.
var errShown = errors.New("a site that was cut off may have shown an earlier attempt")

// markIfShown is for a change that a primary has refused. Within one epoch no record is cut,
// and no flagged read shows a lock.
func (r streamer) markIfShown(c *Call, epoch uint64, refusal error, now time.Time) error {
	if refusal == nil || !c.mayHaveHappened() || c.req.GetSetLock() != nil || epoch == c.epoch || !r.d.servers.mayHaveFlagged(c.started, now) {
		return refusal
	}
	return fmt.Errorf("%w; %w", refusal, errShown)
}

// A Doubt follows one change through the requests that are made for it. The zero Doubt is ready for use.
type Doubt struct{ shown bool }

// Note takes the error of each request.
func (d *Doubt) Note(err error) { d.shown = d.shown || errors.Is(err, errShown) }

// Outcome returns what to report of a change that is not to be tried again.
func (d *Doubt) Outcome(err error) error {
	if err == nil || !d.shown || errors.Is(err, wire.Unknown) {
		return err
	}
	return doubted{wire.Errorf(wire.Unknown, "a change in flight may have been seen at a cut-off site, and was then refused: %v", err), err}
}

// doubted is a refusal that is reported as an unknown outcome.
type doubted struct {
	error
	refusal error
}

func (d doubted) Unwrap() []error { return []error{d.error, errShown} }

// Refusal returns the primary's own answer, if a Doubt has hidden that, and otherwise err. It is for a caller
// that may try the change again: the grid's history lacks a refused change, whoever may have seen it.
func Refusal(err error) error {
	if d, is := errors.AsType[doubted](err); is {
		return d.refusal
	}
	return err
}

// handOver is Outcome, unless the caller will amend its save and keep a Doubt of its own.
func (d *Doubt) handOver(req *wire.Request, err error) error {
	if err != nil && d.shown && req.Session != 0 && wire.SaveIn(req) != nil {
		switch wire.KindOf(err) {
		case wire.NeedsCopy, wire.NeedsRepair, wire.LocksExpired, wire.SessionExpired:
			return fmt.Errorf("%w; %w", err, errShown)
		}
	}
	return d.Outcome(err)
}

// An Outlast is asked each time that a change whose outcome is unknown would be given up, and is given the error
// that the change would get. If it returns true the change stays pending. The change is then sent to the next
// primary under the same number, and so takes effect once at most. An Outlast must not block, or take a lock.
type Outlast func(unknown error) (keep bool)

type outlastKey struct{}

// WithOutlast returns a context whose changes have an Outlast.
func WithOutlast(ctx context.Context, o Outlast) context.Context {
	return context.WithValue(ctx, outlastKey{}, o)
}
