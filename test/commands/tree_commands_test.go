package commands

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A copy that fails says to run it again, and once its mark has gone that would put a second copy inside it.
func TestX1362ACopyThatIsInterruptedAsItLosesItsMarkSucceeds(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=100ms")
	files, watcher, source := g.Client(gridtest.North), g.Client(gridtest.North), t.TempDir()
	succeed(t, os.WriteFile(source+"/f", nil, 0o644))
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	copied := make(chan error, 1)
	go func() {
		copied <- treecopy.New(files, treecopy.Options{Recursive: true}).Copy(ctx, []string{source}, "twinfs:/copy")
	}()
	for len(copied) == 0 {
		if marks, err := watcher.ListXattr(ctx, "/copy"); err == nil && len(marks) == 0 {
			break
		}
	}
	interrupt()
	succeed(t, <-copied)
}

func TestX1364SyncDeletesAReadOnlyDirectory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	g.Run("user", "add", "ada", "--home", "/ada")
	g.Run("credential", "issue", "user/ada")
	ctx, ada := t.Context(), g.ClientOf("ada", gridtest.North)
	succeed(t, ada.Mkdir(ctx, "/ada/src", 0o755))
	for _, exclude := range [][]string{nil, {"*.tmp"}} {
		succeed(t, ada.MkdirAll(ctx, "/ada/dst/old/below", 0o755))
		for _, dir := range []string{"/ada/dst/old/below", "/ada/dst/old"} {
			succeed(t, ada.WriteFile(ctx, dir+"/f", nil, 0o444))
			succeed(t, ada.Chmod(ctx, dir, 0o555))
		}
		succeed(t, treecopy.New(ada, treecopy.Options{Delete: true, Exclude: exclude}).Sync(ctx, "twinfs:/ada/src", "twinfs:/ada/dst"))
		if _, err := ada.Stat(ctx, "/ada/dst/old"); err == nil {
			t.Errorf("excluding %v, it stayed", exclude)
		}
	}
}

func TestX1365ATotalThatIsIncompleteIsStillFlaggedAsStale(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	g.Run("user", "add", "ada")
	g.Run("credential", "issue", "user/ada")
	succeed(t, g.Client(gridtest.North).MkdirAll(t.Context(), "/tree", 0o755))
	succeed(t, g.Client(gridtest.North).Mkdir(t.Context(), "/tree/closed", 0o700))
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.North, gridtest.South)
	g.WaitFor("single-site mode", func(r *status.Report) bool { return r.Mode == status.SingleSite })
	output, err := g.Command(strings.Fields("du /tree --credential=ada --site=southmere")...).CombinedOutput()
	wantPhrases(t, fmt.Sprint(string(output), err), "may not read", "possibly stale")
}
