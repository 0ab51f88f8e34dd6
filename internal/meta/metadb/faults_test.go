package metadb

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
)

func valueOf(seq uint64) string { return strings.Repeat(fmt.Sprint(seq, " "), 60) }

// extend commits records that each add a key, until it has added enough or the database has
// stopped. It returns how far the history was said to be synced.
func extend(l *DB, records int) (synced uint64) {
	for i := 0; i < records && l.lifetime.Err() == nil; i++ {
		_, last := l.Last()
		l.Commit(propose(l, fmt.Sprint("k", last+1), valueOf(last+1)))
		if i%10 != 9 {
			continue
		}
		for _, step := range []func() (bool, error){l.writer.step, l.applier.step, l.trimmer.step} {
			if _, err := step(); err != nil {
				l.lifetime.Stop(err) // as work does
				break
			}
		}
	}
	return l.Synced()
}

// wantPrefix checks that a database holds exactly what extend made, as far as it goes.
func wantPrefix(t *testing.T, l *DB, got map[string]string, least uint64) {
	t.Helper()
	_, last := l.Last()
	if last < least || uint64(len(got)) != last {
		t.Fatalf("%d records were synced; there are %d, and %d keys", least, last, len(got))
	}
	for seq := uint64(1); seq <= last; seq++ {
		if got[fmt.Sprint("k", seq)] != valueOf(seq) {
			t.Fatalf("record %d has left %q", seq, got[fmt.Sprint("k", seq)])
		}
	}
}

// stride passes over most moments, unless the tests are to be long.
func stride(at int64) int64 {
	if os.Getenv("TWINFS_TEST_LONG") == "1" {
		return 1
	}
	return 1 + at/12
}

// The disk fails at each of its operations in turn, Pebble's manifest and the opening
// included. That must never end the process or pass for damage, and the same process must
// be able to open the database again, with all that was synced.
func TestTheDiskMayFailAtAnyMoment(t *testing.T) {
	for name, lasting := range map[string]bool{"once": false, "for good": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for at := int64(1); ; at += stride(at) {
				disk := vfs.NewMem()
				var count atomic.Int64
				faulty := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if n := count.Add(1); n == at || lasting && n > at {
						return syscall.EIO
					}
					return nil
				}))
				var synced uint64
				for range 2 {
					l, err := open(faulty, "disk", small.withDefaults()) // extend does the goroutines' work
					if err == nil {
						l.SetWhole()
						synced = max(synced, extend(l, 300))
						start := time.Now()
						if err = l.Close(); time.Since(start) >= engine.CloseTimeout {
							t.Fatalf("operation %d: the database was abandoned", at)
						}
					}
					if errors.Is(err, ErrDamaged) {
						t.Fatalf("operation %d: %v", at, err)
					}
				}
				l := openDatabase(t, disk, small)
				wantPrefix(t, l, contents(t, l, Latest), synced)
				must(t, l.Close())
				if count.Load() < at {
					return
				}
			}
		})
	}
}

