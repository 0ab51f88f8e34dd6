package transport

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestQ21APeerWithTheSitesInAnotherOrderIsRefused(t *testing.T) {
	b := newTwoBuilds(t)
	meta := config.Node{Name: "meta", Role: config.RoleMeta, Site: "north", Address: b.listener.Addr().String()}
	grid := func(sites ...string) *config.Grid {
		return &config.Grid{ID: "grid", Sites: [2]string(sites), Nodes: []config.Node{meta, {Name: "far", Role: config.RoleMeta, Site: "south"}}}
	}
	ping := func(g *config.Grid) error {
		channel, err := (&Dialer{Grid: g, Cred: b.user}).Dial(meta)
		if err != nil {
			return err
		}
		defer channel.Close()
		return Ping(t.Context(), channel)
	}
	b.meta.Order = grid("north", "south").Order()
	server := b.serve(spoken())
	if err := ping(grid("north", "south")); err != nil {
		t.Fatal(err)
	}
	if err := ping(grid("south", "north")); !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), "another order") {
		t.Fatalf("with the sites swapped: %v", err)
	}
	if fit := b.peerVersion(server).Fit; fit != wire.PeerBuild_OTHER_ORDER {
		t.Errorf("the server takes it for %v", fit)
	}
}

func TestQ2ANodeOverOneStepOfTheSealKeyAwayIsRefused(t *testing.T) {
	b := newTwoBuilds(t)
	authority, err := auth.NewAuthority("grid")
	if err == nil {
		b.meta, err = authority.Issue(auth.RoleMeta, "meta", "north", time.Hour)
	}
	if err != nil {
		t.Fatal(err)
	}
	b.serve(spoken())
	for steps := 1; steps <= 3; steps++ {
		authority.TakeSealStep()
		if b.store, err = authority.Issue(auth.RoleStore, "store", "north", time.Hour); err == nil {
			err = b.ping(spoken())
		}
		if steps == 1 && err != nil || steps > 1 && !errors.Is(err, ErrIncompatible) {
			t.Errorf("%d steps apart: %v", steps, err)
		}
	}
}
