package commands

import (
	"errors"
	"os"
	"testing"

	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Whoever may write a shared directory can put a link in the place of one that is being copied.
func TestACopyIsNotLedAsideByALinkSwappedForItsDirectory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	c, source := g.Client(gridtest.North), t.TempDir()
	succeed(t, errors.Join(os.Mkdir(source+"/data", 0o755), os.Chmod(source+"/data", 0o755), os.WriteFile(source+"/data/f", nil, 0o644)))
	for _, moment := range []string{"mkdir", "copy"} {
		shared, private := "/shared-"+moment, "/private-"+moment
		succeed(t, errors.Join(c.Mkdir(ctx, shared, 0o777), c.Mkdir(ctx, private, 0o700)))
		swapped := false
		result := treecopy.New(c, treecopy.Options{Recursive: true, Changed: func(change treecopy.Change) {
			if change.Action == moment && !swapped {
				swapped = errors.Join(c.Rename(ctx, shared+"/data", shared+"/aside"), c.Symlink(ctx, private, shared+"/data")) == nil
			}
		}}).Sync(ctx, source, "twinfs:"+shared)
		info, err := c.Stat(ctx, private)
		succeed(t, err)
		if _, err := c.Stat(ctx, private+"/f"); !swapped || err == nil || info.Mode().Perm() != 0o700 {
			t.Errorf("swapped (%v) after the %s: sync gave %v, and left %s as %v, with f: %v", swapped, moment, result, private, info.Mode(), err == nil)
		}
	}
}
