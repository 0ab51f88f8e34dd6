// Package planted holds bugs that can be built into the simulator, to show that its seeds
// would find them. Most take out the fix of a bug that the system once had.
//
// Each is a file NAME.bug in this folder. It starts with a description. Then come its edits:
//
//	--- internal/path/of/a/file.go
//	text that occurs once in that file
//	+++
//	what replaces it
package planted

import (
	"embed"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

//go:embed *.bug
var bugs embed.FS

// Names lists the bugs.
func Names() []string {
	names, _ := fs.Glob(bugs, "*.bug") // the pattern is valid
	for i := range names {
		names[i] = strings.TrimSuffix(names[i], ".bug")
	}
	return names
}

// Overlay returns the new text of each file that a bug changes, by its path under the repository's root.
func Overlay(root, name string) (map[string]string, error) {
	text, err := bugs.ReadFile(name + ".bug")
	if err != nil {
		return nil, fmt.Errorf("there is no bug called %q; choose from %s", name, strings.Join(Names(), ", "))
	}
	files := map[string]string{}
	for _, edit := range strings.Split(strings.TrimSuffix(string(text), "\n"), "\n--- ")[1:] {
		file, rest, _ := strings.Cut(edit, "\n")
		old, replacement, _ := strings.Cut(rest, "\n+++")
		path := filepath.Join(root, file)
		if files[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(source)
		}
		if n := strings.Count(files[path], old); n != 1 {
			return nil, fmt.Errorf("%s.bug is out of date: %s has %q %d times, not once", name, file, old, n)
		}
		files[path] = strings.Replace(files[path], old, strings.TrimPrefix(replacement, "\n"), 1)
	}
	return files, nil
}
