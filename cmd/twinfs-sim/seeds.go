package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/testing/gridsim"
)

// These only end a seed that has run away.
const (
	hangLimit   = 5 * time.Minute // with no step of its virtual clock in its trace
	longestRun  = 45 * time.Minute
	spareMemory = 5 << 30 // beyond -memory
)

// runChild runs one seed in the working directory. Its trace goes to standard error,
// where a panic would follow it, and its result to standard output.
func runChild(o options) error {
	// The collector runs when the heap has grown by a third. Memory that is never touched, and so costs
	// nothing, makes that seldom. A soft limit would too, until the simulated disks outgrew it: the
	// collector would then never stop.
	ballast := make([]byte, o.memory<<20*3/2)
	defer runtime.KeepAlive(ballast)
	memoryLimit := o.memory<<20 + spareMemory + uint64(len(ballast))
	if err := syscall.Setrlimit(syscall.RLIMIT_DATA, &syscall.Rlimit{Cur: memoryLimit, Max: memoryLimit}); err != nil {
		return err
	}
	if o.profile != "" {
		profile, err := os.Create(o.profile)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
	}
	// The folder has the same name in every run, since even a name's length can change one.
	options := gridsim.Options{Seed: o.seed, Dir: "/proc/self/cwd", Duration: o.faultTime, Trace: os.Stderr, StopAfter: o.stacksAt}
	options.Faults = strings.FieldsFunc(o.faults, func(r rune) bool { return r == ',' })
	gridsim.Run(options, func(result gridsim.Result) {
		err := json.NewEncoder(os.Stdout).Encode(result)
		if pprof.StopCPUProfile(); err != nil {
			os.Exit(1)
		}
		os.Exit(0)
	})
	return nil
}

// An outcome is a seed's result, and what it cost.
type outcome struct {
	gridsim.Result
	trace     []byte
	processor time.Duration
}

func runSeed(o options, seed uint64, live io.Writer) (out outcome) {
	out.Seed = seed
	// Credentials are synced as they are written, which costs nothing in memory.
	dir, err := os.MkdirTemp("/dev/shm", "twinfs-sim-")
	if err != nil {
		dir, err = os.MkdirTemp("", "twinfs-sim-")
	}
	if err != nil {
		out.Failures = []string{err.Error()}
		return out
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(context.Background(), longestRun+o.faultTime)
	defer cancel()
	progress := &watchdog{timer: time.AfterFunc(hangLimit, cancel)}
	defer progress.timer.Stop()
	cmd := exec.CommandContext(ctx, "/proc/self/exe", "-child", "-seed", fmt.Sprint(seed), "-faults", o.faults,
		"-fault-time", o.faultTime.String(), "-stacks-at", o.stacksAt.String(), "-memory", fmt.Sprint(o.memory), "-cpuprofile", o.profile)
	var trace bytes.Buffer
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr = dir, io.MultiWriter(&trace, live, progress), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	// One processor is a must. The rest only makes a seed cheaper.
	cmd.Env = []string{
		"GOMAXPROCS=1", "TZ=UTC", "GOCOVERDIR=" + o.cover,
		"GOGC=33", "GODEBUG=tlsmlkem=0,gcshrinkstackoff=1,adaptivestackstart=0",
	}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }
	result, err := cmd.Output()
	if out.trace = trace.Bytes(); cmd.ProcessState != nil {
		out.processor = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	if err = cmp.Or(err, json.Unmarshal(result, &out.Result)); err != nil {
		out.Failures = []string{fmt.Sprintf("crashed (%v): %s", err, lastWords(out.trace))}
	}
	return out
}

// A watchdog reads a trace, and puts its timer off whenever a line begins with a later time.
// How long a seed takes in all says little: it depends on the work drawn, and on the machine.
type watchdog struct {
	timer  *time.Timer
	latest time.Time
}

func (w *watchdog) Write(trace []byte) (int, error) {
	for line := range bytes.Lines(trace) {
		stamp, _, _ := bytes.Cut(line, []byte(" "))
		if at, err := time.Parse("2006 15:04:05.000", "2000 "+string(stamp)); err == nil && at.After(w.latest) {
			w.latest = at
			w.timer.Reset(hangLimit)
		}
	}
	return len(trace), nil
}

func lastWords(trace []byte) []byte {
	for line := range bytes.Lines(trace) {
		if bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) {
			return bytes.TrimSpace(line)
		}
	}
	return nil
}

// A tally adds up outcomes.
type tally struct {
	seeds, failed, calls int
	simulated, processor time.Duration
}

func runSeeds(o options) error {
	live := io.Discard
	if o.seeds == 0 && o.lasting == 0 {
		o.seeds, live = 1, os.Stdout
	}
	for _, dir := range []*string{&o.keep, &o.cover} {
		if *dir != "" {
			*dir, _ = filepath.Abs(*dir)
			if err := os.MkdirAll(*dir, 0o777); err != nil {
				return err
			}
		}
	}
	var (
		mu      sync.Mutex
		total   tally
		workers sync.WaitGroup
		began   = time.Now()
		first   = cmp.Or(o.seed, uint64(began.UnixMilli())*100)
		started int
	)
	take := func() (seed uint64, ok bool) {
		mu.Lock()
		defer mu.Unlock()
		started++
		return first + uint64(started-1), (o.seeds == 0 || started <= o.seeds) && (o.lasting == 0 || time.Since(began) < o.lasting) && total.failed < o.failures
	}
	for range o.jobs {
		workers.Go(func() {
			for seed, ok := take(); ok; seed, ok = take() {
				out := runSeed(o, seed, live)
				if o.twice && runSeed(o, seed, io.Discard).Fingerprint != out.Fingerprint {
					out.Failures = append(out.Failures, "a second run went differently")
				}
				mu.Lock()
				if total.add(out, o.keep); o.verbose {
					fmt.Printf("ran %d: %d calls in %v, for %v\n", seed, out.Calls, out.Simulated.Round(time.Second), out.processor.Round(time.Second/10))
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	fmt.Printf("%d seeds from %d, %d failed; %d calls in %.2f simulated hours, for %.0f s of a processor\n",
		total.seeds, first, total.failed, total.calls, total.simulated.Hours(), total.processor.Seconds())
	if total.failed > 0 {
		return fmt.Errorf("to replay a seed with its trace, give -seed and the same -faults, -fault-time and -plant")
	}
	return nil
}

func (t *tally) add(out outcome, keep string) {
	t.seeds, t.calls, t.simulated, t.processor = t.seeds+1, t.calls+out.Calls, t.simulated+out.Simulated, t.processor+out.processor
	if len(out.Failures) == 0 {
		return
	}
	t.failed++
	first := strings.Join(strings.Fields(out.Failures[0]), " ")
	fmt.Printf("seed %d, first of %d: %.400s\n", out.Seed, len(out.Failures), first)
	if keep != "" {
		if err := os.WriteFile(filepath.Join(keep, fmt.Sprint(out.Seed, ".log")), out.trace, 0o666); err != nil {
			fmt.Println(err)
		}
	}
}
