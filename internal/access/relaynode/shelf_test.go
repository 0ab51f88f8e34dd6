package relaynode

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc/mem"

	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A shelfRig is a relay with no memory, and a disk for ten blocks, of which a user may pin five.
type shelfRig struct {
	*testing.T
	*cache
	stores *fakeStores
	disk   vfs.FS
	fault  func() error
	pins   *pinboard
}

func withShelf(t *testing.T, test func(*shelfRig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &shelfRig{T: t, stores: new(fakeStores), fault: func() error { return nil }}
		r.disk = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return r.fault() }))
		r.start()
		test(r)
		r.shelf.close()
	})
}

func (r *shelfRig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *shelfRig) start() {
	if r.cache != nil {
		r.shelf.close()
	}
	each := keyOf(request(0)).space()
	s, err := openShelf(r.disk, "cache", 10*each, slog.New(slog.DiscardHandler))
	r.must(err)
	r.cache, r.pins = newCache(r.stores, 0), openPinboard(s, 5*each, time.Hour)
	r.shelf = s
}

// fetches reads some blocks, and returns how many came from the stores.
func (r *shelfRig) fetches(from, to byte) int32 {
	before := r.stores.fetches.Load()
	for block := from; block < to; block++ {
		parts, err := r.read(r.Context(), request(block), relay.Span{})
		if r.must(err); len(parts) != 1 || parts[0].Len() != blockBytes {
			r.Fatalf("block %d came in %d parts, or has the wrong length", block, len(parts))
		}
		synctest.Wait()
	}
	if used, _ := r.shelf.totals(); used > r.shelf.size {
		r.Fatalf("the shelf has %d bytes", used)
	}
	return r.stores.fetches.Load() - before
}

func (r *shelfRig) expect(when string, from, to byte, want int32) {
	if got := r.fetches(from, to); got != want {
		r.Errorf("%s, blocks %d to %d took %d fetches, and not %d", when, from, to, got, want)
	}
}

func (r *shelfRig) pin(uid uint32, path string, from, to byte) error {
	pin := &wire.Pin{Uid: uid, Path: []byte(path), Run: 1, Finished: true}
	_, err := r.pins.begin(pin, time.Hour)
	for block := from; block < to && err == nil; block++ {
		err = r.pins.add(pin, keyOf(request(block)))
	}
	if err == nil {
		_, err = r.pins.finish(pin)
		r.fetches(from, to)
	}
	return err
}

func TestPinnedBlocksOutlastOtherReadsAndRestartsUntilTheirTime(t *testing.T) {
	withShelf(t, func(r *shelfRig) {
		r.must(errors.Join(r.pin(1, "/a", 0, 4), r.pin(2, "/a", 2, 6)))
		r.expect("at first", 10, 40, 30)
		r.start()
		r.expect("after a restart", 36, 40, 0)
		r.expect("after a restart", 40, 60, 20)
		r.expect("while pinned", 0, 6, 0)

		_, err := r.pins.release(1, func(*wire.Pin) bool { return true })
		r.must(err)
		r.start()
		r.fetches(10, 40)
		r.expect("after one user's release", 0, 6, 2)

		time.Sleep(time.Hour)
		r.pins.expire()
		r.fetches(10, 40)
		r.expect("after their time", 2, 6, 4)
	})
}

func TestPinsAreHeldToTheirLimits(t *testing.T) {
	withShelf(t, func(r *shelfRig) {
		r.must(r.pin(1, "/a", 0, 3))
		r.must(r.pin(1, "/a", 3, 6)) // which replaces it
		for want, err := range map[wire.Kind]error{wire.OverQuota: r.pin(1, "/b", 10, 13), wire.NoSpace: r.pin(2, "/c", 20, 25)} {
			if !errors.Is(err, want) {
				r.Errorf("%v, and not %v", err, want)
			}
		}
		if _, err := r.pins.begin(&wire.Pin{Uid: 1, Path: []byte("/a"), Run: 2}, 2*time.Hour); err == nil || len(r.pins.list(1)) != 2 || len(r.pins.list(0)) != 3 {
			r.Errorf("a pin for too long gave %v, and left %v", err, r.pins.list(0))
		}
		r.start()
		if _, err := r.pins.finish(&wire.Pin{Uid: 2, Path: []byte("/c"), Run: 1, Finished: true}); err == nil {
			r.Error("a pin was finished, though a restart had lost its blocks")
		}
	})
}

