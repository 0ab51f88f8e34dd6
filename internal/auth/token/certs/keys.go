package certs

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An S3 gateway is never told a secret, and is told nothing at all about a key until it shows
// a request that was signed with it. So whoever steals one can be only the users who come
// through it. See journal/109-s3-access-keys.md.

// Keys finds an access key that has not been revoked, and whom it stands for.
type Keys func(id string) (*wire.AccessKey, auth.Identity, error)

// A presigned link lasts up to a week. A day more either way allows for clocks: it is the
// gateway that holds a request to its exact time.
const (
	oldestSignature = 8 * 24 * time.Hour
	newestSignature = 24 * time.Hour
)

// BadSignature is the detail of the refusal of a request that was not signed with its key's secret.
const BadSignature = "the signature is not that of the access key"

// identifySigner is identify for a signed request.
func (i *Issuer) identifySigner(peer auth.Identity, signed *wire.KeySignature) (auth.Identity, *wire.KeyTerms, error) {
	gateway, listed := i.settings.Current().S3Gateway(peer.Name)
	if peer.Role != auth.RoleGateway || !listed {
		return auth.Identity{}, nil, wire.Errorf(wire.Unauthorized, "%s is not an S3 gateway of this grid", peer.Holder())
	}
	key, id, err := i.keys(signed.Key)
	if err != nil {
		return auth.Identity{}, nil, err
	}
	signingKey, made, ok := checkSignature(key.Secret, signed)
	now := i.clocks.Wall()
	id.Expires = now.Add(MaxLifetime)
	if expires := time.Unix(0, key.Expires); key.Expires != 0 && expires.Before(id.Expires) {
		id.Expires = expires
	}
	id.Term.Lifetime = id.Expires.Sub(now)
	switch {
	case !ok:
		err = wire.Errorf(wire.Unauthorized, BadSignature)
	case now.Sub(made) > oldestSignature || made.Sub(now) > newestSignature:
		err = wire.Errorf(wire.Unauthorized, "the request was signed on %s, which is too far from today", made.Format(time.DateOnly))
	case id.Term.Lifetime <= 0:
		err = wire.Errorf(wire.Unauthorized, "access key %s has expired; make a new one", key.Id)
	case id.Role == auth.RoleAdmin && !gateway.Admins:
		err = wire.Errorf(wire.Unauthorized, "an administrator's key cannot come through this gateway; use a user's")
	}
	return id, &wire.KeyTerms{SigningKey: signingKey, Root: key.Root, AcceptsStale: key.AcceptsStale}, err
}

// checkSignature follows AWS Signature Version 4. The string to sign has four lines: the
// algorithm, the time, the scope (DAY/REGION/s3/aws4_request), and a digest of the request.
func checkSignature(secret string, signed *wire.KeySignature) (signingKey []byte, day time.Time, ok bool) {
	lines := strings.SplitN(signed.StringToSign, "\n", 5)
	if len(lines) != 4 || !strings.HasSuffix(lines[2], "/s3/aws4_request") {
		return nil, day, false
	}
	scope := strings.SplitN(lines[2], "/", 4)
	day, err := time.Parse("20060102", scope[0])
	signingKey = []byte("AWS4" + secret)
	for _, part := range scope {
		signingKey = sign(signingKey, part)
	}
	want := hex.EncodeToString(sign(signingKey, signed.StringToSign))
	return signingKey, day, err == nil && hmac.Equal([]byte(want), []byte(signed.Signature))
}

func sign(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}
