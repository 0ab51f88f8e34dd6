package layout

import (
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"testing"
)

// judgeFinding says what is amiss with a line of .ci/findings.
func judgeFinding(line, knownIssues string) error {
	words := strings.Fields(line)
	if len(words) < 4 || words[0] != "open" && words[0] != "fixed" {
		return fmt.Errorf("file it as a bug, and start the line with open or fixed and the bug's ID")
	}
	state, id := words[0], words[1]
	if entries, _ := fs.Glob(root, "journal/bugs/"+id+"-*.md"); len(entries) == 0 || !regexp.MustCompile(`^[A-Z]+\d+$`).MatchString(id) {
		return fmt.Errorf("%s has no entry in journal/bugs", id)
	}
	switch listed := regexp.MustCompile(`\b` + id + `\b`).MatchString(knownIssues); {
	case state == "open" && !listed:
		return fmt.Errorf("%s is open, but the known issues lack it", id)
	case state == "fixed" && listed:
		return fmt.Errorf("%s is fixed, but the known issues have it", id)
	}
	return nil
}

func TestEveryFindingIsAFixedBugOrAKnownIssue(t *testing.T) {
	issues := knownIssues(t)
	for line := range strings.Lines(read(t, ".ci/findings")) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		if err := judgeFinding(line, issues); err != nil {
			t.Errorf("%s: %v", strings.TrimSpace(line), err)
		}
	}
}

func TestAFindingCannotBeIgnored(t *testing.T) {
	const issues = "- **Z3.** A bare sync saves nothing."
	for line, sound := range map[string]bool{
		"open Z3 0123abcd seed 7":    true,
		"fixed Z1 0123abcd seed 7":   true,
		"new ? 0123abcd seed 7":      false,
		"fixed ? 0123abcd seed 7":    false,
		"fixed Z999 0123abcd seed 7": false,
		"open Z1 0123abcd seed 7":    false,
		"fixed Z3 0123abcd seed 7":   false,
		"open Z3":                    false,
	} {
		if err := judgeFinding(line, issues); (err == nil) != sound {
			t.Errorf("%s: %v", line, err)
		}
	}
}
