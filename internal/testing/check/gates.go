package check

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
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
	gate        string
	passers     []caller
	random      *rand.Rand
	longestRest time.Duration
}

// newGatekeeper returns nil if no mount of the load can tell an open gate from a shut one.
func (l *Load) newGatekeeper(keeper caller, stream uint64) (*gatekeeper, error) {
	g := &gatekeeper{caller: keeper, gate: "gates/" + keeper.Name, random: rand.New(rand.NewPCG(l.Seed, stream))}
	g.longestRest = max(400*time.Millisecond, 8*l.StepGap)
	for _, dir := range []string{g.gate, g.gate + "/inner"} {
		if err := errors.Join(keeper.Mkdir(dir), keeper.Files.Chmod(dir, gateModes[gateOpen])); err != nil {
			return nil, err
		}
	}
	g.passers = slices.DeleteFunc(slices.Clone(l.callers), func(k caller) bool { return !k.isMount() || !isAbsent(k.lookBeyond(g.gate)) })
	if len(g.passers) == 0 {
		return nil, nil
	}
	return g, nil
}

func (g *gatekeeper) run(ctx context.Context) {
	for state := uint64(gateOpen); wait.Sleep(ctx, time.Duration(g.random.Int64N(int64(g.longestRest)))); {
		passer := g.passers[g.random.IntN(len(g.passers))]
		passer.pass(g.gate)
		changed := g.do(Call{Op: Chmod, Path: g.gate, Value: 1 - state}, func(c *Call) error {
			return g.Files.Chmod(g.gate, gateModes[c.Value])
		})
		if changed.confirmed() {
			state = changed.Value
		}
		passer.pass(g.gate)
	}
}

func (k caller) pass(gate string) {
	k.do(Call{Op: Pass, Path: gate}, func(c *Call) (err error) {
		switch c.Stale, err = k.flagged(gate+beyondGate, func() error { return k.lookBeyond(gate) }); {
		case errors.Is(err, unix.EACCES):
			c.Value = gateShut
		case !isAbsent(err):
			return err
		}
		return nil
	})
}

// lookBeyond acts as someone who is not root, since no gate stops root.
func (k caller) lookBeyond(gate string) error { return k.Syscalls.StatAs(stranger, gate+beyondGate) }
