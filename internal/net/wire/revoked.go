package wire

import "strings"

const tokensRevoked = " were revoked; log in again"

// TokensRevoked is the refusal of a token that is older than a revocation. A newer one would do.
func TokensRevoked(account string) error {
	return Errorf(Unauthorized, "the tokens of %s"+tokensRevoked, account)
}

// RevokesTokens reports whether the failure is one of TokensRevoked.
func (f *Failure) RevokesTokens() bool {
	return Kind(f.GetKind()) == Unauthorized && strings.HasSuffix(f.GetDetail(), tokensRevoked)
}
