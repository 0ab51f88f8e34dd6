package wire

import "math"

// BlanketOwner is the owner of a blanket: a lock on a whole file, under which a client grants its programs' locks by itself.
const BlanketOwner = math.MaxUint64
