package backup

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func sample(t testing.TB) []byte {
	l, err := metadb.Open(vfs.NewMem(), "/database", metadb.Options{CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	l.Append([]*wire.Record{{Epoch: 1, Seq: 1, Changes: kv.Changes(nil).Append([]byte("key"), []byte("value"))}})
	l.Commit(1)
	var file bytes.Buffer
	err = errors.Join(
		writeLabel(&file, &wire.BackupLabel{Grid: "grid"}),
		l.Export(t.Context(), 0, func(chunk *wire.StateChunk) error { return writeFrame(&file, chunk) }),
		l.Close())
	if err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func readThrough(file []byte) error {
	r, err := newReader(bytes.NewReader(file))
	for chunk := new(wire.StateChunk); err == nil && !chunk.Last; {
		chunk, err = r.chunk()
	}
	return err
}

func TestAnyChangedOrMissingByteIsNoticed(t *testing.T) {
	file := sample(t)
	if err := readThrough(file); err != nil {
		t.Fatal(err)
	}
	for i := range file {
		changed := bytes.Clone(file)
		changed[i] ^= 0x10
		if readThrough(changed) == nil || readThrough(file[:i]) == nil {
			t.Errorf("damage at byte %d passes", i)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(_ *testing.T, file []byte) { _ = readThrough(file) })
}
