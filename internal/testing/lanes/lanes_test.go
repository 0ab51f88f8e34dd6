package lanes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func long(name string) Job { return Job{Long, Test{"./p", name}} }

func TestThePlansFirstMatchDecides(t *testing.T) {
	plan := must(ParsePlan("# a comment\n\nlong 8 ./p TestWide|TestBroad\nlong 2 .* .*\nrace 0 ./p TestWide\nrace 4 ./p .*\n"))
	var got []string
	for _, job := range must(plan.Jobs([]Test{{"./p", "TestWide"}, {"./p", "TestWider"}, {"./p/q", "TestBroad"}})) {
		got = append(got, fmt.Sprint(job, " ", plan.Cores(job)))
	}
	want := []string{"long ./p TestWide 8", "long ./p TestWider 2", "race ./p TestWider 4", "long ./p/q TestBroad 2"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	for _, partial := range []string{"long 2 ./q .*", "long 0 ./p TestA\nlong 2 .* .*"} {
		if jobs, err := must(ParsePlan(partial)).Jobs([]Test{{"./p", "TestA"}}); err == nil {
			t.Errorf("%q dropped a test, and left %v", partial, jobs)
		}
	}
	for _, bad := range []string{"long 2 .*", "short 2 .* .*", "long two .* .*", "long -1 .* .*", "long 2 ( .*"} {
		if _, err := ParsePlan("\n" + bad); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%s: %v", bad, err)
		}
	}
}

func TestTimesKeepAllButTheQuickest(t *testing.T) {
	again := must(ParseTimes(Times{long("TestSlow"): 61700 * time.Millisecond, long("TestQuick"): time.Second / 2}.String()))
	if want := (Times{long("TestSlow"): 62 * time.Second}); !maps.Equal(again, want) {
		t.Errorf("got %v", again)
	}
}

func TestLongJobsStartFirstAndCheapOnesAreChosenFirst(t *testing.T) {
	plan := must(ParsePlan("long 8 .* Wide.*\nlong 2 .* .*"))
	times := Times{long("WideLong"): 100 * time.Second, long("Longest"): 300 * time.Second, long("WideBrief"): 5 * time.Second, long("Brief"): 10 * time.Second}
	jobs := []Job{long("New"), long("Brief"), long("WideBrief"), long("Longest"), long("WideLong")}
	for budget, want := range map[time.Duration][]Job{
		time.Millisecond: {},
		22 * time.Second: {long("New"), long("Brief")},
		time.Hour:        {long("New"), long("Brief"), long("WideBrief")},
	} {
		if got := Cheapest(jobs, plan, times, budget); !slices.Equal(got, want) {
			t.Errorf("in %v: %v", budget, got)
		}
	}
	if Order(jobs, plan, times); !slices.Equal(jobs, []Job{long("WideLong"), long("Longest"), long("WideBrief"), long("Brief"), long("New")}) {
		t.Errorf("the order is %v", jobs)
	}
}

func TestEachJobRunsOnceOnCoresOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			mu     sync.Mutex
			holder = map[int]Job{}
			ran    = map[Job]int{}
			widths = map[Job]int{}
			queue  []Job
		)
		cores := []int{3, 4, 5, 8, 9, 10}
		for n := range 60 {
			queue = append(queue, long(fmt.Sprint(n)))
			widths[queue[n]] = []int{1, 2, 4, 8, 2}[n%5]
		}
		followUp := Job{Open, queue[59].Test}
		widths[followUp] = 1
		left := schedule(t.Context(), queue, cores, func(job Job) int { return widths[job] }, func(job Job, lane []int) []Job {
			mu.Lock()
			defer mu.Unlock()
			if ran[job]++; len(lane) != min(widths[job], len(cores)) {
				t.Errorf("%v needs %d cores, and has %v", job, widths[job], lane)
			}
			for _, core := range lane {
				if other, held := holder[core]; held || !slices.Contains(cores, core) {
					t.Errorf("%v was given core %d, of %v", job, core, other)
				}
				holder[core] = job
			}
			pause := time.Duration(1+len(ran)%7) * time.Second
			mu.Unlock()
			time.Sleep(pause)
			mu.Lock()
			maps.DeleteFunc(holder, func(_ int, j Job) bool { return j == job })
			if job == queue[59] {
				return []Job{followUp}
			}
			return nil
		})
		if len(left) > 0 || len(ran) != 61 || slices.Max(slices.Collect(maps.Values(ran))) != 1 {
			t.Errorf("it ran %v, and left %v", ran, left)
		}
	})
}

func TestLanesStayFullUntilTheLastStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 150*time.Second)
		defer cancel()
		began := time.Now()
		left := schedule(ctx, slices.Repeat([]Job{long("Test")}, 10), []int{0, 1, 2, 3}, func(Job) int { return 2 }, func(Job, []int) []Job {
			time.Sleep(time.Minute)
			return nil
		})
		if took := time.Since(began); len(left) != 4 || took != 3*time.Minute {
			t.Errorf("after %v, %d jobs were left", took, len(left))
		}
	})
}

