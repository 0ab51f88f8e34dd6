package accounts

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/test/gridtest"
)

// renewCredential replaces a holder's file with a new credential and, if asked, revokes the one that it held.
func renewCredential(t *testing.T, g *gridtest.Grid, holder string, revoke bool) {
	t.Helper()
	_, name, _ := strings.Cut(holder, "/")
	old, err := auth.Inspect(g.Config().Credential(name))
	succeed(t, err)
	g.Run("credential", "renew", holder)
	if revoke {
		time.Sleep(3 * time.Second) // time enough to notice the new file
		g.Run("credential", "revoke", holder, old.Serial, "--unlisted")
	}
}

// within repeats a step until it works, and returns its last error if it never does.
func within(limit time.Duration, step func() error) (err error) {
	for end := time.Now().Add(limit); ; time.Sleep(500 * time.Millisecond) {
		if err = step(); err == nil || time.Now().After(end) {
			return err
		}
	}
}

// security.md shows `credential renew` followed by `credential revoke HOLDER SERIAL`, and says that neither needs a restart.
func TestN1AMountOutlivesTheRevocationOfACredentialThatWasRenewed(t *testing.T) {
	gridtest.Long(t)
	gridtest.NeedFUSE(t)
	for _, revoke := range []bool{false, true} {
		t.Run(fmt.Sprint("revoke=", revoke), func(t *testing.T) {
			g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
			g.Run("user", "add", "ada")
			g.Run("credential", "issue", "user/ada")
			dir := g.AddMount(gridtest.North, "--credential=ada")
			succeed(t, os.WriteFile(filepath.Join(dir, "closed"), []byte("closed"), 0o644))
			log, err := os.Create(filepath.Join(dir, "log"))
			succeed(t, err)
			defer log.Close()

			renewCredential(t, g, "user/ada", revoke)
			g.Run("--credential=ada", "mkdir", "/the-new-file-is-good")

			_, err = log.WriteString("a running job's output")
			if err = errors.Join(err, log.Close()); err != nil {
				t.Errorf("a file that was open could not be saved: %v", err)
			}
			if err := within(45*time.Second, func() error {
				_, err := os.ReadFile(filepath.Join(dir, "closed"))
				return errors.Join(err, os.WriteFile(filepath.Join(dir, "new"), []byte("new"), 0o644))
			}); err != nil {
				t.Errorf("45 s later the mount still does not work, though its file holds a good credential: %v", err)
			}
		})
	}
}

func TestN1StoresOutliveTheRevocationOfCredentialsThatWereRenewed(t *testing.T) {
	gridtest.Long(t)
	for _, revoke := range []bool{false, true} {
		t.Run(fmt.Sprint("revoke=", revoke), func(t *testing.T) {
			g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
			local := filepath.Join(t.TempDir(), "large")
			succeed(t, os.WriteFile(local, make([]byte, 1<<20), 0o644))
			g.Run("cp", local, "twinfs:/before")
			for _, store := range g.Config().Stores() {
				renewCredential(t, g, "store/"+store.Name, revoke)
			}
			time.Sleep(10 * time.Second)
			if err := within(20*time.Second, func() error { _, err := g.Try("cp", local, "twinfs:/after"); return err }); err != nil {
				t.Errorf("the grid takes no save, though every store's file holds a good credential: %v", err)
			}
			if _, err := g.Try("cp", "twinfs:/before", local+".back"); err != nil {
				t.Errorf("a closed file cannot be read: %v", err)
			}
			status, _ := g.Try("status")
			t.Log(status)
		})
	}
}
