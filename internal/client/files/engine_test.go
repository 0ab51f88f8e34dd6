package files

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The cases share one grid, since starting it costs more than they all do.
func TestOnAGrid(t *testing.T) {
	g := startGrid(t)
	for name, test := range map[string]func(t *testing.T, g *grid, here, there *Engine){
		"random edits match a model":                              randomEdits,
		"disjoint writers on two machines both survive":           disjointWriters,
		"appended records are neither lost nor torn":              concurrentAppends,
		"O_TRUNC commits at once, and a replacement whole":        truncations,
		"a private reader keeps its generation":                   pinnedReader,
		"fstat makes a read catch up":                             tailing,
		"a file of many blobs frees its spool as it goes":         manyBlobs,
		"a fragmented file is saved and read in pages":            fragmented,
		"a read spans many unsaved writes to a fragmented file":   stridedOverFragments,
		"holes are found by seeking":                              seeking,
		"chmod and utimes commit, after what was written":         attrsAfterWrites,
		"mapped pages keep what others saved between their bytes": mappedPages,
		"mapped pages follow the vnode of the latest open":        pagesOutlastTheirVnode,
		"a store to a page that may be out of date is not saved":  storeToAnOldPage,
		"a chmod may come while the file is being opened":         chmodInMidOpen,
		"a put appears whole, even if it loses a race":            puts,
		"an abandoned put does not undo a later one":              abandonedPut,
		"locks carry writes from one machine to the other":        locking,
		"a save outlives its session, unless under a lock":        sessionLoss,
		"fsync tells once of bytes that another descriptor lost":  lossOfAnothersBytes,
	} {
		t.Run(name, func(t *testing.T) { test(t, g, g.engine(t), g.engine(t)) })
	}
}

func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func randomEdits(t *testing.T, g *grid, here, there *Engine) {
	ctx, random := t.Context(), rand.New(rand.NewPCG(1, 2))
	here.limits = limits{edits: 12, layers: 3, buffers: 4}
	here.buffers.Blob, here.buffers.Lead = 3000, 1<<20
	here.buffers.Memory = 2000
	h := g.create(t, here, nil)
	var want model
	for i := range 400 {
		off, data := random.Int64N(10000), noise(byte(i), 1+random.IntN(4000))
		switch random.IntN(12) {
		case 0:
			check(t, h.Truncate(ctx, off))
			want = want.truncate(off)
		case 1:
			check(t, h.Allocate(ctx, off, int64(len(data)), true, false))
			want = want.zero(off, int64(len(data)))
		case 2:
			check(t, h.Allocate(ctx, 0, off, false, true))
			want = want.extend(off)
		case 3, 4:
			check(t, h.Append(ctx, data))
			want = append(want, data...)
		case 5:
			check(t, h.Sync(ctx))
			wantSaved(t, there, h, want)
		default:
			check(t, h.WriteAt(ctx, data, off))
			want = want.write(data, off)
		}
		// What the vnode shows must not be taken for what a server has committed.
		here.Overlay(here.Overlay(h.Attr()))
		wantContents(t, h, want)
	}
}

func disjointWriters(t *testing.T, g *grid, here, there *Engine) {
	a := g.create(t, here, []byte("........"))
	b := reopen(t, there, a, readWrite)
	check(t, a.WriteAt(t.Context(), []byte("aa"), 1))
	check(t, b.WriteAt(t.Context(), []byte("bb"), 7))
	check(t, b.Flush(t.Context()))
	moves := a.View().Moves
	check(t, a.Flush(t.Context()))
	wantContents(t, a, []byte(".aa....bb"))
	if a.View().Moves == moves {
		t.Error("the vnode took in another's save without saying that it moved")
	}
}

