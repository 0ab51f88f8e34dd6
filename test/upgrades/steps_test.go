package upgrades

import (
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A store is slow throughout. Two mounts are new from the start, so that each build's meet each other and each build's servers.
func TestABusyGridIsUpgradedByTheChangelogsSteps(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	for _, r := range gridtest.Releases(t) {
		if r.Protocol == strconv.Itoa(wire.OldestProtocol) {
			t.Run(r.Version, func(t *testing.T) { upgradeBusyGrid(t, r, r == gridtest.LastRelease(t)) })
		}
	}
}

func upgradeBusyGrid(t *testing.T, r gridtest.Release, backwards bool) {
	u := &upgrade{Grid: gridtest.New(t), t: t, release: r.Build(t)}
	flags := []string{"--stores=2", "--centres=2", "--relays=1", "--mbit=400", "--set=grace=10s"}
	u.Program = u.release
	u.Up(flags...)
	filled := fillWithEverything(t, u.Grid)
	u.Stop()
	u.Program = ""
	u.Up(append(flags, "--program", u.release)...) // the release's own lab slows no store
	u.restartWith(gridtest.Binary(t), "southmere-mount", "centre-mount2")
	succeed(t, u.Lab.Slow(t.Context(), lab.Slowness{Path: link.Conditions{RTT: 40 * time.Millisecond, Mbit: 80}}, "southmere-store2"))
	programs, mounts := []string{u.release, gridtest.Binary(t)}, []string{gridtest.North, gridtest.South, "centre", "centre-2"}

	load := startMixedLoad(t, u.Grid, "servers", programs, mounts...)
	load.progress("on the release")
	nodes := u.Config().Nodes
	if backwards { // so that a primary of the release has new stores
		slices.Reverse(nodes)
	}
	for _, n := range nodes {
		u.restartWith(gridtest.Binary(t), n.Name)
		awaitReady(t, n)
		u.WaitHealthy()
		load.progress("after the upgrade of " + n.Name)
	}
	wantRefusal(t, u.Grid, "cuts them off", "finish-upgrade")
	u.restartWith(gridtest.Binary(t), lab.RelayName(0))
	load.progress("after the upgrade of the relay")
	load.stop()

	u.restartWith(gridtest.Binary(t), u.clients()...)
	load = startMixedLoad(t, u.Grid, "finish", programs[1:], mounts...)
	load.progress("with every mount upgraded")
	wantPhrases(t, u.Run("finish-upgrade"), "Protocol 7 is retired")
	load.progress("as the upgrade is finished")
	u.Run("backup", filepath.Join(t.TempDir(), "backup"))
	load.progress("after the upgrade")
	load.stop()

	wantPromiseNeverLowered(t, u.Grid)
	succeed(t, u.Lab.Slow(t.Context(), lab.Slowness{}, "southmere-store2"))
	filled.check()
	filled.use()
}

// An operator who has begun to skip a release, one node at a time, is told so. Stopping the whole grid then loses nothing.
func TestAGridFromBeforeTheLastReleaseIsRefusedClearly(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	const store, reason = "southmere-store1", "runs an older twinfs"
	older := slices.DeleteFunc(gridtest.Releases(t), func(r gridtest.Release) bool { return r.Protocol != strconv.Itoa(wire.OldestProtocol-1) })
	u := &upgrade{Grid: gridtest.New(t), t: t, release: older[0].Build(t)}
	u.Program = u.release
	u.Up("--mounts=0", "--stores=2")
	u.Run("mkdir", "/kept")
	u.Program = ""
	wantRefusal(t, u.Grid, reason, "ls")
	wantRefusal(t, u.Grid, reason, "finish-upgrade")
	wantPhrases(t, u.Run("status"), reason)

	u.restartWith(gridtest.Binary(t), store)
	gridtest.Eventually(t, "the upgraded store to say why it cannot join", func() error {
		if log := u.Log(store); !strings.Contains(log, reason) {
			return errors.New(log)
		}
		return nil
	})
	u.Stop()
	u.Up()
	u.WaitHealthy()
	wantPhrases(t, u.Run("ls"), "kept")
}
