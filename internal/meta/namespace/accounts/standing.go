package accounts

import (
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Standing returns a principal's number and groups as the accounts have them now. It returns nothing
// if no account decides those, as for an administrator's credential or for root.
func Standing(r kv.Reader, peer auth.Identity, who Principal) ([]byte, error) {
	if peer.Role == auth.RoleAdmin || who.Root() || who.Anonymous {
		return nil, nil
	}
	var user wire.User
	if _, err := get(r, numberKey(userTable, who.UID), &user); err != nil {
		return nil, err
	}
	return (&wire.User{Uid: user.Uid, Gid: user.Gid, Groups: user.Groups}).MarshalVT()
}

// ResolveAsOf returns whom a claim stood for when Standing was taken. For another user's Standing it returns now.
func ResolveAsOf(standing []byte, now Principal, claim *wire.Caller) (Principal, error) {
	var user wire.User
	if err := user.UnmarshalVT(standing); err != nil {
		return now, wire.Errorf(wire.Damaged, "a lease's record of its user: %v", err)
	}
	if len(standing) == 0 || now.Anonymous || now.Root() || user.Uid != now.UID {
		return now, nil
	}
	return principalOf(&user, claim), nil
}

// Numbered returns the user who has a number, if there is a sound record of one.
func Numbered(r kv.Reader, uid uint32) (who Principal, known bool) {
	var user wire.User
	found, err := get(r, numberKey(userTable, uid), &user)
	return principalOf(&user, nil), found && err == nil
}
