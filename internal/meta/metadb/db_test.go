package metadb

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestViewWaitsForWhatItRead(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), small)
	kept := propose(l, "a", "1")
	propose(l, "b", "-")
	read := func(key string) chan error {
		v, done := l.View(Latest), make(chan error, 1)
		v.Get([]byte(key))
		must(t, v.Close())
		go func() { done <- v.Wait(t.Context()) }()
		return done
	}
	a, b := read("a"), read("b")
	must(t, <-read("c"))

	// Another record takes the place of the one that was read.
	must(t, l.Cut(kept))
	l.Append([]*wire.Record{{Epoch: 2, Seq: kept + 1}})
	l.Commit(kept + 1)
	must(t, <-a)
	if err := <-b; !errors.Is(err, ErrCut) {
		t.Fatalf("a view of a cut record got %v", err)
	}
	if err := l.Cut(kept); err == nil {
		t.Fatal("a committed record was cut")
	}
}

func TestViewsStayConsistentUnderWrites(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), Options{CacheBytes: 1 << 20, JournalBytes: 1 << 20, Log: small.Log})
	const records = 5 * layerVersions / 3
	var readers sync.WaitGroup
	for _, h := range []Horizon{Committed, Latest} {
		readers.Go(func() {
			for seq := uint64(0); seq < records; {
				v := l.View(h)
				seq = v.Seq()
				got := dump(v)
				count, _ := v.Get([]byte("count"))
				if err := v.Close(); err != nil || seq > 0 && (len(got) != 2 || got[fmt.Sprint("k", seq)] != "x" || string(count) != fmt.Sprint(seq)) {
					t.Errorf("as of %d: %v, %s, %v", seq, got, count, err)
					return
				}
			}
		})
	}
	for i := uint64(1); i <= records; i++ {
		propose(l, "count", fmt.Sprint(i), fmt.Sprint("k", i-1), "-", fmt.Sprint("k", i), "x")
		if i%100 == 0 {
			l.Commit(i - 50)
			must(t, l.waitApplied(t.Context()))
		}
	}
	wake(t, l)
	readers.Wait()
}

func TestRestartKeepsTheCommitMarkAndPendingRecords(t *testing.T) {
	fs := vfs.NewMem()
	l := openDatabase(t, fs, small)
	l.Commit(propose(l, "a", "1"))
	propose(l, "a", "2")
	if l.Whole() {
		t.Fatal("a new disk is whole")
	}
	must(t, l.SetWhole())
	must(t, l.Close())

	for _, open := range []func() (*DB, error){
		func() (*DB, error) { return OpenReadOnly(fs, "disk") },
		func() (*DB, error) { return Open(fs, "disk", small) },
	} {
		l, err := open()
		must(t, err)
		wantSame(t, contents(t, l, Committed), map[string]string{"a": "1"})
		wantSame(t, contents(t, l, Latest), map[string]string{"a": "2"})
		if !l.Whole() {
			t.Error("the disk is no longer whole")
		}
		must(t, l.Close())
	}
}

func TestIdleCommitMarkReachesTheJournal(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), small)
	seq := propose(l, "a", "1")
	eventually(t, "the record is synced", func() bool { return l.Synced() == seq })
	l.Commit(seq)
	eventually(t, "the mark is written", func() bool { return l.journal.Extent().Commit == seq })
}

func TestHalfADiskIsRefused(t *testing.T) {
	for _, lost := range []string{journalDir, stateDir} {
		fs := vfs.NewMem()
		l := openDatabase(t, fs, small)
		fill(t, l, "a", 500)
		tidy(t, l)
		must(t, l.Close())
		must(t, fs.RemoveAll("disk/"+lost))
		if _, err := Open(fs, "disk", small); !errors.Is(err, ErrDamaged) {
			t.Errorf("without %s: %v", lost, err)
		}
	}
}

func TestDiskFailureStopsTheDatabaseForGood(t *testing.T) {
	for name, fails := range map[string]func(errorfs.Op) bool{
		"journal write": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWriteAt },
		"journal sync":  func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSyncData },
	} {
		t.Run(name, func(t *testing.T) {
			var armed atomic.Bool
			disk, failures, o := newCrashable(), make(chan error, 1), small
			o.OnError = func(err error) { failures <- err }
			l := openDatabase(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if armed.Load() && fails(op) {
					return syscall.ENOSPC
				}
				return nil
			})), o)
			fill(t, l, "a", 3)
			want := contents(t, l, Committed)

			armed.Store(true)
			lost := propose(l, "b", "1")
			if err := <-failures; !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the failure was reported as %v", err)
			}
			armed.Store(false)
			propose(l, "c", "1")
			if l.View(Latest).Close() == nil || l.Close() == nil || l.Synced() >= lost {
				t.Fatal("the database carried on")
			}
			l = openDatabase(t, disk.crash(vfs.CrashCloneCfg{}), small)
			l.Commit(lost - 1)
			wantSame(t, contents(t, l, Committed), want)
		})
	}
}

