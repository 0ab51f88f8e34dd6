package lanes

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Times has how long jobs took in an earlier run. It only orders and chooses them, so it may be out of date.
type Times map[Job]time.Duration

const (
	leastListed = 2 * time.Second        // quicker jobs are left out
	usualTime   = 150 * time.Millisecond // the mean of those
)

// ParseTimes reads what String writes.
func ParseTimes(text string) (Times, error) {
	times := Times{}
	err := eachRow(text, 4, func(words []string) error {
		seconds, err := strconv.Atoi(words[3])
		times[Job{Mode(words[0]), Test{words[1], words[2]}}] = time.Duration(seconds) * time.Second
		return err
	})
	return times, err
}

// Of returns how long a job is expected to take.
func (t Times) Of(job Job) time.Duration { return cmp.Or(t[job], usualTime) }

func (t Times) String() string {
	var text strings.Builder
	text.WriteString("# The seconds that each job took, unless it was quick. Written by twinfs-lanes -update.\n")
	for _, job := range slices.SortedFunc(maps.Keys(t), func(a, b Job) int { return strings.Compare(a.String(), b.String()) }) {
		if t[job] >= leastListed {
			fmt.Fprintln(&text, job, int(t[job].Round(time.Second).Seconds()))
		}
	}
	return text.String()
}
