//go:build !amd64

package mount

// modern has nothing to do where the older calls were never added.
func (c systemCall) modern() systemCall { return c }
