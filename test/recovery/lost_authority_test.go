package recovery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/revocations"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1704AGridWhoseAuthorityIsLostCanBePromotedAndRestored(t *testing.T) {
	gridtest.Long(t)
	g := startGridWithAda(t)
	g.Must(g.North.WriteFile(g.Ctx, "thesis", []byte("only copy"), 0o644))
	dir, elsewhere := g.folderWithoutAuthority(t)
	g.Run("backup", dir+"/backup")
	g.WaitHealthy()
	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	promote := []string{elsewhere, "promote", gridtest.North, "--lose", gridtest.South}

	// The administrator's own word is not enough.
	g.Must(os.WriteFile(filepath.Join(dir, revocations.LostName), nil, 0o644))
	gridtest.Eventually(t, "the refusal", func() error {
		_, err := g.Try(promote...)
		if err == nil {
			t.Fatal("the site was promoted")
		} else if strings.Contains(err.Error(), revocations.LostName) {
			return nil
		}
		return err
	})
	g.Must(os.WriteFile(filepath.Join(g.Dir, revocations.LostName), nil, 0o644))
	gridtest.Eventually(t, "the promotion", func() error {
		_, err := g.Try(promote...)
		return err
	})
	g.Run("mkdir", "/after")

	voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
	g.Wipe(voters...)
	g.Run(elsewhere, "restore", dir+"/backup", "northgate-meta1")
	g.Start(gridtest.North, gridtest.South, "witness")
	g.WaitFor("two-site mode", inMode(status.TwoSite))
	wantPhrases(t, g.Run("cat", "/thesis"), "only copy")
}
