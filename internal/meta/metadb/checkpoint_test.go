package metadb

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// kept returns what each checkpoint holds, newest first.
func kept(t *testing.T, l *DB) (states []map[string]string) {
	t.Helper()
	must(t, l.Checkpoints.Read(func(readers []kv.Reader) {
		for _, r := range readers {
			states = append(states, dump(r))
		}
	}))
	return states
}

func TestACheckpointOutlastsRecordsImportsAndPowerLosses(t *testing.T) {
	disk := newCrashable()
	l := openDatabase(t, disk, small)
	fill(t, l, "a", 50)
	propose(l, "a000001", "-", "tail", "perhaps confirmed", "empty", "")
	want := contents(t, l, Latest)
	must(t, l.Checkpoints.Add())
	check := func(l *DB) {
		t.Helper()
		states := kept(t, l)
		if len(states) != 1 {
			t.Fatalf("there are %d checkpoints", len(states))
		}
		wantSame(t, states[0], want)
	}
	check(openDatabase(t, disk.crash(vfs.CrashCloneCfg{}), small))

	propose(l, "a000002", "newer")
	fill(t, l, "b", 500)
	check(l)

	other := openDatabase(t, vfs.NewMem(), small)
	fill(t, other, "c", 20)
	must(t, l.Import(t.Context(), stream(export(t, other, 0))))
	must(t, l.engine.Compact(t.Context(), stateStart, stateEnd, false))
	check(l)
	check(openDatabase(t, disk.crash(vfs.CrashCloneCfg{}), small))

	l.Checkpoints.Drop()
	if left, _ := disk.List(l.path(checkpointDir)); len(left)+len(kept(t, l)) > 0 {
		t.Errorf("dropping left %v", left)
	}
	if back := kept(t, openDatabase(t, disk.crash(vfs.CrashCloneCfg{}), small)); len(back) > 0 {
		t.Errorf("a power loss brought back %d that had been dropped", len(back))
	}
}

func TestTooManyCheckpointsLeaveTheOldestAndTheNewest(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), small)
	const made = maxCheckpoints + 3
	for i := range made {
		propose(l, "n", fmt.Sprint(i))
		must(t, l.Checkpoints.Add())
		must(t, l.Checkpoints.Add()) // the same state is kept once
	}
	states := kept(t, l)
	if len(states) != maxCheckpoints || states[0]["n"] != fmt.Sprint(made-1) || states[maxCheckpoints-1]["n"] != "0" {
		t.Errorf("kept %v", states)
	}
}

