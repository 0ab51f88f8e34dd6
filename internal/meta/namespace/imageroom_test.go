package namespace

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX3040OnAFullDiskRemovalsKeepOnlySoMuchForSnapshots(t *testing.T) {
	_, owner, _ := snapProject(t)
	for _, name := range []string{"p/a", "p/b"} {
		owner.setText(name, "old")
		owner.ok(&wire.SetXattr{File: owner.ref(name), Name: []byte("user.header"), Value: make([]byte, 30_000)})
	}
	owner.snap("s")
	owner.setText("p/later", "in no snapshot")
	owner.imageRoom = new(40_000)
	owner.ok(owner.removeOf("p/a", false))
	owner.refused(wire.NoSpace, owner.removeOf("p/b", false))
	*owner.imageRoom = 0
	owner.ok(owner.removeOf("p/later", false))
	owner.ok(&wire.SnapshotChange{Dir: owner.ref("p"), Action: wire.SnapshotChange_DELETE, Name: []byte("s")})
	owner.ok(owner.removeOf("p/b", false))
}
