package status

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	takeoverPatience = 30 * time.Second
	takeoverPoll     = 50 * time.Millisecond
	// witnessPatience is how long servers that have just started may take to hear from the witness.
	witnessPatience = 3 * time.Second
)

// A Router also finds the primary.
type Router interface {
	Asker
	Do(ctx context.Context, request *wire.Request) (*wire.Reply, error)
}

func siteIndex(grid *config.Grid, site string) (int, error) {
	index, ok := grid.SiteIndex(site)
	if !ok {
		return 0, fmt.Errorf("there is no site %q; choose %s or %s", site, grid.Sites[0], grid.Sites[1])
	}
	return index, nil
}

// Switchover moves the write lease to a site that is in sync, and returns once
// that site takes writes.
func Switchover(ctx context.Context, grid *config.Grid, router Router, site string) (*Report, error) {
	index, err := siteIndex(grid, site)
	if err != nil {
		return nil, err
	}
	switch r := Inspect(ctx, grid, router); {
	case r.Mode == ReadOnly:
		return nil, fmt.Errorf("cannot move the lease to %s: the grid is read-only; `twinfs status` says why", site)
	case r.LeaseSite == site:
		return r, nil
	case r.Mode == SingleSite:
		return nil, fmt.Errorf("cannot move the lease to %s: it is not in sync; try again when `twinfs status` says two-site", site)
	}
	_, err = router.Do(ctx, &wire.Request{Op: &wire.Request_Switchover{Switchover: &wire.Switchover{Site: uint32(index)}}})
	if err != nil {
		return nil, fmt.Errorf("cannot move the lease to %s: %w; see `twinfs status`", site, err)
	}
	return AwaitTakeover(ctx, grid, router, site)
}

// ErrNotYet is for an order that was accepted, and may still take effect.
var ErrNotYet = errors.New("is not taking writes yet")

// AwaitTakeover waits, for a while, until a site takes writes.
func AwaitTakeover(ctx context.Context, grid *config.Grid, asker Asker, site string) (*Report, error) {
	ctx, stop := context.WithTimeout(ctx, takeoverPatience)
	defer stop()
	for {
		if r := Collect(ctx, grid, asker); r.LeaseSite == site && r.Mode != ReadOnly {
			return r, nil
		}
		if !wait.Sleep(ctx, takeoverPoll) {
			return nil, fmt.Errorf("the request was accepted, but %s %w (%w); `twinfs status` says why", site, ErrNotYet, ctx.Err())
		}
	}
}

// A Promotion is a plan to make a stale site the lease holder, and so to give up
// what only the other site has.
type Promotion struct {
	Site, Lose string
	Server     string // the whole server at Site with the newest journal

	grid           *config.Grid
	epoch          uint64 // the grid's, when the plan was made
	has, committed *wire.Position
	events         []Event
	silent         []string // the servers at Site that do not answer, and may have newer journals
	rival          string   // describes the other history, if the two are in conflict
	neighbour      string   // likewise, if that may be at Site too
}

// ErrHoldsLease is for a promotion that is not needed, or has been made.
var ErrHoldsLease = errors.New("holds the lease already")

// PlanPromotion works out what a forced promotion would lose. It changes nothing.
func PlanPromotion(ctx context.Context, grid *config.Grid, asker Asker, site, lose string) (*Promotion, error) {
	index, err := siteIndex(grid, site)
	if err != nil {
		return nil, err
	}
	s := ask(ctx, grid, asker, fully)
	for end := time.Now().Add(witnessPatience); !s.hearsWitness(site) && time.Now().Before(end) && wait.Sleep(ctx, takeoverPoll); {
		s = ask(ctx, grid, asker, fully)
	}
	r := s.report()
	p := &Promotion{Site: site, Lose: grid.Sites[1-index], grid: grid, epoch: r.Epoch, events: r.Events}
	switch {
	case lose != "" && lose != p.Lose:
		return nil, fmt.Errorf("promoting %s gives up %s's changes, not %q's; check the names", site, p.Lose, lose)
	case r.LeaseSite == site:
		return nil, fmt.Errorf("%s %w; see `twinfs status`", site, ErrHoldsLease)
	case r.LeaseSite != "":
		return nil, fmt.Errorf("%s is serving, so nothing need be lost; use `twinfs switchover %s`", r.LeaseSite, site)
	case len(r.names("witness", "", Down)) > 0:
		return nil, fmt.Errorf("cannot promote %s without the witness; start it, which may be all that is needed", site)
	}
	for _, answer := range s.answers {
		if answer.Committed.Compare(p.committed) > 0 {
			p.committed = answer.Committed
		}
	}
	if r.Conflict {
		p.rival, p.neighbour = s.describeHistory(p.Lose), s.describeNeighbour(site)
	}
	p.Server, p.has = s.newestAt(site)
	p.silent = r.names(config.RoleMeta, site, Down)
	if p.Server == "" {
		return nil, fmt.Errorf("cannot promote %s: no metadata server there answers with a whole namespace; start them and try again", site)
	}
	return p, nil
}

