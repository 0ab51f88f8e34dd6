package accounts

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/test/gridtest"
)

// docs/security.md gives `twinfs node replace` as the way to make the grid refuse a stolen server's credential.
func TestG3AReplacedServersKeyVouchesForNobody(t *testing.T) {
	gridtest.Long(t)
	const victim = "northgate-meta2"
	g := gridtest.StartCopyGrid(t)
	g.Must(g.North.WriteFile(g.Ctx, "/private", []byte("root's own"), 0o600))
	old := g.OldMachine(victim)
	_, asOld, err := transport.NodeDialer(old, victim, config.RoleMeta)
	g.Must(err)
	g.Kill(victim)
	g.Replace(victim)
	g.WaitHealthy()
	g.Run("credential", "revoke", "meta/"+victim)
	for _, node := range g.Config().Nodes {
		gridtest.Eventually(t, node.Name+" to refuse the old machine", func() error {
			if g.Ping(asOld, node) == nil {
				return context.DeadlineExceeded
			}
			return nil
		})
	}

	// The thief signs a certificate for an administrator who does not exist.
	forged, err := asOld.Cred.WithShortLived(func(key ed25519.PublicKey) ([]byte, error) {
		return asOld.Cred.SignShortLived(auth.Identity{Role: auth.RoleAdmin, Name: "thief", Expires: time.Now().AddDate(1, 0, 0)}, key)
	})
	g.Must(err)
	ctx, cancel := context.WithTimeout(g.Ctx, 15*time.Second)
	defer cancel()
	thief, err := client.Dial(transport.WithDialer(ctx, &transport.Dialer{Grid: g.Config(), Cred: forged, Site: gridtest.North}), "", client.Options{})
	if err != nil {
		return
	}
	defer thief.Close()
	if data, err := thief.ReadFile(ctx, "/private"); err == nil {
		t.Errorf("with the replaced server's key, a thief read %q", data)
	}
	if thief.Remove(ctx, "/private") == nil {
		t.Error("with the replaced server's key, a thief deleted a file")
	}
}
