package fileio

import (
	"bytes"
	"testing"

	"github.com/twinfs/twinfs/internal/wire"
)

// vacant returns a new name, as a look-up has just found it.
func (g *grid) vacant(t *testing.T, e *Engine) NewFile {
	n := g.newName()
	reply, err := e.Do(t.Context(), &wire.Request{Caller: alice, Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: n.Dir, Names: [][]byte{n.Name}}}})
	wantKind(t, err, wire.NotFound)
	n.Vacancy = reply.Vacancy
	return n
}

func createEarly(t *testing.T, e *Engine, n NewFile, f Flags) *Handle {
	t.Helper()
	h, err := e.Create(t.Context(), alice, n, f)
	if check(t, err); !h.Early() {
		t.Fatal("the creation was not early")
	}
	t.Cleanup(h.Discard)
	return h
}

// taken returns a name that was vacant, and then was given contents by another client.
func (g *grid) taken(t *testing.T, e, other *Engine, caller *wire.Caller, contents string) (NewFile, *Handle) {
	n := g.vacant(t, e)
	first, err := other.Create(t.Context(), caller, n, Flags{Read: true, Write: true, Exclusive: true})
	check(t, err)
	check(t, first.WriteAt(t.Context(), []byte(contents), 0))
	check(t, first.Close(t.Context()))
	return n, first
}

func TestEarlyCreation(t *testing.T) {
	g := startGrid(t)
	e, other, ctx := g.engine(t), g.engine(t), t.Context()
	rewrite := Flags{Read: true, Write: true, Truncate: true}
	// One rides in the journal, one goes to the stores, and one streams there.
	sizes := []int{10, 100 << 10, 1 << 20}

	t.Run("the first save makes the file", func(t *testing.T) {
		for _, size := range sizes {
			data := bytes.Repeat([]byte("x"), size)
			h := createEarly(t, e, g.vacant(t, e), rewrite)
			check(t, h.WriteAt(ctx, data, 0))
			wantContents(t, h, data)
			check(t, h.Flush(ctx))
			wantContents(t, h, data)
			wantSaved(t, other, h, data)
		}
	})
	t.Run("a name that was taken is opened and truncated", func(t *testing.T) {
		for _, size := range append(sizes, 0) {
			n, first := g.taken(t, e, other, alice, "what was there before")
			data := bytes.Repeat([]byte("x"), size)
			h := createEarly(t, e, n, rewrite)
			check(t, h.WriteAt(ctx, data, 0))
			check(t, h.Flush(ctx))
			wantContents(t, h, data)
			wantSaved(t, other, first, data)
		}
	})
	t.Run("a name that was taken keeps its contents without O_TRUNC", func(t *testing.T) {
		n, first := g.taken(t, e, other, alice, "first ")
		h := createEarly(t, e, n, Flags{Write: true})
		check(t, h.Append(ctx, []byte("second")))
		check(t, h.Flush(ctx))
		wantSaved(t, other, first, []byte("first second"))
	})
	t.Run("a rival's disjoint range survives O_TRUNC", func(t *testing.T) {
		n := g.vacant(t, e)
		rival := createEarly(t, other, n, Flags{Write: true})
		check(t, rival.WriteAt(ctx, []byte("right"), 4))
		check(t, rival.Flush(ctx))
		h := createEarly(t, e, n, rewrite)
		check(t, h.WriteAt(ctx, []byte("left"), 0))
		check(t, h.Flush(ctx))
		wantSaved(t, other, rival, []byte("leftright"))

		last := createEarly(t, g.engine(t), n, rewrite)
		check(t, last.WriteAt(ctx, []byte("whole"), 0))
		check(t, last.Flush(ctx))
		wantSaved(t, other, rival, []byte("whole"))
	})
	t.Run("the creator truncates nothing", func(t *testing.T) {
		h := createEarly(t, e, g.vacant(t, e), rewrite)
		check(t, h.Flush(ctx))
		joiner := reopen(t, other, h, readWrite)
		check(t, joiner.WriteAt(ctx, []byte("right"), 4))
		check(t, joiner.Close(ctx))
		check(t, h.WriteAt(ctx, []byte("left"), 0))
		check(t, h.Flush(ctx))
		wantSaved(t, other, h, []byte("leftright"))
	})
	t.Run("another user's file is not written", func(t *testing.T) {
		n, first := g.taken(t, e, other, &wire.Caller{Uid: 2000, Gid: 2000}, "theirs")
		h := createEarly(t, e, n, rewrite)
		_ = h.WriteAt(ctx, []byte("mine"), 0) // it may know already
		wantKind(t, h.Flush(ctx), wire.AccessDenied)
		wantKind(t, h.WriteAt(ctx, []byte("mine"), 0), wire.AccessDenied)
		wantSaved(t, other, first, []byte("theirs"))
	})
	t.Run("it outlives its session", func(t *testing.T) {
		n := g.vacant(t, e)
		session, err := e.router.Session(ctx)
		check(t, err)
		_, err = e.router.Do(ctx, &wire.Request{Op: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{}}})
		check(t, err)
		h, err := e.Create(ctx, alice, n, rewrite)
		check(t, err)
		defer h.Discard()
		check(t, h.WriteAt(ctx, []byte("data"), 0))
		check(t, h.Flush(ctx))
		if wire.RangeOf(h.Attr().Ino) == session.ID() {
			t.Error("the file has a number of the ended session's")
		}
		wantSaved(t, other, h, []byte("data"))
	})
}
