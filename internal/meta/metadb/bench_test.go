package metadb

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	benchFiles  = 400_000
	keysPerFile = 5
)

// fileKey spreads files over 64 directories in each of several tables.
func fileKey(table int, file uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{'a' + byte(table), 0, 0, 0, byte(file % 64)}, file)
}

func fileRecord(seq, file uint64, keys int) []*wire.Record {
	c, value := make(kv.Changes, 0, keys*64), make([]byte, 48)
	for table := range keys {
		binary.LittleEndian.PutUint64(value, rand.Uint64())
		c = c.Append(fileKey(table, file), value)
	}
	return []*wire.Record{{Epoch: 1, Seq: seq, Changes: c}}
}

func onDisk(b *testing.B) *DB {
	l, err := Open(vfs.Default, b.TempDir(), Options{Log: small.Log})
	must(b, err)
	b.Cleanup(func() { l.Close() })
	return l
}

func withFiles(b *testing.B) *DB {
	l := onDisk(b)
	for file := range uint64(benchFiles) {
		l.Append(fileRecord(file+1, file, keysPerFile))
		l.Commit(l.Synced())
	}
	wake(b, l)
	return l
}

func BenchmarkLookup(b *testing.B) {
	l := withFiles(b)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			v, file := l.View(Latest), rand.Uint64N(benchFiles)
			v.Get(fileKey(0, file))
			v.Get(fileKey(1, file))
			v.Close()
		}
	})
}

// BenchmarkTransaction is the primary's pattern: a view, four misses, four
// recent keys and ten puts. The time includes syncing and applying them all.
func BenchmarkTransaction(b *testing.B) {
	l := withFiles(b)
	b.ResetTimer()
	for i := range uint64(b.N) {
		v, file := l.View(Latest), benchFiles+i
		for table := range 4 {
			v.Get(fileKey(table, file))
			v.Get(fileKey(table, file-64))
		}
		must(b, v.Close())
		l.Append(fileRecord(file+1, file, 10))
		l.Commit(l.Synced())
	}
	wake(b, l)
}

// BenchmarkRestart replays a tail that nearly fills the largest memtable.
func BenchmarkRestart(b *testing.B) {
	disk := newCrashable()
	l := openDatabase(b, disk, Options{Log: small.Log})
	for file := range uint64(100_000) {
		l.Append(fileRecord(file+1, file, keysPerFile))
	}
	wake(b, l)
	must(b, l.writer.writeAll())
	for b.Loop() {
		b.StopTimer()
		fs := disk.crash(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		b.StartTimer()
		openDatabase(b, fs, Options{Log: small.Log})
	}
}

func BenchmarkCatchUp(b *testing.B) {
	for name, since := range map[string]uint64{"whole": 0, "from the journal": 1, "from the index": 1} {
		b.Run(name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				source, target := withFiles(b), onDisk(b)
				target.Append(fileRecord(1, 0, keysPerFile))
				wake(b, target)
				if name == "from the index" {
					export(b, source, since)
				}
				b.StartTimer()
				chunks, exported := make(chan *wire.StateChunk, 8), make(chan error, 1)
				go func() {
					exported <- source.Export(b.Context(), since, func(c *wire.StateChunk) error { chunks <- c; return nil })
				}()
				must(b, target.Import(b.Context(), func() (*wire.StateChunk, error) { return <-chunks, nil }))
				must(b, <-exported)
			}
			b.ReportMetric(float64(b.N)*benchFiles/b.Elapsed().Seconds(), "files/s")
		})
	}
}
