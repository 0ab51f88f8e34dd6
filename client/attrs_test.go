package client_test

import (
	"errors"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1442AChangeThatIsAlwaysOvertakenDoesNotCallTheFileMissing(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms").Client(gridtest.North)
	overwrite := func() {
		if err := c.WriteFile(ctx, "/f", nil, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	overwrite()
	root, err := c.OpenDir(ctx, "/")
	if err != nil {
		t.Fatal(err)
	}
	err = client.ChangeByName(root, ctx, "setxattr", "f", func(file *wire.Ref, _ *wire.LastName) *wire.Request {
		overwrite()
		return &wire.Request{Op: &wire.Request_SetXattr{SetXattr: &wire.SetXattr{File: file, Name: []byte("user.a"), ByName: true}}}
	})
	if !errors.Is(err, client.ErrChanged) {
		t.Errorf("the change gave %v", err)
	}
}
