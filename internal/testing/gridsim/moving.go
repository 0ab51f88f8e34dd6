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
	"github.com/twinfs/twinfs/internal/testing/gridsim/kernel"
)

// A moving is programs on one mount that keep opening a path, while any mount exchanges a directory on that path for its twin.
// An open that no exchange overlaps must find the right file, or be flagged. The first exchange to fail ends the moving.
type moving struct {
	*run
	top        string
	inodes     [2]uint64 // of the file at the path, after an even and an odd number of exchanges
	begun, did int
}

const exchanges = 2

func (r *run) move(ctx context.Context) {
	for round := 0; wait.Sleep(ctx, rand.N(20*time.Second)); round++ {
		m := &moving{run: r, top: path.Join(sideDir, fmt.Sprint("moving-", round))}
		mover := oneOf(r.mounts...).incarnation.kernel.NewThread(0, 0)
		if m.plant(mover) == nil {
			m.exchangeUnderWalkers(ctx, mover, oneOf(r.mounts...).incarnation.kernel)
		}
		mover.Exit()
	}
}

func (m *moving) plant(t *kernel.Thread) error {
	err := t.Mkdir(m.top, 0o755)
	for i := 0; i < len(m.inodes) && err == nil; i++ {
		dir := fmt.Sprint(m.top, "/", i)
		err = errors.Join(t.Mkdir(dir, 0o755), t.Mkdir(dir+"/d", 0o755), t.Mknod(dir+"/d/f", unix.S_IFREG|0o644))
		attr, statErr := t.Lstat(dir + "/d/f")
		m.inodes[i], err = attr.Ino, errors.Join(err, statErr)
	}
	return err
}

func (m *moving) exchangeUnderWalkers(ctx context.Context, mover *kernel.Thread, k *kernel.Kernel) {
	var walkers sync.WaitGroup
	defer walkers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for _, drowsy := range []bool{false, true} {
		walkers.Go(func() {
			t := k.NewThread(0, 0)
			defer t.Exit()
			for t.Drowsy = drowsy; wait.Sleep(ctx, rand.N(60*time.Millisecond)); {
				m.walk(t)
			}
		})
	}
	for m.did < exchanges && wait.Sleep(ctx, rand.N(3*time.Second)) {
		m.begun++
		if mover.Rename(m.top+"/0", m.top+"/1", unix.RENAME_EXCHANGE) != nil {
			return
		}
		m.did++
	}
	wait.Sleep(ctx, 2*time.Second)
}

func (m *moving) walk(t *kernel.Thread) {
	did := m.did
	f, err := t.Open(m.top+"/0/d/f", unix.O_RDONLY, 0)
	if err != nil {
		return
	}
	defer f.Close(t)
	overlapped := m.begun > did
	if attr, err := f.Stat(t); err != nil || overlapped || attr.Ino == m.inodes[did%2] {
		return
	}
	if flag, err := f.Getxattr(t, "user.twinfs.stale"); err == nil && string(flag) == "0" {
		m.trace.failf("an open in %s went through a directory that exchange %d had moved away", m.top, did)
	}
}
