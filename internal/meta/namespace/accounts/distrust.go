package accounts

import (
	"bytes"
	"strings"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A history that goes on without its newest changes cannot know what they revoked. So it trusts no credential that a user
// or a centre had before. Those of administrators and nodes are spared, as they are needed to issue new ones.
// See journal/bugs/X840-unlisted-revocations-are-undone.md.

const (
	distrustTable = 'r'
	reissuedTable = 'R'
)

// RevokeUsersAndCentres refuses all their certificates and tokens so far. It writes one key, however many they are.
func RevokeUsersAndCentres(tx kv.Txn, now int64) {
	tx.Put(nameKey(distrustTable, ""), codec.NewWriter(11).Int(now))
}

// A distrust is the last RevokeUsersAndCentres that covers a holder, as it is stored, or nil.
type distrust []byte

func distrustOf(r kv.Reader, holder string) distrust {
	if role, _, _ := strings.Cut(holder, "/"); auth.Role(role) != auth.RoleUser && auth.Role(role) != auth.RoleCentre {
		return nil
	}
	value, _ := r.Get(nameKey(distrustTable, ""))
	return bytes.Clone(value)
}

// time returns up to when tokens are refused.
func (d distrust) time() int64 {
	if d == nil {
		return 0
	}
	fields := codec.NewReader(d)
	return fields.Int()
}

// coversListed reports whether the certificates in the holder's record are from before it.
func (d distrust) coversListed(r kv.Reader, holder string) bool {
	if d == nil {
		return false
	}
	since, _ := r.Get(nameKey(reissuedTable, holder))
	return !bytes.Equal(since, d)
}

func (d distrust) coversCertificate(r kv.Reader, holder *wire.Holder, serial string) bool {
	return d != nil && (certificateOf(holder, serial) == nil || d.coversListed(r, holder.Name))
}

// showDistrust marks the certificates that are refused though their holder's record does not say so.
func showDistrust(r kv.Reader, holder *wire.Holder) {
	if distrustOf(r, holder.Name).coversListed(r, holder.Name) {
		for _, c := range holder.Certificates {
			c.Revoked = true
		}
	}
}

// settleDistrust comes before a holder's record is changed, so that what is added to it is trusted.
func settleDistrust(tx kv.Txn, holder *wire.Holder) {
	if d := distrustOf(tx, holder.Name); d.coversListed(tx, holder.Name) {
		showDistrust(tx, holder)
		tx.Put(nameKey(reissuedTable, holder.Name), d)
	}
}
