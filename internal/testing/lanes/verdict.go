package lanes

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// An Outcome is how a job ended.
type Outcome string

const (
	Passed  Outcome = "ok"
	Failed  Outcome = "FAIL"
	Skipped Outcome = "skip"
	// The jobs of known bugs only report, since some of those bugs show only now and then.
	StillFails Outcome = "open"
	NowPasses  Outcome = "PASSED"
)

// Excuses match the names of the tests that may skip.
type Excuses []*regexp.Regexp

// ParseExcuses reads a pattern from each line.
func ParseExcuses(text string) (excuses Excuses, err error) {
	err = eachRow(text, 1, func(words []string) error {
		pattern, err := regexp.Compile("^(?:" + words[0] + ")$")
		excuses = append(excuses, pattern)
		return err
	})
	return excuses, err
}

var (
	skipLine     = regexp.MustCompile(`(?m)^ *--- SKIP: (\S+) `)
	knownBugLine = regexp.MustCompile(`(?m): known bug \w+; TWINFS_TEST_KNOWN_BUGS=1 runs (\S+)$`)
)

// judge reads what a job printed under -test.v, and how its process ended. It returns the outcome, the
// reason for a failure, and the jobs of the known bugs that the test named.
func judge(job Job, log string, exit error, excuses Excuses) (_ Outcome, why string, open []Job) {
	switch {
	case job.Mode == Open && exit == nil:
		return NowPasses, "", nil
	case job.Mode == Open:
		return StillFails, "", nil
	case exit != nil:
		return Failed, exit.Error(), nil
	}
	if job.Mode == Long {
		for _, mark := range knownBugLine.FindAllStringSubmatch(log, -1) {
			open = append(open, Job{Open, Test{job.Package, mark[1]}})
		}
	}
	outcome := Passed
	for _, skip := range skipLine.FindAllStringSubmatch(log, -1) {
		name := skip[1]
		excused := job.Mode == Race || // which leaves out what is long
			slices.Contains(open, Job{Open, Test{job.Package, name}}) ||
			slices.ContainsFunc(excuses, func(pattern *regexp.Regexp) bool { return pattern.MatchString(name) })
		if !excused {
			return Failed, fmt.Sprintf("%s skipped; give it what it needs", name), open
		}
		if name == job.Name {
			outcome = Skipped
		}
	}
	if outcome == Passed && !strings.Contains(log, "--- PASS: "+job.Name+" ") {
		return Failed, "it exited before the test had passed", open
	}
	return outcome, "", open
}
