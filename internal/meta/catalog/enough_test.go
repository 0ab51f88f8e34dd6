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

// lacksAtNorth returns how many copies repair would make there for the blobs that have a need.
func (w *world) lacksAtNorth(need Need) (lacks int) {
	for _, d := range w.queued(need) {
		lacks += d.Lacks(w.env.Sites, 0, d.Inline != 0, func(id uint32) (string, bool) { return w.store(id).Machine(), true })
	}
	return lacks
}

func TestX3450InlineBytesOfASingleSiteFileGoOnlyForTwoCopiesThere(t *testing.T) {
	w := newWorld(t)
	header := nameOf(w.write("header"))
	w.env.Sites = northOnly
	w.write("body", north1, north2)
	w.env.Sites = wire.BothSites
	w.addCopy(north1, header, []byte("header"))
	w.addCopy(south1, header, []byte("header"))
	if lacks := w.lacksAtNorth(Undestaged); lacks != 1 {
		t.Fatalf("the header is on one store at the file's only site, and is to get %d more", lacks)
	}
	if w.addCopy(north2, header, []byte("header")); len(w.queued(Undestaged)) != 0 || w.backlog().DeadCopies != 0 {
		t.Errorf("with three copies, the backlog is %v", w.backlog())
	}
}

func TestX3453ASecondCopyThatIsLostBeforeItsBlobCrossesIsMadeAgain(t *testing.T) {
	w := newWorld(t)
	w.env.Sites = northOnly
	first := nameOf(w.write("first", north1, north2))
	w.write("second", north2, north3)
	w.env.Sites = wire.BothSites
	w.restart(north1, 0)
	w.survey(north1)
	w.addCopy(south1, first, []byte("first"))
	if lacks := w.lacksAtNorth(Untidy); lacks != 1 {
		t.Errorf("the first part is on one store at the file's only site, and is to get %d more", lacks)
	}
}
