package primary

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const surveyEvery = 250 * time.Millisecond

// A linkSurvey keeps in touch with the link's coordinators, of which each metadata server is one.
type linkSurvey struct {
	state  transactions
	dialer *transport.Dialer
	site   int // the primary's
	log    *slog.Logger

	latest [membership.Witness]atomic.Pointer[wire.LinkUse] // by member
}

// survey keeps one server's coordinator told of the policy, and notes what it
// has handed out.
func (l *linkSurvey) survey(ctx context.Context, member membership.ID) {
	conn, err := l.dialer.Dial(l.dialer.Grid.Metas()[member])
	if err != nil {
		l.log.Error("the link's policy cannot be passed on", "error", err)
		return
	}
	defer conn.Close()
	ticker := time.NewTicker(surveyEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		var policy *wire.LinkPolicy
		if l.state.View(ctx, func(r kv.Reader) (err error) { policy, err = catalog.LinkPolicy(r); return err }) != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, 8*surveyEvery)
		use, _ := wire.NewPacingClient(conn).Survey(ctx, policy) // the status shows a server that is down
		cancel()
		l.latest[member].Store(use)
	}
}

func (l *linkSurvey) uses() (uses []*wire.LinkUse) {
	for member := range l.latest {
		if use := l.latest[member].Load(); len(use.GetShares()) > 0 {
			uses = append(uses, use)
		}
	}
	return uses
}

// fullRate returns the rate of the link away from this site if it is full, or zero.
func (l *linkSurvey) fullRate() (rate float64) {
	for _, use := range l.uses() {
		if int(use.From) == l.site && use.Full >= pace.FullFrom {
			rate += use.Rate
		}
	}
	return rate
}
