package starvation

import (
	"cmp"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/procs"
)

const (
	// leastWanted, in seconds a period, keeps one stolen tick of an idle machine from being a large share.
	leastWanted = 0.2
	// atWork, in seconds a period, is how much a machine wants before what is stolen holds work up. A small one needs a quarter of all.
	atWork = 2.0
	// neighbourly is the share of its processors that other programs can have before a server is likely to wait for one.
	neighbourly = 0.5
)

// accounts are what the kernel has counted, in seconds. What it does not tell stays zero.
type accounts struct {
	busy, idle, stolen float64 // of the processors that the process may use
	own                float64
	processors         int     // how many those are
	group, throttles   float64 // its control group's time, and how often that was throttled
}

func (a accounts) since(b accounts) accounts {
	return accounts{a.busy - b.busy, a.idle - b.idle, a.stolen - b.stolen, a.own - b.own, a.processors, a.group - b.group, a.throttles - b.throttles}
}

// filled returns for how long some of the process's own work could have kept it waiting. Go may run more threads than there are processors.
func (a accounts) filled(work time.Duration, threads int) time.Duration {
	return work / time.Duration(min(threads, cmp.Or(a.processors, threads)))
}

// withheld returns the shares for one period, given that for which the process was seen to be stopped.
func (a accounts) withheld(stopped float64) (share, felt float64) {
	if a.throttles > 0 && a.own > a.group/2 {
		stopped = 0 // it has used up its own quota, as the next primary would
	}
	all := a.busy + a.idle + a.stolen
	if all <= 0 {
		return stopped, stopped
	}
	wanted := max(a.stolen+a.busy, leastWanted)
	taken := ((a.busy-a.own)/all - neighbourly) / (1 - neighbourly)
	kept := min(max(stopped, taken), 1)
	return max(kept, a.stolen/wanted), max(kept, a.stolen/max(wanted, min(all/4, atWork)))
}

func readAccounts() accounts {
	a := accounts{own: procs.ProcessorTime().Seconds()}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return a
	}
	a.group, a.throttles = readGroup(fs)
	var allowed unix.CPUSet
	stat, err := fs.Stat()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return a
	}
	for number, cpu := range stat.CPU {
		if allowed.IsSet(int(number)) {
			a.processors++
			a.busy += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
			a.idle += cpu.Idle + cpu.Iowait
			a.stolen += cpu.Steal
		}
	}
	return a
}

// readGroup reads either version of control groups. The first does not say what the group has used.
func readGroup(fs procfs.FS) (seconds, throttles float64) {
	self, err := fs.Self()
	if err != nil {
		return 0, 0
	}
	groups, _ := self.Cgroups() // without them, nothing throttles it
	for _, group := range groups {
		text, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", strings.Join(group.Controllers, ","), group.Path, "cpu.stat")) //nolint:gosec // the kernel names it; most have none
		for line := range strings.Lines(string(text)) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			switch number, _ := strconv.ParseFloat(value, 64); name {
			case "usage_usec":
				seconds = number / 1e6
			case "nr_throttled":
				throttles += number
			}
		}
	}
	return seconds, throttles
}
