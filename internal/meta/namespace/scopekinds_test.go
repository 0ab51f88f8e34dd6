package namespace

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestA22ATokenHasOnlyTheKeysWithinItsScopes(t *testing.T) {
	ada := scopedGrid(t)
	change := func(c *client, op *wire.KeyChange) error {
		req := c.request(&wire.SetAttr{})
		req.Op = &wire.Request_KeyChange{KeyChange: op}
		_, err := c.send(req)
		return err
	}
	reader := ada.withScopes(scopes{"/in": auth.Read})
	for letter, c := range map[string]struct {
		maker  *client
		within bool
	}{
		"A": {ada, false},
		"B": {ada.withScopes(scopes{"/": auth.Read}), false},
		"C": {ada.withScopes(scopes{"/in": auth.Read | auth.Create}), false},
		"D": {ada.withScopes(scopes{"/in": auth.Read, "/inner": auth.Read}), false},
		"E": {ada.withScopes(scopes{"/in/sub": auth.Read}), true},
		"F": {reader, true},
	} {
		id := strings.Repeat(letter, 32)
		ada.must(change(c.maker, &wire.KeyChange{Add: &wire.AccessKey{Id: id, Secret: id, Root: "/"}}))
		listed, err := reader.send(&wire.Request{Op: &wire.Request_KeyQuery{KeyQuery: new(wire.KeyQuery)}})
		ada.must(err)
		equal(t, "that "+letter+" is listed", slices.ContainsFunc(listed.Keys, func(k *wire.AccessKey) bool { return k.Id == id }), c.within)
		equal(t, "that "+letter+" is revoked", change(reader, &wire.KeyChange{Revoke: id}) == nil, c.within)
	}
}

// The kinds come from the protocol itself, so a new one is refused until it has a rule in inScope or a reason here.
func TestA22AKindOfRequestIsOutOfScopeUnlessItIsListed(t *testing.T) {
	passes := map[string]string{
		"list_stores":      "any reader needs the stores' addresses",
		"account_query":    "an empty one asks who the caller is",
		"quota_query":      "an empty one asks about users' quotas, and about no file",
		"set_lock":         "an empty one unlocks",
		"key_query":        "keysOf leaves out wider keys",
		"key_change":       "likewise, and a new key has the token's scopes",
		"multipart_query":  "it leaves out what is beyond the scopes",
		"end_range_leases": "it only gives up what the session has",
		"end_delegation":   "likewise",
	}
	narrow := scopedGrid(t).withScopes(scopes{"/in": auth.Read})
	narrow.tryEveryKind("out", func(name string) bool { return passes[name] != "" })

	// Within its path, a token passes only what its access allows. An empty save is an fsync.
	const looks = " lookup get_attr access read_link end_hold snapshot_query snapshot_diff "
	for access, allowed := range map[auth.Access]string{
		auth.Read:   looks + "read_dir open get_xattr list_xattr history_query test_lock save ",
		auth.Create: looks + "create reserve link rename ",
	} {
		narrow := scopedGrid(t).withScopes(scopes{"/in": access})
		narrow.tryEveryKind("in", func(name string) bool { return passes[name] != "" || strings.Contains(allowed, " "+name+" ") })
	}
}

// tryEveryKind checks the scopes for an empty request of each kind, about one path.
func (c *client) tryEveryKind(p string, passes func(kind string) bool) {
	ref := c.forged(c.root.ref(p)).ProtoReflect()
	kinds := new(wire.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range kinds.Len() {
		req, name := new(wire.Request), string(kinds.Get(i).Name())
		op := req.ProtoReflect().Mutable(kinds.Get(i)).Message()
		for fields, j := op.Descriptor().Fields(), 0; j < fields.Len(); j++ {
			if f := fields.Get(j); !f.IsList() && f.Message() == ref.Descriptor() {
				op.Set(f, protoreflect.ValueOfMessage(ref))
			}
		}
		c.update(func(tx kv.Txn) error {
			if err := (&call{r: tx, env: Env{Peer: c.peer}}).checkScope(req); (err == nil) != passes(name) {
				c.Errorf("with %s, %s at %s gives %v", c.peer.Scopes.List(), name, p, err)
			}
			return nil
		})
	}
}
