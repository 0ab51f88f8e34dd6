package files

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The layouts that such a caller is shown are withheld, and so not kept.
func TestX241WhoeverMayOnlyWriteFindsDataAndHoles(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	const size, far = 100 << 10, 1 << 20
	made := g.create(t, g.engine(t), make([]byte, size))
	defer made.Discard()
	check(t, made.WriteAt(ctx, []byte("inline"), far))
	check(t, made.Sync(ctx))
	chmod := &wire.Save{File: made.access.ref(), Change: &wire.AttrChange{Mode: new(uint32(0o222))}}
	e, bob := g.engine(t), &wire.Caller{Uid: 4242, Gid: 4242}
	_, err := e.router.Do(ctx, &wire.Request{Caller: alice, Op: &wire.Request_Save{Save: chmod}})
	check(t, err)

	h, err := e.Open(ctx, bob, made.access.ref(), Flags{Write: true})
	check(t, err)
	defer h.Discard()
	check(t, h.WriteAt(ctx, []byte("unsaved"), size))
	hole, err := h.SeekHole(ctx, 0)
	check(t, err)
	data, err := h.SeekData(ctx, hole)
	check(t, err)
	if hole != size+7 || data != far {
		t.Errorf("found a hole from %d to %d", hole, data)
	}
}

func TestX914WhoeverMayOnlyWriteFindsAHoleAfterAnothersSave(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	made := g.create(t, g.engine(t), []byte("first"))
	defer made.Discard()
	chmod := &wire.Save{File: made.access.ref(), Change: &wire.AttrChange{Mode: new(uint32(0o622))}}
	e, bob := g.engine(t), &wire.Caller{Uid: 4242, Gid: 4242}
	_, err := e.router.Do(ctx, &wire.Request{Caller: alice, Op: &wire.Request_Save{Save: chmod}})
	check(t, err)
	reader, err := e.Open(ctx, alice, made.access.ref(), Flags{Read: true})
	check(t, err)
	defer reader.Discard()
	h, err := e.Open(ctx, bob, made.access.ref(), Flags{Write: true})
	check(t, err)
	defer h.Discard()

	check(t, made.WriteAt(ctx, []byte("second"), 5))
	check(t, made.Sync(ctx))
	e.Overlay(made.Attr()) // as a stat does
	if hole, err := h.SeekHole(ctx, 0); hole != 11 {
		t.Errorf("found a hole at %d, %v", hole, err)
	}
}
