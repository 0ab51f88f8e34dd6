package upgrades

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestFreezesAndAtimesBeginWithTheUpgradeAndOutlastARestore(t *testing.T) {
	u := startUpgrade(t, "--mounts=0")
	c, old := u.Client(gridtest.North), time.Now().Add(-100*24*time.Hour)
	makeOld := func(name string) {
		gridtest.PutText(t, c, name, "kept")
		gridtest.Succeed(t, c.Chtimes(t.Context(), name, old, old))
	}
	gridtest.Succeed(t, c.Mkdir(t.Context(), "/d", 0o755))
	makeOld("/d/before")
	u.Program = ""
	gridtest.WantRefusal(t, u.Grid, "upgrade", "find", "/d", "-atime", "+30")
	u.restartWith(gridtest.Binary(t), gridtest.North, gridtest.South, gridtest.Witness)
	u.WaitHealthy()
	gridtest.WantRefusal(t, u.Grid, "finish-upgrade", "find", "/d", "-atime", "+30")
	gridtest.WantRefusal(t, u.Grid, "finish-upgrade", "immutable", "on", "/d")

	u.Run("finish-upgrade", "--force")
	makeOld("/d/after")
	u.Run("immutable", "on", "/d")
	backup := filepath.Join(t.TempDir(), "backup")
	u.Run("backup", backup)
	voters := slices.Concat(gridtest.NorthgatesVoters, []string{"southmere-meta1", "southmere-meta2"})
	u.Kill(voters...)
	u.Wipe(voters...)
	u.Run("restore", backup, "northgate-meta1")
	u.Start(voters...)
	u.WaitHealthy()

	if got := u.Run("find", "/d", "-atime", "+30"); got != "/d/after\n" {
		t.Errorf("the files that seem unread are %q", got)
	}
	if err := u.Client(gridtest.North).Remove(t.Context(), "/d/before"); !errors.Is(err, client.ErrImmutable) {
		t.Errorf("removing a file of the immutable tree: %v", err)
	}
	u.Run("fsck")
}

func TestX4891AMountsCacheShowsNoOldFileAsUnreadOnceTheUpgradeIsFinished(t *testing.T) {
	gridtest.Long(t)
	gridtest.NeedFUSE(t)
	u := startUpgrade(t, "--mounts=0", "--stores=1")
	c, old := u.Client(gridtest.North), time.Now().Add(-100*24*time.Hour)
	gridtest.PutText(t, c, "/input", "read daily")
	gridtest.Succeed(t, c.Chtimes(t.Context(), "/input", old, old))
	u.restartWith(gridtest.Binary(t), gridtest.North, gridtest.South, gridtest.Witness)
	u.WaitHealthy()
	top := u.AddMount(gridtest.South)
	unread := func() string { return gridtest.RunShell(t, top, "find . -type f -atime +30") }
	for range 4 { // which caches it
		gridtest.WantPhrases(t, unread(), "./input")
	}
	u.Run("finish-upgrade", "--force")
	gridtest.Eventually(t, "the mount to hear of it", func() error {
		if found := unread(); found != "" {
			return errors.New("find still prints " + found)
		}
		return nil
	})
	gridtest.Succeed(t, os.Chtimes(top+"/input", old, old))
	gridtest.WantPhrases(t, unread(), "./input")
}
