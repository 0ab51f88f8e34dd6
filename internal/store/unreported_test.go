package store

import (
	"bytes"
	"testing"

	"github.com/twinfs/twinfs/internal/store/disk"
	"github.com/twinfs/twinfs/internal/wire"
)

func TestDamageThatCouldNotBeReportedOutlastsARestart(t *testing.T) {
	r := newRig(t, 0)
	data := random(small)
	blob := &wire.Blob{Size: small, Checksum: wire.Checksum(0, data), Inline: data}
	receipt := r.command(0, &wire.StoreCommand{Put: []*wire.InodeBlob{{Ino: ino, Blob: blob}}}).Results[0].Receipt
	r.nodes[0].rot(data)
	r.metaDown.Store(true)
	r.command(0, &wire.StoreCommand{Verify: []*wire.CopyName{nameIn(receipt)}})
	r.eventually("the damage is recorded", func() bool {
		_, err := r.nodes[0].fs.Stat("/data/" + unreportedFile)
		return err == nil
	})
	r.nodes[0].stop()
	r.metaDown.Store(false)
	r.nodes[0].powerCycle()
	r.awaitReport(receipt.Copy)
}

func FuzzDecodeNames(f *testing.F) {
	f.Add(encodeNames([]disk.Name{{Blob: disk.Blob{Ino: 1, Session: 2, Number: 3}, Serial: 4}}))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, b []byte) {
		if names := decodeNames(b); names != nil && !bytes.Equal(encodeNames(names), b) {
			t.Errorf("%x was read as %v", b, names)
		}
	})
}
