package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX3870ASalvageLetsNobodyNewIn(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Must(g.North.Mkdir(g.Ctx, "private", 0o700))
	g.Must(g.North.Chown(g.Ctx, "private", 2001, 3000))
	g.Save("private/review", noise(1000))
	// u::rw, u:2003:rw, g::-, m::rw, o::-
	const acl = "\x02\x00\x00\x00" + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x02\x00\x06\x00\xd3\x07\x00\x00" +
		"\x04\x00\x00\x00\xff\xff\xff\xff" + "\x10\x00\x06\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
	g.Must(g.North.SetXattr(g.Ctx, "private/review", "system.posix_acl_access", []byte(acl)))

	g.giveUpNorth()
	g.Run("salvage", "twinfs:/salvaged")
	c := g.Client(gridtest.South)
	dir, err := c.Stat(g.Ctx, "salvaged/private")
	g.Must(err)
	file, err := c.Stat(g.Ctx, "salvaged/private/review")
	g.Must(err)
	if dir.Mode().Perm() != 0o700 || file.Mode().Perm() != 0o600 {
		t.Errorf("the directory is %v, and the file %v", dir.Mode(), file.Mode())
	}
}

func TestX3931ASalvagePublishesNoPast(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Must(g.North.Mkdir(g.Ctx, "p/exam", 0o700))
	g.Save("p/exam/marks", noise(1000))
	g.Must(g.North.Chmod(g.Ctx, "p/exam/marks", 0o644))
	g.Remove("p/exam/marks")
	g.Must(g.North.Chmod(g.Ctx, "p/exam", 0o755))

	g.giveUpNorth()
	local := filepath.Join(t.TempDir(), "salvaged")
	g.Run("salvage", local)
	for pattern, want := range map[string]os.FileMode{"p/exam": 0o755, ".twinfs-earlier/p/exam": 0o700, ".twinfs-earlier/p/exam/marks/*": 0o600} {
		found, _ := filepath.Glob(filepath.Join(local, pattern))
		if len(found) != 1 {
			t.Fatalf("%s matches %q", pattern, found)
		}
		info, err := os.Stat(found[0])
		g.Must(err)
		if info.Mode().Perm() != want {
			t.Errorf("%s is %v, want %v", pattern, info.Mode(), want)
		}
	}
}

// giveUpNorth promotes the other site, which is down.
func (g *copyGrid) giveUpNorth() {
	g.Kill(gridtest.North)
	g.Start(gridtest.South)
	gridtest.Eventually(g.T, "the promotion", func() error {
		_, err := g.Try("promote", gridtest.South, "--lose", gridtest.North)
		return err
	})
	g.Start(gridtest.North)
	g.WaitFor("health", (*status.Report).Healthy)
}

func TestX4020X4021ASalvageGuardsEachDirectoryAsItWas(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	deep := strings.Repeat("/"+strings.Repeat("n", 255), 400)
	g.Must(errors.Join(g.North.MkdirAll(g.Ctx, deep, 0o750), g.North.Mkdir(g.Ctx, "public", 0o755), g.North.Mkdir(g.Ctx, "exam", 0o700)))
	g.Save("public/form", noise(10))
	g.Save("exam/form", noise(10))
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Must(errors.Join(g.North.Remove(g.Ctx, "exam/form"), g.North.Link(g.Ctx, "public/form", "exam/form")))
	g.Must(g.North.WriteFile(g.Ctx, deep+"/leaf", noise(10), 0o640))
	g.giveUpNorth()
	if _, err := g.Try("salvage", "twinfs:/salvaged"); err != nil {
		t.Errorf("%.300v", err)
	}
	c := g.Client(gridtest.South)
	for name, want := range map[string]os.FileMode{"/exam": 0o700, deep[:256]: 0o750, deep: 0o750, deep + "/leaf": 0o640} {
		if info, err := c.Stat(g.Ctx, "salvaged"+name); err != nil {
			t.Errorf("%.20s is missing", name)
		} else if info.Mode().Perm() != want {
			t.Errorf("%.20s is %v, want %v", name, info.Mode(), want)
		}
	}
}

