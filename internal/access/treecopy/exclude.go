package treecopy

import (
	"errors"
	"fmt"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/twinfs/twinfs/internal/base/glob"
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
		rest, anchored := strings.CutPrefix(trimmed, "/")
		if rest, err = translate(rest); err != nil {
			return nil, fmt.Errorf("%q is not a pattern such as '*.tmp', 'build/' or '/logs/**/*.out': %w", text, err)
		}
		if !anchored {
			rest = "**/" + rest
		}
		if stem, ok := strings.CutSuffix(rest, "/**"); ok { // what is in a directory, but not that itself
			rest = stem + "/*"
		}
		all = append(all, pattern{rest, trimmed != text})
	}
	return all, nil
}

// translate refuses what would protect less than its writer may expect.
func translate(text string) (string, error) {
	if strings.HasPrefix(text, "- ") || strings.HasPrefix(text, "+ ") {
		return "", errors.New("rsync's rules are not understood; leave out the sign")
	}
	unescaped := strings.NewReplacer(`\\`, "x", `\*`, "x", `\{`, "x", `\}`, "x").Replace(text)
	for name := range strings.SplitSeq(unescaped, "/") {
		switch {
		case name == "", name == ".", name == "..":
			return "", errors.New("no path has such a name in it; start with / for the top of the source")
		case name != "**" && strings.Contains(name, "**"):
			return "", errors.New("** stands for whole directories; put it between slashes")
		case strings.ContainsAny(name, "{}"):
			return "", errors.New(`braces are ambiguous; give each pattern by itself, or write \{ and \}`)
		}
	}
	return glob.Translate(text)
}

func (all patterns) match(below string, i *info) bool {
	for _, p := range all {
		if (!p.dirsOnly || i.mode.IsDir()) && doublestar.MatchUnvalidated(p.glob, below) {
			return true
		}
	}
	return false
}