func TestAShelfsFaultsCostOnlyFetches(t *testing.T) {
	withShelf(t, func(r *shelfRig) {
		r.must(r.pin(1, "/a", 0, 4))
		r.must(r.disk.Remove(r.shelf.pathOf(keyOf(request(0)))))
		r.must(r.shelf.writeFile(keyOf(request(1)), []byte("torn")))
		r.discard(request(2))
		r.expect("with three bad blocks", 0, 4, 3)
		r.fetches(10, 40)
		r.expect("once they are mended", 0, 4, 0)

		r.fault = func() error { return errorfs.ErrInjected }
		r.expect("on a dead disk", 0, 2, 2)
		hung, began := make(chan struct{}), time.Now()
		r.fault = func() error { <-hung; return nil }
		if r.expect("on a disk that hangs", 2, 4, 2); time.Since(began) >= 2*diskPatience {
			r.Error("each read waited for the disk")
		}
		close(hung)
		synctest.Wait()
		r.expect("once it answers", 2, 4, 0)

		stolen := request(2)
		stolen.Grant.Ino++
		if _, err := r.read(r.Context(), stolen, relay.Span{}); !errors.Is(err, wire.Unauthorized) {
			r.Errorf("a block on the disk was asked for with another file's grant: %v", err)
		}
	})
}

// lendingStores fill each block with its name's first byte, and wipe it when it is given back.
type lendingStores struct {
	fakeStores
	lent atomic.Int32
}

func (s *lendingStores) Get(size int) *[]byte { s.lent.Add(1); return new(make([]byte, size, 4*size)) }
func (s *lendingStores) Put(room *[]byte)     { s.lent.Add(-1); clear(*room) }

func (s *lendingStores) FetchBlock(ctx context.Context, req *wire.BlockRequest) (transport.Buffer, error) {
	if _, err := s.fakeStores.FetchBlock(ctx, req); err != nil {
		return nil, err
	}
	room := s.Get(blockBytes)
	copy(*room, bytes.Repeat(req.Name[:1], blockBytes))
	return mem.NewBuffer(room, s), nil
}

func TestAnEvictedBlocksRoomIsGivenBackByItsLastUser(t *testing.T) {
	withShelf(t, func(r *shelfRig) {
		stores, hung := new(lendingStores), make(chan struct{})
		r.from, r.fault = stores, func() error { <-hung; return nil }
		read := func(ctx context.Context) {
			parts, err := r.read(ctx, request(9), relay.Span{})
			if time.Sleep(time.Second); ctx.Err() == nil && (err != nil || bytes.Count(parts[0].ReadOnlyData(), []byte{9}) != blockBytes) {
				r.Errorf("a reader's block is wrong: %v", err)
			}
			free(parts)
		}
		var crowd sync.WaitGroup
		impatient, cancel := context.WithTimeout(r.Context(), time.Millisecond)
		defer cancel()
		for _, ctx := range []context.Context{r.Context(), impatient, r.Context(), r.Context()} {
			crowd.Go(func() { read(ctx) })
			synctest.Wait()
		}
		if crowd.Wait(); stores.lent.Load() != 1 {
			r.Errorf("while the disk has yet to take one block, %d are lent", stores.lent.Load())
		}
		close(hung)
		synctest.Wait()
		if read(r.Context()); stores.lent.Load() != 0 || stores.fetches.Load() != 1 {
			r.Errorf("at the end %d blocks are lent, of %d fetched", stores.lent.Load(), stores.fetches.Load())
		}
	})
}
