package wire

const (
	// golden is 2^64 divided by the golden ratio. Its multiples spread around the circle of
	// 2^64 as evenly as any number's can.
	golden = 0x9E3779B97F4A7C15
	// exactTops bounds the top halves of the numbers that a double holds exactly.
	exactTops = 1 << (53 - 32)
	// inexactTops is how many other top halves an inode's number can have.
	inexactTops = 1<<lowBits - exactTops
)

// ShownIno returns the number by which users know an inode: its st_ino on every mount, and what commands print.
// No two inodes have the same, and the root's stays 1.
//
// An inode's own number will not do, because tools narrow it, and take files whose numbers are then equal
// for hard links of one another:
//
//  1. cpio and git keep the low 32 bits. Those count the files of one range, and start from 1 in each. So each
//     range is moved to a start of its own, by Fibonacci hashing. The starts of two ranges that are D apart then
//     differ by over 1.6e9/D. Their files cannot collide unless one of the ranges has used that many numbers.
//  2. JavaScript, awk and jq keep a double, which drops the low bits of a number above 2^53. Neighbours would
//     become equal, and a promotion or a restore jumps that far at once. So there the low half stirs the top.
//
// Users' archives and indexes hold these numbers. The function is therefore a stored format, and must not change.
// See journal/159-inode-numbers.md.
func ShownIno(ino uint64) uint64 {
	top := ino >> 32
	low := uint64(uint32(ino + top*golden>>32))
	if top >= exactTops {
		top = exactTops + (top-exactTops+low*golden>>32)%inexactTops
	}
	return top<<32 | low
}

// InoOfShown is the inverse of ShownIno.
func InoOfShown(shown uint64) uint64 {
	top, low := shown>>32, uint64(uint32(shown))
	if top >= exactTops {
		top = exactTops + (top-exactTops+inexactTops-low*golden>>32%inexactTops)%inexactTops
	}
	return top<<32 | uint64(uint32(low-top*golden>>32))
}