func TestX4023ASalvageFollowsNoLinkThatItHasRecovered(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Run("mkdir", "/ada", "/bob", "/ada/public", "/ada/data")
	g.Run("trash", "on", "/ada")
	g.Save("ada/public/form", noise(10))
	g.Save("ada/data/form", noise(10))
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	n := g.North
	g.Must(errors.Join(n.Remove(g.Ctx, "ada/data/form"), n.Link(g.Ctx, "ada/public/form", "ada/data/form"), n.Rename(g.Ctx, "ada/data", "ada/old"),
		n.Symlink(g.Ctx, "/bob", "ada/data"), n.Mkdir(g.Ctx, ".twinfs-earlier", 0o755), n.Symlink(g.Ctx, "/bob", ".twinfs-earlier/ada")))
	g.Save("ada/gone", noise(10))
	g.Remove("ada/gone")
	g.giveUpNorth()
	g.Run("salvage", "twinfs:/salvaged")
	c := g.Client(gridtest.South)
	for _, name := range []string{"ada/old/form", ".twinfs-earlier-2/ada/gone"} {
		_, err := c.Stat(g.Ctx, "salvaged/"+name)
		g.Must(err)
	}
	if err := c.Remove(g.Ctx, "bob"); err != nil {
		t.Errorf("the link's target is not empty: %v", err)
	}
}

func TestX4162ASalvageGivesLinksTheirOwnersAndTimes(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Save("target", noise(10))
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	then := time.Unix(1e9, 0)
	_, err := g.North.Make(g.Ctx, "latest", client.NewFile{
		Mode: os.ModeSymlink | 0o777, Target: "/target", Attrs: client.Attrs{UID: new(uint32(2001)), GID: new(uint32(3000)), ModTime: then},
	})
	g.Must(err)
	g.giveUpNorth()
	g.Run("salvage", "twinfs:/salvaged")
	c := g.Client(gridtest.South)
	link, err := c.Lstat(g.Ctx, "salvaged/latest")
	g.Must(err)
	target, err := c.Stat(g.Ctx, "salvaged/latest")
	g.Must(err)
	if link.UID() != 2001 || link.GID() != 3000 || !link.ModTime().Equal(then) || target.UID() != 0 || target.ModTime().Equal(then) {
		t.Errorf("the link is %d:%d's, of %v, and its target %d's, of %v", link.UID(), link.GID(), link.ModTime(), target.UID(), target.ModTime())
	}
	dir := filepath.Join(t.TempDir(), "salvaged")
	g.Run("salvage", dir)
	local, err := os.Lstat(dir + "/latest")
	g.Must(err)
	if uid := local.Sys().(*syscall.Stat_t).Uid; os.Geteuid() == 0 && uid != 2001 || !local.ModTime().Equal(then) {
		t.Errorf("the local link is %d's, of %v", uid, local.ModTime())
	}
}

func TestX4280ASalvageAtAQuotaSaysWhatItRecovered(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Run("user", "add", "ada", "--uid=2001")
	g.Run("quota", "set", "user", "ada", "--bytes=1000")
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Run("quota", "set", "user", "ada", "--bytes=9000")
	data, then := noise(2000), time.Unix(1e9, 0)
	g.Save("thesis", data)
	g.Must(errors.Join(g.North.Chown(g.Ctx, "thesis", 2001, 3000), g.North.Chmod(g.Ctx, "thesis", 0o660), g.North.Chtimes(g.Ctx, "thesis", then, then)))
	g.giveUpNorth()
	out, err := g.Try("salvage", "--json", "twinfs:/salvaged")
	if said := fmt.Sprint(out, err); err == nil || !strings.Contains(said, `"recovered":true`) || !strings.Contains(said, "quota") || strings.Contains(said, "stores") {
		t.Errorf("the salvage said: %s", said)
	}
	c := g.Client(gridtest.South)
	got, err := c.ReadFile(g.Ctx, "salvaged/thesis")
	g.Must(err)
	info, err := c.Stat(g.Ctx, "salvaged/thesis")
	g.Must(err)
	if !bytes.Equal(got, data) || info.Mode() != 0o600 || !info.ModTime().Equal(then) {
		t.Errorf("the copy has %d bytes, and is %v, of %v", len(got), info.Mode(), info.ModTime())
	}
}
