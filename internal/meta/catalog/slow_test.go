package catalog

import (
	"testing"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAStoreIsMarkedSlowOnlyOnceProtocol7IsRetired(t *testing.T) {
	tx := kv.NewDraft(new(kv.Memory))
	s, err := Register(tx, "store", 0, &wire.RegisterStore{Boot: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, retired := range []bool{false, true} {
		if retired {
			gate.Record(tx)
		}
		if _, err := MarkSlow(tx, s.ID, true, false); err != nil {
			t.Fatal(err)
		}
		if listed, err := Stores(tx); err != nil || listed[0].GetSlowWrites() != retired || listed[0].GetSlowReads() {
			t.Errorf("with retired %v, the list is %v, %v", retired, listed, err)
		}
	}
}
