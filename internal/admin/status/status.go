// Package status finds out what state a grid is in and says it in plain words.
// It also moves the write lease when an operator asks.
//
// It needs no lease holder. Every metadata server is asked for its own view. A
// serving primary's view is the truth; without one, the report rests on the
// newest view that could be had, and the grid counts as read-only.
//
// Why it is built this way:
//   - journal/001-status.md
package status

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// patience is how long a silent server is waited for.
	patience = 1500 * time.Millisecond
	// secondOpinion is how long the others have to answer once a primary has. Their
	// answers tell a cut path from a dead node, and of a restart that it has yet to notice.
	secondOpinion = 200 * time.Millisecond
)

// An Asker puts a request to one named metadata server.
type Asker interface {
	Ask(ctx context.Context, server string, request *wire.Request) (*wire.Reply, error)
}

// Collect asks the grid's metadata servers and reports what they say. Silence is
// a finding like any other, so it cannot fail. It is for those who ask again and
// again: a server that is a little late goes unheard.
func Collect(ctx context.Context, grid *config.Grid, asker Asker) *Report {
	return collect(ctx, grid, asker, quickly)
}

// Inspect is Collect for those who ask once, and act on the answer. It waits for each server that the primary hears.
func Inspect(ctx context.Context, grid *config.Grid, asker Asker) *Report {
	return collect(ctx, grid, asker, fully)
}

// A manner says whether a survey waits for a server that is alive and late.
type manner int

const (
	quickly manner = iota
	fully
)

func collect(ctx context.Context, grid *config.Grid, asker Asker, how manner) *Report {
	s := ask(ctx, grid, asker, how)
	// While a follower has its lease there was a primary a moment ago, which may only
	// be slow to answer.
	for end := time.Now().Add(patience); !s.best.Serving && slices.ContainsFunc(s.answers, leased); s = ask(ctx, grid, asker, how) {
		if time.Now().After(end) || !wait.Sleep(ctx, secondOpinion) {
			break
		}
	}
	return s.report()
}

func leased(answer *wire.Status) bool { return answer.ReadLease }

// A survey is the servers' answers.
type survey struct {
	grid    *config.Grid
	answers []*wire.Status
	best    *wire.Status // the answer to believe; empty if there was none
	refusal error        // set if a server turned the credential away
	// incompatible has the servers that cannot work with this build, by name.
	incompatible map[string]error
	// diskFaults has what the nodes say of their disks, through any server or by themselves.
	diskFaults map[string]*wire.DiskFault
}

func ask(ctx context.Context, grid *config.Grid, asker Asker, how manner) *survey {
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	type outcome struct {
		server string
		status *wire.Status
		err    error
	}
	servers := grid.Metas()
	outcomes := make(chan outcome)
	for _, server := range servers {
		go func() {
			reply, err := asker.Ask(ctx, server.Name, &wire.Request{Op: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}})
			outcomes <- outcome{server.Name, reply.GetStatus(), err}
		}()
	}

	s := &survey{grid: grid, best: &wire.Status{}, incompatible: map[string]error{}}
	awaited := slices.Clone(servers[:])
	isAlive := func(server config.Node) bool { return voterIn(s.best, server.Name).GetHeard() }
	for len(awaited) > 0 {
		o := <-outcomes
		awaited = slices.DeleteFunc(awaited, func(server config.Node) bool { return server.Name == o.server })
		if o.status != nil {
			s.add(o.status)
		} else {
			s.addFailure(o.server, o.err)
		}
		if s.best.Serving && (how == quickly || !slices.ContainsFunc(awaited, isAlive)) {
			defer time.AfterFunc(secondOpinion, stop).Stop()
		}
	}
	return s
}

func (s *survey) addFailure(server string, err error) {
	if fault := wire.DiskFaultIn(err); fault != nil {
		s.noteDisks(map[string]*wire.DiskFault{server: fault})
	} else if errors.Is(err, transport.ErrIncompatible) {
		s.incompatible[server] = err
	} else if err != nil && refused(err) {
		s.refusal = err
	}
}

func refused(err error) bool {
	kind := wire.KindOf(err)
	return kind == wire.Unauthorized || kind == wire.AccessDenied || kind == wire.NotPermitted
}

func (s *survey) add(answer *wire.Status) {
	s.answers = append(s.answers, answer)
	s.noteDisks(answer.DiskFaults)
	if len(s.answers) == 1 || newer(answer, s.best) {
		s.best = answer
	}
}

func newer(a, b *wire.Status) bool {
	switch {
	case a.Serving != b.Serving:
		return a.Serving
	case a.Epoch != b.Epoch:
		return a.Epoch > b.Epoch
	}
	if order := a.Committed.Compare(b.Committed); order != 0 {
		return order > 0
	}
	return a.Server == a.Primary
}

// answerOf returns what a server said, or nil.
func (s *survey) answerOf(server string) *wire.Status {
	for _, answer := range s.answers {
		if answer.Server == server {
			return answer
		}
	}
	return nil
}

// voterIn returns what an answer says of a voter, or nil.
func voterIn(answer *wire.Status, name string) *wire.VoterStatus {
	for _, voter := range answer.GetVoters() {
		if voter.Name == name {
			return voter
		}
	}
	return nil
}

// hearerOf returns the answer of some server that hears a voter, the voter's
// own for preference, or nil.
func (s *survey) hearerOf(name string) *wire.Status {
	if own := s.answerOf(name); own != nil {
		return own
	}
	for _, answer := range s.answers {
		if voterIn(answer, name).GetHeard() {
			return answer
		}
	}
	return nil
}
