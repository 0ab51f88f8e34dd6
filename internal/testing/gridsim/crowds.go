package gridsim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/gridsim/kernel"
)

// claimTogether now and then has programs on one mount, and another client, race to rename the same files.
// Only one may win each, and a rename that says there was no such file must not have happened.
func (r *run) claimTogether(ctx context.Context) {
	const programs, jobs = 5, 4
	for round := 0; wait.Sleep(ctx, rand.N(20*time.Second)); round++ {
		dir, crowded := fmt.Sprint("claimed-", round), oneOf(r.clients...)
		for crowded.Kind != adapter.KindMount {
			crowded = oneOf(r.clients...)
		}
		err := errors.Join(crowded.Mkdir(dir), crowded.Mkdir(dir+"/done"))
		for job := 0; job < jobs && err == nil; job++ {
			err = crowded.Put(fmt.Sprint(dir, "/", job), nil, true)
		}
		if err != nil || crowded.WritesBehind {
			continue
		}
		var work sync.WaitGroup
		winners := map[int]string{}
		claim := func(c *adapter.Client, program, job int) {
			to := fmt.Sprint(dir, oneOf("/", "/done/"), job, "-", program)
			switch err := c.Rename(fmt.Sprint(dir, "/", job), to); {
			case err == nil && winners[job] != "":
				r.trace.failf("one file was renamed to both %s and %s", winners[job], to)
			case err == nil:
				winners[job] = to
			case errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESTALE):
				if stale, found := c.Files.Stat(to); found == nil && !stale {
					r.trace.failf("%s made %s by a rename that gave %v", c.Name, to, err)
				}
			}
		}
		for program := range programs {
			c := crowded
			if other := oneOf(r.clients...); program == 0 && !other.WritesBehind {
				c = other
			}
			work.Go(func() {
				for _, job := range rand.Perm(jobs) {
					claim(c, program, job)
				}
			})
		}
		work.Wait()
	}
}

// queryTogether now and then has a program on each mount take fcntl locks as a database does: mostly shared, over and over, and
// sometimes waiting for an exclusive one. No two that conflict may be held at once, unless a round is long enough to lose one.
func (r *run) queryTogether(ctx context.Context) {
	const turns, safeFor = 12, 15 * time.Second
	for round := 0; wait.Sleep(ctx, rand.N(20*time.Second)); round++ {
		name, began, held := path.Join(sideDir, fmt.Sprint("queried-", round)), time.Now(), map[*kernel.Kernel]uint32{}
		var work sync.WaitGroup
		for _, m := range r.mounts {
			k := m.incarnation.kernel
			work.Go(func() {
				t := k.NewThread(0, 0)
				defer t.Exit()
				f, err := t.Open(name, unix.O_RDWR|unix.O_CREAT, 0o644)
				if err != nil {
					return
				}
				defer f.Close(t)
				for range turns {
					kind := oneOf[uint32](unix.F_RDLCK, unix.F_RDLCK, unix.F_RDLCK, unix.F_WRLCK)
					if f.Lock(t, fuse.FileLock{Typ: kind, Start: 2, End: 9}, true) != nil {
						return
					}
					for its, other := range held {
						if (kind == unix.F_WRLCK || other == unix.F_WRLCK) && time.Since(began) < safeFor && !its.Aborted() {
							r.trace.failf("%s was given a lock on %s that conflicts with another's", m.Name, name)
						}
					}
					held[k] = kind
					time.Sleep(rand.N(oneOf(time.Millisecond, 30*time.Millisecond)))
					delete(held, k)
					if f.Lock(t, fuse.FileLock{Typ: unix.F_UNLCK, End: oneOf[uint64](9, 1<<63-1)}, false) != nil {
						return
					}
					time.Sleep(rand.N(oneOf(time.Millisecond, 80*time.Millisecond)))
				}
			})
		}
		work.Wait()
	}
}