func filesUnder(t *testing.T, disk vfs.FS, dir string) (paths []string) {
	names, err := disk.List(dir)
	must(t, err)
	for _, name := range names {
		path := disk.PathJoin(dir, name)
		if info, err := disk.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, filesUnder(t, disk, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

// Whatever happens to one file, the database says that it is damaged, or else holds a true
// history. That may be an older one, which the replication protocol expects of any restart.
func TestHarmToAnyFileIsFoundOrLeavesATrueHistory(t *testing.T) {
	t.Parallel()
	whole := vfs.NewCrashableMem()
	l, err := open(whole, "disk", small.withDefaults())
	must(t, err)
	defer l.Close()
	must(t, l.SetWhole())
	extend(l, 305)
	checkpointed := contents(t, l, Latest)
	must(t, l.Checkpoints.Add())
	extend(l, 100)
	random := rand.New(rand.NewPCG(1, 1))
	image := func() *vfs.MemFS { return whole.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}) }
	whole = image()

	found, compared := 0, 0
	for _, path := range filesUnder(t, whole, "disk") {
		data, err := durable.ReadFile(whole, path)
		must(t, err)
		harmed := map[string][]byte{"removed": nil, "emptied": {}}
		for i := 0; i < 12 && len(data) > 0; i++ {
			at := random.IntN(len(data))
			flipped := append([]byte{}, data...)
			flipped[at] ^= 1 << random.IntN(8)
			harmed[fmt.Sprint("flipped at ", at)], harmed[fmt.Sprint("cut at ", at)] = flipped, data[:at]
		}
		// A table's footer says how to read the rest. One that a compaction has just begun has none.
		const versionFromEnd = 12
		for bit := 0; bit < 3 && strings.HasSuffix(path, ".sst") && len(data) >= versionFromEnd; bit++ {
			flipped := append([]byte{}, data...)
			flipped[len(data)-versionFromEnd] ^= 1 << bit
			harmed[fmt.Sprint("with its version flipped in bit ", bit)] = flipped
		}
		for how, data := range harmed {
			disk := image()
			if must(t, disk.Remove(path)); data != nil {
				must(t, durable.Replace(disk, path, data))
			}
			l, err := Open(disk, "disk", small)
			if err == nil {
				v := l.View(Latest)
				got := dump(v)
				if v.Close() == nil {
					wantPrefix(t, l, got, 0)
				} else if l.lifetime.Err() == nil {
					t.Errorf("%s %s: a read failed, and the database went on: %v", path, how, v.Err())
				}
				var kept map[string]string
				unread := l.Checkpoints.Read(func(readers []kv.Reader) {
					for _, r := range readers {
						kept = dump(r)
					}
				})
				if unread == nil && kept != nil {
					if compared++; !maps.Equal(kept, checkpointed) {
						t.Errorf("%s %s: the checkpoint has %d keys, not %d", path, how, len(kept), len(checkpointed))
					}
				}
				err = l.Close()
			}
			if errors.Is(err, ErrDamaged) {
				found++
			} else if err != nil {
				t.Errorf("%s %s: %v", path, how, err)
			}
		}
	}
	if found == 0 {
		t.Error("no damage was ever found")
	}
	if compared == 0 {
		t.Error("the checkpoint never survived, even harm to other files")
	}
}

func TestACompactionThatFindsNoRoomDoesNotStopTheDatabase(t *testing.T) {
	disk := &noRoomToCompact{FS: vfs.NewMem()}
	l, err := open(disk, "disk", small.withDefaults())
	must(t, err)
	defer l.Close()
	eventually(t, "a compaction is tried", func() bool { extend(l, 100); return disk.refused.Load() })
	synced := extend(l, 100)
	wantPrefix(t, l, contents(t, l, Latest), synced)
}

type noRoomToCompact struct {
	vfs.FS
	refused atomic.Bool
}

func (d *noRoomToCompact) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == diskhealth.CompactionWrites {
		d.refused.Store(true)
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func TestTheScrubFindsRotThatNobodyReadsAndNothingElse(t *testing.T) {
	disk := vfs.NewMem()
	l := openDatabase(t, disk, small)
	go l.Scrub(t.Context(), 1<<30, time.Millisecond)
	// Meanwhile tables are flushed, ingested, compacted and deleted.
	fill(t, l, "a", 2000)
	tidy(t, l)
	passes := l.Stats().Scrubs
	eventually(t, "two more passes", func() bool { must(t, l.lifetime.Err()); return l.Stats().Scrubs > passes+1 })

	eventually(t, "the rot is found", func() bool {
		// A compaction may be replacing the table, so it may take another.
		if f, err := disk.OpenReadWrite(l.engine.Tables()[0], vfs.WriteCategoryUnspecified); err == nil {
			f.WriteAt([]byte("rot"), 10)
			f.Close()
		}
		return l.lifetime.Err() != nil
	})
	if !errors.Is(l.lifetime.Err(), ErrDamaged) {
		t.Fatal(l.lifetime.Err())
	}
}