func TestADamagedCheckpointIsDroppedAndTheDatabaseGoesOn(t *testing.T) {
	for _, kind := range []string{".sst", "MANIFEST"} {
		disk := vfs.NewMem()
		l := openDatabase(t, disk, small)
		fill(t, l, "a", 50)
		must(t, l.Checkpoints.Add())
		dir := l.Checkpoints.path(l.Checkpoints.list[0].name)
		must(t, l.Close())
		names, _ := disk.List(dir)
		for _, name := range names {
			if !strings.Contains(name, kind) {
				continue
			}
			info, err := disk.Stat(disk.PathJoin(dir, name))
			must(t, err)
			f, err := disk.Create(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = f.Write([]byte(strings.Repeat("?", int(info.Size()))))
			must(t, err)
			must(t, f.Close())
		}

		l = openDatabase(t, disk, small)
		believed := 0
		if l.Checkpoints.Read(func(readers []kv.Reader) {
			for _, r := range readers {
				dump(r)
			}
			believed = len(readers)
		}) == nil && believed > 0 || l.Checkpoints.Oldest() > 0 {
			t.Errorf("a checkpoint with a damaged %s is still used", kind)
		}
		fill(t, l, "b", 5)
		must(t, l.lifetime.Err())
	}
}

func TestK1AMissingCheckpointLeavesAGapThatOutlastsAPowerLoss(t *testing.T) {
	disk := newCrashable()
	l := openDatabase(t, disk, small)
	const made = maxCheckpoints + 2
	for i := range made {
		propose(l, "n", fmt.Sprint(i))
		must(t, l.Checkpoints.Add())
	}
	l.Checkpoints.markGap(maxCheckpoints) // as after an Add that fails
	for _, l := range []*DB{l, openDatabase(t, disk.crash(vfs.CrashCloneCfg{}), small)} {
		var gaps []string
		must(t, l.Checkpoints.Read(func(readers []kv.Reader) {
			for _, r := range readers {
				if r.(*checkpointReader).BeforeGap() {
					gaps = append(gaps, dump(r)["n"])
				}
			}
		}))
		if got, want := strings.Join(gaps, " "), fmt.Sprint(made-1, 1); got != want {
			t.Errorf("there are gaps after %q, want %q", got, want)
		}
	}
}

func TestX250TheNewestCheckpointIsKnownAfterAPowerLoss(t *testing.T) {
	disk := newCrashable()
	l := openDatabase(t, disk, small)
	for i := range 2 {
		propose(l, "n", fmt.Sprint(i))
		must(t, l.Checkpoints.Add())
	}
	_, last := l.Last()
	for _, l := range []*DB{l, openDatabase(t, disk.crash(vfs.CrashCloneCfg{}), small)} {
		if got := l.Checkpoints.Ends(); len(got) != 2 || got[0] != last || got[1] != last-1 {
			t.Errorf("they end at records %d, want %d and the one before", got, last)
		}
		if l.Checkpoints.Drop(); len(l.Checkpoints.Ends()) != 0 {
			t.Error("one that was dropped still counts")
		}
	}
}

// The first checkpoint has records that are then cut, so the second ends at a lower number, and the third at the same.
func TestX1322CheckpointsKeepTheirOrderWhenRecordsAreCut(t *testing.T) {
	disk := newCrashable()
	l := openDatabase(t, disk, small)
	fill(t, l, "a", 5)
	propose(l, "n", "never committed")
	propose(l, "n", "first")
	must(t, l.Checkpoints.Add())
	must(t, l.Cut(5))
	l.Append([]*wire.Record{{Epoch: 2, Seq: 6, Changes: changes("n", "second")}})
	must(t, l.Checkpoints.Add())
	propose(l, "n", "third")
	must(t, l.Checkpoints.Add())
	wake(t, l)
	for _, l := range []*DB{l, openDatabase(t, disk.crash(vfs.CrashCloneCfg{}), small)} {
		must(t, l.Checkpoints.Add()) // the same state is kept once
		wantKept(t, l, "third", "second", "first")
		if got := l.Checkpoints.Ends(); !slices.Equal(got, []uint64{7, 6, 5}) {
			t.Errorf("they end at records %d", got)
		}
	}
}

func TestACheckpointOfTheFirstReleaseCountsAsOlder(t *testing.T) {
	disk := vfs.NewMem()
	l := openDatabase(t, disk, small)
	propose(l, "n", "first")
	wake(t, l)
	must(t, l.Checkpoints.Add())
	made, named := l.Checkpoints.path(l.Checkpoints.list[0].name), l.Checkpoints.path("0000000000000001")
	must(t, l.Close())
	must(t, disk.Rename(made, named))
	l = openDatabase(t, disk, small)
	propose(l, "n", "second")
	must(t, l.Checkpoints.Add())
	must(t, l.Close())
	wantKept(t, openDatabase(t, disk, small), "second", "first")
}

// wantKept checks the key "n" in each checkpoint, newest first.
func wantKept(t *testing.T, l *DB, want ...string) {
	t.Helper()
	var got []string
	for _, state := range kept(t, l) {
		got = append(got, state["n"])
	}
	if !slices.Equal(got, want) {
		t.Errorf("kept %q, want %q", got, want)
	}
}
