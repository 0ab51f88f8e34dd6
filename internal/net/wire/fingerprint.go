package wire

// A Fingerprint sums up which bytes of which blobs make up a range of a file. It does not
// depend on how the range is cut into extents, so a client and the primary agree on it.
// That of a hole is zero.
type Fingerprint uint64

// MaxFingerprinted is how many extents the conditional writes of one save may replace.
const MaxFingerprinted = 1 << 13

// Add counts an extent.
func (f *Fingerprint) Add(offset, length, session, number, blobOffset uint64) {
	source := mix(mix(mix(session)+number) + blobOffset - offset)
	// The terms of two extents that continue one another cancel where they meet.
	*f += Fingerprint(mix(source+offset+length) - mix(source+offset))
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
