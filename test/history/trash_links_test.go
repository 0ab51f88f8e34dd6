package history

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

// removeAsLink gives a name to a file that has another, and removes it.
func removeAsLink(t *testing.T, c *client.Client, name string) {
	t.Helper()
	succeed(t, c.Put(t.Context(), name, strings.NewReader("new"), client.PutOptions{}))
	succeed(t, c.Link(t.Context(), name, name+".link"))
	succeed(t, c.Remove(t.Context(), name))
}

func TestX1481RestoreGivesAHardLinksNameNoOlderDirectory(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--rtt=2ms")
	c, ctx := g.Client(gridtest.North), t.Context()
	for _, keep := range []string{"trash", "versions"} {
		name := "/" + keep + "/config"
		succeed(t, c.MkdirAll(ctx, name, 0o755))
		g.Run(keep, "on", "/"+keep)
		succeed(t, c.Put(ctx, name+"/a", strings.NewReader("old"), client.PutOptions{}))
		old, err := c.Stat(ctx, name)
		succeed(t, err)
		g.Run("rm", "-r", name)
		removeAsLink(t, c, name)
		for _, from := range []string{name, "/" + keep} {
			if done, err := c.Restore(ctx, from, client.RestoreOptions{}); err == nil || done != (client.Restored{Left: 2}) {
				t.Fatalf("restoring %s: %+v, %v", from, done, err)
			}
		}
		_, err = c.Restore(ctx, name, client.RestoreOptions{Inode: old.Inode()})
		succeed(t, err)
		_, err = c.Stat(ctx, name+"/a")
		succeed(t, err)
	}
}

func TestX1482RestoreGivesAHardLinksNameNoFileOfAnEarlierDirectory(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--rtt=2ms")
	c, ctx := g.Client(gridtest.North), t.Context()
	g.Run("mkdir", "-p", "/p/run")
	g.Run("trash", "on", "/p")
	succeed(t, c.Put(ctx, "/p/run/config", strings.NewReader("old"), client.PutOptions{}))
	g.Run("rm", "-r", "/p/run")
	g.Run("mkdir", "/p/run")
	removeAsLink(t, c, "/p/run/config")
	if done, err := c.Restore(ctx, "/p/run/config", client.RestoreOptions{}); err == nil {
		t.Errorf("the older file was restored in silence: %+v", done)
	}
}
