package store

import (
	"math"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX904NoGrantIsTooLargeForAStore(t *testing.T) {
	const most = math.MaxUint64
	seal := make([]byte, 32)
	g := &wire.Grant{Ino: most, Holder: strings.Repeat("x", 255), Session: most, Expires: -1, Seal: seal, Clock: most, Dated: -1}
	blob := &wire.BlobID{Session: most, Number: most}
	from := &wire.Receipt{Ino: most, Blob: blob, Size: most, Copy: &wire.Copy{Serial: most}, Seal: seal, Digest: seal, DigestSeal: seal}
	if size := (&wire.TopUpRequest{Grant: g, From: from}).SizeVT(); size > maxEnvelope { // the largest that has a grant
		t.Errorf("a request has %d bytes", size)
	}
}
