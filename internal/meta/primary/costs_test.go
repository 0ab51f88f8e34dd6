package primary

import (
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// saveCosts are counts for one save, none of which depends on the machine's speed.
type saveCosts struct{ keysRead, keysWritten, recordBytes, records, replies, allocations float64 }

// A crowd is four clients with 64 writers each, two directories deep.
type crowd struct {
	*rig
	top     *wire.Ref
	streams []*stream
	dirs    []*wire.Ref // one for each writer
}

func newCrowd(t testing.TB, shared bool) *crowd {
	c := &crowd{rig: newRig(t)}
	for range 4 {
		c.streams = append(c.streams, c.connect())
	}
	c.top = c.streams[0].mkdir(&wire.Ref{Ino: wire.RootIno})
	for i := range 256 {
		if c.dirs = append(c.dirs, c.streams[i%4].mkdir(c.top)); shared {
			c.dirs[i] = c.dirs[0]
		}
	}
	return c
}

// nextSaves returns a save for each writer. Each names the directories of its path, as a mount's does.
func (c *crowd) nextSaves(inline bool) (saves []*wire.Request) {
	for _, s := range c.streams {
		for _, reply := range s.replies {
			c.must(reply.Failure.Err())
		}
		s.lowWater = s.last + 1
		clear(s.replies)
	}
	for i, dir := range c.dirs {
		saves = append(saves, c.streams[i%4].saveOf(dir, inline))
		saves[i].Followed = []uint64{c.top.Ino, dir.Ino}
	}
	return saves
}

func (c *crowd) send(saves []*wire.Request) {
	for i, req := range saves {
		c.streams[i%4].send(req)
	}
}

func (c *crowd) totals() saveCosts {
	synctest.Wait() // for the journal's writer
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return saveCosts{
		float64(c.database.Stats().KeysRead), float64(c.keysWritten), float64(c.recordBytes), float64(c.records), float64(c.messages), float64(memory.Mallocs),
	}
}

// If this fails, a change has made every save dearer. Raise a limit only with a measurement of what that costs.
// If a count has fallen, lower its limit.
func TestWhatASaveCostsThePrimary(t *testing.T) {
	for name, c := range map[string]struct {
		shared, inline bool
		most           saveCosts
	}{
		"own directories, stored": {false, false, saveCosts{10, 6.1, 255, 0.008, 1, 83}},
		"own directories, inline": {false, true, saveCosts{9, 6.1, 1226, 0.008, 1, 88}},
		"one directory, stored":   {true, false, saveCosts{10, 5.1, 231, 0.008, 1, 85}},
		"one directory, inline":   {true, true, saveCosts{9, 5.1, 1202, 0.008, 1, 90}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				crowd := newCrowd(t, c.shared)
				var before, after saveCosts
				for range 3 { // the last counts
					saves := crowd.nextSaves(c.inline)
					before = crowd.totals()
					crowd.send(saves)
					crowd.sequence()
					after = crowd.totals()
				}
				crowd.nextSaves(c.inline)
				check := func(what string, total, most float64) {
					t.Logf("%s: %.3f", what, total/float64(len(crowd.dirs)))
					if got := total / float64(len(crowd.dirs)); got > most || got == 0 {
						t.Errorf("a save takes %.3f %s, and may take %v", got, what, most)
					}
				}
				check("keys read", after.keysRead-before.keysRead, c.most.keysRead)
				check("keys written", after.keysWritten-before.keysWritten, c.most.keysWritten)
				check("bytes of journal", after.recordBytes-before.recordBytes, c.most.recordBytes)
				check("records, each a message to every follower", after.records-before.records, c.most.records)
				check("replies", after.replies-before.replies, c.most.replies)
				if !detectsRaces() {
					check("allocations", after.allocations-before.allocations, c.most.allocations)
				}
			})
		})
	}
}

func TestFullRecordsFollowOneAnotherWithNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowd := newCrowd(t, false)
		saves, large := crowd.nextSaves(true)[:64], make([]byte, 64<<10)
		for _, req := range saves {
			save := req.GetCreate().Save
			u := save.Uploads[0]
			u.Inline, u.Size, u.Checksum, save.Edits[0].Length = large, uint64(len(large)), wire.Checksum(0, large), uint64(len(large))
		}
		crowd.send(saves)
		s, began := crowd.sequencer, time.Now()
		s.announced <- new(batch) // a record is in flight
		go s.sequence()
		for done := 0; done < len(saves); {
			done += len((<-s.numbered).jobs)
		}
		if waited := time.Since(began); waited != 0 {
			t.Errorf("the sequencer rested for %v while full records were waiting", waited)
		}
	})
}

