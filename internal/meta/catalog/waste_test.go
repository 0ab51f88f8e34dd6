package catalog

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func TestX133AVersionIsChargedForDeadBytesHoweverManyBlobsItsFileHas(t *testing.T) {
	knownbug.Open(t, "X133")
	w := newWorld(t)
	for range 2 * MaxUploads {
		w.write("x", north1, south1)
	}
	u := w.upload(ino, make([]byte, 2*worthSaving), north1, south1)
	w.must(w.save(ino, []*wire.Upload{u}, &wire.Edit{Kind: wire.Edit_APPEND, Length: u.Size}, truncate(2*MaxUploads+1)))
	if waste, err := Waste(w.keys, ino); err != nil || waste != u.Size-1 {
		t.Errorf("a version would keep %d dead bytes, and be charged for %d: %v", u.Size-1, waste, err)
	}
}