func concurrentAppends(t *testing.T, g *grid, here, there *Engine) {
	const writers, records, length = 6, 20, len("0 00\n")
	first := g.create(t, here, nil)
	var group sync.WaitGroup
	for w := range writers {
		h := reopen(t, []*Engine{here, there}[w%2], first, readWrite)
		group.Go(func() {
			for i := range records {
				record := fmt.Appendf(nil, "%d %02d\n", w, i)
				check(t, h.Append(t.Context(), record))
				check(t, h.Refresh(t.Context()))
				if n := bytes.Count(contents(t, h), record); n != 1 {
					t.Errorf("the writer sees %q %d times", record, n)
				}
				if i%3 == 0 {
					check(t, h.Sync(t.Context()))
				}
			}
			check(t, h.Close(t.Context()))
		})
	}
	group.Wait()
	check(t, first.Refresh(t.Context()))
	var next [writers]int
	for record := range slices.Chunk(contents(t, first), length) {
		w := int(record[0] - '0')
		if string(record) != fmt.Sprintf("%d %02d\n", w, next[w]) {
			t.Fatalf("found %q after %v", record, next)
		}
		next[w]++
	}
	if slices.Min(next[:]) != records {
		t.Fatalf("found %v records", next)
	}
}

func truncations(t *testing.T, g *grid, here, there *Engine) {
	old := g.create(t, here, []byte("old contents"))
	whole := reopen(t, there, old, Flags{Write: true, Replace: true, Private: true})
	check(t, whole.WriteAt(t.Context(), []byte("new"), 0))
	wantSaved(t, there, old, []byte("old contents"))

	h := reopen(t, here, old, Flags{Write: true, Truncate: true})
	wantContents(t, old, nil)
	wantSaved(t, there, h, nil)
	check(t, h.WriteAt(t.Context(), []byte("a longer one"), 0))
	check(t, h.Flush(t.Context()))

	check(t, whole.Flush(t.Context()))
	wantSaved(t, there, h, []byte("new"))
}

func pinnedReader(t *testing.T, g *grid, here, _ *Engine) {
	h := g.create(t, here, []byte("first"))
	pinned := reopen(t, here, h, Flags{Read: true, Private: true})
	check(t, h.WriteAt(t.Context(), []byte("second"), 0))
	check(t, h.Flush(t.Context()))
	check(t, pinned.relocate(t.Context(), 0))
	wantContents(t, pinned, []byte("first"))
	check(t, pinned.Refresh(t.Context()))
	wantContents(t, pinned, []byte("second"))
}

func tailing(t *testing.T, g *grid, here, there *Engine) {
	h := g.create(t, here, []byte("one\n"))
	tail := reopen(t, there, h, Flags{Read: true})
	before := h.Attr()
	check(t, h.Append(t.Context(), []byte("two\n")))
	check(t, h.Sync(t.Context()))
	there.Overlay(h.Attr())
	wantContents(t, tail, []byte("one\ntwo\n"))
	if size := there.Overlay(before).Size; size != 8 {
		t.Errorf("a late attribute took the size back to %d", size)
	}
}

func manyBlobs(t *testing.T, g *grid, here, there *Engine) {
	here.buffers.Blob, here.buffers.Lead, here.buffers.Memory = 2<<20, 1<<20, 1<<20
	h, want := g.create(t, here, nil), noise(1, 13<<20)
	for chunk := range slices.Chunk(want, 100_000) {
		check(t, h.Append(t.Context(), chunk))
		if spooled := here.buffers.Usage().Spooled; spooled > 2*here.buffers.Blob {
			t.Fatalf("%d bytes are spooled", spooled)
		}
	}
	wantContents(t, h, want)
	check(t, h.Flush(t.Context()))
	wantSaved(t, there, h, want)
}

func fragmented(t *testing.T, g *grid, here, there *Engine) {
	const writes, length = 12_000, 16
	here.limits.edits = 5000
	h, want := g.create(t, here, nil), noise(2, writes*length)
	for _, i := range rand.New(rand.NewPCG(3, 4)).Perm(writes) {
		check(t, h.WriteAt(t.Context(), want[i*length:][:length], int64(i*length)))
	}
	check(t, h.Flush(t.Context()))
	wantContents(t, h, want)
	wantSaved(t, there, h, want)
}

// Between each two of the writes lie saved bytes, whose layout has not been fetched.
func stridedOverFragments(t *testing.T, g *grid, here, there *Engine) {
	const stride, extents = 100, 8 * maxChases
	h, want := g.create(t, here, nil), make([]byte, extents*stride)
	for off := stride - 1; off < len(want); off += stride {
		want[off] = 'a'
		check(t, h.WriteAt(t.Context(), want[off:][:1], int64(off)))
	}
	check(t, h.Flush(t.Context()))
	other := reopen(t, there, h, readWrite)
	for off := 0; off < len(want); off += stride {
		want[off] = 'b'
		check(t, other.WriteAt(t.Context(), want[off:][:1], int64(off)))
	}
	wantContents(t, other, want)
	check(t, other.Flush(t.Context()))
	wantSaved(t, here, h, want)
}

