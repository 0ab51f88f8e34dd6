package accounts

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A history that goes on without its newest changes cannot know what they revoked. So it trusts no credential that a user,
// a centre or an administrator had before. Spared are those that the grid was made with, which are needed to run it and to issue new ones,
// and the one that ordered a promotion. Their revocations come from the authority's list (admin/revocations).
// See X840, X1061 and X1240 in journal/bugs.

const (
	distrustTable = 'r'
	reissuedTable = 'R'
)

// firstAdmin is the holder of the credential that a new grid's owner gets.
const firstAdmin = "admin/admin"

// Distrust refuses all those certificates and tokens so far, but for the certificate with the spared serial, if any.
// It writes one key, however many they are.
func Distrust(tx kv.Txn, now int64, spared string) {
	tx.Put(nameKey(distrustTable, ""), append(codec.NewWriter(11).Int(now), spared...))
}

// A distrust is the last Distrust that covers a holder, as it is stored, or nil.
type distrust []byte

func distrustOf(r kv.Reader, holder string) distrust {
	role, _, _ := strings.Cut(holder, "/")
	if !slices.Contains([]auth.Role{auth.RoleUser, auth.RoleCentre, auth.RoleAdmin}, auth.Role(role)) || holder == firstAdmin {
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

func (d distrust) spares(serial string) bool {
	return serial != "" && string(d[len(codec.NewWriter(11).Int(d.time())):]) == serial
}

// coversListed reports whether the certificates in the holder's record are from before it.
func (d distrust) coversListed(r kv.Reader, holder string) bool {
	if d == nil {
		return false
	}
	since, _ := r.Get(nameKey(reissuedTable, holder))
	return !bytes.Equal(since, d)
}

func (d distrust) coversCertificate(r kv.Reader, holder *wire.Holder, peer auth.Identity) bool {
	switch {
	case d == nil || d.spares(peer.Serial):
		return false
	case certificateOf(holder, peer.Serial) != nil:
		return d.coversListed(r, holder.Name)
	}
	// With every administrator shut out, only the authority can let one in again.
	return peer.Role != auth.RoleAdmin || peer.ShortLived || !peer.Issued.After(time.Unix(0, d.time()))
}

// showDistrust marks the certificates that are refused though their holder's record does not say so.
func showDistrust(r kv.Reader, holder *wire.Holder) {
	if d := distrustOf(r, holder.Name); d.coversListed(r, holder.Name) {
		for _, c := range holder.Certificates {
			c.Revoked = c.Revoked || !d.spares(c.Serial)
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
