package wire

import "time"

// The versions of the protocol that this build speaks. Two builds work together if their
// ranges meet; package transport holds every connection to that.
//
// The version covers all that builds exchange: messages, seals, and the keys and values in
// the journal's records. Raise NewestProtocol with any change that an older build would
// misread. Raise OldestProtocol with it, unless this build can still do it the old way.
const (
	OldestProtocol = 4
	NewestProtocol = 4
)

// GatewayBeat is how often a gateway tells the metadata servers that it is running.
const GatewayBeat = time.Second
