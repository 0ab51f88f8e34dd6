package lanes

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// Jobs that take this long would leave the machine idle at the end of a run, if they started late.
const longJob = 90 * time.Second

// Order sorts jobs so that the machine stays full. The long ones go first. Among those, and among the rest,
// the widest go first, since the cores that a wide job frees always suit the next one.
func Order(jobs []Job, plan Plan, times Times) {
	type cost struct{ long, cores, time int64 }
	costs := map[Job]cost{}
	for _, job := range jobs {
		costs[job] = cost{int64(min(times.Of(job)/longJob, 1)), int64(plan.Cores(job)), int64(times.Of(job))}
	}
	slices.SortStableFunc(jobs, func(x, y Job) int {
		a, b := costs[x], costs[y]
		return cmp.Or(cmp.Compare(b.long, a.long), cmp.Compare(b.cores, a.cores), cmp.Compare(b.time, a.time))
	})
}

// Cheapest returns as many of the jobs as would keep one core busy for the given time. It leaves out the long ones.
func Cheapest(jobs []Job, plan Plan, times Times, budget time.Duration) []Job {
	costs := map[Job]time.Duration{}
	for _, job := range jobs {
		costs[job] = times.Of(job) * time.Duration(plan.Cores(job))
	}
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(job Job) bool { return times.Of(job) >= longJob })
	slices.SortStableFunc(jobs, func(a, b Job) int { return cmp.Compare(costs[a], costs[b]) })
	for n, job := range jobs {
		if budget -= costs[job]; budget < 0 {
			return jobs[:n]
		}
	}
	return jobs
}

// schedule starts the jobs in order, each as soon as enough of the cores are free, until ctx ends.
// A job that needs more than there are gets them all. The jobs that run returns join the end of the queue.
// It returns the jobs that it did not start.
func schedule(ctx context.Context, queue []Job, cores []int, needs func(Job) int, run func(job Job, cores []int) []Job) []Job {
	type ending struct {
		cores []int
		more  []Job
	}
	free, ended := slices.Clone(cores), make(chan ending)
	queue = slices.Clone(queue)
	for {
		for len(queue) > 0 && ctx.Err() == nil {
			job := queue[0]
			width := min(max(needs(job), 1), len(cores))
			if width > len(free) {
				break
			}
			lane := slices.Clone(free[:width])
			queue, free = queue[1:], free[width:]
			go func() { ended <- ending{lane, run(job, lane)} }()
		}
		if len(free) == len(cores) {
			return queue
		}
		e := <-ended
		free, queue = append(free, e.cores...), append(queue, e.more...)
		slices.Sort(free) // neighbours are likelier to share a cache
	}
}
