package primary

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/metadb"
)

func TestX1723ATokenWithScopesIsNeverWaitedFor(t *testing.T) {
	database, err := metadb.Open(vfs.NewMem(), "/database", metadb.Options{CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	p, peer := &Primary{database: database}, auth.Identity{Role: auth.RoleAdmin, Name: "ada"}
	if !p.mayHaveLeases(peer) {
		t.Error("a credential with no scopes is not waited for")
	}
	if peer.Scopes, err = auth.NewScopes(map[string]auth.Access{"/shared": auth.Read}); err != nil {
		t.Fatal(err)
	}
	if p.mayHaveLeases(peer) {
		t.Error("one with scopes is waited for")
	}
}
