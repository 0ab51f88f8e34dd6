package files

import (
	"fmt"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A read that fails at a piece fetches the layout from that piece on, and then begins again at its own offset.
func TestX1726APageReplacesWhatWasKnownForAReadThatBeginsBeforeIt(t *testing.T) {
	const size = 10
	b := base{attr: &wire.Attr{Size: size}}
	for i, step := range []struct {
		from, to uint64
		want     string // which step's page each byte is found by
	}{
		{0, size, "0000000000"},
		{6, size, "0000001111"},
		{2, 4, "0022001111"},
		{3, 8, "0023333311"},
		{0, 1, "4023333311"},
	} {
		b.add(int64(step.from), &wire.Layout{
			MoreFrom: step.to % size,
			Blobs:    []*wire.Blob{{Id: &wire.BlobID{Number: uint64(i)}}},
			Extents:  []*wire.Extent{{Offset: step.from, Length: step.to - step.from}},
		})
		for from := range int64(size) {
			got, gap := "", int64(-1)
			for _, p := range b.locator(&gap)(nil, from, size) {
				for range p.length {
					got += fmt.Sprint(p.blob.Id.Number)
				}
			}
			if got != step.want[from:] || gap >= 0 {
				t.Fatalf("after step %d, a read from %d finds %s, want %s", i, from, got, step.want[from:])
			}
		}
	}
}
