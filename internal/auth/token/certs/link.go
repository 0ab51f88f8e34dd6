package certs

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"path"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A share link is a proof that a metadata server seals for a user: whoever brings it to a gateway may
// read one path as that user, until a set time. It gives no right of its own, so it ends with the
// user's access to the path, and with a revocation of what they proved themselves by.
// See journal/111-share-links.md.

// maxLinkPath keeps a link short enough for an address.
const maxLinkPath = 1024

var errBadLink = wire.Errorf(wire.Unauthorized, "the link has expired, or is not one that this gateway may take")

// ParseLink reads a link without verifying it.
func ParseLink(text string) (*wire.ShareLink, error) {
	link := new(wire.ShareLink)
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	// One link has one spelling, so that it cannot pass for many.
	if err != nil || link.UnmarshalVT(encoded) != nil || !path.IsAbs(string(link.Path)) || formatLink(link) != text {
		return nil, wire.Errorf(wire.Invalid, "this is not a whole link; was part of it cut off?")
	}
	return link, nil
}

// Share has a link made for the user whom the request's proof stands for. From is a gateway's.
func Share(ctx context.Context, from *transport.Dialer, request *wire.ShareRequest) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	link, err := askAny(ctx, from, func(ctx context.Context, issuer wire.IssuerClient) (*wire.ShareLink, error) {
		return issuer.Share(ctx, request)
	})
	if err != nil {
		return "", err
	}
	return formatLink(link), nil
}

func formatLink(link *wire.ShareLink) string {
	encoded, _ := link.MarshalVT() // it has nothing that could fail
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// Share implements wire.IssuerServer.
func (i *Issuer) Share(ctx context.Context, request *wire.ShareRequest) (*wire.ShareLink, error) {
	link, err := i.share(ctx, transport.Peer(ctx), request)
	if err != nil {
		return nil, transport.Error(err)
	}
	return link, nil
}

func (i *Issuer) share(ctx context.Context, peer auth.Identity, request *wire.ShareRequest) (*wire.ShareLink, error) {
	if err := i.admit(peer); err != nil {
		return nil, err
	}
	longest, lifetime, shared := i.longestLink(peer), time.Duration(request.Lifetime), string(request.Path)
	switch {
	case longest == 0:
		return nil, wire.Errorf(wire.Unauthorized, "%s is not a gateway that has link_days", peer.Holder())
	case lifetime <= 0 || lifetime > longest:
		return nil, wire.Errorf(wire.Invalid, "a link must last for some time, and for at most %d days", longest/(24*time.Hour))
	case shared == "/" || len(shared) > maxLinkPath:
		return nil, wire.Errorf(wire.Invalid, "a link needs a path of at most %d bytes, other than the root", maxLinkPath)
	}
	if _, err := linkScopes(shared); err != nil {
		return nil, wire.Errorf(wire.Invalid, "no link can be made: %v", err)
	}
	// Only a token or a certificate will do, so that a link cannot prolong itself.
	id, err := i.identify(ctx, peer, &wire.Proof{Token: request.Proof.GetToken(), Certificate: request.Proof.GetCertificate()})
	if err != nil {
		return nil, err
	}
	if err := i.admit(id); err != nil {
		return nil, err
	}
	if id.Role != auth.RoleUser || id.Scopes != nil && id.Scopes.At(shared)&auth.Read == 0 {
		return nil, wire.Errorf(wire.NotPermitted, "only a user who may read it can share it, and no administrator")
	}
	link := &wire.ShareLink{
		User: id.Name, Path: request.Path, Expires: i.clocks.Wall().Add(lifetime).Unix(),
		Serial: id.Serial, TokenIssued: id.TokenIssued, Nonce: make([]byte, 8),
	}
	rand.Read(link.Nonce)
	i.cred.Seal().SealLink(link)
	return link, nil
}

// longestLink is zero unless the peer is a gateway at which links work.
func (i *Issuer) longestLink(peer auth.Identity) time.Duration {
	gateway, _ := i.settings.Current().Gateway(peer.Name)
	if peer.Role != auth.RoleGateway {
		return 0
	}
	return time.Duration(gateway.LinkDays) * 24 * time.Hour
}

// identifyLink refuses all but a gateway, since that is what checks that a link has not been withdrawn.
func (i *Issuer) identifyLink(peer auth.Identity, text string) (id auth.Identity, err error) {
	link, err := ParseLink(text)
	if err != nil || i.longestLink(peer) == 0 || !i.cred.Seal().CheckLink(link) {
		return id, errBadLink
	}
	id = auth.Identity{
		Role: auth.RoleUser, Name: link.User, Serial: link.Serial, TokenIssued: link.TokenIssued, ViaLink: true,
		Subject: auth.SubjectOf("link", string(link.Seal)), Expires: time.Unix(link.Expires, 0),
	}
	if id.Term.Lifetime = id.Expires.Sub(i.clocks.Wall()); id.Term.Lifetime <= 0 {
		return id, errBadLink
	}
	id.Scopes, err = linkScopes(string(link.Path))
	return id, err
}

func linkScopes(shared string) (*auth.Scopes, error) {
	return auth.NewScopes(map[string]auth.Access{shared: auth.Read})
}