func TestNoRoomToFlushKeepsTheJournal(t *testing.T) {
	disk, failures, o := newCrashable(), make(chan error, 1), small
	o.OnError = func(err error) { failures <- err }
	l := openDatabase(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})), o)
	for i := range 500 {
		l.Commit(propose(l, fmt.Sprint("k", i), strings.Repeat("x", 200)))
	}
	if err := <-failures; !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the failure was reported as %v", err)
	}
	l.Close()
	if got := len(contents(t, openDatabase(t, disk, small), Latest)); uint64(got) < l.Synced() {
		t.Fatalf("%d records were synced, and %d are left", l.Synced(), got)
	}
}

func TestSyncedIsHeldWhilePebbleLags(t *testing.T) {
	l, err := open(vfs.NewMem(), "disk", Options{Log: small.Log}.withDefaults()) // with no goroutines
	must(t, err)
	defer l.Close()
	run := func(step func() (bool, error)) {
		for more := true; more; {
			more, err = step()
			must(t, err)
		}
	}
	large := changes("a", strings.Repeat("x", 1<<20))
	const records = maxBacklogBytes>>20 + 8
	for seq := range uint64(records) {
		l.Append([]*wire.Record{{Epoch: 1, Seq: seq + 1, Changes: large}})
	}
	l.Commit(records)
	if run(l.writer.step); l.Synced() == records {
		t.Fatal("nothing was held back")
	}
	run(l.applier.step)
	if run(l.writer.step); l.Synced() != records {
		t.Fatalf("only %d records are synced", l.Synced())
	}
}

func TestJournalStaysWithinItsBound(t *testing.T) {
	l := openDatabase(t, vfs.NewMem(), small)
	fill(t, l, "a", 2000)
	eventually(t, "the journal has shrunk", func() bool { return l.Stats().JournalBytes <= small.JournalBytes })
	if _, err := l.Read(1, 1); !errors.Is(err, ErrTrimmed) {
		t.Fatalf("reading the first record: %v", err)
	}
}

func TestServersCanBeComparedAtOneRecord(t *testing.T) {
	busy, idle := openDatabase(t, vfs.NewMem(), small), openDatabase(t, vfs.NewMem(), small)
	digests := make(chan Digest)
	digest := func(l *DB) {
		v, err := l.ViewAt(t.Context(), 5)
		if err != nil {
			t.Error(err)
			close(digests)
			return
		}
		defer v.Close()
		digests <- DigestOf(v, stateStart, stateEnd)
	}
	go digest(busy)
	eventually(t, "the view is asked for", func() bool {
		busy.mu.Lock()
		defer busy.mu.Unlock()
		return len(busy.pins) == 1
	})
	fill(t, busy, "a", 9)
	fill(t, idle, "a", 5)
	go digest(idle)
	if a, b := <-digests, <-digests; a != b || a.Keys != 5 {
		t.Fatalf("the digests are %v and %v", a, b)
	}
	if _, err := busy.ViewAt(t.Context(), 5); !errors.Is(err, ErrTrimmed) {
		t.Fatalf("a view of the past: %v", err)
	}
}

func FuzzBookkeeping(f *testing.F) {
	f.Add(position{1, 1 << 40, 3}.encode())
	f.Add(epochs{{Epoch: 1, Seq: 1}}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = decodeEpochs(b)
		_, _ = decodeIndexSpan(b)
		_, _, _, _ = decodeEntry(b)
		if p, err := decodePosition(b); err == nil {
			if again, err := decodePosition(p.encode()); err != nil || again != p {
				t.Fatalf("%v came back as %v, %v", p, again, err)
			}
		}
	})
}

func TestARestartedServerDropsNoRecordsUntilItIsSentNewOnes(t *testing.T) {
	fs := vfs.NewMem()
	for i := range 2 * keptSegments { // each start begins a segment
		l := openDatabase(t, fs, small)
		fill(t, l, fmt.Sprint(i), 2)
		must(t, l.engine.Flush())
		must(t, l.Close())
	}
	l := openDatabase(t, fs, Options{JournalBytes: 1 << 30, CacheBytes: small.CacheBytes})
	first := l.Stats().First
	l.Retain(l.Committed())
	if tidy(t, l); l.Stats().First != first {
		t.Fatalf("alone, it dropped records %d to %d", first, l.Stats().First-1)
	}
	fill(t, l, "new", 1)
	if tidy(t, l); l.Stats().First == first {
		t.Error("it keeps records that no server needs")
	}
}
