package commands

import (
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1343FindRefusesAPathPatternThatWouldProtectNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	gridtest.PutText(t, c, "/scratch/keep/f", "precious")
	for _, dir := range []string{"twinfs:/scratch", "scratch", "//scratch", "/./scratch"} {
		wantRefusal(t, g, "as they are printed", "find", dir, "-type", "f", "!", "-path", dir+"/keep/*")
		for _, pattern := range []string{"/scratch/keep/*", "*/keep/*"} {
			if found := g.Run("find", dir, "-type", "f", "!", "-path", pattern); found != "" {
				t.Errorf("`twinfs find %s ! -path %s` lists %q", dir, pattern, found)
			}
		}
	}
}

func TestX1344FindRoundsMinutesUpAndDaysDown(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	gridtest.PutText(t, c, "/f", "")
	for test, want := range map[string]bool{
		"-mmin +1": true, "-mmin +2": false, "-mmin 1": false, "-mmin 2": true, "-mmin -1": false, "-mmin -2": true,
		"-mtime 0": true, "-mtime +0": false, "-mtime -1": true,
	} {
		then := time.Now().Add(-61 * time.Second)
		succeed(t, c.Chtimes(t.Context(), "/f", then, then))
		found := g.Run(append([]string{"find", "/f"}, strings.Fields(test)...)...) != ""
		if found != want && time.Since(then) < 2*time.Minute {
			t.Errorf("a file of just over a minute passes %s: %v", test, found)
		}
	}
}

func TestX1921ACentresCredentialNamesOwnersByTheGridsNumbers(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--stores=1", "--rtt=1ms", "--mounts=0")
	for _, line := range []string{
		"user add ada --uid 5001 --home /home/ada", "user add bob --uid 5002", "centre add harwell", "centre map harwell bob 5001", "credential issue centre/harwell",
	} {
		g.Run(strings.Fields(line)...)
	}
	for user, want := range map[string]string{"ada": "/home/ada", "bob": ""} {
		if got := strings.TrimSpace(g.Run("find", "--credential=harwell", "/home", "-maxdepth", "1", "-user", user)); got != want {
			t.Errorf("%s is said to own %q, not %q", user, got, want)
		}
	}
}

// Tests that ask the servers are under way for hundreds of files at once.
func TestFindPrintsInOrderWhateverItMustAskAbout(t *testing.T) {
	t.Parallel()
	g, c := gridtest.StartQuickGrid(t, "--mounts=0")
	var want strings.Builder
	var saves errgroup.Group
	saves.SetLimit(64)
	for i := range 400 {
		name, n := fmt.Sprintf("/d/%d/%03d", i/100, i), client.NewFile{Mode: 0o644, Xattrs: map[string][]byte{}}
		if i%100 == 0 {
			succeed(t, c.MkdirAll(t.Context(), path.Dir(name), 0o755))
		}
		for attribute, every := range map[string]int{"user.a": 2, "user.b": 3} {
			if i%every == 0 {
				n.Xattrs[attribute] = []byte("x")
			}
		}
		if i%2 == 0 && i%3 != 0 || i%10 == 5 {
			fmt.Fprintln(&want, name)
		}
		saves.Go(func() error {
			u, err := c.Upload(t.Context(), name, n)
			if err == nil {
				_, err = u.Commit()
			}
			return err
		})
	}
	succeed(t, saves.Wait())
	if got := g.Run(strings.Fields("find /d -name *5 -o -xattr user.a ! -xattr user.b ! -single-site")...); got != want.String() {
		t.Errorf("it found\n%s\nwant\n%s", got, &want)
	}
}
