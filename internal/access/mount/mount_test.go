package mount

// What needs a kernel and a grid is tested in test/posix.

import (
	"math"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestForgetFreesANodeWithItsLastReference(t *testing.T) {
	var table nodeTable
	for range 3 {
		table.remember(7, &wire.Attr{Ino: 7}, nil)
	}
	if table.forget(7, 2); table.get(7) == nil {
		t.Fatal("a node went while the kernel still knew it")
	}
	if table.forget(7, 1); table.shard(7).nodes != nil {
		t.Fatal("a forgotten node still takes memory")
	}
}

func TestOnlyNodesThatHaveLongGoneUnusedAreIdle(t *testing.T) {
	var table nodeTable
	find := func(ino uint64) { table.remember(ino, &wire.Attr{Ino: ino}, nil) }
	idle := func() (ids []uint64) {
		for i := range table.shards {
			ids = append(ids, table.idle(&table.shards[i])...)
		}
		slices.Sort(ids)
		return ids
	}
	for i := range uint64(keptNodes + 3) {
		find(100 + i)
	}
	find(101)
	if ids := idle(); !slices.Equal(ids, []uint64{100, 102}) {
		t.Errorf("the idle nodes are %v, not the oldest that were not found again", ids)
	}
	if ids := idle(); len(ids) > 0 {
		t.Errorf("the kernel would be asked again at once about %v", ids)
	}
}

func TestOnlyASignalThatWillKillIsFatal(t *testing.T) {
	for _, c := range []struct {
		name, status string
		fatal, stop  bool
	}{
		{"Go's preemption", "SigPnd:\t400000\nSigCgt:\t400000", false, false},
		{"a child's exit", "ShdPnd:\t10000", false, false},
		{"a handled Ctrl-C", "ShdPnd:\t2\nSigCgt:\t2", false, true},
		{"a blocked Ctrl-C", "ShdPnd:\t2\nSigBlk:\t2", false, false},
		{"Ctrl-C", "ShdPnd:\t2", true, true},
		{"Ctrl-\\", "ShdPnd:\t4", true, false},
		{"kill -9", "SigPnd:\t100\nSigCgt:\tfffffffffffbfeff", true, false},
	} {
		signals := parseSignals([]byte("Name:\tSigPnd:\t100\n" + c.status + "\n"))
		if signals.fatal() != c.fatal || signals.askToStop() != c.stop {
			t.Errorf("%s: fatal is %v and stop is %v", c.name, signals.fatal(), signals.askToStop())
		}
	}
}

func TestGroupsAreThoseOfTheProcess(t *testing.T) {
	want, err := os.Getgroups()
	if err != nil {
		t.Fatal(err)
	}
	got := parseGroups(new(procFS).Status(uint32(os.Getpid())))
	if !slices.EqualFunc(got, want, func(a uint32, b int) bool { return int(a) == b }) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAnUnknownSystemCallIsNeverTakenForAStat(t *testing.T) {
	for _, text := range []string{"", "running", "-1 0x7ffd 0x7fdc", "x y z w"} {
		call := parseSystemCall([]byte(text))
		if mask, known := call.needs(); mask != 0 || known {
			t.Errorf("%q was read as %+v", text, call)
		}
	}
	open := systemCall{number: unix.SYS_OPENAT, args: [6]uint64{2: unix.O_WRONLY}}
	if mask, _ := open.needs(); mask != unix.W_OK {
		t.Error("an open for writing was misread")
	}
}

func TestTimesSurviveTheKernelsForm(t *testing.T) {
	for _, want := range []int64{0, 1, -1, -nanosPerSecond, 1_700_000_000_123_456_789} {
		if seconds, nanos := splitTime(want); nanos >= nanosPerSecond || joinTime(seconds, nanos) != want {
			t.Errorf("%d became %d s and %d ns", want, int64(seconds), nanos)
		}
	}
	if joinTime(math.MaxInt64, nanosPerSecond-1) < 0 {
		t.Error("a distant time overflowed")
	}
}

func TestRoomAllowsForTwoCopies(t *testing.T) {
	stores := []*wire.StoreInfo{
		{Site: 0, Capacity: 100, Free: 60},
		{Site: 0, Capacity: 100, Free: 50, State: wire.StoreInfo_DOWN},
		{Site: 0, Capacity: 100, Free: 100, State: wire.StoreInfo_GONE},
		{Site: 1, Capacity: 150, Free: 90},
	}
	if capacity, free := room(stores, wire.BothSites); capacity != 150 || free != 60 {
		t.Errorf("two sites: %d free of %d", free, capacity)
	}
	if capacity, free := room(stores, wire.SiteSet(0)); capacity != 100 || free != 30 {
		t.Errorf("one site: %d free of %d", free, capacity)
	}
}