func seeking(t *testing.T, g *grid, here, _ *Engine) {
	const far = 1 << 40
	h := g.create(t, here, []byte("head"))
	check(t, h.WriteAt(t.Context(), []byte("tail"), far))
	for range 2 {
		for off, want := range map[int64][2]int64{0: {0, 4}, 4: {far, 4}, far + 1: {far + 1, far + 4}, far + 4: {-1, -1}} {
			data, err := h.SeekData(t.Context(), off)
			check(t, err)
			hole, err := h.SeekHole(t.Context(), off)
			check(t, err)
			if [2]int64{data, hole} != want {
				t.Errorf("from %d: data at %d and a hole at %d, want %v", off, data, hole, want)
			}
		}
		check(t, h.Flush(t.Context()))
	}
}

func attrsAfterWrites(t *testing.T, g *grid, here, there *Engine) {
	h := g.create(t, here, nil)
	check(t, h.WriteAt(t.Context(), []byte("x"), 0))
	_, err := here.SetAttr(t.Context(), alice, h.Attr().Ref(), AttrUpdate{Change: &wire.AttrChange{Mode: new(uint32(0o660)), Mtime: new(int64(42))}})
	check(t, err)
	for range 2 {
		if a := reopen(t, there, h, Flags{Read: true}).Attr(); a.Mode&0o777 != 0o660 || a.Mtime != 42 || a.Size != 1 {
			t.Errorf("got %v", a)
		}
		check(t, h.Flush(t.Context()))
	}
}

// Four machines each store every fourth byte of the same pages, and save at the same moment.
func mappedPages(t *testing.T, g *grid, here, _ *Engine) {
	const machines = 4
	ctx, size := t.Context(), 3*int(pageSize)+100
	old, want := noise(1, size), noise(2, size)
	first := g.create(t, here, old)
	var all []*Pages
	for m := range machines {
		e := g.engine(t)
		h := reopen(t, e, first, readWrite)
		pages, mapped := h.NewPages(new(idleKernel)), make([]byte, 4*pageSize)
		defer pages.Close()
		_, err := pages.Read(ctx, h, mapped, 0)
		check(t, err)
		for i := m; i < size; i += machines {
			mapped[i] = want[i]
		}
		check(t, pages.WriteBack(ctx, h, mapped[:size], 0))
		all = append(all, pages)
	}
	var saves sync.WaitGroup
	for _, pages := range all {
		saves.Go(func() { check(t, pages.Save(ctx)) })
	}
	saves.Wait()
	check(t, first.Refresh(ctx))
	wantContents(t, first, want)
	if pieces, _, _ := first.vnode.locate(0, int64(size)); len(pieces) > 2*machines {
		t.Errorf("the file is in %d pieces", len(pieces))
	}
}

// A file can be opened again after its last handle has closed, but before its Pages have.
func pagesOutlastTheirVnode(t *testing.T, g *grid, here, there *Engine) {
	ctx := t.Context()
	closed := g.create(t, here, []byte("old"))
	writer := reopen(t, there, closed, readWrite)
	pages := closed.NewPages(new(idleKernel))
	defer pages.Close()
	check(t, closed.Close(ctx))
	h := reopen(t, here, writer, readWrite)
	pages.Join(h)

	check(t, writer.WriteAt(ctx, []byte("new"), 0))
	mapped := make([]byte, pageSize)
	_, err := pages.Read(ctx, h, mapped, 0)
	check(t, err)
	copy(mapped, "old")
	check(t, pages.WriteBack(ctx, h, mapped[:3], 0))
	check(t, pages.Save(ctx))
	wantSaved(t, there, writer, []byte("old"))
}

