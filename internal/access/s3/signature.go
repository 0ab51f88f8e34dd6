package s3

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const timeFormat = "20060102T150405Z"

// A scope is what a signing key is good for.
type scope struct{ key, day, region string }

// isSignedFor only chooses the routes. It is they that check.
func isSignedFor(request *fasthttp.RequestCtx, region string) bool {
	end := []byte("/" + region + "/s3/aws4_request")
	return bytes.Contains(request.Request.Header.Peek("Authorization"), end) || bytes.HasSuffix(request.QueryArgs().Peek("X-Amz-Credential"), end)
}

// A signatureKind says where in a request its signature is.
type signatureKind int

const (
	inHeader  signatureKind = iota // so its sender has the secret
	presigned                      // so anyone may have been given it
	signatureKinds
)

// A signature is a request's claim to have been signed with some key.
type signature struct {
	scope
	kind signatureKind
	// check fails with a SignatureDoesNotMatchError unless this signing key made it.
	check func(signingKey []byte) error
}

// signatureOf returns nil if a request has none that is well formed. It is then versitygw that says why.
func signatureOf(c fiber.Ctx, region string) *signature {
	if utils.IsPresignedURLAuth(c) {
		claim, err := utils.ParsePresignedURIParts(c, region)
		if err != nil || len(claim.Date) != len(timeFormat) {
			return nil
		}
		return &signature{scope{strings.Clone(claim.Access), strings.Clone(claim.Date[:8]), region}, presigned, withDecodedPath(c, func(key []byte) error {
			return utils.CheckPresignedSignature(c, claim, key)
		})}
	}
	claim, claimErr := utils.ParseAuthorization(c.Get("Authorization"))
	at, timeErr := time.Parse(timeFormat, c.Get("X-Amz-Date", c.Get("Date")))
	if claimErr != nil || timeErr != nil || claim.Region != region || utils.ValidateDate(at) != nil {
		return nil
	}
	return &signature{scope{strings.Clone(claim.Access), strings.Clone(claim.Date), region}, inHeader, withDecodedPath(c, func(key []byte) error {
		length := int64(max(c.Request().Header.ContentLength(), 0))
		_, err := utils.CheckValidSignature(c, claim, key, c.Get("X-Amz-Content-Sha256"), at, length)
		return err
	})}
}

// withDecodedPath lets check see the path as versitygw's own checks will. It is put back
// afterwards, or it would be decoded twice.
func withDecodedPath(c fiber.Ctx, check func([]byte) error) func([]byte) error {
	return func(key []byte) error {
		sent := string(c.Request().URI().PathOriginal())
		if middlewares.DecodeURL(c) != nil {
			return s3err.GetAPIError(s3err.ErrInvalidURI)
		}
		defer c.Path(sent)
		return check(key)
	}
}

// proof returns what a metadata server needs in order to check the signature, and the refusal for
// if it is wrong. versitygw tells the string that was signed only in such a refusal, so we ask for one.
func (s *signature) proof() (*wire.KeySignature, s3err.SignatureDoesNotMatchError, error) {
	err := s.check(nil)
	mismatch, ok := errors.AsType[s3err.SignatureDoesNotMatchError](err)
	switch {
	case err == nil:
		return nil, mismatch, s3err.GetAPIError(s3err.ErrSignatureDoesNotMatch)
	case !ok:
		return nil, mismatch, err
	}
	return &wire.KeySignature{Key: s.key, StringToSign: strings.Clone(mismatch.StringToSign), Signature: strings.Clone(mismatch.SignatureProvided)}, mismatch, nil
}

// signingKeys is versitygw's table of accounts. It has the keys that the pool has.
type signingKeys struct {
	auth.IAMServiceSingle // refuses all else
	pool                  *pool
}

// DeriveSigningKey implements auth.SigningKeyProvider. Every account is an administrator to
// versitygw, so that it leaves permissions to the grid.
func (k signingKeys) DeriveSigningKey(key, sessionToken, day, region, _ string) ([]byte, auth.Account, error) {
	signingKey := k.pool.signingKey(scope{key, day, region})
	switch {
	case signingKey == nil:
		return nil, auth.Account{}, auth.ErrNoSuchUser
	case sessionToken != "":
		return nil, auth.Account{}, auth.ErrInvalidSessionToken
	}
	return signingKey, auth.Account{Access: key, Role: auth.RoleAdmin}, nil
}
