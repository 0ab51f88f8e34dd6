package namespace

import (
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// storage.create is for jobs that may add results, and may not overwrite or delete any.
func TestT16ATokenThatMayOnlyCreateCannotReplaceAFile(t *testing.T) {
	knownbug.Open(t, "T16")
	ada := scopedGrid(t)
	before := ada.stat("drop/f").Ino
	c := ada.withScopes(scopes{"/drop": auth.Create})

	// The controls: it can publish a file of its own by a rename, and cannot replace one in one step.
	c.create("drop/own.tmp", 0o600)
	c.ok(c.renameOf("drop/own.tmp", "drop/own"))
	c.refused(wire.AccessDenied, c.renameOf("drop/own", "drop/f"))

	c.do(c.renameOf("drop/f", "drop/.aside"))
	c.do(c.renameOf("drop/own", "drop/f"))
	if now := ada.stat("drop/f").Ino; now != before {
		t.Errorf("drop/f was inode %d, and is now the token's own file, %d", before, now)
	}
}
