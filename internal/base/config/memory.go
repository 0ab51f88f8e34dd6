package config

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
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
	return min(max(MachineMemory()/8, SmallCache), largestCache)
}

// MachineMemory heeds the limits of a container or a service. It returns zero if it cannot tell.
func MachineMemory() int64 {
	total, _ := memoryIn(os.DirFS("/"))
	return total
}

// AvailableMemory returns how much more could be taken without swapping, within the same limits.
func AvailableMemory() int64 {
	_, available := memoryIn(os.DirFS("/"))
	return available
}

// cgroupFiles names a control group's limit, its usage, and the part of that which is cheap to reclaim, by its controllers.
var cgroupFiles = map[string][3]string{
	"":       {"memory.max", "memory.current", "inactive_file"},
	"memory": {"memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file"},
}

func memoryIn(root fs.FS) (total, available int64) {
	number := func(file, key string) int64 { // zero if there is none
		text, _ := fs.ReadFile(root, file)
		words := append(strings.Fields(string(text)), "")
		n, _ := strconv.ParseInt(words[slices.Index(words[:len(words)-1], key)+1], 10, 64)
		return n
	}
	total, available = number("proc/meminfo", "MemTotal:")<<10, number("proc/meminfo", "MemAvailable:")<<10
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		files, ok := cgroupFiles[controllers]
		for ; ok; group, ok = path.Dir(group), group != path.Dir(group) {
			dir := path.Join("sys/fs/cgroup", controllers, group) + "/"
			if limit := number(dir+files[0], ""); limit > 0 && limit < total {
				total, available = limit, min(available, limit-number(dir+files[1], "")+number(dir+"memory.stat", files[2]))
			}
		}
	}
	return total, available
}
