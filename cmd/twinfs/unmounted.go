package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// refuseUnmounted fails if a node's data folder is empty or missing, and belongs on a file system that is configured
// but not mounted. The node would take itself for a new disk, and fill the one beneath. The two tables are laid out
// as fstab(5) says. If either cannot be read, nothing is refused.
func refuseUnmounted(data, configured, mounted string) error {
	present := mountPoints(mounted)
	if entries, _ := os.ReadDir(data); len(entries) > 0 || len(present) == 0 {
		return nil
	}
	for _, point := range mountPoints(configured) {
		if strings.HasPrefix(withoutLinks(data)+"/", point+"/") && !slices.Contains(present, point) {
			return fmt.Errorf("the data folder %s is empty, and %s is not mounted; mount it, or take it out of %s", data, point, configured)
		}
	}
	return nil
}

func mountPoints(table string) (points []string) {
	text, _ := os.ReadFile(table)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return points
}

// withoutLinks follows the symbolic links in as much of a path as exists.
func withoutLinks(path string) string {
	path, _ = filepath.Abs(path) // if that fails, no mount point matches
	if resolved, err := filepath.EvalSymlinks(path); err == nil || filepath.Dir(path) == path || path == "" {
		return resolved
	}
	return filepath.Join(withoutLinks(filepath.Dir(path)), filepath.Base(path))
}
