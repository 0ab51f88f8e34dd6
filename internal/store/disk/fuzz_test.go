package disk

import (
	"bytes"
	"testing"

	"github.com/twinfs/twinfs/internal/wire"
)

func FuzzFrame(f *testing.F) {
	var d Disk
	d.encodeFrame(marks{frame: 1}, []entry{{op: opPack, Copy: Copy{Size: 1}}, {op: opFile, file: 3}}, [][]byte{[]byte("x1234")})
	f.Add(d.buffer)
	f.Fuzz(func(t *testing.T, data []byte) {
		// Mend the checksums, or the fuzzer would never get past them.
		if data = bytes.Clone(data); len(data) >= headerSize {
			end := min(headerSize+int64(order.Uint32(data[4:]))*entrySize, int64(len(data)))
			order.PutUint32(data[12:], wire.Checksum(0, data[headerSize:end]))
			order.PutUint32(data[headerSize-sumSize:], wire.Checksum(0, data[:headerSize-sumSize]))
		}
		frame, err := readFrame(bytes.NewReader(data), 0)
		if err != nil {
			t.Fatal(err)
		} else if frame == nil {
			return
		}
		again := frame.header.append(nil)
		for _, e := range frame.list {
			again = e.append(again)
		}
		if !bytes.HasPrefix(data, again) {
			t.Errorf("%x decodes to %+v, which encodes to %x", data, frame, again)
		}
	})
}

func FuzzIndexValue(f *testing.F) {
	f.Add((&place{Copy: Copy{Size: 9, Checksum: 1}, pack: 2, offset: 64}).encode())
	f.Add((&checkpoint{pack: 1}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := decodePlace(1, data); err == nil {
			if again, err := decodePlace(1, p.encode()); err != nil || again != p {
				t.Errorf("%+v comes back as %+v, %v", p, again, err)
			}
		}
		var c, again checkpoint
		if decodeValue(data, c.fields()...) == nil && (decodeValue(c.encode(), again.fields()...) != nil || again != c) {
			t.Errorf("%+v comes back as %+v", c, again)
		}
	})
}