// The lease is granted, but the vnode cannot be brought up to the write that it has had saved.
func storeToAnOldPage(t *testing.T, g *grid, here, there *Engine) {
	ctx := t.Context()
	h := g.create(t, here, []byte("old"))
	writer, opener := reopen(t, there, h, readWrite), reopen(t, here, h, readWrite)
	opener.access.router = metaclient.New(metaclient.Options{Dialer: g.Dialer(config.Admin)})
	opener.access.router.Close()
	pages := opener.NewPages(new(idleKernel))
	defer pages.Close()

	check(t, writer.WriteAt(ctx, []byte("new"), 0))
	mapped := make([]byte, pageSize)
	_, err := pages.Read(ctx, h, mapped, 0)
	check(t, err)
	copy(mapped, "old")
	check(t, pages.WriteBack(ctx, h, mapped[:3], 0))
	if pages.Save(ctx) == nil {
		wantSaved(t, there, writer, []byte("old"))
	}
}

func chmodInMidOpen(t *testing.T, g *grid, here, there *Engine) {
	h, err := there.Create(t.Context(), alice, g.newName(), Flags{Write: true, Exclusive: true})
	check(t, err)
	defer here.vnodes.release(here.vnodes.acquire(h.Attr().Ino, false)) // as an open does before it asks
	attr, err := here.SetAttr(t.Context(), alice, h.Attr().Ref(), AttrUpdate{Change: &wire.AttrChange{Mode: new(uint32(0o640))}})
	if check(t, err); attr.Mode&0o777 != 0o640 {
		t.Errorf("got %v", attr)
	}
}

func putOf(n NewFile, exclusive bool) *wire.Create {
	create := &wire.Create{Dir: n.Dir, Name: n.Name, Mode: n.Mode}
	if !exclusive {
		create.Replace = wire.Create_OVERWRITE
	}
	return create
}

func puts(t *testing.T, g *grid, here, there *Engine) {
	ctx, name := t.Context(), g.newName()
	begin := func(e *Engine, contents string, exclusive bool) *Put {
		p, err := e.Put(ctx, alice, putOf(name, exclusive))
		check(t, err)
		check(t, p.Write(ctx, []byte(contents)))
		return p
	}
	winner, loser, exclusive := begin(here, "the winner", false), begin(there, "loser", false), begin(there, "x", true)
	_, err := here.lookUpRegular(ctx, alice, name)
	wantKind(t, err, wire.NotFound)
	attr, err := winner.Commit(ctx)
	check(t, err)
	h, err := here.Open(ctx, alice, attr.Ref(), Flags{Read: true})
	check(t, err)
	wantContents(t, h, []byte("the winner"))

	_, err = exclusive.Commit(ctx)
	wantKind(t, err, wire.Exists)
	_, err = loser.Commit(ctx)
	check(t, err)
	begin(here, "abandoned", false).Abort()
	wantSaved(t, here, h, []byte("the winner"))
	named, err := here.lookUpRegular(ctx, alice, name)
	check(t, err)
	h, err = here.Open(ctx, alice, named, Flags{Read: true})
	check(t, err)
	wantContents(t, h, []byte("loser"))

	sparse := begin(here, "a", false)
	check(t, sparse.Skip(2))
	check(t, sparse.Write(ctx, []byte("b")))
	check(t, sparse.Skip(1))
	attr, err = sparse.Commit(ctx)
	check(t, err)
	h, err = there.Open(ctx, alice, attr.Ref(), Flags{Read: true})
	check(t, err)
	if wantContents(t, h, []byte("a\x00\x00b\x00")); attr.Stored != 2 {
		t.Errorf("%d bytes are stored, so the holes were filled", attr.Stored)
	}
}

func abandonedPut(t *testing.T, g *grid, here, there *Engine) {
	ctx, name := t.Context(), g.newName()
	first, err := here.Put(ctx, alice, putOf(name, false))
	check(t, err)
	check(t, first.Write(ctx, []byte("abandoned")))
	v := first.handle.vnode
	abandoned := v.open
	v.writing.Lock() // holds the save back, as a slow upload would
	release := sync.OnceFunc(v.writing.Unlock)
	defer release()
	ended, cancel := context.WithCancel(ctx)
	cancel()
	_, err = first.Commit(ended)
	wantKind(t, err, wire.Interrupted)

	second, err := here.Put(ctx, alice, putOf(name, false))
	check(t, err)
	check(t, second.Write(ctx, []byte("later")))
	_, err = second.Commit(ctx)
	check(t, err)
	release()
	check(t, work.Await(ctx, abandoned.done))

	named, err := there.lookUpRegular(ctx, alice, name)
	check(t, err)
	h, err := there.Open(ctx, alice, named, Flags{Read: true})
	check(t, err)
	wantContents(t, h, []byte("later"))
}

