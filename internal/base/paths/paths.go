// Package paths is like the standard package path, for paths that have yet to be resolved.
//
// Invariants:
//   - No ".." is taken out. What comes before it may be a symbolic link, and then only a look-up can tell where it leads.
package paths

import (
	"cmp"
	"path"
	"slices"
	"strings"
)

// Clean drops each "." and each spare slash.
func Clean(p string) string {
	names := slices.DeleteFunc(strings.Split(p, "/"), func(name string) bool { return name == "" || name == "." })
	if path.IsAbs(p) {
		return "/" + strings.Join(names, "/")
	}
	return cmp.Or(strings.Join(names, "/"), ".")
}

// NamesDir reports whether a path ends as only a directory's can. A symbolic link there is followed. Clean loses this.
func NamesDir(p string) bool { return strings.HasSuffix(p, "/") || strings.HasSuffix(p, "/.") }

// Join returns the path of a name in a directory.
func Join(dir, name string) string { return Clean(cmp.Or(dir, ".") + "/" + name) }

// Dir returns all but the last name.
func Dir(p string) string {
	dir, _ := path.Split(p)
	return Clean(dir)
}

// Within reports whether a clean, absolute path is top or lies below it.
func Within(name, top string) bool {
	rest, ok := strings.CutPrefix(name, strings.TrimSuffix(top, "/"))
	return ok && (rest == "" || rest[0] == '/')
}
