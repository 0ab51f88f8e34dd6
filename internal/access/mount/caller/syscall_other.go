//go:build !amd64

package caller

// modern has nothing to do where the older calls were never added.
func (c Call) modern() Call { return c }

// widened has no table of the 32-bit calls here.
func (Call) widened() Call { return Unknown }

func (Call) isOnlyNarrow() bool { return false }
