package wire

import "hash/crc32"

// A checksum is a polynomial over GF(2), modulo Castagnoli's, whose highest bit is the term x⁰.
// Appending n bytes multiplies it by x⁸ⁿ, and adds their own checksum.

// byteShifts[i] is the factor for 2ⁱ bytes.
var byteShifts = func() (shifts [63]uint32) {
	shifts[0] = 1 << (31 - 8)
	for i := 1; i < len(shifts); i++ {
		shifts[i] = multiply(shifts[i-1], shifts[i-1])
	}
	return shifts
}()

func multiply(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b & -(a >> 31)
		b = b>>1 ^ crc32.Castagnoli&-(b&1)
	}
	return product
}

// JoinChecksums is Checksum, for data of which only the checksum and the length are at hand.
func JoinChecksums(sum, next uint32, length int) uint32 {
	for i := 0; length > 0; i, length = i+1, length>>1 {
		if length&1 == 1 {
			sum = multiply(sum, byteShifts[i])
		}
	}
	return sum ^ next
}
