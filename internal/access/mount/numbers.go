package mount

import (
	"cmp"
	"math"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A numbering gives the inode numbers that the kernel shows, in stat, readdir and /proc.
// They are neither the grid's own numbers nor the node ids, so compare nothing else with them.
type numbering struct{ only32Bits bool }

// stIno returns the number of one of the grid's inodes.
func (n numbering) stIno(ino uint64) uint64 { return n.narrow(wire.ShownIno(ino)) }

// narrow never returns zero, which the C library takes for a deleted entry of a directory.
func (n numbering) narrow(number uint64) uint64 {
	if n.only32Bits {
		return cmp.Or(number&math.MaxUint32, math.MaxUint32)
	}
	return number
}