// A follower takes each record into memory, writes it to its journal, and later applies it.
func TestWhatASaveCostsAFollower(t *testing.T) {
	const rounds, mostAllocations, mostBytes = 16, 2, 6500
	synctest.Test(t, func(t *testing.T) {
		crowd := newCrowd(t, false)
		for range rounds {
			crowd.send(crowd.nextSaves(false))
			crowd.sequence()
		}
		records := crowd.database.Recent(1, math.MaxInt)
		follower, err := metadb.Open(vfs.Default, t.TempDir(), metadb.Options{CacheBytes: 16 << 20, JournalBytes: 64 << 20})
		crowd.must(err)
		defer func() { crowd.must(follower.Close()) }()

		var before, after runtime.MemStats
		synctest.Wait()
		runtime.ReadMemStats(&before)
		follower.Append(records)
		synctest.Wait()
		follower.Commit(math.MaxUint64)
		for follower.Stats().Applied < uint64(len(records)) {
			time.Sleep(time.Second)
		}
		runtime.ReadMemStats(&after)

		saves := float64(rounds * len(crowd.dirs))
		allocations, bytes := float64(after.Mallocs-before.Mallocs)/saves, float64(after.TotalAlloc-before.TotalAlloc)/saves
		t.Logf("%.1f allocations, of %.0f bytes", allocations, bytes)
		if !detectsRaces() && (allocations > mostAllocations || bytes > mostBytes) {
			t.Errorf("a save takes %.1f allocations of %.0f bytes, and may take %v of %v", allocations, bytes, mostAllocations, mostBytes)
		}
		if read := follower.Stats().KeysRead; read != 0 {
			t.Errorf("the follower read %d keys", read)
		}
	})
}

// detectsRaces reports whether the race detector is built in. It has each sync.Pool drop things at random.
func detectsRaces() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// BenchmarkTheSequencer times only what cannot be done side by side.
func BenchmarkTheSequencer(b *testing.B) {
	for _, name := range []string{"own/stored", "own/inline", "shared/stored", "own/stored/in turn", "own/inline/in turn"} {
		b.Run(name, func(b *testing.B) {
			crowd := newCrowd(b, strings.Contains(name, "shared"))
			b.ResetTimer()
			for done := 0; done < b.N; done += len(crowd.dirs) {
				b.StopTimer()
				crowd.database.Commit(math.MaxUint64)
				crowd.send(crowd.nextSaves(strings.Contains(name, "inline")))
				if strings.Contains(name, "in turn") {
					crowd.ahead.changes = nil
				}
				crowd.ahead.drain(crowd.runAhead)
				b.StartTimer()
				crowd.sequence()
			}
		})
	}
}

// BenchmarkAFollower reports all the processor time that a database takes for a save's keys, with Pebble's compactions.
func BenchmarkAFollower(b *testing.B) {
	crowd := newCrowd(b, false)
	var records []*wire.Record
	for done := 0; done < b.N; done += len(crowd.dirs) {
		crowd.send(crowd.nextSaves(false))
		crowd.sequence()
		records = append(records, crowd.database.Recent(uint64(len(records)+1), math.MaxInt)...)
		crowd.database.Commit(math.MaxUint64)
	}
	time.Sleep(time.Second) // for the primary's own compactions to end
	follower, err := metadb.Open(vfs.Default, b.TempDir(), metadb.Options{CacheBytes: config.SmallCache})
	crowd.must(err)
	var before, after syscall.Rusage
	crowd.must(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	b.ResetTimer()
	for some := range slices.Chunk(records, 16) {
		follower.Append(some)
		follower.Commit(math.MaxUint64)
		for follower.Stats().Applied+32 < some[0].Seq {
			time.Sleep(time.Millisecond)
		}
	}
	crowd.must(follower.Close())
	crowd.must(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()-before.Utime.Nano())/float64(b.N), "user-ns/op")
}
