package meta

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinfs/twinfs/internal/meta/primary"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// freeGrowth is how many times its length a request may grow as it is decoded, at no charge to its stream.
// Real requests must keep within streamBudget, though their clients count only their lengths. The account pays in full.
const freeGrowth = 8

// weighedRequests is a batch, with what each of its requests is to be charged for its size.
// A decoded request cannot tell: it keeps the room for a field's first value when a second
// replaces it, and a part that took two bytes to send takes a hundred.
type weighedRequests struct {
	wire.Requests
	weights []primary.Cost
}

// UnmarshalVT is for the transport.
func (b *weighedRequests) UnmarshalVT(data []byte) error {
	for len(data) > 0 {
		_, _, n := protowire.ConsumeField(data)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if err := b.Requests.UnmarshalVT(data[:n]); err != nil {
			return err
		}
		if len(b.Requests.Requests) > len(b.weights) {
			// Only a peer with no limits gets this far with too many parts, and it pays for its length.
			growth, _ := transport.GrowthOf(&b.Requests, data[:n])
			b.weights = append(b.weights, primary.Cost{Stream: max(int64(n), growth/freeGrowth), Account: int64(n) + growth})
		}
		data = data[n:]
	}
	return nil
}
