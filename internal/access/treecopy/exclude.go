package treecopy

import (
	"fmt"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// A pattern picks files to leave out, as rsync's do. It matches the end of a file's path
// below the source, or the whole if it starts with a slash. A final slash matches only
// directories. "*" stays within a name, and "**" stands for any number of directories.
type pattern struct {
	glob     string
	dirsOnly bool
}

type patterns []pattern

func parsePatterns(written []string) (all patterns, err error) {
	for _, text := range written {
		trimmed := strings.TrimRight(text, "/")
		glob, anchored := strings.CutPrefix(trimmed, "/")
		if glob == "" || !doublestar.ValidatePattern(glob) {
			return nil, fmt.Errorf("%q is not a pattern; write one such as '*.tmp', 'build/' or '/logs/**/*.out'", text)
		}
		if !anchored {
			glob = "**/" + glob
		}
		if stem, ok := strings.CutSuffix(glob, "/**"); ok { // what is in a directory, but not that itself
			glob = stem + "/*"
		}
		all = append(all, pattern{glob, trimmed != text})
	}
	return all, nil
}

func (all patterns) match(below string, i *info) bool {
	for _, p := range all {
		if (!p.dirsOnly || i.mode.IsDir()) && doublestar.MatchUnvalidated(p.glob, below) {
			return true
		}
	}
	return false
}
