package files

import (
	"math/rand/v2"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestASaveThatIsCutIntoInlineBlobsHasItsBytesAndKeepsItsName(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	here, there := g.engine(t), g.engine(t)
	h := g.create(t, here, []byte("old"))
	defer h.Discard()
	session, err := here.router.Session(ctx)
	check(t, err)
	for here.router.InlineLimit() == 0 { // until the primary has heard from the stores
		g.create(t, here, []byte("x")).Discard()
	}
	for _, size := range []uint64{catalog.MaxInline, catalog.MaxInline + 1, catalog.MaxInlineTotal} {
		data, id := make([]byte, size), session.NewBlob()
		_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
		save := &wire.Save{
			File:    h.Attr().Ref(),
			Uploads: []*wire.Upload{{Id: id, Size: size, Checksum: wire.Checksum(0, data), Inline: data}},
			Edits:   []*wire.Edit{{Kind: wire.Edit_TRUNCATE}, {Kind: wire.Edit_WRITE, Length: size}, {Kind: wire.Edit_EXTEND, Offset: size + 1}},
		}
		check(t, cutInline(save, session))
		if save.Uploads[0].Id != id {
			t.Errorf("the first part is named %v, want %v", save.Uploads[0].Id, id)
		}
		_, err := here.router.Do(ctx, &wire.Request{Session: session.ID(), Caller: alice, Op: &wire.Request_Save{Save: save}})
		check(t, err)
		wantSaved(t, there, h, append(data, 0))
	}
}
