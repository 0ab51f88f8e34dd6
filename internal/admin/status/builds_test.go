package status

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A calledState is one whose servers have seen some peers, or that all fail with an error.
type calledState struct {
	scenario
	peers []*wire.PeerBuild
	err   error
}

func (s *calledState) Ask(ctx context.Context, server string, req *wire.Request) (*wire.Reply, error) {
	if s.err != nil {
		return nil, s.err
	}
	reply, err := s.scenario.Ask(ctx, server, req)
	reply.Status.Build, reply.Status.Peers = "v2", s.peers
	return reply, err
}

func (s *calledState) says(t *testing.T, phrases ...string) *Report {
	t.Helper()
	grid := s.grid()
	grid.Gateways = []config.Gateway{{Name: "web1", Site: "northgate"}, {Name: "web2", Site: "southmere"}}
	r, text := Collect(t.Context(), grid, s), new(strings.Builder)
	if err := r.WriteText(text); err != nil {
		t.Fatal(err)
	}
	for _, phrase := range phrases {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), phrase) {
			t.Errorf("it does not say %q:\n%s", phrase, text)
		}
	}
	return r
}

func TestVersionsRefusalsAndDeadGatewaysAreShown(t *testing.T) {
	s := &calledState{scenario: scenario{primary: north1}, peers: []*wire.PeerBuild{
		{Role: "witness", Name: "witness", Build: "v1"},
		{Role: "store", Name: "southmere-store1", Fit: wire.PeerBuild_TOO_NEW},
		{Role: "centre", Name: "harwell", Fit: wire.PeerBuild_TOO_OLD},
		{Role: "gateway", Name: "web1", Build: "v2", QuietNanos: int64(time.Second)},
		{Role: "gateway", Name: "web2", Build: "v2", QuietNanos: int64(time.Minute)},
	}}
	r := s.says(t, "Some nodes or clients are refused for their builds.", "witness up v1", "northgate-meta1 up primary; v2",
		"southmere-store1 is being refused, for a build of twinfs that is too new", "centre/harwell is being refused, for a build of twinfs that is too old",
		"web1 up", "web2 is down")
	if r.Healthy() {
		t.Error("it passes for healthy")
	}
}

func TestACommandOfAnotherBuildSaysSo(t *testing.T) {
	s := &calledState{err: fmt.Errorf("%w: it runs a newer twinfs", transport.ErrIncompatible)}
	s.says(t, "This build of twinfs cannot work with the grid's", "it runs a newer twinfs", "northgate-meta1 incompatible")
}
