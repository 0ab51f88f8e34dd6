package files

import (
	"context"
	"testing"
	"time"
)

func TestX536AReaderHasASessionOnceItsFirstOpenReturns(t *testing.T) {
	g := startGrid(t)
	file := g.create(t, g.engine(t), make([]byte, 1<<20)).Attr().Ref()
	reader, began := g.engine(t), time.Now()
	h, err := reader.Open(t.Context(), alice, file, Flags{Read: true, Private: true})
	check(t, err)
	defer h.Discard()

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	// An open waits a second at most, which a busy machine may use up.
	if _, err := reader.router.Session(ended); err != nil && time.Since(began) < time.Second {
		t.Fatal("the open did not wait for a session")
	}
}

// Or each upload that was killed would hold up the removal of a store.
func TestX977OnlyAHandleThatReadsIsPinned(t *testing.T) {
	g := startGrid(t)
	file := g.create(t, g.engine(t), make([]byte, 1<<20))
	for _, reads := range []bool{false, true} {
		e := g.engine(t)
		h := reopen(t, e, file, Flags{Read: reads, Write: true, Private: true})
		if holds := e.vnodes.openFiles(); len(holds) != 1 || holds[0].Pinned != reads || holds[0].Signature == 0 {
			t.Errorf("with reading %v, the holds are %v", reads, holds)
		}
		h.Discard()
	}
}
