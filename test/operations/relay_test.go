package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	netrelay "github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A relayGrid has two relays, and credentials for their centre, for another centre and for a user.
type relayGrid struct {
	*gridtest.Grid
	t        *testing.T
	reserved ports.Set
}

func startRelayGrid(t *testing.T) *relayGrid {
	t.Helper()
	g := &relayGrid{Grid: gridtest.Start(t, "--mounts=0", "--stores=2", "--relays=2"), t: t}
	t.Cleanup(g.reserved.Release)
	for _, user := range []string{"ada", "bob"} { // no centre knows Bob
		g.Run("user", "add", user)
		g.Run("credential", "issue", "user/"+user)
	}
	for _, centre := range []string{gridtest.Centre, "other"} {
		g.Run("centre", "add", centre, "--allow-root")
		g.Run("credential", "issue", "centre/"+centre)
		if uid := os.Geteuid(); uid != 0 {
			g.Run("centre", "map", centre, "ada", fmt.Sprint(uid))
		}
	}
	return g
}

func (g *relayGrid) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *relayGrid) freeAddress() string {
	address, err := g.reserved.Any()
	g.must(err)
	return address
}

// walledIn returns a dialer that has no route to either site.
func (g *relayGrid) walledIn(credential string) *transport.Dialer {
	grid, err := config.Load(g.ConfigPath())
	g.must(err)
	grid.Link = g.freeAddress()
	d, err := transport.NewDialer(grid, grid.Credential(credential), "")
	g.must(err)
	d.Place = gridtest.Centre
	return d
}

func (g *relayGrid) computeNode(centre string) *client.Client {
	c, err := client.Dial(transport.WithDialer(g.t.Context(), g.walledIn(centre)), "", client.Options{})
	g.must(err)
	g.t.Cleanup(func() { c.Close() })
	return c
}

func (g *relayGrid) expectFile(c *client.Client, name string, want []byte) {
	if got, err := c.ReadFile(g.t.Context(), name); err != nil || !bytes.Equal(got, want) {
		g.t.Errorf("%s has %d bytes, which may be wrong: %v", name, len(got), err)
	}
}

func (g *relayGrid) awaitRelay(name, state string) {
	g.WaitFor(name+" to be "+state, func(r *status.Report) bool {
		return slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Name == name && n.State == state })
	})
}

func TestClientsWithNoRouteOutShareWhatTheirRelaysFetch(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, input := startRelayGrid(t), noise(8<<20)
	admin := g.Client(gridtest.North)
	g.must(admin.WriteFile(t.Context(), "input", input, 0o644))
	var job sync.WaitGroup
	for i := range 6 {
		node, output := g.computeNode(gridtest.Centre), noise(1<<20)
		job.Go(func() {
			g.expectFile(node, "input", input)
			if err := node.WriteFile(t.Context(), fmt.Sprint("output", i), output, 0o644); err != nil {
				t.Error(err)
			}
			g.expectFile(admin, fmt.Sprint("output", i), output)
		})
	}
	job.Wait()
	const metric = "twinfs_relay_fetched_bytes_total"
	if fetched := g.Metric("centre-relay1", metric) + g.Metric("centre-relay2", metric); fetched < 8<<20 || fetched > 20<<20 {
		t.Errorf("for six readers of 8 MiB, the relays fetched %.0f bytes", fetched)
	}

	for _, c := range []struct{ credential, to string }{
		{"other", "northgate-meta1"}, {"bob", "northgate-meta1"}, {config.Guest, "northgate-store1"}, {"northgate-store1", "northgate-meta1"}, {"centre-relay2", "northgate-meta1"},
		{gridtest.Centre, g.Config().Metas()[0].Address}, {gridtest.Centre, "northgate-gateway"}, {gridtest.Centre, "centre-relay2"}, {gridtest.Centre, "witness"},
	} {
		d := g.walledIn(c.credential)
		channel, err := d.Dial(d.Grid.Relays[0].Node())
		g.must(err)
		gridtest.Eventually(t, c.credential+" to be refused a way to "+c.to, func() error {
			_, err := netrelay.Through(d, channel).Connect(t.Context(), config.Node{Name: c.to})
			if err == nil {
				t.Errorf("%s was connected to %s", c.credential, c.to)
			} else if !errors.Is(err, wire.Unauthorized) {
				return err
			}
			return nil
		})
		channel.Close()
	}
}

func TestAnOperatorAddsAndRemovesARelay(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, input := startRelayGrid(t), noise(300<<10)
	address := g.freeAddress()
	before, err := os.ReadFile(g.ConfigPath())
	g.must(err)
	for why, args := range map[string][]string{
		"has no centre":      {"r1", "--centre=nowhere", "--address", address},
		"name is taken":      {"witness", "--centre=other", "--address", address},
		"is not HOST:PORT":   {"r1", "--centre=other", "--address=login1"},
		"credential of user": {"ada", "--centre=other", "--address", address},
	} {
		if _, err := g.Try(append([]string{"node", "add"}, args...)...); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("node add %v gave %v", args, err)
		}
	}
	if after, _ := os.ReadFile(g.ConfigPath()); !bytes.Equal(before, after) {
		t.Error("a refused command changed the configuration")
	}

	g.Run("node", "add", "r1", "--centre=other", "--address", address)
	g.awaitRelay("r1", status.Down)
	process := g.Command("relay", "r1", "--cache-memory=1MiB")
	g.must(process.Start())
	t.Cleanup(func() { _ = process.Process.Kill(); _ = process.Wait() })
	g.awaitRelay("r1", status.Up)
	g.must(g.computeNode("other").WriteFile(t.Context(), "input", input, 0o644))
	g.expectFile(g.computeNode("other"), "input", input)

	g.Run("node", "remove", "r1")
	if text, _ := os.ReadFile(g.ConfigPath()); !bytes.Equal(before, text) || !strings.Contains(g.Run("credential", "list"), "revoked") {
		t.Error("the relay is still listed, or its credential is good")
	}
}

func TestX3003AClientLeavesARelayThatReachesOnlyACutOffSite(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := startRelayGrid(t)
	g.Kill("centre-relay1", "centre-relay2")
	relay := g.Command("relay", "centre-relay1", "--lab-place", gridtest.South) // its route to Northgate is over the link
	g.must(relay.Start())
	defer func() { _, _ = relay.Process.Kill(), relay.Wait() }()
	var node *client.Client
	gridtest.Eventually(t, "the first relay to serve", func() (err error) {
		node, err = client.Dial(transport.WithDialer(t.Context(), g.walledIn(gridtest.Centre)), "", client.Options{})
		return err
	})
	defer node.Close()
	save := func() error { return node.WriteFile(t.Context(), "results", noise(1<<20), 0o644) }
	gridtest.Eventually(t, "a save through it", save)
	g.Start("centre-relay2")
	g.Cut(gridtest.North, gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	gridtest.Eventually(t, "a save through the second relay", save)
}
