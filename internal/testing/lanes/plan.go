// Package lanes runs each of the project's tests in a process of its own, on processors of its own.
//
// A grid whose nodes are starved counts them as dead, and a test's fork closes, and so saves, the files of
// every test in its process. So tests that share either fail by chance. Here a test meets the same small
// machine whatever else is being tested, and the machine is kept full by starting the longest tests first.
//
// Invariants: no processor is given to two jobs at once, unless the run is meant to overload the machine;
// everything is built before the first job starts; and no job is started twice.
package lanes

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// A Mode is a way to build and run a test.
type Mode string

const (
	Long     Mode = "long"      // with TWINFS_TEST_LONG=1
	Race     Mode = "race"      // under the race detector; long tests skip
	LongRace Mode = "long-race" // both
	Open     Mode = "open"      // the test of a known bug, which is expected to fail
)

// A Test is a test, a fuzzer's saved inputs, or an example. Its package is a folder, as in "./test/posix".
type Test struct{ Package, Name string }

// A Job is one run of a test.
type Job struct {
	Mode Mode
	Test
}

func (j Job) String() string { return fmt.Sprint(j.Mode, " ", j.Package, " ", j.Name) }

func (m Mode) races() bool { return m == Race || m == LongRace }

// Top returns the test of which this is a subtest, or the test itself.
func (t Test) Top() Test {
	t.Name, _, _ = strings.Cut(t.Name, "/")
	return t
}

// A Plan says which jobs there are, and how many cores each needs.
type Plan struct {
	rules []rule            // the first that matches a job decides
	parts map[Test][]string // the subtests that are jobs of their own
}

type rule struct {
	mode    Mode
	cores   int
	pattern *regexp.Regexp
}

// ParsePlan reads two kinds of line. One has a mode, a number of cores, and patterns for a whole package and
// a whole name. The other has "split", a package, a test, and subtests with commas between them.
func ParsePlan(text string) (Plan, error) {
	plan := Plan{parts: map[Test][]string{}}
	err := eachRow(text, 4, func(words []string) (err error) {
		if words[0] == "split" {
			test := Test{words[1], words[2]}
			for part := range strings.SplitSeq(words[3], ",") {
				plan.parts[test] = append(plan.parts[test], test.Name+"/"+part)
			}
			return nil
		}
		r := rule{mode: Mode(words[0])}
		if r.mode != Long && r.mode != Open && !r.mode.races() {
			return fmt.Errorf("there is no mode %q", r.mode)
		}
		if r.cores, err = strconv.Atoi(words[1]); err != nil || r.cores < 0 {
			return fmt.Errorf("%q is no number of cores", words[1])
		}
		r.pattern, err = regexp.Compile("^(?:" + words[2] + ") (?:" + words[3] + ")$")
		plan.rules = append(plan.rules, r)
		return err
	})
	return plan, err
}

// Cores returns how many cores a job needs, or 0 if it is not run. A subtest needs what its test does.
func (p Plan) Cores(job Job) int {
	for _, r := range p.rules {
		if r.mode == job.Mode && r.pattern.MatchString(job.Package+" "+job.Top().Name) {
			return r.cores
		}
	}
	return 0
}

// splitOff returns the subtests that a job leaves to other jobs. It runs any others itself, so a new one is never lost.
func (p Plan) splitOff(job Job) []string {
	if job.Mode != Long && job.Mode != LongRace {
		return nil
	}
	return p.parts[job.Test]
}

// Jobs returns the tests' jobs. Those of known bugs are not among them: a test names its bug when it is run.
func (p Plan) Jobs(tests []Test) (jobs []Job, err error) {
	for _, test := range tests {
		if job := (Job{Long, test}); p.Cores(job) == 0 {
			return nil, fmt.Errorf("the plan leaves out %v, and may leave out no test in that mode", job)
		}
		for _, mode := range []Mode{Long, Race, LongRace} {
			if job := (Job{mode, test}); p.Cores(job) > 0 {
				jobs = append(jobs, job)
				for _, part := range p.splitOff(job) {
					jobs = append(jobs, Job{mode, Test{test.Package, part}})
				}
			}
		}
	}
	return jobs, nil
}

// eachRow gives use the words of each line that is neither empty nor a comment.
func eachRow(text string, columns int, use func(words []string) error) error {
	for n, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		if len(words) != columns {
			return fmt.Errorf("line %d has %d words, and should have %d", n+1, len(words), columns)
		}
		if err := use(words); err != nil {
			return fmt.Errorf("line %d: %w", n+1, err)
		}
	}
	return nil
}
