package gridsim

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faults"
)

// pauseLimits is the table in docs/promises.md, "What happens when": how long a fault may hold
// up a call. Where that says only "go on", the limits are this simulation's own.
var pauseLimits = map[string]time.Duration{
	"meta-dies": 3 * time.Second, "meta-hangs": 3 * time.Second, "voter-disk-breaks": 3 * time.Second, "voter-disk-fills": 3 * time.Second,
	"site-dies": 5 * time.Second, "site-hangs": 5 * time.Second, "holder-cut-off": 5 * time.Second, "site-cut-off": 5 * time.Second,
	"mount-dies": 3 * time.Second, "mount-hangs": 3 * time.Second, // these may kill the primary too
	"clients-die": 2 * time.Second, faults.CentrePathCut: 5 * time.Second, faults.CentreLosesPrimary: 5 * time.Second, faults.RelayFails: 5 * time.Second,

	"none": time.Second, "witness-dies": time.Second, "witness-path-cut": time.Second, "clocks-step": time.Second,
	"witness-then-meta": 3 * time.Second, "switchover": 3 * time.Second, "rolling-restart": 3 * time.Second,
	"store-dies": 3 * time.Second, "store-hangs": 3 * time.Second, "store-fills": 3 * time.Second,
	"store-disk-breaks": 10 * time.Second, "store-disk-fills": 3 * time.Second,
}

// A pause is a call that was slow.
type pause struct {
	client     *adapter.Client
	what       string
	start, end time.Time
}

// probe saves one client's own small file and reads any client's, over and over. It notes pauses,
// and checks that a site which is merely cut off still serves those files.
func (r *run) probe(ctx context.Context, client *adapter.Client) {
	timed := func(what string, call func() error) error {
		start := time.Now()
		err := call()
		if time.Since(start) > time.Second {
			r.pauses = append(r.pauses, pause{client, what, start, time.Now()})
		}
		return err
	}
	for wait.Sleep(ctx, 500*time.Millisecond+rand.N(time.Second)) {
		// Above the largest inline save, so that its contents can lag behind its record.
		data := make([]byte, oneOf(100, 100, 70<<10))
		data[0] = 1
		name := "probe-" + client.Name
		if timed("a save", func() error { return client.Put(name, data, false) }) == nil && r.firstSaved[name].IsZero() {
			r.firstSaved[name] = time.Now()
		}
		name = "probe-" + oneOf(r.clients...).Name
		saved := r.firstSaved[name]
		began := time.Now()
		var openedCurrent bool // then it must show the newest generation, or give EIO
		err := timed("a read", func() (err error) { openedCurrent, err = readThrough(client, name); return err })
		if err == nil || openedCurrent && errors.Is(err, syscall.EIO) || saved.IsZero() || saved.After(r.lastFault) {
			continue
		}
		if stale, _ := client.Files.Stat(name); stale && began.Sub(r.lastFault) > noticeTime && (!errors.Is(err, syscall.EIO) || r.reachesItsStores(client)) {
			r.suspect(began, func(e faults.Episode) bool { return r.lastOutage(e.End) >= e.Start || saved.UnixNano() > e.Start },
				"%s cannot read %s, though its site has only been cut off: %v", client.Name, name, err)
		}
	}
}

// reachesItsStores reports whether no cut lies between a client and any store of its own site.
// A site has one copy of a file, so a store that is behind a cut is as bad as one that is dead.
// That explains EIO, and no other error.
func (r *run) reachesItsStores(client *adapter.Client) bool {
	reader := r.machine(client.Name)
	return !slices.ContainsFunc(r.machines, func(m *machine) bool {
		return isStore(m) && m.Site == reader.Site && r.network.Parted(reader.Machine, m.Machine)
	})
}

// readThrough also reports whether the file was opened with no flag.
func readThrough(c *adapter.Client, name string) (openedCurrent bool, err error) {
	f, err := c.Files.Open(name, os.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer f.Close()
	stale, err := f.Stale()
	if err != nil {
		return true, err // only a file with no flag has to ask a server
	}
	_, err = io.Copy(io.Discard, io.NewSectionReader(f, 0, math.MaxInt64))
	return !stale, err
}

// judgePauses allows a call its usual few round trips on top of the limit.
func (r *run) judgePauses(episodes []faults.Episode) {
	usual := 8 * (r.world.Link.RTT + 2*r.world.SyncTime)
	for _, p := range r.pauses {
		for _, e := range episodes {
			limit, limited := pauseLimits[e.Fault]
			spared := (!e.Refusals || e.Spared == p.client.Site) && !slices.Contains(e.Hung, p.client.Name) && !slices.Contains(e.Killed, p.client.Name)
			within := e.Start <= p.start.UnixNano() && p.end.UnixNano() <= e.End
			if took := p.end.Sub(p.start); limited && spared && within && took > limit+usual {
				r.trace.failf("%s held up %s by %s for %v from %s; the limit is %v", e.Fault, p.what, p.client.Name, took, p.start.Format("15:04:05.000"), limit)
			}
		}
	}
}

// guardWithLock is `flock FILE sh -c 'sleep N; echo > FILE'`, over and over. The save, which
// has a descriptor of its own, must fail if another mount has had the lock meanwhile.
func (r *run) guardWithLock(ctx context.Context, mount *adapter.Client) {
	const name = "guarded"
	for wait.Sleep(ctx, rand.N(3*time.Second)) {
		incarnation := r.machine(mount.Name).incarnation
		lock, err := mount.Files.Open(name, os.O_RDWR|os.O_CREATE)
		if err != nil {
			continue
		}
		asked := r.lockTurns
		if lock.Flock(unix.LOCK_EX|unix.LOCK_NB) == nil && asked == r.lockTurns {
			r.lockTurns++
			turn := r.lockTurns
			// It tries again for a while, as a program that outlasts a cut would. A long rest lets
			// the lock be lost, and the cut healed, before the first try.
			rest := oneOf(8*time.Second, 40*time.Second)
			for try, saved := 0, false; try < 20 && !saved && wait.Sleep(ctx, rand.N(rest)); try++ {
				rest = 8 * time.Second
				overtaken := r.lockTurns != turn
				if saved = overwrite(mount, name) == nil; saved && overtaken && incarnation == r.machine(mount.Name).incarnation {
					r.trace.failf("%s saved %s under a lock that another mount had since taken", mount.Name, name)
				}
			}
		}
		lock.Close()
	}
}

func overwrite(c *adapter.Client, name string) error {
	f, err := c.Files.Open(name, os.O_WRONLY)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte(c.Name))
	return errors.Join(err, f.Close())
}
