package metadb

import (
	"fmt"
	"strconv"
)

// A checkpointName names a checkpoint's folder. Names sort in the order of making. The last records
// would not: a checkpoint includes some that may be cut, whose numbers are then used again.
type checkpointName struct {
	number     uint64 // zero in one of release 0.1.0's, which has only seq
	epoch, seq uint64 // of its last record
}

// checkpointNameFormat starts with a letter that sorts after all of release 0.1.0's names.
const checkpointNameFormat = "n%016x-%016x-%016x"

func (n checkpointName) String() string {
	if n.number == 0 {
		return fmt.Sprintf("%016x", n.seq)
	}
	return fmt.Sprintf(checkpointNameFormat, n.number, n.epoch, n.seq)
}

// parseCheckpointName returns zeros for a stray name.
func parseCheckpointName(name string) (n checkpointName) {
	if _, err := fmt.Sscanf(name, checkpointNameFormat, &n.number, &n.epoch, &n.seq); err != nil {
		n = checkpointName{}
		n.seq, _ = strconv.ParseUint(name, 16, 64)
	}
	if n.String() != name {
		return checkpointName{}
	}
	return n
}

// endIn returns the checkpoint's last record that a history has not replaced, or 1 if that has replaced them all.
func (n checkpointName) endIn(begun epochs) uint64 {
	for _, p := range begun {
		if n.number != 0 && p.Epoch > n.epoch {
			return min(n.seq, max(p.Seq-1, 1))
		}
	}
	return n.seq
}
