package journal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var small = Options{SegmentBytes: 32 << 10}

func open(t testing.TB, fs vfs.FS) *Journal {
	t.Helper()
	j, err := Open(fs, "/", small)
	must(t, err)
	t.Cleanup(func() { j.Close() })
	return j
}

func record(epoch, seq uint64) *wire.Record {
	return &wire.Record{Epoch: epoch, Seq: seq, Changes: bytes.Repeat([]byte{byte(seq)}, 1000)}
}

// write adds n batches of one record each.
func write(t testing.TB, j *Journal, epoch uint64, n int, sync bool) {
	t.Helper()
	for range n {
		must(t, j.Write([]*wire.Record{record(epoch, j.last+1)}, 0))
		if sync {
			must(t, j.Sync())
		}
	}
}

// verify reads the whole journal, and returns its last record's epoch.
func verify(t *testing.T, j *Journal) (epoch uint64) {
	t.Helper()
	for seq := j.First(); seq <= j.last; {
		records, err := j.Read(seq, 3000)
		must(t, err)
		for _, r := range records {
			if r.Epoch < epoch || !r.EqualVT(record(r.Epoch, seq)) {
				t.Fatalf("record %d came back as %d of epoch %d", seq, r.Seq, r.Epoch)
			}
			epoch, seq = r.Epoch, seq+1
		}
	}
	return epoch
}

func spoil(t *testing.T, j *Journal, number uint64, offset int64) {
	t.Helper()
	file, err := j.fs.OpenReadWrite(j.path(segmentName, number), vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("rot"), offset)
	must(t, errors.Join(err, file.Close()))
}

func TestTornTailIsCutAndNeverComesBack(t *testing.T) {
	for seed := range uint64(50) {
		fs := vfs.NewCrashableMem()
		j := open(t, fs)
		write(t, j, 1, 5, true)
		write(t, j, 1, 20, false)
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: rand.New(rand.NewPCG(seed, 0))})
		j = open(t, fs)
		if verify(t, j); j.last < 5 {
			t.Fatalf("seed %d: only %d records are left", seed, j.last)
		}
		write(t, j, 2, 1, true)
		if again := open(t, fs.CrashClone(vfs.CrashCloneCfg{})); again.last != j.last || verify(t, again) != 2 {
			t.Fatalf("seed %d: %d records, want %d", seed, again.last, j.last)
		}
	}
}

func TestWhatOpenFindsIsDurable(t *testing.T) {
	fs := vfs.NewCrashableMem()
	write(t, open(t, fs), 1, 5, false)
	open(t, fs) // the process was killed, and the machine lived on
	j := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	if verify(t, j); j.last != 5 {
		t.Fatalf("%d records are left", j.last)
	}
}

