package config

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// SmallCache suits a metadata server that shares its machine.
const SmallCache = 256 << 20

// largestCache keeps a whole server within 8 GiB. The kernel's own cache, which
// holds the same blocks compressed, makes better use of any more memory.
const largestCache = 3 << 30

// Cache returns CacheBytes or, if that is zero, a size that suits this machine.
func (t Tuning) Cache() int64 {
	if t.CacheBytes != 0 {
		return t.CacheBytes
	}
	return min(max(machineMemory()/8, SmallCache), largestCache)
}

// machineMemory heeds a container's limit. It returns zero if it cannot tell.
func machineMemory() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	total := int64(info.Totalram) * int64(info.Unit)
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
		return min(total, limit)
	}
	return total
}
