package attack

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// processorTime returns how much a node has used.
func (g *target) processorTime(t *testing.T, name string) (used time.Duration) {
	for _, p := range g.State().Processes {
		if p.Name != name {
			continue
		}
		stat, err := os.ReadFile(fmt.Sprint("/proc/", p.PID, "/stat"))
		succeed(t, err)
		for _, field := range strings.Fields(string(stat))[13:15] {
			ticks, err := strconv.Atoi(field)
			succeed(t, err)
			used += time.Duration(ticks) * 10 * time.Millisecond
		}
	}
	return used
}

// Thousands of appends to a large file, one of whose stores has stopped, must each wait
// for the file to be copied. The link is so slow that only the store's return can end that.
func TestSavesThatWaitForRepairCostNothingAndEndWhenTheStoreReturns(t *testing.T) {
	gridtest.Long(t)
	const saves, watched = 15_000, 5 * time.Second
	g := newTarget(t)
	local := filepath.Join(t.TempDir(), "big")
	succeed(t, os.WriteFile(local, make([]byte, 200<<20), 0o600))
	g.Run("--credential=mallory", "cp", local, "twinfs:/big")
	m := g.connect(t, "mallory")
	file := m.lookup("big").Ref()
	layout, stores := m.must(&wire.Open{File: file, Read: true}).Layout, m.must(&wire.ListStores{}).Stores
	var far string
	for _, c := range layout.Blobs[0].Copies {
		if s := stores[c.Store-1]; s.Site == 1 {
			far = s.Name
		}
	}
	g.Run("lab", "link", "--mbit", "10")
	g.Terminate(far)
	gridtest.Eventually(t, "the store to be missed", func() error {
		if !slices.ContainsFunc(m.must(&wire.ListStores{}).Stores, func(s *wire.StoreInfo) bool { return s.State == wire.StoreInfo_DOWN }) {
			return wire.Unknown
		}
		return nil
	})

	var requests []*wire.Request
	for i := range uint64(saves) {
		data := []byte{1}
		upload := &wire.Upload{Id: &wire.BlobID{Session: m.session, Number: i + 1}, Size: 1, Inline: data, Checksum: wire.Checksum(0, data)}
		requests = append(requests, m.request(&wire.Save{File: file, Brief: true, Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Kind: wire.Edit_APPEND, Length: 1}}}))
	}
	succeed(t, m.stream.Send(&wire.Requests{Requests: requests}))
	time.Sleep(2 * time.Second)
	ada, before := g.connect(t, "ada"), g.processorTime(t, primary)
	for i, began := uint64(1), time.Now(); time.Since(began) < watched; i++ {
		ada.must(&wire.Create{Dir: root, Name: fmt.Append(nil, i), Ino: ada.session<<32 | i, Mode: 0o600})
		time.Sleep(100 * time.Millisecond)
	}
	used := g.processorTime(t, primary) - before
	t.Logf("the primary used %v of processor time in %v", used, watched)
	if used > watched/2 {
		t.Error("waiting is not free")
	}

	g.Start(far)
	for { // the stream ends long before a copy could
		batch, err := m.stream.Recv()
		succeed(t, err)
		if len(batch.Replies) > 0 {
			succeed(t, batch.Replies[0].Failure.Err())
			return
		}
	}
}