func TestDamageIsNotTakenForATornTail(t *testing.T) {
	for name, offset := range map[string]int64{"header": 20, "batch head": firstBatchOffset + 1, "record": firstBatchOffset + 2500} {
		j := open(t, vfs.NewMem())
		write(t, j, 1, 5, true)
		spoil(t, j, 1, offset)
		if _, err := Open(j.fs, "/", small); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDamageInAnOlderSegment(t *testing.T) {
	j := open(t, vfs.NewMem())
	write(t, j, 1, 100, true)
	spoil(t, j, 1, firstBatchOffset+2500)
	if _, err := open(t, j.fs).Read(1, 1<<20); !errors.Is(err, ErrDamaged) {
		t.Errorf("reading across it: %v", err)
	}
	must(t, j.fs.Remove(j.path(segmentName, 2)))
	if _, err := Open(j.fs, "/", small); !errors.Is(err, ErrDamaged) {
		t.Errorf("with a segment missing: %v", err)
	}
}

func TestReusedSegmentsShowNothingOfTheirPast(t *testing.T) {
	fs := vfs.NewCrashableMem()
	j := open(t, fs)
	for round := range 40 {
		write(t, j, 1, 3*round, true)
		for j.Extent().Segments > 2 {
			must(t, j.DropOldest(1<<40))
		}
		want := j.Extent()
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		j = open(t, fs)
		if verify(t, j); j.First() != want.First || j.last != want.Last {
			t.Fatalf("round %d: got %+v, want %+v", round, j.Extent(), want)
		}
	}
	if _, err := j.Read(1, 1); !errors.Is(err, ErrTrimmed) {
		t.Fatalf("reading a dropped record: %v", err)
	}
}

func TestCutAndResetAreDurableAtOnce(t *testing.T) {
	fs := vfs.NewCrashableMem()
	j := open(t, fs)
	want := func(first, last uint64) {
		t.Helper()
		again := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		if verify(t, again); again.First() != first || again.last != last {
			t.Fatalf("got %+v, want %d to %d", again.Extent(), first, last)
		}
	}
	write(t, j, 1, 100, true)
	must(t, j.Cut(10)) // several segments back
	want(1, 10)
	write(t, j, 2, 5, true)
	want(1, 15)
	must(t, j.Reset(1, 1<<32-2))
	write(t, j, 3, 5, true)
	want(1<<32-1, 1<<32+3)
	must(t, j.Reset(2, 7))
	want(8, 7)
}

func FuzzSegment(f *testing.F) {
	h := header{number: 1, salt: 7, first: 1}
	f.Add(h.encode())
	f.Add(batch{first: 1, commit: 1, records: []*wire.Record{{Epoch: 1, Changes: []byte("abc")}}}.appendTo(nil, h.salt))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = decodeHeader(b)
		contents := append(make([]byte, firstBatchOffset), b...)
		if b = contents[firstBatchOffset:]; len(b) >= batchHeadBytes { // let it past the checksum
			le.PutUint32(b[12:], uint32(len(b)))
			le.PutUint32(b[8:], wire.Checksum(0, b[12:]))
		}
		if last, commit, err := findEnd(contents, h); err == nil && commit > last {
			t.Fatalf("%d records, %d committed", last, commit)
		}
	})
}

func BenchmarkSync(b *testing.B) {
	for _, provisioned := range []bool{false, true} {
		b.Run(fmt.Sprint("provisioned=", provisioned), func(b *testing.B) {
			j, err := Open(vfs.Default, b.TempDir(), Options{SegmentBytes: 16 << 20})
			must(b, err)
			defer j.Close()
			if provisioned {
				must(b, j.Provision())
			}
			must(b, j.Reset(1, 0))
			records := []*wire.Record{{Epoch: 1, Changes: make([]byte, 8<<10)}}
			for b.Loop() {
				records[0].Seq++
				must(b, errors.Join(j.Write(records, 0), j.Sync()))
			}
		})
	}
}

func TestSegmentsWhoseRenamingWasLostAreFound(t *testing.T) {
	unnamed := 0
	for seed := range uint64(40) {
		fs := vfs.NewCrashableMem()
		j := open(t, fs)
		write(t, j, 1, 200, true)
		for range 4 {
			must(t, j.DropOldest(1<<30))
		}
		write(t, j, 2, 100, true) // into three of those files, with no sync of the directory
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 40, RNG: rand.New(rand.NewPCG(seed, 0))})

		reading, err := Open(fs, "/", Options{ReadOnly: true})
		must(t, err)
		if verify(t, reading); reading.last != j.last || reading.First() != j.First() {
			t.Fatalf("seed %d: read-only, got %+v, want %+v", seed, reading.Extent(), j.Extent())
		}
		unnamed += len(reading.unnamed)
		must(t, reading.Close())

		write(t, open(t, fs), 3, 100, true)
		if again := open(t, fs.CrashClone(vfs.CrashCloneCfg{})); verify(t, again) != 3 || again.last != 400 {
			t.Fatalf("seed %d: got %+v, want 400 records", seed, again.Extent())
		}
	}
	if unnamed == 0 {
		t.Error("no renaming was lost")
	}
}