func exclusiveLock() *wire.Lock {
	return &wire.Lock{Kind: wire.Lock_EXCLUSIVE, Owner: 1, End: math.MaxInt64}
}

func locking(t *testing.T, g *grid, here, there *Engine) {
	a := g.create(t, here, []byte{0})
	b := reopen(t, there, a, readWrite)
	var group sync.WaitGroup
	for _, h := range []*Handle{a, b} {
		group.Go(func() {
			for range 10 {
				check(t, h.Lock(t.Context(), LockRequest{Lock: exclusiveLock(), Wait: true}))
				check(t, h.WriteAt(t.Context(), []byte{contents(t, h)[0] + 1}, 0))
				check(t, h.Unlock(t.Context(), 1, false))
			}
		})
	}
	group.Wait()
	wantSaved(t, here, a, []byte{20})

	check(t, a.Lock(t.Context(), LockRequest{Lock: exclusiveLock()}))
	wantKind(t, b.Lock(t.Context(), LockRequest{Lock: exclusiveLock()}), wire.Locked)
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(10*time.Millisecond, cancel)
	wantKind(t, b.Lock(ctx, LockRequest{Lock: exclusiveLock(), Wait: true}), wire.Interrupted)
	check(t, a.Close(t.Context()))
	check(t, b.Lock(t.Context(), LockRequest{Lock: exclusiveLock()}))
}

func sessionLoss(t *testing.T, g *grid, here, there *Engine) {
	ctx, big := t.Context(), noise(3, 1<<20)
	plain, locked := g.create(t, here, nil), g.create(t, here, []byte("before"))
	check(t, locked.Lock(ctx, LockRequest{Lock: exclusiveLock()}))
	check(t, locked.WriteAt(ctx, []byte("after!"), 0))
	check(t, plain.WriteAt(ctx, big, 0))
	put, err := here.Put(ctx, alice, putOf(g.newName(), true))
	check(t, err)
	check(t, put.Write(ctx, big))

	// The client is not told, just as when a session expires.
	_, err = here.router.Do(ctx, &wire.Request{Op: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{}}})
	check(t, err)

	check(t, plain.Flush(ctx))
	wantSaved(t, there, plain, big)
	_, err = put.Commit(ctx)
	check(t, err)
	for range 2 {
		wantKind(t, locked.Flush(ctx), wire.Unknown)
	}
	wantKind(t, locked.WriteAt(ctx, []byte("more"), 0), wire.Unknown)
	wantContents(t, locked, []byte("before"))
	_, err = here.Open(ctx, alice, locked.Attr().Ref(), readWrite)
	wantKind(t, err, wire.Unknown) // the holder still believes in its lock
	wantKind(t, locked.Lock(ctx, LockRequest{Lock: exclusiveLock()}), wire.Unknown)
	check(t, locked.Unlock(ctx, exclusiveLock().Owner, exclusiveLock().Flock))
	again := reopen(t, here, locked, readWrite)
	check(t, again.Append(ctx, []byte("!")))
	check(t, again.Close(ctx))
	wantSaved(t, there, locked, []byte("before!"))
}

func lossOfAnothersBytes(t *testing.T, g *grid, here, _ *Engine) {
	writer := g.create(t, here, []byte("saved"))
	check(t, writer.Append(t.Context(), []byte("lost")))
	writer.vnode.mu.Lock()
	writer.vnode.failOpen(wire.NoSpace) // as when a recall's save fails
	writer.vnode.mu.Unlock()

	other := reopen(t, here, writer, readWrite)
	if err := other.Sync(t.Context()); wire.KindOf(err) != wire.Unknown {
		t.Errorf("the first fsync gave %v", err)
	}
	check(t, other.Sync(t.Context()))
	if err := writer.Flush(t.Context()); wire.KindOf(err) != wire.NoSpace {
		t.Errorf("the writer's close gave %v", err)
	}
	check(t, reopen(t, here, writer, readWrite).Sync(t.Context()))
}
