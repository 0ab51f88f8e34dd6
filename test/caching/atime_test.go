package caching

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

const hundredDays = 100 * 24 * time.Hour

// makeOld writes files that seem to have been left alone for a hundred days.
func makeOld(t *testing.T, dir string, names ...string) {
	must(t, os.MkdirAll(dir, 0o755))
	for _, name := range names {
		must(t, os.WriteFile(dir+"/"+name, []byte("ten bytes!"), 0o644))
		must(t, os.Chtimes(dir+"/"+name, time.Now().Add(-hundredDays), time.Now().Add(-hundredDays)))
	}
}

func wantLatelyRead(path string, want bool) error {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return err
	}
	if atime := time.Unix(stat.Atim.Unix()); time.Since(atime) < hundredDays/2 != want {
		return fmt.Errorf("%s has the atime %v", path, atime)
	}
	return nil
}

func eventuallyFinds(t *testing.T, g *gridtest.Grid, want string, tests ...string) {
	t.Helper()
	gridtest.Eventually(t, "the reads to be noted", func() error {
		if got := g.Run(append([]string{"find", "/d", "-type", "f"}, tests...)...); got != want {
			return fmt.Errorf("find %v prints %q", tests, got)
		}
		return nil
	})
}

func TestAReadShowsAsTheAtimeThroughEveryCache(t *testing.T) {
	g := start(t)
	here, there := g.Mount(centre)+"/d", g.Mount(gridtest.South)+"/d"
	makeOld(t, g.Mount(gridtest.North)+"/d", "backed-up", "by-command", "cold", "on-a-mount")
	eventuallyAtMost(t, g, misses, 0, func() { must(t, wantLatelyRead(here+"/by-command", false)) })

	backup, err := os.OpenFile(there+"/backed-up", os.O_RDONLY|unix.O_NOATIME, 0)
	must(t, err)
	_, err = backup.Read(make([]byte, 10))
	must(t, err)
	must(t, backup.Close())
	g.Run("fsck")
	recalls := rise(g, "twinfs_mount_recalls_total", func() {
		gridtest.FileText(t, there+"/on-a-mount")
		must(t, wantLatelyRead(there+"/on-a-mount", true))
		g.Run("cat", "/d/by-command")
		eventuallyFinds(t, g, "/d/backed-up\n/d/cold\n", "-atime", "+30")
		gridtest.Eventually(t, "a mount that has cached the file", func() error { return wantLatelyRead(here+"/by-command", true) })
	})
	if recalls != 0 {
		t.Errorf("the reads have cost %v recalls", recalls)
	}

	must(t, os.Link(here+"/cold", here+"/cold2"))
	var report struct {
		Usage []struct{ Ages []struct{ Bytes, Files int } }
	}
	must(t, json.Unmarshal([]byte(g.Run("du", "--by-age", "--json", "/d")), &report))
	if got := fmt.Sprint(report); got != "{[{[{20 2} {0 0} {0 0} {20 2} {0 0} {0 0}]}]}" {
		t.Errorf("du --by-age gives %s", got)
	}
	gridtest.WantPhrases(t, g.Run("du", "--by-age", "/d"), "90 to 365 days ago")

	must(t, unix.Chmod(here+"/by-command", 0o2750))
	must(t, unix.Setxattr(here+"/on-a-mount", "user.keep", []byte("1"), 0))
	for _, mode := range []string{"2750", "-u+x", "/111", "u=rwx,g=rxs"} {
		eventuallyFinds(t, g, "/d/by-command\n", "-perm", mode)
	}
	eventuallyFinds(t, g, "/d/on-a-mount\n", "-xattr", "user.keep")
	eventuallyFinds(t, g, "", "-xattr", "user.other", "-o", "-perm", "750")
	gridtest.WantRefusal(t, g, "-perm", "find", "/d", "-perm", "99")
}

func TestAllOfAnImmutableTreeOrASnapshotIsReadOnceItIsEntered(t *testing.T) {
	g := start(t)
	top := g.Mount(gridtest.North) + "/d"
	for _, tree := range []string{"entered", "listed", "mounted", "project"} {
		makeOld(t, top+"/"+tree, "a", "b")
	}
	for _, tree := range []string{"entered", "listed", "mounted"} {
		g.Run("immutable", "on", "/d/"+tree)
	}
	g.Run("quota", "set", "project", "/d/project", "--bytes", "1GiB")
	g.Run("snapshot", "create", "/d/project", "s")
	here := g.Mount(centre) + "/d"
	_, err := os.Stat(here + "/listed")
	must(t, err)
	must(t, wantLatelyRead(here+"/entered/a", true))
	must(t, wantLatelyRead(here+"/project/"+wire.SnapshotsDir+"/s/a", false))
	gridtest.FileText(t, g.AddMount(gridtest.South, "--for-backups")+"/d/listed/a")
	g.AddMount(gridtest.South, "--subdir", "/d/mounted")
	eventuallyFinds(t, g, "/d/listed/a\n/d/listed/b\n", "-atime", "+30")
	g.Run("immutable", "off", "/d/entered")
	must(t, wantLatelyRead(here+"/entered/b", true))
}

func TestX4881ACopyByTheStoresIsAReadOfItsSource(t *testing.T) {
	gridtest.Long(t)
	g := start(t)
	dir := g.Mount(gridtest.North) + "/d"
	makeOld(t, dir, "cold")
	must(t, os.WriteFile(dir+"/long", gridtest.Noise(5<<20), 0o644))
	must(t, os.Chtimes(dir+"/long", time.Now().Add(-hundredDays), time.Now().Add(-hundredDays)))
	g.Run("cp", "twinfs:/d/long", "twinfs:/copy")
	eventuallyFinds(t, g, "/d/cold\n", "-atime", "+30")
}

func TestX4892FindTakesNoAtimeFromAMountsCache(t *testing.T) {
	gridtest.Long(t)
	g := start(t)
	makeOld(t, g.Mount(gridtest.North)+"/d", "input")
	g.Run("quota", "set", "project", "/d", "--bytes", "1GiB")
	g.Run("snapshot", "create", "/d", "s")
	findOnMount := func(tests ...string) string {
		cmd := exec.Command(gridtest.Binary(t), append([]string{"find", ".", "-type", "f"}, tests...)...)
		cmd.Dir, cmd.Env = g.Mount(centre)+"/d", []string{"HOME=/nonexistent"} // it has no credential
		found, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("find gave %v: %s", err, found)
		}
		return string(found)
	}
	gridtest.WantPhrases(t, findOnMount("-atime", "+30"), "input")
	eventuallyAtMost(t, g, misses, 0, func() { findOnMount() })

	gridtest.FileText(t, g.Mount(gridtest.South)+"/d/"+wire.SnapshotsDir+"/s/input")
	eventuallyFinds(t, g, "", "-atime", "+30")
	if found := findOnMount("-atime", "+30"); found != "" {
		t.Errorf("a purge through the mount would delete %s", found)
	}
}
