package test

import (
	"errors"
	"io/fs"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1411RestoreGivesAHardLinksNameNoOlderFile(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--rtt=2ms")
	c, ctx := g.Client(gridtest.North), t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, keep := range []string{"trash", "versions"} {
		dir := "/" + keep + "/run"
		must(c.MkdirAll(ctx, dir, 0o755))
		must(g.Command(keep, "on", "/"+keep).Run())
		must(c.Put(ctx, dir+"/config", strings.NewReader("old"), client.PutOptions{}))
		old, err := c.Stat(ctx, dir+"/config")
		must(err)
		must(c.Put(ctx, dir+"/config", strings.NewReader("new"), client.PutOptions{}))
		must(c.Link(ctx, dir+"/config", dir+"/link"))
		for _, name := range []string{"/config", "/link", ""} {
			must(c.Remove(ctx, dir+name))
		}
		for _, name := range []string{dir, dir, dir + "/config"} {
			if done, err := c.Restore(ctx, name, client.RestoreOptions{}); err == nil || done.Left != 1 {
				t.Errorf("restoring %s: %+v, %v", name, done, err)
			}
		}
		if _, err := c.Stat(ctx, dir+"/config"); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%s/config is back: %v", dir, err)
		}
		_, err = c.Stat(ctx, dir+"/link")
		must(err)
		_, err = c.Restore(ctx, dir+"/config", client.RestoreOptions{Inode: old.Inode()})
		must(err)
		must(c.Remove(ctx, dir+"/config")) // now it is the last
		_, err = c.Restore(ctx, dir, client.RestoreOptions{})
		must(err)
	}
}
