package disk

import (
	"bytes"
	"slices"
	"testing"
)

var testFraming = framing{marker{1, 2, 3, 4, 5, 6, 7, 8}, 1}

func scanBytes(t *testing.T, pack []byte) ([]record, []span) {
	s := scanner{framing: testFraming, size: int64(len(pack))}
	s.read = func(p []byte, offset int64) error {
		copy(p, pack[offset:offset+int64(len(p))])
		return nil
	}
	records, gaps, err := s.scan(0)
	if err != nil {
		t.Fatal(err)
	}
	return records, gaps
}

func FuzzPack(f *testing.F) {
	var j job
	j.add(Small{Data: []byte("x")})
	pack := activePack{framing: testFraming}
	f.Add(pack.encode(nil, &record{op: opFrame}, []*job{&j, {records: []record{{op: opFile}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		// Mend the checksums, or the fuzzer would never get past them.
		data = bytes.Clone(data)
		for at := 0; at+headerSize <= len(data); at++ {
			if marker(data[at:]) == testFraming.marker {
				order.PutUint32(data[at+headerSize-sumSize:], testFraming.sum(data[at:], int64(at)))
			}
		}
		records, gaps := scanBytes(t, data)
		for _, r := range records {
			// A header's sum depends on where it is, and a frame has a field that is not kept.
			if header := testFraming.append(nil, &r, 0)[:headerSize-sumSize]; r.op != opFrame && !bytes.Contains(data, header) {
				t.Errorf("%+v encodes to %x, which is not in %x", r, header, data)
			}
			if r.hasData() && r.end() > int64(len(data)) && r.damage != absent {
				t.Errorf("%+v passes, in a pack of %d bytes", r, len(data))
			}
			inGap := func(g span) bool { return g.from < r.offset && r.offset <= g.to }
			if r.hasData() && slices.ContainsFunc(gaps, inGap) {
				t.Errorf("%+v is in one of the gaps %v", r, gaps)
			}
		}
	})
}

func FuzzIndexValue(f *testing.F) {
	f.Add((&place{Copy: Copy{Size: 9, Checksum: 1}, pack: 2, offset: 64}).encode())
	f.Add((&summary{lastPack: 1}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := decodePlace(1, data); err == nil {
			if again, err := decodePlace(1, p.encode()); err != nil || again != p {
				t.Errorf("%+v comes back as %+v, %v", p, again, err)
			}
		}
		var s, again summary
		if decodeValue(data, s.fields()...) == nil && (decodeValue(s.encode(), again.fields()...) != nil || again != s) {
			t.Errorf("%+v comes back as %+v", s, again)
		}
	})
}
