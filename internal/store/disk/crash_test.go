package disk

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// promises is what a disk has said about its copies.
type promises struct {
	kept, deleted map[Copy]bool
	last          uint64
}

// A crashRun works a disk from several goroutines, and takes its power away at
// some disk operation.
type crashRun struct {
	*fixture
	failEvery int32 // one disk write in this many fails, unless it is zero

	mu   sync.Mutex
	said promises
}

func TestPowerLossAtAnyMomentKeepsEveryPromise(t *testing.T) {
	seeds := 8
	if os.Getenv("TWINFS_TEST_LONG") != "" {
		seeds = 300
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &crashRun{fixture: newFixture(t), said: promises{kept: map[Copy]bool{}, deleted: map[Copy]bool{}}}
			r.failEvery = int32(seed % 2 * 17)
			rng := rand.New(rand.NewPCG(seed, 0))
			for range 5 {
				r.workUntilCrash(rng)
				r.checkPromises()
			}
		})
	}
}

func (r *crashRun) workUntilCrash(rng *rand.Rand) {
	var ops atomic.Int32
	var survived atomic.Pointer[vfs.MemFS]
	var said promises
	crashAt := 1 + rng.Int32N(300)
	loss := vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 90, 100}[rng.IntN(4)], RNG: rand.New(rand.NewPCG(rng.Uint64(), 0))}
	r.inject(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		switch n := ops.Add(1); {
		case n == crashAt:
			r.mu.Lock()
			defer r.mu.Unlock()
			said = promises{maps.Clone(r.said.kept), maps.Clone(r.said.deleted), r.said.last}
			survived.Store(r.mem.CrashClone(loss))
		case r.failEvery > 0 && n%r.failEvery == 0:
			return syscall.EIO
		}
		return nil
	})
	var workers sync.WaitGroup
	for range 4 {
		own := rand.New(rand.NewPCG(rng.Uint64(), 0))
		workers.Go(func() {
			for survived.Load() == nil {
				if err := r.step(own); err != nil && !errors.Is(err, syscall.EIO) {
					r.t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	r.said = said
	r.reopen(survived.Load())
}

func (r *crashRun) step(rng *rand.Rand) error {
	switch choice := rng.IntN(10); {
	case choice == 0:
		return r.Tend(r.t.Context())
	case choice < 4:
		return r.deleteOne(rng)
	case choice == 4:
		return r.addOne(MaxPacked + 1 + rng.Int64N(blockSize))
	}
	return r.addOne(rng.Int64N(1 << rng.IntN(18)))
}

func (r *crashRun) addOne(size int64) error {
	c, err := r.tryAdd(size)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.said.kept[c], r.said.last = true, max(r.said.last, c.Serial)
	}
	return err
}

func (r *crashRun) deleteOne(rng *rand.Rand) error {
	r.mu.Lock()
	copies := slices.Collect(maps.Keys(r.said.kept))
	if len(copies) == 0 {
		r.mu.Unlock()
		return nil
	}
	c := copies[rng.IntN(len(copies))]
	delete(r.said.kept, c)
	r.mu.Unlock()
	if err := r.read(c); err != nil {
		return err
	}
	err := r.Delete(0, []Name{c.Name})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.said.deleted[c] = true
	}
	return err
}

func (r *crashRun) checkPromises() {
	if r.LastSerial() < r.said.last {
		r.t.Fatalf("the last serial fell from %#x to %#x", r.said.last, r.LastSerial())
	}
	for c := range r.said.kept {
		r.expect(c, nil)
	}
	for c := range r.said.deleted {
		r.expect(c, wire.NotFound)
	}
	// What was in flight may have survived, but only whole or listed as damaged. It is then swept away.
	var strays []Name
	var used int64
	var files int
	for _, c := range r.all() {
		if !r.said.kept[c] {
			if c.Damaged {
				r.expect(c, wire.Damaged)
			} else if err := r.read(c); err != nil && c.Size <= MaxPacked {
				r.t.Fatalf("a torn copy is listed as sound: %v", err)
			}
			strays = append(strays, c.Name)
		} else if used += c.Size; c.Size > MaxPacked {
			files++
		}
	}
	r.check(r.Delete(0, strays))
	if got, _ := r.usage("/data/blobs"); got != files || r.v().index.summarize().used != uint64(used) {
		r.t.Fatalf("%d files and %d bytes are in use, want %d and %d", got, r.v().index.summarize().used, files, used)
	}
}

func TestX60ALargeCopyThatAKilledStoreLeftIsSyncedBeforeItIsListed(t *testing.T) {
	f := newFixture(t)
	f.add(MaxPacked + 1)
	// The store is killed as it is about to sync the file, which has its name already.
	var killed *vfs.MemFS
	f.inject(func(op errorfs.Op) error {
		if killed == nil && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, filesDir) {
			killed = f.mem
		}
		if killed != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EIO
		}
		return nil
	})
	if _, err := f.tryAdd(MaxPacked + 1); err == nil {
		t.Fatal("the copy was made without a sync")
	}
	f.reopen(killed)
	found, _, err := f.List(0, math.MaxUint64, 10)
	if err != nil || len(found) != 2 {
		t.Fatalf("the disk lists %v, %v", found, err)
	}
	f.losePower()
	for _, c := range found {
		f.check(f.read(c))
	}
}

func TestX2080ADeletionLastsThoughAnotherRemovesTheEmptyFolder(t *testing.T) {
	f := newFixture(t)
	c := f.add(MaxPacked + 1)
	folder := f.v().groupPath(c.Serial >> groupShift)
	f.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpenDir && op.Path == folder {
			f.check(f.mem.Remove(folder))
		}
		return nil
	})
	f.check(f.Delete(0, []Name{c.Name}))
	f.losePower()
	if files, _ := f.usage("/data/blobs"); files != 0 {
		t.Errorf("%d deleted files are back", files)
	}
}
