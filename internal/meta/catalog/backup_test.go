package catalog

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A large cut leaves work for later, and only that finds that a blob is mostly unused.
func TestX102AFileIsNotMergedForWorkThatWasLeftFromBeforeABackup(t *testing.T) {
	w := newWorld(t)
	for range 2 * batch {
		w.write("x", north1, south1)
	}
	w.write(strings.Repeat("y", 4*worthSaving), north1, south1)
	w.update(func(tx kv.Txn) error { return Reviewed(tx, &Merge{Ino: ino, Version: 2*batch + 1}) })
	w.env.Record = 1000
	const cut = 2*batch + 3*worthSaving
	w.must(w.save(ino, []*wire.Upload{w.upload(ino, []byte("z"), north1, south1)}, &wire.Edit{Kind: wire.Edit_ZERO, Length: cut}, &wire.Edit{Length: 1}))
	m, _ := w.compose(ino, north1, south1)
	w.update(func(tx kv.Txn) error { return Reviewed(tx, m) })

	w.env.Record++
	w.update(func(tx kv.Txn) error { return NoteBackup(tx, w.env) })
	w.release()
	if rewritten := w.compactFully(); rewritten > 0 {
		t.Errorf("%d bytes were merged after the backup, with no save", rewritten)
	}

	w.env.Record++
	w.write("more", north1, south1)
	if w.compactFully() == 0 {
		t.Error("nothing was merged after the next save")
	}
}
