package wire

var digestSizes = map[Digest_Algorithm]int{
	Digest_ADLER32: 4, Digest_CRC32C: 4, Digest_MD5: 16, Digest_SHA1: 20, Digest_SHA256: 32, Digest_SHA512: 64,
	Digest_MULTIPART_MD5: 18,
}

// WellFormed reports whether a digest has a known algorithm, and that algorithm's length.
func (d *Digest) WellFormed() bool {
	size, known := digestSizes[d.GetAlgorithm()]
	return known && len(d.Sum) == size
}
