package failover

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// An intruder at the third site has the witness tell one lie. The operator then empties its disk,
// restarts every server, and if need be promotes. The two sites are sound and connected throughout,
// so that must be the end of it: the witness has one vote of five.
func TestM5OneLieOfTheWitnessDoesNotStopTheGridForGood(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for name, lie := range map[string]func(*wire.MembershipLog){
		"the last term": func(l *wire.MembershipLog) { l.Term = math.MaxUint64 },
		"a conflict through the last epoch": func(l *wire.MembershipLog) {
			l.Conflict = &wire.Conflict{FromEpoch: 1, ThroughEpoch: math.MaxUint64}
		},
		"control, a modest term": func(l *wire.MembershipLog) { l.Term += 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t, "--mounts=0", "--rtt=2ms")
			g.WaitHealthy()
			g.Kill(gridtest.Witness)
			disk, err := voter.Open(g.Config(), gridtest.Witness, config.RoleWitness, vfs.Default, slog.New(slog.DiscardHandler))
			succeed(t, err)
			log, err := disk.LoadMembership()
			succeed(t, err)
			lie(log)
			succeed(t, disk.SaveMembership(log))
			succeed(t, disk.Close())
			g.Start(gridtest.Witness)
			time.Sleep(3 * time.Second)

			g.Wipe(gridtest.Witness)
			g.Kill(gridtest.North, gridtest.South)
			g.Start(gridtest.North, gridtest.South, gridtest.Witness)
			change := func() error { return g.Client(gridtest.North).MkdirAll(t.Context(), "after", 0o755) }
			if change() == nil {
				return
			}
			_, promotion := g.Try("promote", gridtest.North, "--lose", gridtest.South)
			if err := change(); err != nil {
				t.Errorf("with an honest witness again, the grid still takes no change: %v\npromoting gave: %v", err, promotion)
			}
		})
	}
}
