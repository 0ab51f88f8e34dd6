package accounts

import (
	"bytes"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An access key is how an S3 client proves who it is. Its maker chooses its id and secret, since
// nothing here draws random numbers. No reply shows a secret. See journal/109-s3-access-keys.md.

const (
	keyTable      = 'k'
	keyOwnerTable = 'K'
	keyEraTable   = 'e'

	// MaxKeys is how many access keys one user may have.
	MaxKeys     = 32
	maxKeyText  = 1024 // in a root or a note
	leastSecret = 32
)

var validKeyID = regexp.MustCompile(`^[A-Z0-9]{16,64}$`)

func ownersKeys(owner string) []byte { return append(nameKey(keyOwnerTable, owner), 0) }

// RevokeAllKeys is for a history that goes on without its newest changes, any of which may have revoked a key.
// It only begins a new era, since a deletion for each key might not fit in a record.
func RevokeAllKeys(tx kv.Txn) error {
	era, _, err := getNumber(tx, nameKey(keyEraTable, ""))
	if err == nil {
		putNumber(tx, nameKey(keyEraTable, ""), era+1)
	}
	return err
}

// keyEra returns what the owners' index has for a key that is valid.
func keyEra(r kv.Reader) []byte {
	era, _ := r.Get(nameKey(keyEraTable, ""))
	return bytes.Clone(era)
}

// keyIDs returns an owner's keys of this era, and those of earlier ones.
func keyIDs(r kv.Reader, owner string) (ids, void []string) {
	prefix, present := ownersKeys(owner), keyEra(r)
	r.Scan(prefix, kv.PrefixEnd(prefix), func(key, era []byte) bool {
		if id := string(bytes.TrimPrefix(key, prefix)); bytes.Equal(era, present) {
			ids = append(ids, id)
		} else {
			void = append(void, id)
		}
		return true
	})
	return ids, void
}

func isVoid(r kv.Reader, key *wire.AccessKey) bool {
	era, _ := r.Get(append(ownersKeys(key.Owner), key.Id...))
	return !bytes.Equal(era, keyEra(r))
}

// Key returns an access key that has not been revoked, and whom it stands for. Whether it
// has expired is for the caller to judge.
func Key(r kv.Reader, id string) (*wire.AccessKey, auth.Identity, error) {
	key := new(wire.AccessKey)
	found, err := get(r, nameKey(keyTable, id), key)
	switch {
	case err != nil:
		return nil, auth.Identity{}, err
	case !found:
		return nil, auth.Identity{}, wire.Errorf(wire.Unauthorized, "there is no access key %.64q; it may have been revoked", id)
	case isVoid(r, key):
		return nil, auth.Identity{}, wire.Errorf(wire.Unauthorized, "access key %s was revoked by a restore or a forced promotion; make a new key", id)
	case makerRevoked(r, key):
		return nil, auth.Identity{}, wire.Errorf(wire.Unauthorized, "the credential that made access key %s is revoked; make a new key", id)
	}
	role, name, _ := strings.Cut(key.Owner, "/")
	// To a store, which asks only about accounts, it is like a token from when the key was made.
	who := auth.Identity{Role: auth.Role(role), Name: name, Key: id, Subject: id, TokenIssued: key.Created}
	who.Scopes, err = scopesOf(key)
	return key, who, err
}

func scopesOf(key *wire.AccessKey) (scopes *auth.Scopes, err error) {
	if key.Maker.GetScoped() {
		paths := map[string]auth.Access{}
		for _, scope := range key.Maker.Scopes {
			paths[scope.Path] = auth.Access(scope.Access)
		}
		scopes, err = auth.NewScopes(paths)
	}
	return scopes, err
}

// makerRevoked reports whether the credential that made a key may no longer act for its owner.
func makerRevoked(r kv.Reader, key *wire.AccessKey) bool {
	m := key.Maker
	maker := auth.Identity{Role: auth.Role(m.GetRole()), Name: m.GetName(), Serial: m.GetSerial(), TokenIssued: m.GetTokenIssued()}
	if maker.Role == auth.RoleCentre {
		_, name, _ := strings.Cut(key.Owner, "/")
		if user, err := userNamed(r, name); err != nil || localIndex(user.Locals, maker.Name) < 0 {
			return true
		}
	}
	return checkRevoked(r, maker) != nil
}

// keyOwner returns the account whose keys a request is about.
func keyOwner(r kv.Reader, peer auth.Identity, who Principal, user string) (string, error) {
	admin := peer.Role == auth.RoleAdmin && who.Root()
	switch {
	case peer.Key != "" || peer.ViaGateway: // or a stolen gateway could keep its users for good
		return "", wire.Errorf(wire.Unauthorized, "access keys cannot be managed through a gateway")
	case user != "" && !admin:
		return "", wire.Errorf(wire.Unauthorized, "only an administrator may manage another user's keys")
	case user != "":
		_, err := userNamed(r, user)
		return auth.Identity{Role: auth.RoleUser, Name: user}.Account(), err
	case admin:
		return peer.Account(), nil
	}
	var self wire.User
	if found, err := get(r, numberKey(userTable, who.UID), &self); !found {
		return "", wire.Errorf(wire.Unauthorized, "you have no account in the grid; ask its administrator for one")
	} else if err != nil {
		return "", err
	}
	return auth.Identity{Role: auth.RoleUser, Name: self.Name}.Account(), nil
}

// keysOf returns the keys that a peer may see and revoke. Several people's tokens can stand
// for one account, so a token has only those made with tokens of its subject, and none that may do more than it may.
func keysOf(r kv.Reader, peer auth.Identity, owner string) (keys []*wire.AccessKey, err error) {
	ids, _ := keyIDs(r, owner)
	for _, id := range ids {
		key := new(wire.AccessKey)
		if _, err := get(r, nameKey(keyTable, id), key); err != nil {
			return nil, err
		}
		scopes, err := scopesOf(key)
		if err != nil {
			return nil, err
		}
		if (peer.Subject == "" || peer.Subject == key.Maker.GetSubject()) && peer.Scopes.Covers(scopes) {
			key.Secret, key.MakerRevoked = "", makerRevoked(r, key)
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// Keys answers a KeyQuery.
func Keys(r kv.Reader, peer auth.Identity, who Principal, q *wire.KeyQuery) ([]*wire.AccessKey, error) {
	owner, err := keyOwner(r, peer, who, q.GetUser())
	if err != nil {
		return nil, err
	}
	return keysOf(r, peer, owner)
}

// ChangeKeys makes a KeyChange. After an error, tx must be discarded.
func ChangeKeys(tx kv.Txn, peer auth.Identity, who Principal, now int64, change *wire.KeyChange) error {
	owner, err := keyOwner(tx, peer, who, change.GetUser())
	if err != nil {
		return err
	}
	e := editor{tx: tx, peer: peer, now: now}
	if change.GetAdd() != nil {
		return e.addKey(owner, change.Add)
	}
	keys, err := keysOf(tx, peer, owner)
	if err != nil {
		return err
	}
	for _, key := range keys {
		if key.Id == change.GetRevoke() {
			e.deleteKey(owner, key.Id)
			return nil
		}
	}
	return wire.Errorf(wire.NotFound, "%s has no access key %.64q", owner, change.GetRevoke())
}

func checkNewKey(key *wire.AccessKey, now int64) error {
	switch {
	case !validKeyID.MatchString(key.Id) || len(key.Secret) < leastSecret || len(key.Secret) > maxKeyText:
		return wire.Errorf(wire.Invalid, "an access key needs an id of 16 to 64 capitals and digits, and a secret of %d characters or more", leastSecret)
	case !path.IsAbs(key.Root) || path.Clean(key.Root) != key.Root:
		return wire.Errorf(wire.Invalid, "an access key's root must be a plain absolute path")
	case len(key.Root) > maxKeyText || len(key.Note) > maxKeyText || strings.ContainsFunc(key.Root+key.Note, unicode.IsControl):
		return wire.Errorf(wire.Invalid, "an access key's root and note may each have %d printable characters", maxKeyText)
	case key.Expires != 0 && key.Expires < now:
		return wire.Errorf(wire.Invalid, "the access key would have expired already")
	}
	return nil
}

func (e editor) addKey(owner string, asked *wire.AccessKey) error {
	if err := checkNewKey(asked, e.now); err != nil {
		return err
	}
	if _, taken := e.tx.Get(nameKey(keyTable, asked.Id)); taken {
		return wire.Errorf(wire.Exists, "the id %s is taken", asked.Id)
	}
	ids, void := keyIDs(e.tx, owner)
	for _, id := range void {
		e.deleteKey(owner, id)
	}
	if len(ids) >= MaxKeys {
		return wire.Errorf(wire.OverLimit, "%s has %d access keys; revoke one first", owner, MaxKeys)
	}
	holder, err := LoadHolder(e.tx, owner)
	if err != nil {
		return err
	}
	maker := &wire.KeyMaker{
		Role: string(e.peer.Role), Name: e.peer.Name, Serial: e.peer.Serial, TokenIssued: e.peer.TokenIssued,
		Subject: e.peer.Subject, Scoped: e.peer.Scopes != nil,
	}
	if maker.Scoped {
		paths := e.peer.Scopes.Paths()
		for _, p := range slices.Sorted(maps.Keys(paths)) {
			maker.Scopes = append(maker.Scopes, &wire.KeyScope{Path: p, Access: uint32(paths[p])})
		}
	}
	e.tx.Put(append(ownersKeys(owner), asked.Id...), keyEra(e.tx))
	return put(e.tx, nameKey(keyTable, asked.Id), &wire.AccessKey{
		Id: asked.Id, Secret: asked.Secret, Root: asked.Root, Note: asked.Note, Expires: asked.Expires, AcceptsStale: asked.AcceptsStale,
		Owner: owner, Created: max(e.now, holder.TokensRevoked+1, distrustOf(e.tx, owner).time()+1), Maker: maker,
	})
}

func (e editor) deleteKey(owner, id string) {
	e.tx.Delete(nameKey(keyTable, id))
	e.tx.Delete(append(ownersKeys(owner), id...))
}

func (e editor) revokeKeys(owner string) {
	for _, id := range slices.Concat(keyIDs(e.tx, owner)) {
		e.deleteKey(owner, id)
	}
}

// revokeKeysFrom ends the keys that a centre made for a user. Whoever had the user's
// number there made them, and may have been somebody else.
func (e editor) revokeKeysFrom(centre, user string) error {
	owner := auth.Identity{Role: auth.RoleUser, Name: user}.Account()
	keys, err := keysOf(e.tx, auth.Identity{}, owner) // with no subject, it is shown them all
	for _, key := range keys {
		if auth.Role(key.Maker.GetRole()) == auth.RoleCentre && key.Maker.Name == centre {
			e.deleteKey(owner, key.Id)
		}
	}
	return err
}
