package gridtest

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/net/transport"
)

// WaitForKeepers waits until the witness's disk says that just these stores remember the membership.
func (g *CopyGrid) WaitForKeepers(stores ...string) {
	witness := &voter.Process{Node: g.Config().Voters()[membership.Witness], FS: vfs.Default, Log: slog.New(slog.DiscardHandler)}
	slices.Sort(stores)
	Eventually(g.T, "the keepers to be named", func() error {
		log, err := witness.LoadMembership()
		m := log.GetBase().GetMembership()
		named := slices.Concat(membership.KeepersAt(m.GetKeepers(), 0), membership.KeepersAt(m.GetKeepers(), 1))
		if slices.Sort(named); !slices.Equal(named, stores) || len(m.GetFormerKeepers()) > 0 {
			return errors.Join(err, fmt.Errorf("they are %v, after %v", named, m.GetFormerKeepers()))
		}
		return nil
	})
}

// Replace gives a stopped node's place to a process with a new address and disk.
func (g *CopyGrid) Replace(name string) {
	g.T.Helper()
	var reserved ports.Set
	g.T.Cleanup(reserved.Release)
	address, err := reserved.Any()
	g.Must(err)
	g.Run("node", "replace", name, "--address", address, "--data", filepath.Join(g.Dir, "nodes", name+"-new"))
	g.Start(name)
}

// OldMachine copies the files that a node's machine has, and returns their grid.
func (g *CopyGrid) OldMachine(name string) *config.Grid {
	old := g.Config()
	credential, err := os.ReadFile(old.Credential(name))
	g.Must(err)
	old.Dir = g.T.TempDir()
	g.Must(errors.Join(os.Mkdir(filepath.Dir(old.Credential(name)), 0o700), os.WriteFile(old.Credential(name), credential, 0o600), old.Save()))
	old, err = config.Load(old.Path())
	g.Must(err)
	return old
}

func (g *CopyGrid) Ping(from *transport.Dialer, to config.Node) error {
	conn, err := from.Dial(to)
	g.Must(err)
	defer conn.Close()
	return transport.Ping(g.Ctx, conn)
}
