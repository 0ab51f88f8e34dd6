//go:build !amd64

package caller

// modern has nothing to do where the older calls were never added.
func (c Call) modern() Call { return c }
