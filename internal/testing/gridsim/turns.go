package gridsim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/internal/testing/gridsim/kernel"
	"github.com/twinfs/twinfs/internal/testing/gridsim/sched"
)

// A lockLine is one round of programs that wait for the same flock.
type lockLine struct {
	run      *run
	name     string
	began    time.Time
	programs int
	turns    int // that have been given
	holders  map[*kernel.Thread]*kernel.Kernel
}

// takeTurns now and then has several programs on each mount wait for one flock, over and over. One on each mount is impatient:
// it is interrupted, and asks again after its place may have lapsed. Only one may have the lock at a time, unless a round is long
// enough to lose it. While there is no fault, the others must each be served before everyone else has had two turns.
func (r *run) takeTurns(ctx context.Context) {
	const onEachMount = 3
	for round := 0; wait.Sleep(ctx, rand.N(30*time.Second)); round++ {
		line := &lockLine{
			run: r, name: path.Join(sideDir, fmt.Sprint("awaited-", round)), began: time.Now(),
			programs: onEachMount * len(r.mounts), holders: map[*kernel.Thread]*kernel.Kernel{},
		}
		var work sync.WaitGroup
		for _, m := range r.mounts {
			for i := range onEachMount {
				work.Go(func() { line.join(m, i == 0) })
			}
		}
		work.Wait()
	}
}

func (l *lockLine) join(m *machine, impatient bool) {
	const turns, safeFor = 8, 15 * time.Second
	k := m.incarnation.kernel
	t := k.NewThread(0, 0)
	defer t.Exit()
	f, err := t.Open(l.name, unix.O_RDWR|unix.O_CREAT, 0o644)
	if err != nil {
		return
	}
	defer f.Close(t)
	for range turns {
		if impatient {
			err = awaitBriefly(k, f)
		} else {
			err = l.awaitTurn(t, f)
		}
		if errors.Is(err, unix.EINTR) {
			time.Sleep(rand.N(3 * time.Second))
			continue
		} else if err != nil {
			return
		}
		for _, its := range l.holders {
			if time.Since(l.began) < safeFor && !its.Aborted() {
				l.run.trace.failf("%s was given the lock on %s while another program had it", m.Name, l.name)
			}
		}
		l.turns++
		l.holders[t] = k
		time.Sleep(rand.N(50 * time.Millisecond))
		delete(l.holders, t)
		if f.Flock(t, unix.LOCK_UN) != nil {
			return
		}
	}
}

func (l *lockLine) awaitTurn(t *kernel.Thread, f *kernel.File) error {
	asked, before := time.Now(), l.turns
	err := f.Flock(t, unix.LOCK_EX)
	if passed := l.turns - before; passed > 2*l.programs {
		l.run.suspect(asked, func(e faults.Episode) bool { return e.Fault != "none" }, "%d turns at %s were given while one of %d programs waited", passed, l.name, l.programs)
	}
	return err
}

// awaitBriefly has a thread of its own, since a signal also interrupts its thread's later calls.
func awaitBriefly(k *kernel.Kernel, f *kernel.File) error {
	t := k.NewThread(0, 0)
	defer t.Exit()
	defer sched.AfterFunc(rand.N(400*time.Millisecond), func() { t.Signal(unix.SIGINT) }).Stop()
	return f.Flock(t, unix.LOCK_EX)
}
