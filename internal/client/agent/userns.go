package agent

import (
	"fmt"
	"os"
	"strings"
)

// A rootless container has numbers of its own for users and groups. A command there speaks to the mount in the mount's.

// overflowID is what the kernel shows in a container for an owner who has no number there.
const overflowID = 65534

// An IDRange is a line of uid_map or gid_map.
type IDRange struct{ Inside, Outside, Count uint32 }

// Numbering says how a process's numbers for users and groups relate to the mount's.
type Numbering struct {
	// Namespace is the mount's user namespace. The maps mean something only to a process in another.
	Namespace string    `json:"namespace,omitempty"`
	Users     []IDRange `json:"users,omitempty"`
	Groups    []IDRange `json:"groups,omitempty"`
}

func ownNamespace() string {
	name, _ := os.Readlink("/proc/self/ns/user") // without it, numbers are taken to be the same
	return name
}

// numberingOf is for the mount. The process itself would be told only of its parent namespace, which need not be the mount's.
func numberingOf(pid uint32) Numbering {
	read := func(file string) (ranges []IDRange) {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file)) // then no number has a counterpart
		for line := range strings.Lines(string(text)) {
			var r IDRange
			if _, err := fmt.Sscan(line, &r.Inside, &r.Outside, &r.Count); err == nil {
				ranges = append(ranges, r)
			}
		}
		return ranges
	}
	return Numbering{ownNamespace(), read("uid_map"), read("gid_map")}
}

// cross translates a number of this process's to the mount's, or the other way. The kind is "user" or "group".
func (c *Client) cross(kind string, id uint32, outward bool) (uint32, bool) {
	if !c.contained {
		return id, true
	}
	ranges := c.Numbering.Users
	if kind == "group" {
		ranges = c.Numbering.Groups
	}
	for _, r := range ranges {
		from, to := r.Outside, r.Inside
		if outward {
			from, to = to, from
		}
		if id >= from && id-from < r.Count {
			return id - from + to, true
		}
	}
	return overflowID, false
}