// hearsWitness reports whether each of a site's servers that has answered does. The one that
// takes the order goes by what it has heard, as of whether the witness's disk is empty.
func (s *survey) hearsWitness(site string) bool {
	witness := s.grid.Voters()[membership.Witness].Name
	for _, answer := range s.answers {
		if server, _ := s.grid.Node(answer.Server); server.Site == site && !voterIn(answer, witness).GetHeard() {
			return false
		}
	}
	return true
}

// Loss says in plain words what the promotion gives up.
func (p *Promotion) Loss() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Promoting %s gives up every change that only %s has.\n\n", p.Site, p.Lose)
	fmt.Fprintf(&b, "  %s has the journal up to record %s (epoch %d).\n", p.Server, human.Number(p.has.GetSeq()), p.has.GetEpoch())
	for _, name := range p.silent {
		fmt.Fprintf(&b, "  %s does not answer, and may have more. Start it first if you can: what it has beyond that record is given up too.\n", name)
	}
	if p.neighbour != "" {
		fmt.Fprintf(&b, "  %s\n", p.neighbour)
	}
	if p.rival != "" {
		fmt.Fprintf(&b, "  %s\n  It will be set aside, and `twinfs salvage` can recover its files.\n", p.rival)
		return b.String()
	}
	if known := p.committed.GetSeq(); known > p.has.GetSeq() {
		fmt.Fprintf(&b, "  %s is known to have reached record %s (epoch %d).\n", p.Lose, human.Number(known), p.committed.GetEpoch())
		fmt.Fprintf(&b, "  At least %s will be lost: saves, renames and deletions that users were told had succeeded.\n", human.Count(known-p.has.GetSeq(), "change"))
	} else {
		fmt.Fprintf(&b, "  No later change is known, but %s may have confirmed some that nobody within reach heard of.\n", p.Lose)
	}
	fmt.Fprintf(&b, "  Files whose contents never reached %s cannot be read.\n", p.Site)
	if len(p.events) > 0 {
		last := p.events[len(p.events)-1]
		fmt.Fprintf(&b, "  The membership last changed at %s: %s.\n", last.Time.Format(time.DateTime), last.Reason)
	}
	return b.String()
}

// Force carries out the promotion, and returns once the site takes writes. It needs the authority's signed list of revocations.
func (p *Promotion) Force(ctx context.Context, asker Asker, revocations []byte) (*Report, error) {
	asking, stop := context.WithTimeout(ctx, takeoverPatience)
	defer stop()
	order := &wire.Promote{LoseSite: p.Lose, Revocations: revocations}
	if _, err := asker.Ask(asking, p.Server, &wire.Request{Op: &wire.Request_Promote{Promote: order}}); err != nil {
		return nil, fmt.Errorf("cannot promote %s: %w; see `twinfs status`", p.Server, err)
	}
	return AwaitTakeover(ctx, p.grid, asker, p.Site)
}

// WasForced reports whether the site has the lease by this promotion. It may have won an ordinary election
// first, which gives nothing up and revokes nothing, and moves the epoch on only a little.
func (p *Promotion) WasForced(after *Report) bool {
	return after.Epoch < p.epoch || after.Epoch >= p.epoch+wire.ForcedEpochs
}
