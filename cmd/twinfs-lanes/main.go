// Command twinfs-lanes runs the project's tests, each in a process of its own and on processors of its own.
// The scripts in .ci use it, and CONTRIBUTING.md says how. It must be run at the top of the repository.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/testing/lanes"
)

const (
	planFile    = ".ci/lanes"
	timesFile   = ".ci/times"
	excusesFile = ".ci/may-skip"
)

type options struct {
	only, first             *regexp.Regexp
	changed, logs, programs string
	count, starve           int
	within, overload        time.Duration
	build, update           bool
}

func main() {
	o := options{only: new(regexp.Regexp), first: new(regexp.Regexp)}
	flag.TextVar(o.only, "run", regexp.MustCompile(""), "run only the jobs that match this `pattern`; a job is named as in \"long ./test/posix TestMounts\"")
	flag.TextVar(o.first, "first", regexp.MustCompile("^$"), "start the jobs that match this `pattern` before the others")
	flag.StringVar(&o.changed, "changed", "", "run only the tests that are new or changed since this `commit`")
	flag.DurationVar(&o.within, "within", 0, "run only as many of the cheapest jobs as should take this long")
	flag.IntVar(&o.count, "count", 1, "run each job this many times")
	flag.IntVar(&o.starve, "starve", 0, "have this many busy loops share each of a job's cores")
	flag.DurationVar(&o.overload, "overload", 0, "for this long, start jobs at random, one for each core, and let them starve one another")
	flag.StringVar(&o.logs, "logs", "", "keep every job's log, and the list of results, in this `folder`")
	flag.StringVar(&o.programs, "programs", "", "keep what is built in this `folder`, on the file system of $TMPDIR, for the next run")
	flag.BoolVar(&o.build, "build", false, "only build")
	flag.BoolVar(&o.update, "update", false, "write how long the jobs took to "+timesFile)
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := errors.New("it takes only flags; see -help")
	if flag.NArg() == 0 {
		err = run(ctx, o)
	}
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "twinfs-lanes:", err)
		os.Exit(1)
	}
}

func load[T any](file string, parse func(string) (T, error)) (value T, err error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return value, fmt.Errorf("%w; run this at the top of the repository", err)
	}
	if value, err = parse(string(text)); err != nil {
		return value, fmt.Errorf("%s: %w", file, err)
	}
	return value, nil
}

func run(ctx context.Context, o options) error {
	plan, planErr := load(planFile, lanes.ParsePlan)
	times, timesErr := load(timesFile, lanes.ParseTimes)
	excuses, excusesErr := load(excusesFile, lanes.ParseExcuses)
	if err := errors.Join(planErr, timesErr, excusesErr); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "twinfs-lanes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	for _, folder := range []*string{&o.logs, &o.programs} {
		if *folder == "" {
			*folder = scratch
		}
		if *folder, err = filepath.Abs(*folder); err != nil {
			return err
		}
		if err := os.MkdirAll(*folder, 0o755); err != nil {
			return err
		}
	}
	if err := os.Chmod(scratch, 0o755); err != nil { // some tests run themselves as other users
		return err
	}

	jobs, err := prepare(ctx, o, plan, times)
	if err != nil || o.build {
		return err
	}
	results, err := newTally(o.logs)
	if err != nil {
		return err
	}
	var lastStart time.Time
	if o.overload > 0 {
		lastStart = time.Now().Add(o.overload)
	}
	runner := lanes.Runner{
		Plan: plan, Excuses: excuses, Programs: lanes.Programs(o.programs), Logs: o.logs,
		Starve: o.starve, Overload: o.overload > 0, Report: results.add,
	}
	err = errors.Join(runner.Run(ctx, jobs, lastStart), results.close())
	if o.update {
		err = errors.Join(err, os.WriteFile(timesFile, []byte(results.times(times, o.whole()).String()), 0o644))
	}
	return err
}

// whole reports whether every job is run.
func (o options) whole() bool {
	return o.only.String() == "" && o.changed == "" && o.within == 0 && o.overload == 0
}

// prepare chooses the jobs, builds them, and returns them in the order in which they are to start.
func prepare(ctx context.Context, o options, plan lanes.Plan, times lanes.Times) ([]lanes.Job, error) {
	programs, commands := lanes.Programs(o.programs), []string{"./cmd/twinfs", "./cmd/twinfs-test"}
	packages, err := lanes.Packages(ctx)
	if err != nil {
		return nil, err
	}
	if err := programs.Build(ctx, lanes.Long, packages, commands...); err != nil {
		return nil, err
	}
	tests, err := programs.Tests(ctx, packages)
	if err != nil {
		return nil, err
	}
	jobs, err := plan.Jobs(tests)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", planFile, err)
	}
	if jobs = slices.DeleteFunc(jobs, func(job lanes.Job) bool { return !o.only.MatchString(job.String()) }); len(jobs) == 0 {
		return nil, fmt.Errorf("no job matches %q", o.only)
	}
	if o.changed != "" {
		changed, err := lanes.Changed(ctx, o.changed)
		if err != nil {
			return nil, err
		}
		jobs = slices.DeleteFunc(jobs, func(job lanes.Job) bool { return !changed[job.Top()] })
	}
	if o.within > 0 {
		jobs = lanes.Cheapest(jobs, plan, times, o.within*time.Duration(runtime.NumCPU()))
	}

	var raced []string
	for _, job := range jobs {
		if job.Mode != lanes.Long && !slices.Contains(raced, job.Package) {
			raced = append(raced, job.Package)
		}
	}
	if len(raced) > 0 {
		if err := programs.Build(ctx, lanes.Race, raced, commands...); err != nil {
			return nil, err
		}
	}

	jobs = slices.Repeat(jobs, max(o.count, 0))
	if o.overload > 0 {
		rand.Shuffle(len(jobs), func(a, b int) { jobs[a], jobs[b] = jobs[b], jobs[a] })
	} else {
		lanes.Order(jobs, plan, times)
	}
	isFirst := func(job lanes.Job) bool { return o.first.MatchString(job.String()) }
	first := slices.DeleteFunc(slices.Clone(jobs), func(job lanes.Job) bool { return !isFirst(job) })
	return append(first, slices.DeleteFunc(jobs, isFirst)...), nil
}
