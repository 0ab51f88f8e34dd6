package sessions

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestRoomForSafetyNets(t *testing.T) {
	store := func(site uint32, state wire.StoreInfo_State, free uint64) *wire.StoreInfo {
		return &wire.StoreInfo{Site: site, State: state, Capacity: 1000, Free: free, Full: free == 0}
	}
	const up, down = wire.StoreInfo_UP, wire.StoreInfo_DOWN
	for name, test := range map[string]struct {
		stores []*wire.StoreInfo
		room   int64
	}{
		"no stores":         {nil, math.MaxInt64},
		"a fifth is free":   {[]*wire.StoreInfo{store(0, up, 200), store(1, up, 900)}, math.MaxInt64},
		"one site is short": {[]*wire.StoreInfo{store(0, up, 900), store(1, up, 199)}, 199},
		"one store is full": {[]*wire.StoreInfo{store(0, up, 0), store(0, up, 900)}, math.MaxInt64},
		"a site is down":    {[]*wire.StoreInfo{store(0, down, 900), store(1, up, 900)}, math.MaxInt64},
		"all are full":      {[]*wire.StoreInfo{store(0, up, 0), store(0, down, 0)}, 0},
		// X1660: the one store with room is restarted, or a full one is the first of its site to return.
		"all that are up, full": {[]*wire.StoreInfo{store(0, up, 0), store(0, down, 900)}, math.MaxInt64},
		"the room is given up":  {[]*wire.StoreInfo{store(0, up, 10), store(0, wire.StoreInfo_GONE, 900)}, 10},
		"the room is draining":  {[]*wire.StoreInfo{store(0, up, 10), store(0, wire.StoreInfo_DRAINING, 900)}, 10},
	} {
		if got := roomForSafetyNets(test.stores); got != test.room {
			t.Errorf("%s: got %d, want %d", name, got, test.room)
		}
	}
}

func TestX3047AStoreThatLeavesTakesNoRoomFromTheNetsUntilSavesNeedIt(t *testing.T) {
	for _, state := range []wire.StoreInfo_State{wire.StoreInfo_DRAINING, wire.StoreInfo_GONE} {
		stores := []*wire.StoreInfo{{Capacity: 3000, Free: 300}, {Capacity: 1000, Free: 1000, State: state}}
		if got := roomForSafetyNets(stores); got != math.MaxInt64 {
			t.Errorf("with the empty store %v, the nets may have only %d bytes", state, got)
		}
	}
}

func TestTheLargestSafetyNetsGiveWayFirst(t *testing.T) {
	for room, want := range map[int64]int64{0: 0, 15: 5, 100: 45, 160: 100, 1059: 999, 1060: math.MaxInt64, math.MaxInt64: math.MaxInt64} {
		if got := fairShare([]int64{1000, 10, 50}, room); got != want {
			t.Errorf("with room for %d, the share is %d, want %d", room, got, want)
		}
	}
}

// fullDisks is a primary whose disk for metadata may be full.
type fullDisks struct {
	*quotaRig
	full bool
	mu   sync.Mutex // evictions run side by side
}

func (d *fullDisks) Update(ctx context.Context, do func(kv.Txn, catalog.Env) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.quotaRig.Update(ctx, do)
}

func (d *fullDisks) MetadataFull() bool { return d.full }

func TestX1665SafetyNetsGiveWayWhenTheMetadatasDisksAreFull(t *testing.T) {
	r := newQuotaRig(t)
	disks, root := &fullDisks{quotaRig: r}, &wire.Ref{Ino: wire.RootIno}
	r.primary = disks
	remove := func(name []byte) {
		r.do(&wire.Request{Op: &wire.Request_Remove{Remove: &wire.Remove{Dir: root, Name: name, Recoverable: true}}})
	}
	remove([]byte{ada % 256})
	for i := range uint64(fewItems) { // each is a file and a former entry
		name := fmt.Append(nil, "scratch", i)
		r.do(&wire.Request{Op: &wire.Request_Create{Create: &wire.Create{Dir: root, Name: name, Ino: r.hers + 1000 + i}}})
		remove(name)
	}
	for _, want := range []int64{2 * fewItems, fewItems - 2} {
		if err := r.trimSafetyNets(t.Context()); err != nil {
			t.Fatal(err)
		}
		items := map[uint32]int64{}
		err := quota.EachSafetyNet(&r.keys, func(uid uint32, used quota.Usage) bool { items[uid] = used.Items(); return true })
		if err != nil || items[0] != want || items[ada] != 2 {
			t.Fatalf("with full disks %v, the nets have %v: %v", disks.full, items, err)
		}
		disks.full = true
	}
}

func TestX3041AFewFilesWithLongAttributesGiveWayOnFullDisksToo(t *testing.T) {
	const files, size = 1000, 30_000
	r := newQuotaRig(t)
	root := &wire.Ref{Ino: wire.RootIno}
	r.primary = &fullDisks{quotaRig: r, full: true}
	for i := range uint64(files) {
		name := fmt.Append(nil, "scratch", i)
		r.do(&wire.Request{Op: &wire.Request_Create{Create: &wire.Create{Dir: root, Name: name, Ino: r.hers + 1000 + i}}})
		r.do(&wire.Request{Op: &wire.Request_SetXattr{SetXattr: &wire.SetXattr{File: &wire.Ref{Ino: r.hers + 1000 + i}, Name: []byte("user.header"), Value: make([]byte, size)}}})
		r.do(&wire.Request{Op: &wire.Request_Remove{Remove: &wire.Remove{Dir: root, Name: name, Recoverable: true}}})
	}
	err := r.trimSafetyNets(t.Context())
	if left := namespace.CaughtXattrBytes(&r.keys, 0); err != nil || left > fewBytes || left < fewBytes/2 {
		t.Errorf("the net has %d bytes of attributes: %v", left, err)
	}
}
