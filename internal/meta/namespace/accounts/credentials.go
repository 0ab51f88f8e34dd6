package accounts

import (
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// forgetAfter is how long a certificate stays listed once it has expired. One that is
// revoked stays for good, since the access keys that it made would otherwise work again.
const forgetAfter = 366 * 24 * time.Hour

// LoadHolder returns what the grid knows of a holder's credentials.
func LoadHolder(r kv.Reader, name string) (*wire.Holder, error) {
	holder := &wire.Holder{Name: name}
	_, err := get(r, nameKey(holderTable, name), holder)
	return holder, err
}

func certificateOf(holder *wire.Holder, serial string) *wire.Certificate {
	for _, c := range holder.Certificates {
		if c.Serial == serial {
			return c
		}
	}
	return nil
}

func revoked(holder *wire.Holder, serial string) bool {
	if c := certificateOf(holder, serial); c != nil {
		return c.Revoked
	}
	return holder.UnlistedRevoked
}

func checkRevoked(r kv.Reader, peer auth.Identity) error {
	if peer.Key != "" {
		// A key's maker chooses its id, so anyone can make another with that of one that was revoked.
		_, owner, err := Key(r, peer.Key)
		if err == nil && (owner.Account() != peer.Account() || owner.TokenIssued != peer.TokenIssued) {
			return wire.Errorf(wire.Unauthorized, "access key %s was revoked", peer.Key)
		}
		return err
	}
	holder, err := LoadHolder(r, peer.Account())
	distrusted := distrustOf(r, holder.Name)
	if peer.TokenIssued != 0 {
		if err == nil && peer.TokenIssued <= max(holder.TokensRevoked, distrusted.time()) {
			return wire.TokensRevoked(holder.Name)
		}
		return err
	}
	if err == nil && revoked(holder, peer.Serial) {
		return wire.Errorf(wire.Unauthorized, "credential %s of %s is revoked; ask for a new one", peer.Serial, holder.Name)
	}
	if err == nil && distrusted.coversCertificate(r, holder, peer) {
		return wire.Errorf(wire.Unauthorized, "credential %s of %s was revoked by a restore or a forced promotion, or issued offline since; ask for a new one", peer.Serial, holder.Name)
	}
	return err
}

// editHolder changes a holder's certificates, and forgets the long expired.
func (e editor) editHolder(name string, edit func(*wire.Holder) error) error {
	role, rest, _ := strings.Cut(name, "/")
	roles := []auth.Role{
		auth.RoleUser, auth.RoleCentre, auth.RoleAdmin, auth.RoleGuest, auth.RoleGateway, auth.RoleRelay,
		auth.RoleStore, auth.RoleMeta, auth.RoleWitness,
	}
	if !slices.Contains(roles, auth.Role(role)) || CheckName(rest) != nil {
		return wire.Errorf(wire.Invalid, "%.80q is not a role and a name, such as user/ada", name)
	}
	holder, err := LoadHolder(e.tx, name)
	if err != nil {
		return err
	}
	holder.Certificates = slices.DeleteFunc(holder.Certificates, func(c *wire.Certificate) bool {
		return !c.Revoked && c.Expires != 0 && c.Expires < e.now-int64(forgetAfter)
	})
	settleDistrust(e.tx, holder)
	if err := edit(holder); err != nil {
		return err
	}
	if len(holder.Certificates) > maxCertificates {
		return wire.Errorf(wire.OverLimit, "%s has %d certificates; revoke them all and issue anew", name, maxCertificates)
	}
	if name == e.peer.Holder() && revoked(holder, e.peer.Serial) {
		return wire.Errorf(wire.Invalid, "a credential cannot revoke itself; use another administrator's")
	}
	return put(e.tx, nameKey(holderTable, name), holder)
}

func (e editor) issue(op *wire.AccountChange_Issue) error {
	if err := CheckName(op.GetSerial()); err != nil {
		return err
	}
	var err error
	switch role, name, _ := strings.Cut(op.Holder, "/"); auth.Role(role) {
	case auth.RoleUser:
		_, err = userNamed(e.tx, name)
	case auth.RoleCentre:
		_, err = centreNamed(e.tx, name)
	}
	if err != nil {
		return err
	}
	return e.editHolder(op.Holder, func(holder *wire.Holder) error {
		if certificateOf(holder, op.Serial) != nil {
			return wire.Errorf(wire.Exists, "certificate %s", op.Serial)
		}
		holder.Certificates = append(holder.Certificates, &wire.Certificate{Serial: op.Serial, Expires: op.Expires})
		return nil
	})
}

func revocationsKey() []byte { return nameKey(counterTable, "revocations") }

// RevocationMark returns a number that changes whenever Admit may have begun to refuse a credential.
func RevocationMark(r kv.Reader) (uint64, error) {
	count, _, err := getNumber(r, revocationsKey())
	if err != nil {
		return 0, err
	}
	era, _, err := getNumber(r, nameKey(keyEraTable, "")) // a restore or a forced promotion begins one
	return uint64(era)<<32 | uint64(count), err
}

// revoke refuses one certificate or, with no serial, all that exist.
func (e editor) revoke(name, serial string) error {
	count, _, err := getNumber(e.tx, revocationsKey())
	if err != nil {
		return err
	}
	putNumber(e.tx, revocationsKey(), count+1)
	return e.editHolder(name, func(holder *wire.Holder) error {
		if serial == "" {
			holder.Certificates, holder.UnlistedRevoked, holder.TokensRevoked = nil, true, e.now
			e.revokeKeys(name)
		} else if c := certificateOf(holder, serial); c != nil {
			c.Revoked = true
		} else {
			holder.Certificates = append(holder.Certificates, &wire.Certificate{Serial: serial, Revoked: true})
			return CheckName(serial)
		}
		return nil
	})
}
