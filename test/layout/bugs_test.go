package layout

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func knownIssues(t *testing.T) string { return read(t, "docs/known-issues.md") }

// Each of the known issues starts with the IDs of its bugs, in bold.
func TestTheKnownIssuesAreTheMarkedTests(t *testing.T) {
	marked, listed := map[string]bool{}, map[string]bool{}
	mark := regexp.MustCompile(`knownbug\.Open\(t, "(\w+)"\)`)
	for _, text := range files(t, "_test.go") {
		for _, found := range mark.FindAllStringSubmatch(text, -1) {
			marked[found[1]] = true
		}
	}
	for name := range files(t, ".py") {
		if found := regexp.MustCompile(`^test/finds/([A-Z]\d+)-`).FindStringSubmatch(name); found != nil {
			marked[found[1]] = true
		}
	}
	for _, head := range regexp.MustCompile(`(?m)^- \*\*[^*]*\*\*`).FindAllString(knownIssues(t), -1) {
		for _, id := range regexp.MustCompile(`\b[A-Z]\d+\b`).FindAllString(head, -1) {
			listed[id] = true
		}
	}
	if !maps.Equal(marked, listed) {
		t.Errorf("the known issues list\n%v\nbut the tests that are marked with knownbug.Open show\n%v",
			slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(marked)))
	}
}

// CI runs each bug's test in a process of its own, so only `go test ./...` would notice
// if together they passed Go's time limit for a package. The limit is for the sum over
// packages, because each one's clock runs while it waits for the others' grids.
func TestX880FewOfTheBugsWholeGridTestsAreShort(t *testing.T) {
	const most = 12
	uncounted := []string{"test/access", "test/attack", "test/s3"}
	var short []string
	ofBug := regexp.MustCompile(`(?ms)^func (Test[A-Z][0-9]+[A-Z]\w*)\(.*?^}`)
	marked := regexp.MustCompile(`gridtest\.Long\(|knownbug\.Open\(`)
	for name, text := range files(t, "_test.go") {
		if !strings.HasPrefix(name, "test/") || slices.Contains(uncounted, path.Dir(name)) {
			continue
		}
		for _, test := range ofBug.FindAllStringSubmatch(text, -1) {
			if !marked.MatchString(test[0]) {
				short = append(short, test[1])
			}
		}
	}
	if len(short) > most {
		t.Errorf("over %d bugs' tests run without TWINFS_TEST_LONG; start the slow ones with gridtest.Long(t):\n%v", most, short)
	}
}
