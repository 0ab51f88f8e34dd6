package store

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX904NoGrantIsTooLargeForAStore(t *testing.T) {
	const most = math.MaxUint64
	var compacted, scattered []wire.BlobRange
	for i := range uint64(256) {
		compacted = append(compacted, wire.BlobRange{Session: 1 << 44, Number: 1 << 51, From: i << 17, To: i<<17 + 4096})
		scattered = append(scattered, wire.BlobRange{Session: i << 40, Number: i << 50, From: 1 << 30, To: 1 << 32})
	}
	seal := make([]byte, 32)
	for _, ranges := range [][]wire.BlobRange{compacted, scattered} {
		g := &wire.Grant{Ino: most, Holder: strings.Repeat("x", 255), Session: most, Expires: -1, Seal: seal, Clock: most, Dated: -1}
		g.Hide(ranges)
		g.HiddenSeal = seal
		hidden := g.HiddenRanges()
		if !slices.Equal(hidden, ranges[:len(hidden)]) || ranges[0] == compacted[0] && len(hidden) < len(ranges) {
			t.Errorf("it hides %v", hidden)
		}
		blob := &wire.BlobID{Session: most, Number: most}
		from := &wire.Receipt{Ino: most, Blob: blob, Size: most, Copy: &wire.Copy{Serial: most}, Seal: seal, Digest: seal, DigestSeal: seal}
		if size := (&wire.TopUpRequest{Grant: g, From: from}).SizeVT(); size > maxEnvelope { // the largest that has a grant
			t.Errorf("a request has %d bytes", size)
		}
	}
}
