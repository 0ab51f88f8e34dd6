package wire

import "time"

// The versions of the protocol that this build speaks. Two builds work together if their
// ranges meet; package transport holds every connection to that.
//
// The version covers all that builds exchange: messages, seals, and the keys and values in
// the journal's records. A release speaks its predecessor's newest version and one more, so that it
// can replace its predecessor node by node. Whatever the predecessor would misread waits behind
// package gate, until the operator has retired OldestProtocol.
const (
	OldestProtocol = 7
	NewestProtocol = 8
)

// GatewayBeat is how often a gateway tells the metadata servers that it is running.
const GatewayBeat = time.Second
