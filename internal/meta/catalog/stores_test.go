package catalog

import (
	"fmt"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1140AStoreThatWasAddedAgainSinceABackupBringsItsCopiesBack(t *testing.T) {
	w := newWorld(t)
	u := w.write("data", north1, south1)
	removed := w.alter(Remove, north2).Incarnation
	wantRefused := func(stamp uint64) {
		t.Helper()
		w.wantError(w.keys.Update(func(tx kv.Txn) error {
			_, err := Register(tx, fmt.Sprint("store", north2), 0, &wire.RegisterStore{Boot: 99, Stamp: stamp})
			return err
		}), wire.NotPermitted)
	}

	// In the history that is given up, it is added again and comes to hold the last copy.
	added := removed + 1
	w.serial[north2] = added << wire.IncarnationShift
	w.put(north2, nameOf(u), []byte("data"))
	wantRefused(added) // nothing has been restored yet
	w.update(func(tx kv.Txn) error { KeepOrphans(tx, 0); KeepOrphans(tx, 1); return nil })
	for _, id := range []uint32{north1, south1} {
		w.restart(id, 0)
		w.survey(id)
	}
	wantRefused(removed - 1) // its disk as it was when it was removed
	wantRefused(0)

	w.register(north2, added, w.serial[north2])
	w.survey(north2)
	w.sweep(north2)
	w.prove()
	if w.backlog().UnreachableFiles != 0 || string(w.read(ino)) != "data" {
		t.Errorf("backlog: %v", w.backlog())
	}
	if !w.store(north2).Draining {
		t.Error("it takes new copies without an operator's word")
	}
}

func TestQ22AFileIsNotLostWhileAStoreThatHadItMayReturn(t *testing.T) {
	w := newWorld(t)
	w.write("data", north1, south1)
	w.alter(MarkDown, north1)
	w.alter(MarkDown, south1)
	for _, end := range []func(kv.Txn, uint32) (*Store, error){GiveUp, Remove} {
		var state State
		for _, id := range []uint32{north1, south1} {
			state = w.alter(end, id).State
			w.sweep(id)
		}
		if lost, err := IsLost(w.keys, ino, *w.contents(ino)); err != nil || lost != (state == Removed) || w.backlog().UnreachableFiles != 1 {
			t.Errorf("with its stores in state %d, that it is lost is %v (%v), and the backlog is %v", state, lost, err, w.backlog())
		}
	}
}
