package attack

import (
	"bytes"
	"os"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// gBlobs returns all that a user can get of the blobs in a file's layout.
func gBlobs(t *testing.T, g *target, credential, name string) (all []byte) {
	s := g.connect(t, credential)
	opened := s.must(&wire.Open{File: s.lookup(name).Ref(), Read: true})
	for _, blob := range opened.Layout.Blobs {
		all = append(all, blob.Inline...)
		for _, store := range s.must(&wire.ListStores{}).Stores {
			if len(blob.Copies) == 0 || store.Id != blob.Copies[0].Store {
				continue
			}
			read := &wire.ReadCopy{
				Grant: opened.Grant, Length: blob.Size, Checksum: blob.Checksum,
				Copy: &wire.CopyName{Ino: opened.Attr.Ino, Blob: blob.Id, Serial: blob.Copies[0].Serial},
			}
			stream, err := wire.NewStoreClient(g.dial(t, credential, g.node(t, store.Name))).Read(patiently(t), read)
			for err == nil {
				var chunk *wire.Chunk
				chunk, err = stream.Recv()
				all = append(all, chunk.GetData()...)
			}
		}
	}
	return all
}

// Ada takes a password out of a file of mode 0600, and only then lets others read it.
func TestG6AReaderGetsNoBytesThatWereGoneBeforeTheyCouldRead(t *testing.T) {
	knownbug.Open(t, "G6")
	g := newTarget(t)
	ctx, ada := t.Context(), g.ClientOf("ada", gridtest.North)
	password := []byte("password=hunter2")
	for name, redact := range map[string]func(name string, at int64) error{
		"control-replaced": func(name string, at int64) error { return ada.WriteFile(ctx, name, secret[:at], 0o600) },
		"truncated":        func(name string, at int64) error { return ada.Truncate(ctx, name, at) },
		"overwritten": func(name string, at int64) error {
			f, err := ada.OpenFile(ctx, name, os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			f.WriteAt(bytes.Repeat([]byte("#"), len(password)), at)
			return f.Close()
		},
	} {
		succeed(t, ada.WriteFile(ctx, name, append(bytes.Clone(secret), password...), 0o600))
		succeed(t, redact(name, int64(len(secret))))
		succeed(t, ada.Chmod(ctx, name, 0o644))
		honest, err := g.ClientOf("mallory", gridtest.North).ReadFile(ctx, name)
		if succeed(t, err); bytes.Contains(honest, password) {
			t.Fatalf("%s still has the password", name)
		}
		if bytes.Contains(gBlobs(t, g, "mallory", name), password) {
			t.Errorf("Mallory read the password from %q, though it was gone before she could open that file", name)
		}
	}
}
