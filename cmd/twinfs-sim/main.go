// Command twinfs-sim runs whole grids in virtual time, one for each seed, and judges them.
// docs/simulation.md says how to use it.
//
// The simulation needs a changed Go runtime, so this command first builds itself again with that.
// It must be run within the repository. Each seed then gets a process of its own.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/twinfs/twinfs/internal/testing/gridsim/sched"
)

type options struct {
	seed           uint64
	seeds          int
	lasting        time.Duration
	jobs           int
	memory         uint64
	failures       int
	twice, verbose bool

	faults    string
	faultTime time.Duration
	stacksAt  time.Duration

	keep, cover, plant, buildTo, profile string
	child                                bool
}

func main() {
	var o options
	flag.Uint64Var(&o.seed, "seed", 0, "the first seed (otherwise one that is new); without -seeds or -for, run only that and print its trace")
	flag.IntVar(&o.seeds, "seeds", 0, "how many seeds to run")
	flag.DurationVar(&o.lasting, "for", 0, "start new seeds for this long")
	flag.IntVar(&o.jobs, "jobs", runtime.NumCPU(), "how many seeds run at once")
	flag.Uint64Var(&o.memory, "memory", 1024, "about how many `MiB` a usual seed fills; up to 3072, more makes it quicker")
	flag.IntVar(&o.failures, "failures", 20, "stop after this many seeds have failed")
	flag.BoolVar(&o.twice, "twice", false, "run each seed twice, and fail it if the runs differ")
	flag.BoolVar(&o.verbose, "v", false, "print what each seed cost")
	flag.StringVar(&o.faults, "faults", "", "inflict just these faults, separated by commas")
	flag.DurationVar(&o.faultTime, "fault-time", 2*time.Minute, "the virtual time for which each seed draws faults")
	flag.DurationVar(&o.stacksAt, "stacks-at", 0, "end the run at this virtual time, and print every goroutine's stack")
	flag.StringVar(&o.keep, "keep", "", "keep the traces of failed seeds in this `folder`")
	flag.StringVar(&o.cover, "cover", "", "gather statement coverage in this `folder`, for go tool covdata")
	flag.StringVar(&o.plant, "plant", "", "build with this `bug` from internal/testing/gridsim/planted")
	flag.StringVar(&o.buildTo, "build-to", "", "only build the simulator, as this `file`, which runs anywhere")
	flag.StringVar(&o.profile, "cpuprofile", "", "write one seed's profile to this `file`")
	flag.BoolVar(&o.child, "child", false, "(internal) be one seed's process")
	flag.Parse()

	var err error
	switch {
	case flag.NArg() > 0:
		err = errors.New("it takes only flags; see -help")
	case !sched.Available:
		err = rebuildAndRun(o)
	case o.child:
		err = runChild(o)
	default:
		err = runSeeds(o)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "twinfs-sim:", err)
		os.Exit(1)
	}
}
