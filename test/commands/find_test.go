package commands

import (
	"strings"
	"testing"
	"time"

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
