package meta

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/transport"
)

func TestWhatStandsInTheWayOfARetirement(t *testing.T) {
	store := transport.Connected{Role: auth.RoleStore, Name: "store"}
	oldStore := transport.Connected{Role: auth.RoleStore, Name: "store", OldProtocol: true}
	oldMount := transport.Connected{Role: auth.RoleCentre, Name: "store", OldProtocol: true}
	for name, test := range map[string]struct {
		connected      []transport.Connected
		plain, byForce string // words of the refusal
	}{
		"all are upgraded":                {[]transport.Connected{store}, "", ""},
		"a node is not":                   {[]transport.Connected{oldStore}, "upgrade these nodes", "upgrade these nodes"},
		"a node has just gone back":       {[]transport.Connected{store, oldStore}, "upgrade these nodes", "upgrade these nodes"},
		"a node is down":                  {nil, "down or out of reach", ""},
		"a client has a down node's name": {[]transport.Connected{oldMount}, "down or out of reach", ""},
		"a client is not upgraded":        {[]transport.Connected{store, oldMount}, "centre/store", ""},
	} {
		for force, want := range map[bool]string{false: test.plain, true: test.byForce} {
			err := checkUpgraded([]string{"store"}, test.connected, force)
			if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%s, with force %v: got %v, want %q", name, force, err, want)
			}
		}
	}
}
