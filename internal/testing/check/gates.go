package check

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// A gate is a directory that one keeper opens and shuts with chmod. Mounts look for a
// name two steps below it, which their caches let them do without asking. No
// lease may take anyone through a gate that has been shut.
const (
	gateOpen, gateShut = 0, 1 // as a Call's value

	beyondGate = "/inner/absent"
	stranger   = 65534
)

var gateModes = [...]fs.FileMode{gateOpen: 0o755, gateShut: 0o600}

type gatekeeper struct {
	caller
	gate    string
	passers []caller
	random  *rand.Rand
}

// newGatekeeper returns nil if no mount of the load can tell an open gate from a shut one.
func (l *Load) newGatekeeper(front *Front, stream uint64) (*gatekeeper, error) {
	g := &gatekeeper{caller: caller{Front: front, recorder: l.Recorder}, gate: "gates/" + front.name, random: rand.New(rand.NewPCG(l.Seed, stream))}
	for _, dir := range []string{g.gate, g.gate + "/inner"} {
		if err := errors.Join(front.mkdir(dir), front.chmod(dir, gateModes[gateOpen])); err != nil {
			return nil, err
		}
	}
	for _, f := range l.Fronts {
		g.passers = append(g.passers, caller{Front: f, recorder: l.Recorder})
	}
	g.passers = slices.DeleteFunc(g.passers, func(k caller) bool { return !k.isMount() || !isAbsent(k.lookBeyond(g.gate)) })
	if len(g.passers) == 0 {
		return nil, nil
	}
	return g, nil
}

func (g *gatekeeper) run(ctx context.Context) {
	for state := uint64(gateOpen); wait.Sleep(ctx, time.Duration(g.random.Int64N(int64(400*time.Millisecond)))); {
		passer := g.passers[g.random.IntN(len(g.passers))]
		passer.pass(g.gate)
		changed := g.do(Chmod, g.gate, func(c *Call) error {
			c.Value = 1 - state
			return g.chmod(g.gate, gateModes[c.Value])
		})
		if changed.confirmed() {
			state = changed.Value
		}
		passer.pass(g.gate)
	}
}

func (k caller) pass(gate string) {
	k.do(Pass, gate, func(c *Call) (err error) {
		switch c.Stale, err = k.flagged(func() error { return k.lookBeyond(gate) }); {
		case errors.Is(err, unix.EACCES):
			c.Value = gateShut
		case !isAbsent(err):
			return err
		}
		return nil
	})
}

// lookBeyond acts as someone who is not root, since no gate stops root.
func (k caller) lookBeyond(gate string) error {
	dir, err := os.Open(k.door.(*mountDoor).dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	if os.Geteuid() == 0 {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		unix.Setfsuid(stranger)
		defer unix.Setfsuid(0)
	}
	return unix.Fstatat(int(dir.Fd()), gate+beyondGate, new(unix.Stat_t), 0)
}
