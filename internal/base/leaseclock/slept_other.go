//go:build !linux

package leaseclock

import "time"

// sleptSinceBoot is known only on Linux.
func sleptSinceBoot() time.Duration { return 0 }
