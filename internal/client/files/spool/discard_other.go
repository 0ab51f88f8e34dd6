//go:build !linux

package spool

// Discard implements File. Here the space is only reused, until the file is closed.
func (osFile) Discard(offset, length int64) {}
