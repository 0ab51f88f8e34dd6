package config

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/gate"
)

// loadLinked loads a text through a link to a private file, and returns that file's path.
func loadLinked(t *testing.T, dir, text string) (*Grid, string) {
	t.Helper()
	link, master := filepath.Join(dir, FileName), filepath.Join(t.TempDir(), "master.toml")
	err := errors.Join(os.WriteFile(master, []byte(text), 0o600), os.Symlink(master, link))
	g, loadErr := Load(link)
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	return g, master
}

func TestB3AndB5ACommandChangesOnlyItsOwnLines(t *testing.T) {
	const extra = "\n[[node]] # spare\nname = \"x\"\nrole = \"store\"\n# mind the rack\nsite = \"SITE\"\n  address = \"x:1\" # old\ndata = \"DIR/x\"\n"
	for name, c := range map[string]struct {
		change func(g *Grid, x *Node)
		want   string
	}{
		"nothing": {func(*Grid, *Node) {}, extra},
		"remove":  {func(g *Grid, _ *Node) { g.Nodes = g.Nodes[:len(g.Nodes)-1] }, "\n# mind the rack\n"},
		"replace": {func(_ *Grid, x *Node) { x.Address, x.Replaced = "y:2", 7 }, strings.Replace(extra, `"x:1"`, `'y:2'`, 1) + "replaced = 7\n"},
		"add": {func(g *Grid, x *Node) {
			g.Nodes = append(g.Nodes, Node{Name: "y", Role: RoleStore, Site: x.Site, Address: "y:2", Data: g.Dir + "/y"})
		}, extra + "\n[[node]]\naddress = 'y:2'\ndata = 'DIR/y'\nname = 'y'\nrole = 'store'\nsite = 'SITE'\n"},
	} {
		for _, newline := range []string{"\n", "\r\n"} {
			dir := t.TempDir()
			plain, _ := parse([]byte(sample()), dir)
			fill := strings.NewReplacer("DIR", dir, "SITE", plain.Sites[0], "\n", newline).Replace
			head := byteOrderMark + "# ask Priya first\n" + sample()
			g, master := loadLinked(t, dir, fill(head+extra))
			err := g.Update(func(now *Grid) error { c.change(now, &now.Nodes[len(now.Nodes)-1]); return nil })
			got, _ := os.ReadFile(master)
			if info, _ := os.Stat(master); err != nil || string(got) != fill(head+c.want) || info.Mode() != 0o600 {
				t.Errorf("%s: %v; the file has the mode %v, and is\n%s", name, err, info.Mode(), got)
			}
		}
	}
}

func TestB10ADiskRefusesAnotherOrder(t *testing.T) {
	g, _ := loadLinked(t, t.TempDir(), sample())
	node := Node{Name: "n", Data: t.TempDir()}
	claim := func(g Grid) error {
		lock, err := g.ClaimForNode(new(gate.Latch), vfs.Default, node)
		if err == nil {
			err = lock.Close()
		}
		return err
	}
	sites, servers := *g, *g
	slices.Reverse(sites.Sites[:])
	servers.Nodes = slices.Clone(g.Nodes)
	slices.Reverse(servers.Nodes)
	for _, other := range []Grid{sites, servers} {
		if err := claim(*g); err != nil {
			t.Fatal(err)
		}
		wantError(t, claim(other), "put that order back")
	}
}

func TestX3156ANewKeyGoesAboveANestedTable(t *testing.T) {
	const issuer = "\n[[issuer]]\nurl = 'https://id.example'\naudiences = ['grid']\nbase_path = '/'\n"
	const users = "\n[issuer.users]\nada = 'ada'\n"
	g, master := loadLinked(t, t.TempDir(), sample()+issuer+users)
	err := g.Update(func(now *Grid) error { now.Issuers[0].Scopes = []string{"openid"}; return nil })
	if got, _ := os.ReadFile(master); err != nil || string(got) != sample()+issuer+"scopes = ['openid']\n"+users {
		t.Errorf("%v; the file is\n%s", err, got)
	}
}
