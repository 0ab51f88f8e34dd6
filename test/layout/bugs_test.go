package layout

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Each item of the README's known issues starts with the IDs of its bugs, in bold.
func TestTheKnownIssuesAreTheMarkedTests(t *testing.T) {
	marked, listed := map[string]bool{}, map[string]bool{}
	mark := regexp.MustCompile(`knownbug\.Open\(t, "(\w+)"\)`)
	for _, text := range files(t, "_test.go") {
		for _, found := range mark.FindAllStringSubmatch(text, -1) {
			marked[found[1]] = true
		}
	}
	_, section, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, head := range regexp.MustCompile(`(?m)^- \*\*[^*]*\*\*`).FindAllString(section, -1) {
		for _, id := range regexp.MustCompile(`\b[A-Z]\d+\b`).FindAllString(head, -1) {
			listed[id] = true
		}
	}
	if !maps.Equal(marked, listed) {
		t.Errorf("the README's known issues are\n%v\nbut the tests that are marked with knownbug.Open show\n%v",
			slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(marked)))
	}
}
