package uploads

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The command is killed with one copy made and the other on the link. It still had the bytes, so it relied on no store.
func TestX1222AKilledUploadDoesNotHoldUpTheRemovalOfAStore(t *testing.T) {
	knownbug.Open(t, "X1222")
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2")
	source := filepath.Join(t.TempDir(), "source")
	g.Must(os.WriteFile(source, gridtest.Noise(250<<10), 0o644))
	gridtest.NarrowLink(t, g.Grid, 0.5)
	cp := g.Command("cp", source, "twinfs:/killed")
	g.Must(cp.Start())
	var store string
	gridtest.Eventually(t, "the first copy", func() error {
		copies, err := g.Census()
		if len(copies) == 0 {
			return errors.Join(err, errors.New("there is none"))
		}
		store = copies[0].Store.Name
		return nil
	})
	g.Must(cp.Process.Kill())
	_ = cp.Wait()
	gridtest.NarrowLink(t, g.Grid, 0)

	g.Run("node", "drain", store)
	remove := g.Command("node", "remove", store)
	defer time.AfterFunc(30*time.Second, func() { _ = remove.Process.Kill() }).Stop()
	if output, err := remove.CombinedOutput(); err != nil {
		t.Errorf("the removal: %v: %s", err, output)
	}
}
