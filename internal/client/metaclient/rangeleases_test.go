package metaclient

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1820ARecallOfPartOfALeaseThatIsOverEndsAllOfIt(t *testing.T) {
	table := newRangeLeases(nil, nil)
	table.recall([]*wire.RangeLeaseName{{Ino: 1, Id: 2, Recall: 3, Part: []uint64{0, 10}}})
	if len(table.ended) != 1 || !table.ended[0].EqualVT(&wire.RangeLeaseName{Ino: 1, Id: 2}) {
		t.Errorf("the answer is %v", table.ended)
	}
}
