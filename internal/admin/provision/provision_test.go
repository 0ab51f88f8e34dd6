package provision

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
)

func machines() Machines {
	return Machines{
		Metas:   []string{"west=w1,w2", "east=e1,::1"},
		Stores:  []string{"east=e1,e3", "west=w1:7400,w3", "west=w3"},
		Witness: "x:99", FirstPort: 7400, Data: "nodes",
	}
}

func TestEveryNodeOfANewGridCanStart(t *testing.T) {
	dir := t.TempDir()
	plan, err := machines().Plan(dir)
	if err == nil {
		_, err = Create(plan, time.Hour)
	}
	if err != nil {
		t.Fatal(err)
	}
	g, err := config.Load(plan.Path())
	if err != nil {
		t.Fatal(err)
	}
	var places []string
	for _, n := range g.Nodes {
		places = append(places, n.Name+"@"+n.Address)
		if _, _, err := transport.NodeDialer(g, n.Name, n.Role); err != nil || n.Data != filepath.Join(dir, "nodes", n.Name) {
			t.Errorf("%+v: %v", n, err)
		}
	}
	const want = "west-meta1@w1:7401 west-meta2@w2:7400 west-store1@w1:7400 west-store2@w3:7400 west-store3@w3:7401 " +
		"east-meta1@e1:7400 east-meta2@[::1]:7400 east-store1@e1:7401 east-store2@e3:7400 witness@x:99"
	if got := strings.Join(places, " "); got != want {
		t.Errorf("the nodes are\n%s, want\n%s", got, want)
	}
	if got := SharedHosts(g); len(got) != 1 || !strings.Contains(got[0], "west-store2 and west-store3") {
		t.Errorf("the warnings are %q", got)
	}
	if got := TooFewStores(g); len(got) > 0 {
		t.Errorf("the warnings are %q", got)
	}
	if got := TooFewStores(Plan(dir, DefaultSites, [2]int{2, 1})); len(got) != 1 || !strings.Contains(got[0], "southmere has stores on 1 machine") {
		t.Errorf("with one store at a site, the warnings are %q", got)
	}
	again, _ := machines().Plan(dir)
	if _, err := Create(again, time.Hour); err == nil || !strings.Contains(err.Error(), "never overwritten") {
		t.Errorf("a second grid in the same folder gave %v", err)
	}
}

func TestIncompletePlansAreExplained(t *testing.T) {
	for words, spoil := range map[string]func(*Machines){
		"two sites":      func(m *Machines) { m.Metas = m.Metas[:1] },
		"two metadata":   func(m *Machines) { m.Metas[0] = "west=w1" },
		"not SITE=HOST":  func(m *Machines) { m.Stores[0] = "e1" },
		`for "north"`:    func(m *Machines) { m.Stores[0] = "north=n1" },
		"east has no st": func(m *Machines) { m.Stores = m.Stores[1:] },
		"give --witness": func(m *Machines) { m.Witness = "" },
	} {
		m := machines()
		spoil(&m)
		if _, err := m.Plan("/grid"); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want an error with %q", err, words)
		}
	}
}

func TestANewStoreIsSetUpLikeItsNeighbours(t *testing.T) {
	m := machines()
	m.Data, m.MetricsOffset = "/srv/twinfs", 2000
	g, err := m.Plan("/etc/twinfs")
	if err != nil {
		t.Fatal(err)
	}
	got := LikeItsNeighbours(g, config.Node{Name: "east-store3", Site: "east", Address: "e4:7400"})
	if got.Data != "/srv/twinfs/east-store3" || got.Metrics != "e4:9400" {
		t.Errorf("on a machine of its own, it is %+v", got)
	}
	got = LikeItsNeighbours(g, config.Node{Name: "east-store3", Site: "east", Address: "e3:7401", Data: "/disk2"})
	if got.Data != "/disk2" || got.Metrics != "e3:9401" {
		t.Errorf("beside another store, it is %+v", got)
	}
	if got = LikeItsNeighbours(g, config.Node{Name: "east-store3", Site: "east", Address: "e3:5400"}); got.Metrics != "e3:7401" {
		t.Errorf("where its metrics would have another store's port, it is %+v", got)
	}
}

func TestX3510AReplacementThatFailsLeavesTheCredential(t *testing.T) {
	plan, err := machines().Plan(t.TempDir())
	if err == nil {
		_, err = Create(plan, time.Hour)
	}
	if err != nil {
		t.Fatal(err)
	}
	// Nodes that are inline tables can be read, but not edited.
	text, _ := os.ReadFile(plan.Path())
	tables := strings.Split(string(text), "[[node]]")
	inline := "node = ["
	for _, table := range tables[1:] {
		inline += "{" + strings.ReplaceAll(strings.TrimSpace(table), "\n", ",") + "},"
	}
	if err := os.WriteFile(plan.Path(), []byte(inline+"]\n"+tables[0]), 0o600); err != nil {
		t.Fatal(err)
	}
	g, err := config.Load(plan.Path())
	if err != nil {
		t.Fatal(err)
	}
	node := g.Nodes[0]
	before, _ := os.ReadFile(g.Credential(node.Name))
	if Replace(g, node) == nil {
		t.Fatal("the configuration was edited")
	}
	if after, err := os.ReadFile(g.Credential(node.Name)); err != nil || !bytes.Equal(before, after) {
		t.Errorf("the credential has changed: %v", err)
	}
}
