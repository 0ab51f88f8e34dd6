package wire

import "math/rand/v2"

// A store's boot number also says that its receipts have digests, so that a client cannot strip one
// and pass the receipt off as one that never had a digest.
const (
	bootMarkBits = 24
	bootMark     = 0xd16e50
)

// NewBoot returns a number for RegisterStore.
func NewBoot() uint64 { return rand.Uint64()<<bootMarkBits | bootMark }

// GivesDigests reports whether a store that registered with this number puts a digest in each upload's receipt.
func GivesDigests(boot uint64) bool { return boot&(1<<bootMarkBits-1) == bootMark }
