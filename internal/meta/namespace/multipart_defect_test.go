package namespace

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func TestX233AFormerMemberCannotKeepAProjectsQuotaInUse(t *testing.T) {
	knownbug.Open(t, "X233")
	g := newGrid(t)
	g.project("p", 100, 10)
	ada := g.root.as(1, 10)
	upload := ada.beginUpload("p", "f")
	g.must(ada.addPart(upload, "a large part"))
	g.root.ok(g.root.chmodOf("p", 0o700))
	ada.refused(wire.AccessDenied, &wire.Create{Dir: ada.ref("p"), Name: []byte("g"), Multipart: []byte("label")})
	for range 10 {
		g.env.Now += int64(MultipartLife - time.Hour)
		_ = ada.addPart(upload, "x") // a refusal would be right
		g.finish(func(tx kv.Txn) (bool, error) { return ExpireMultipart(tx, g.env, Multipart{1, upload.Ino}) })
	}
	g.reclaimAll()
	g.projectUses("p", 0, 1)
}
