package lanes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These only end a hang.
const (
	jobLimit     = 25 * time.Minute
	openBugLimit = 150 * time.Second
)

// A Runner runs jobs that have been built.
type Runner struct {
	Plan     Plan
	Excuses  Excuses
	Programs Programs
	// Logs is the folder for what the jobs print.
	Logs string
	// Starve is the number of busy loops that share each of a job's cores with it.
	Starve int
	// Overload starts a job for every core, whatever it needs, and lets them all use any.
	Overload bool
	// Report is told of each job as it ends, one at a time.
	Report func(Result)

	started atomic.Int64
}

// A Result is how a job ended, and what it cost.
type Result struct {
	Job
	Outcome         Outcome
	Why             string // if it failed
	Cores           int
	Took, Processor time.Duration
	Log             string // the file's name
}

// Run runs the jobs in order, on the cores that this process may use. It starts none after lastStart, unless
// that is zero. If ctx ends, so do the jobs.
func (r *Runner) Run(ctx context.Context, jobs []Job, lastStart time.Time) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	starting, needs := ctx, r.Plan.Cores
	if !lastStart.IsZero() {
		var cancel context.CancelFunc
		starting, cancel = context.WithDeadline(ctx, lastStart)
		defer cancel()
	}
	if r.Overload {
		needs = func(Job) int { return 1 }
	}
	var reporting sync.Mutex
	schedule(starting, jobs, cores, needs, func(job Job, lane []int) []Job {
		if r.Overload {
			lane = cores
		}
		result, open := r.runOne(ctx, job, lane)
		reporting.Lock()
		defer reporting.Unlock()
		if ctx.Err() == nil {
			r.Report(result)
		}
		var more []Job
		for _, job := range open {
			if r.Plan.Cores(job) > 0 {
				more = append(more, job)
			}
		}
		return more
	})
	return ctx.Err()
}

func (r *Runner) runOne(ctx context.Context, job Job, cores []int) (result Result, open []Job) {
	name := fmt.Sprintf("%s.%s.%.150s.%d.log", job.Mode, flat(job.Package), flat(job.Name), r.started.Add(1))
	result = Result{Job: job, Cores: len(cores), Log: filepath.Join(r.Logs, name)}
	began := time.Now()
	exit := r.execute(ctx, &result, cores)
	result.Took = time.Since(began)
	log, err := os.ReadFile(result.Log)
	result.Outcome, result.Why, open = judge(job, string(log), errors.Join(exit, err), r.Excuses)
	return result, open
}

func (r *Runner) execute(ctx context.Context, result *Result, cores []int) error {
	log, err := os.Create(result.Log)
	if err != nil {
		return err
	}
	defer log.Close()
	limit := jobLimit + time.Minute // a test that runs out of time prints its stacks first
	if result.Mode == Open {
		limit = openBugLimit
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	var loops sync.WaitGroup
	defer loops.Wait()
	defer cancel()
	for range r.Starve * len(cores) {
		loop := pinned(ctx, cores, "sh", "-c", "while :; do :; done")
		if err := loop.Start(); err != nil {
			return err
		}
		loops.Go(func() { _ = loop.Wait() }) // it is killed
	}

	cmd := pinned(ctx, cores, r.commandLine(result.Job)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = result.Package, log, log
	cmd.Env = append(os.Environ(), r.environment(result.Mode, len(cores))...)
	if err := cmd.Start(); err != nil {
		return err
	}
	err = cmd.Wait()
	_ = cmd.Cancel() // what it left behind would starve the lane's next job
	if state := cmd.ProcessState; state != nil {
		result.Processor = state.UserTime() + state.SystemTime()
	}
	return err
}

// exactly returns the pattern by which go test finds the named tests and subtests, and no others.
func exactly(names ...string) string {
	var patterns []string
	for _, name := range names {
		patterns = append(patterns, "^"+strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^")+"$")
	}
	return strings.Join(patterns, "|")
}

func (r *Runner) commandLine(job Job) []string {
	test := []string{
		r.Programs.of(job.Mode, job.Package), "-test.v", "-test.timeout=" + jobLimit.String(),
		"-test.run=" + exactly(job.Name), "-test.skip=" + exactly(r.Plan.splitOff(job)...),
	}
	if job.Mode != Open {
		return test
	}
	// In namespaces of its own, its processes and mounts end with it, even those that hang. The shell reaps its orphans.
	return append([]string{"unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", `"$@"; exit`, "sh"}, test...)
}

func (r *Runner) environment(mode Mode, cores int) []string {
	env := []string{"TWINFS_TEST_PROGRAMS=" + r.Programs.folder(mode), "TWINFS_TEST_LONG=1", "TWINFS_TEST_KNOWN_BUGS="}
	switch mode {
	case Race:
		env = append(env, "TWINFS_TEST_LONG=")
	case Open:
		env = append(env, "TWINFS_TEST_KNOWN_BUGS=1")
	case Long, LongRace:
	}
	if !r.Overload {
		env = append(env, fmt.Sprint("TWINFS_TEST_LANE=", cores))
	}
	return env
}

// pinned returns a command that runs on the given cores, and whose process group is killed if ctx ends.
func pinned(ctx context.Context, cores []int, words ...string) *exec.Cmd {
	var list []string
	for _, core := range cores {
		list = append(list, strconv.Itoa(core))
	}
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", strings.Join(list, ",")}, words...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}