func TestOnlyAnExcusedSkipPasses(t *testing.T) {
	const (
		passed   = "--- PASS: TestA (0.1s)\n"
		skipped  = "--- SKIP: TestA (0.1s)\n"
		skippedB = "    --- SKIP: TestA/b (0.1s)\n"
		skippedC = "    --- SKIP: TestA/c (0.1s)\n"
		markedB  = "    a_test.go:9: known bug Z3; TWINFS_TEST_KNOWN_BUGS=1 runs TestA/b\n"
	)
	failure := errors.New("exit status 1")
	for _, row := range []struct {
		mode    Mode
		log     string
		exit    error
		excuses string
		want    Outcome
		open    int
	}{
		{Long, passed, nil, "", Passed, 0},
		{Long, passed, failure, "", Failed, 0},
		{Long, "testing: warning: no tests to run\nPASS\n", nil, "", Failed, 0},
		{Long, "--- PASS: TestAnother (0.1s)\n", nil, "", Failed, 0},
		{Long, skipped, nil, "", Failed, 0},
		{Long, skipped, nil, "Test", Failed, 0},
		{Long, skipped, nil, "TestA", Skipped, 0},
		{LongRace, skipped, nil, "", Failed, 0},
		{Race, skipped, nil, "", Skipped, 0},
		{Race, skipped, failure, "", Failed, 0},
		{Long, passed + skippedB, nil, "", Failed, 0},
		{Long, markedB + passed + skippedB, nil, "", Passed, 1},
		{Long, markedB + passed + skippedB + skippedC, nil, "", Failed, 1},
		{Race, markedB + passed + skippedB, nil, "", Passed, 0},
		{Open, "", failure, "", StillFails, 0},
		{Open, passed, nil, "", NowPasses, 0},
	} {
		got, why, open := judge(Job{row.mode, Test{"./p", "TestA"}}, row.log, row.exit, must(ParseExcuses(row.excuses)))
		if got != row.want || len(open) != row.open || (why != "") != (got == Failed) {
			t.Errorf("%+v: got %s (%s), and %v", row, got, why, open)
		}
	}
}

// inModule makes the working directory a new module with the given files.
func inModule(t *testing.T, files map[string]string) {
	t.Chdir(t.TempDir())
	files["go.mod"] = "module example.com/m\ngo 1.26\n"
	write(t, files)
}

func write(t *testing.T, files map[string]string) {
	for name, text := range files {
		if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o755), os.WriteFile(name, []byte(text), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRealTestsAreBuiltRunAndJudged(t *testing.T) {
	inModule(t, map[string]string{"p/p_test.go": `package p
import ("os"; "runtime"; "testing")
func TestAlone(t *testing.T) {
	if _, err := os.Stat("p_test.go"); err != nil || runtime.NumCPU() != 1 || os.Getenv("TWINFS_TEST_LONG") != "1" { t.Fatal(err, runtime.NumCPU()) }
}
func TestAloneFails(t *testing.T) { t.Fail() }
func TestSplit(t *testing.T) { t.Run("bad/x", func(t *testing.T) { t.Fail() }); t.Run("good", func(*testing.T) {}) }
func TestSplitTooLittle(t *testing.T) { t.Run("a", func(*testing.T) {}); t.Run("ab", func(t *testing.T) { t.Fail() }) }
func TestSkips(t *testing.T) { t.Skip() }
func FuzzSaved(f *testing.F) { f.Add(1); f.Fuzz(func(*testing.T, int) {}) }
func Example() {
	// Output:
}
func BenchmarkLeftOut(*testing.B) {}
`})
	got := map[string]Outcome{}
	const plan = "long 1 .* .*\nsplit ./p TestSplit bad/x,good,gone\nsplit ./p TestSplitTooLittle a"
	runner := Runner{
		Plan: must(ParsePlan(plan)), Programs: Programs(t.TempDir()), Logs: t.TempDir(), Starve: 1,
		Report: func(r Result) { got[r.Job.String()] = r.Outcome },
	}
	packages := must(Packages(t.Context()))
	if err := runner.Programs.Build(t.Context(), Long, packages); err != nil {
		t.Fatal(err)
	}
	if err := runner.Run(t.Context(), must(runner.Plan.Jobs(must(runner.Programs.Tests(t.Context(), packages)))), time.Time{}); err != nil {
		t.Fatal(err)
	}
	want := map[string]Outcome{
		"long ./p TestAlone": Passed, "long ./p TestAloneFails": Failed, "long ./p TestSkips": Failed, "long ./p FuzzSaved": Passed, "long ./p Example": Passed,
		"long ./p TestSplit": Passed, "long ./p TestSplit/bad/x": Failed, "long ./p TestSplit/good": Passed, "long ./p TestSplit/gone": Failed,
		"long ./p TestSplitTooLittle": Failed, "long ./p TestSplitTooLittle/a": Passed,
	}
	if !maps.Equal(got, want) {
		t.Errorf("on %d cores: %v", runtime.NumCPU(), got)
	}
}

func TestATestThatMovedHasNotChanged(t *testing.T) {
	inModule(t, map[string]string{
		"a/a_test.go":    "package a\nfunc TestSame() {}\nfunc TestEdited() {}\n",
		"a/help_test.go": "package a\nconst limit = 1\nfunc TestHelped() {}\n",
		"a/gone_test.go": "package a\nfunc TestMoved() { work() }\nfunc TestDeleted() {}\n",
	})
	git := func(args ...string) {
		must(output(t.Context(), "", "git", append([]string{"-c", "user.name=test", "-c", "user.email=test@example.com"}, args...)...))
	}
	git("init")
	git("add", ".")
	git("commit", "-m", "Begin")
	git("rm", "a/gone_test.go")
	write(t, map[string]string{
		"a/a_test.go":     "package a\nfunc TestEdited() { work() }\nfunc TestSame() {}\n",
		"a/help_test.go":  "package a\nconst limit = 2\nfunc TestHelped() {}\n",
		"b/added_test.go": "package b\nfunc TestMoved() { work() }\nfunc TestAdded() {}\n",
	})
	git("add", ".")
	write(t, map[string]string{"b/untracked_test.go": "package b\nfunc TestUntracked() {}\n"})
	want := map[Test]bool{{"./a", "TestEdited"}: true, {"./a", "TestHelped"}: true, {"./b", "TestAdded"}: true, {"./b", "TestUntracked"}: true}
	if got := must(Changed(t.Context(), "HEAD")); !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
