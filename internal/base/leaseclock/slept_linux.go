package leaseclock

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// sleptSinceBoot takes the largest of several readings, since a delay between the two
// clocks can only make one too small.
func sleptSinceBoot() time.Duration {
	slept := int64(math.MinInt64)
	for range 4 {
		var all, awake unix.Timespec
		if unix.ClockGettime(unix.CLOCK_BOOTTIME, &all) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
			return 0
		}
		slept = max(slept, all.Nano()-awake.Nano())
	}
	return time.Duration(slept)
}
