package agent

import (
	"os"
	"path"
	"path/filepath"
	"strings"
)

// MountPointsOn returns the paths on which something is mounted, from the root of the file system that has a device.
// It looks in the namespace of every process that it may examine, and sends that file system no request.
func MountPointsOn(device string) (points []string) {
	processes, _ := filepath.Glob("/proc/[0-9]*") // the pattern is good
	seen := map[[2]string]bool{}
	for _, process := range processes {
		namespace, err := os.Readlink(process + "/ns/mnt")
		root, _ := os.Readlink(process + "/root") // a table has only what is below that
		if view := [2]string{namespace, root}; err == nil && !seen[view] {
			text, err := os.ReadFile(process + "/mountinfo")
			points, seen[view] = append(points, parseTable(string(text)).pointsOn(device)...), err == nil
		}
	}
	return points
}

func (t Table) pointsOn(device string) (points []string) {
	binds := map[string]Mount{}
	for _, m := range t {
		if m.Device == device {
			binds[m.id] = m
		}
	}
	for _, m := range t {
		if under, is := binds[m.parent]; is && m.id != m.parent {
			points = append(points, path.Join(under.Bound, strings.TrimPrefix(m.Dir, under.Dir)))
		}
	}
	return points
}
