package catalog

import (
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (w *world) confirm() error {
	return w.keys.Update(func(tx kv.Txn) error { return Confirm(tx, w.env, ino, *w.contents(ino)) })
}

func TestZ1AConfirmationInAnOutageNeedsTwoMachines(t *testing.T) {
	w := newWorld(t)
	u := w.write("saved at both sites", north1, south1)
	w.env.Sites, w.env.Parted = northOnly, 100
	w.wantError(w.confirm(), wire.NeedsRepair)
	w.addCopy(north2, nameOf(u), []byte("saved at both sites"))
	w.must(w.confirm())
}

func TestY22AMergeTakesNoSecondCopyThatIsNeeded(t *testing.T) {
	w := newWorld(t)
	var parts []*wire.Upload
	for range 2 * fanIn {
		parts = append(parts, w.write("x", north1, south1))
	}
	m, receipts := w.compose(ino, north1, south1)
	w.env.Sites = northOnly
	for _, u := range parts {
		w.addCopy(north2, nameOf(u), []byte("x"))
	}
	w.write("y", north1, north2)
	w.wantError(w.commitMerge(m, receipts), wire.NeedsCopy)
	w.env.Sites = wire.BothSites
	w.wantError(w.commitMerge(m, receipts), wire.NeedsCopy)
}
