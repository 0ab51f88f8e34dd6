package metaclient

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestEveryUsersChangesNameADirectoryThatWasLentSinceTheirLast(t *testing.T) {
	var f followedLinks
	began := time.Now()
	f.noteLent(7, began, began.Add(time.Second))
	change := &wire.Request{Caller: &wire.Caller{Uid: 1}, Op: &wire.Request_Create{Create: new(wire.Create)}}
	for i, want := range [][]uint64{{7}, {7}, {7}, {7}, nil} { // the third is the first after the loan, and is repeated once
		report := f.reportFor(change, began.Add(time.Duration(i)*600*time.Millisecond))
		if f.forget(change.Caller, report); !slices.Equal(report.links, want) {
			t.Errorf("change %d names %v", i, report.links)
		}
	}
}
