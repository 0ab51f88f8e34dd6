package primary

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// echoMargin is how much of its echo a change needs left, to reach the sequencer.
const echoMargin = time.Second

// A Client is what primaries know of one client's stream. The server makes it, and sets the exported fields.
type Client struct {
	Ctx     context.Context // ends with the stream
	Peer    auth.Identity
	Who     limits.Person
	Number  uint64 // tells it from the server's other streams
	Replies Replier
	Wake    wait.Notifier // rings when there is something to send

	session  atomic.Uint64 // the last that it has shown to be its own
	admitted atomic.Int64  // when sessionOf last checked its credential
	// turnedAway says that one of its changes has been, so that none which was sent later may overtake it.
	turnedAway atomic.Bool
	echo       atomic.Int64                  // the newest of the server's stamps that it is known to have had
	withdrawn  atomic.Pointer[[]uint64]      // as in its latest batch; nil for none
	echoWanted atomic.Bool                   // it has yet to be told so
	onEcho     atomic.Pointer[wait.Notifier] // set once one has been wanted
	followed   unnotedLinks

	aheadFrom atomic.Int64 // until then, none of its changes is run ahead

	// Only the goroutine that reads the stream changes these.
	leaseholder atomic.Pointer[leaseholder] // nil unless it caches
}

// A Replier sends replies down a stream. Its methods do not block.
type Replier interface {
	// Answer is called once for each call.
	Answer(Call, *wire.Reply)
	AnswerProvisionally(*wire.Reply)
}

// NoteAwaited takes what the client's latest batch says of the changes that it still wants.
func (c *Client) NoteAwaited(echo int64, withdrawn []uint64) {
	if len(withdrawn) == 0 {
		c.withdrawn.Store(nil)
	} else {
		c.withdrawn.Store(new(slices.Clone(withdrawn[:min(len(withdrawn), wire.MaxWithdrawn)])))
	}
	c.echo.Store(echo) // last, as it could revive those
	if echoed := c.onEcho.Load(); echoed != nil {
		echoed.Notify()
	}
}

func (c *Client) lastEcho() time.Duration { return time.Duration(c.echo.Load()) }

func (c *Client) askForEcho(echoed wait.Notifier) {
	c.onEcho.Store(&echoed)
	c.echoWanted.Store(true)
	c.Wake.Notify()
}

// TakeEchoWanted reports, once, that the client should echo the next stamp at once.
func (c *Client) TakeEchoWanted() bool { return c.echoWanted.Swap(false) }

func (c *Client) hasWithdrawn(id uint64) (found bool) {
	if ids := c.withdrawn.Load(); ids != nil {
		_, found = slices.BinarySearch(*ids, id)
	}
	return found
}

// EchoIsOld reports whether a change that was sent to the sequencer now would probably be too late.
func (c *Client) EchoIsOld(now time.Duration) bool { return c.mayHaveGivenUp(now + echoMargin) }

// mayHaveGivenUp reports whether the client could by now have told its callers that their
// changes failed. Run later, they would undo what others have saved in that belief.
func (c *Client) mayHaveGivenUp(now time.Duration) bool {
	echo := c.lastEcho()
	return c.Ctx.Err() != nil || echo != 0 && now-echo >= wire.EchoLasts
}

// A Cost is what the server has charged for a request's memory: to its stream's budget, and to its account.
type Cost struct{ Stream, Account int64 }

// A Call is a request that has yet to be answered.
type Call struct {
	*wire.Request
	From    *Client
	Cost    Cost
	Arrived time.Time
}

// Person returns whom the call counts against.
func (c Call) Person() limits.Person { return c.From.Who.For(c.Caller.GetUid()) }

func (c Call) answer(reply *wire.Reply) { c.From.Replies.Answer(c, reply) }

func (c Call) refuse(err error) { c.answer(&wire.Reply{Failure: wire.FailureOf(err)}) }

// TurnAway refuses a change that another primary must see to, and so all that follow it on its stream.
func (c Call) TurnAway(err error) {
	c.From.turnedAway.Store(true)
	c.refuse(err)
}
