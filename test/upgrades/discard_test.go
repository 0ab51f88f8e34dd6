package upgrades

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX3171ADiscardInMidUpgradeSparesAMovedFilesLaterVersions(t *testing.T) {
	gridtest.Long(t)
	u := startUpgrade(t, "--mounts=0")
	ctx, c := t.Context(), u.Client(gridtest.North)
	u.Run("mkdir", "-p", "/p/from", "/p/to")
	u.Run("versions", "on", "/p")
	succeed(t, writeInPlace(ctx, c, "/p/from/f", []byte("1"), 0o644))
	succeed(t, writeInPlace(ctx, c, "/p/from/f", []byte("22"), 0o644))
	succeed(t, c.Rename(ctx, "/p/from/f", "/p/to/f"))
	succeed(t, writeInPlace(ctx, c, "/p/to/f", []byte("333"), 0o644))
	u.Run("versions", "discard", "/p/from")
	if versions, err := c.EarlierVersions(ctx, "/p/to/f"); len(versions) != 1 || versions[0].Size != 2 || err != nil {
		t.Errorf("the moved file's versions are %+v: %v", versions, err)
	}
	u.Run("versions", "discard", "/p")
}
