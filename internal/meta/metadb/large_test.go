package metadb

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/compactor"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var firstRecord = &wire.StateHead{Seq: 1, Epochs: []*wire.Position{{Epoch: 1, Seq: 1}}}

func TestBuiltDatabaseHasItsRunsAndTheKeysAmongThem(t *testing.T) {
	fs := vfs.NewMem()
	builder, err := NewBuilder(fs, "disk")
	must(t, err)
	for _, keys := range []string{"mo", "ac"} {
		run := builder.NewRun()
		run.Put([]byte(keys[:1]), []byte("run"))
		run.Put([]byte(keys[1:]), []byte{})
		must(t, run.Close())
	}
	must(t, errors.Join(builder.Finish(firstRecord, changes("b", "rest")), builder.Close()))
	l := openDatabase(t, fs, small)
	if !l.Whole() || l.Committed() != 1 {
		t.Fatalf("whole: %v, at record %d", l.Whole(), l.Committed())
	}
	wantSame(t, contents(t, l, Latest), map[string]string{"a": "run", "b": "rest", "c": "", "m": "run", "o": ""})
}

func TestCatchUpReadsTheStateOnlyForLargeValues(t *testing.T) {
	primary, away := openDatabase(t, vfs.NewMem(), small), openDatabase(t, vfs.NewMem(), small)
	fill(t, primary, "a", 3)
	catchUp(t, primary, away)
	propose(primary, "a000000", "-", "a000001", "", "b", "small", "c", strings.Repeat("x", maxIndexedValue+1))
	wake(t, primary)
	before := primary.Stats().ExportKeysRead
	catchUp(t, primary, away)
	if read := primary.Stats().ExportKeysRead - before; read != 5 {
		t.Fatalf("read %d keys, want the 4 in the index and 1 in the state", read)
	}
}

func TestJournalOutlastsAnExportButNotAFollowerThatHasGone(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), small)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1000)
	for i := range 500 {
		random.Read(value)
		propose(l, string(fileKey(0, uint64(i))), string(value))
	}
	wake(t, l)
	must(t, l.engine.Flush())
	tidy(t, l)
	exported := export(t, l, 0)[0].Head.Seq
	fill(t, l, "b", 600)
	if tidy(t, l); l.First() > exported+1 {
		t.Fatal("the records after the snapshot are gone")
	}
	l.trimmer.followerSeen.Store(new(time.Now().Add(-followerPatience)))
	if tidy(t, l); l.First() <= exported+1 {
		t.Fatal("the journal stayed over its limit")
	}
}

func TestSpareFilesGoWhenTheJournalsLimitFalls(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), small)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1000)
	for i := range 500 {
		random.Read(value)
		propose(l, string(fileKey(0, uint64(i))), string(value))
	}
	wake(t, l)
	must(t, l.engine.Flush())
	export(t, l, 0)
	fill(t, l, "b", 600)
	l.Retain(l.Committed()) // the follower has caught up
	fill(t, l, "c", 1)
	must(t, l.engine.Flush())
	tidy(t, l)
	l.trimmer.followerSeen.Store(new(time.Now().Add(-followerPatience)))
	if tidy(t, l); l.journal.Extent().Bytes > small.JournalBytes {
		t.Fatalf("the journal stayed over its limit: %+v", l.journal.Extent())
	}
}

func TestCompactionsThatAreDueWaitUntilPebbleIsOpen(t *testing.T) {
	options := &pebble.Options{FS: vfs.NewMem(), L0CompactionThreshold: 2}
	open := func() (*pebble.DB, *compactor.Scheduler) {
		c := compactor.New()
		options.Experimental.CompactionScheduler = c
		db, err := pebble.Open("db", options)
		must(t, err)
		return db, c
	}
	db, _ := open()
	for range 8 {
		must(t, errors.Join(db.Set([]byte("key"), nil, nil), db.Flush()))
	}
	must(t, db.Close())

	db, c := open()
	defer db.Close()
	if m := db.Metrics().Compact; m.Count+m.NumInProgress != 0 {
		t.Fatalf("it compacted before it was let: %+v", m)
	}
	c.Start()
	eventually(t, "level 0 is compacted", func() bool { return db.Metrics().Levels[0].TablesCount < 2 })
}

// withOldFiles returns a database on disk whose keys lie among those of fileRecord.
func withOldFiles(b *testing.B, files int) *DB {
	dir := b.TempDir()
	builder, err := NewBuilder(vfs.Default, dir)
	must(b, err)
	var group errgroup.Group
	group.SetLimit(8)
	for lane := range keysPerFile * 64 {
		group.Go(func() error {
			run, value := builder.NewRun(), make([]byte, 48)
			for file := lane % 64; file < files; file += 64 {
				binary.LittleEndian.PutUint64(value, rand.Uint64())
				run.Put(fileKey(lane/64, uint64(file)), value)
			}
			return run.Close()
		})
	}
	must(b, errors.Join(group.Wait(), builder.Finish(firstRecord, nil), builder.Close()))
	l, err := Open(vfs.Default, dir, Options{JournalBytes: 256 << 20, Log: small.Log})
	must(b, err)
	b.Cleanup(func() { l.Close() })
	return l
}

// BenchmarkLongOutage writes b.N files while a server is away, beside more old
// ones, and times its catching up. No network is in between.
func BenchmarkLongOutage(b *testing.B) {
	source, target := withOldFiles(b, b.N*3/2), withOldFiles(b, 0)
	began, mostHeap := time.Now(), uint64(0)
	for file, seq := 2*b.N, uint64(2); file < 3*b.N; seq++ {
		var c kv.Changes
		for end := min(file+256, 3*b.N); file < end; file++ {
			c = append(c, fileRecord(0, uint64(file), keysPerFile)[0].Changes...)
		}
		source.Append([]*wire.Record{{Epoch: 1, Seq: seq, Changes: c}})
		source.Retain(1)
		if seq%64 == 0 {
			wake(b, source)
			eventually(b, "the keeper keeps up", func() bool { return source.Stats().JournalBytes < 512<<20 })
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			mostHeap = max(mostHeap, memory.HeapAlloc)
		}
	}
	wake(b, source)
	writing := time.Since(began)

	b.ResetTimer()
	chunks, exported := make(chan *wire.StateChunk, 8), make(chan error, 1)
	go func() {
		defer close(chunks)
		exported <- source.Export(b.Context(), 1, func(c *wire.StateChunk) error {
			if c.Head != nil && c.Head.Since == 0 {
				return errors.New("the index was not used")
			}
			chunks <- c
			return nil
		})
	}()
	err := target.Import(b.Context(), func() (*wire.StateChunk, error) {
		if c, ok := <-chunks; ok {
			return c, nil
		}
		return nil, <-exported
	})
	must(b, err)
	must(b, <-exported)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "files/s")
	b.ReportMetric(float64(b.N)/writing.Seconds(), "written/s")
	b.ReportMetric(float64(mostHeap>>20), "heap-MiB")
}
