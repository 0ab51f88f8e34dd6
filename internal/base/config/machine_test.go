package config

import (
	"crypto/rand"
	"strings"
	"testing"
)

func TestX134NodesShareAMachineOnlyUnderOneName(t *testing.T) {
	g := &Grid{ID: rand.Text()}
	claim := func(name, role, address string) (func(), error) {
		return g.ClaimMachine(Node{Name: name, Role: role, Site: "north", Address: address})
	}
	var releases []func()
	for _, n := range [][3]string{{"a", RoleStore, "n1:1"}, {"b", RoleStore, "N1.:2"}, {"c", RoleMeta, "10.0.0.1:3"}, {"d", RoleStore, "127.0.0.2:4"}} {
		release, err := claim(n[0], n[1], n[2])
		if err != nil {
			t.Fatal(err)
		}
		releases = append(releases, release)
	}
	if _, err := claim("e", RoleMeta, "n1:5"); err == nil || !strings.HasPrefix(err.Error(), "c runs on this machine") {
		t.Errorf("a second name for the machine gave %v", err)
	}
	for _, release := range releases {
		release()
	}
	release, err := claim("e", RoleMeta, "n1:5")
	if err != nil {
		t.Fatal(err)
	}
	release()
}
