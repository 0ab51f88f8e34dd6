package s3

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX843ARevokedKeyIsRefusedAfterTheServerThatAdmittedItIsReplaced(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const victim = gridtest.North + "-meta1"
	w := newWorld(t)
	ctx, north := t.Context(), w.adaAt(t, gridtest.North)
	succeed(t, putObject(ctx, north, "result", "old"))
	w.Run("credential", "revoke", "user/ada")
	w.Kill(victim)
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	address, err := reserved.Any()
	succeed(t, err)
	w.Run("node", "replace", victim, "--address", address, "--data", filepath.Join(w.Dir, "nodes", victim+"-new"))
	w.Start(victim)
	w.WaitHealthy()
	gridtest.Eventually(t, "the key to be refused", func() error {
		if code := codeOf(putObject(ctx, north, "result", "new")); code != "InvalidAccessKeyId" {
			return fmt.Errorf("a PUT gave %s", code)
		}
		return nil
	})
}
