package auth

import (
	"crypto/ed25519"
	"errors"
)

// The authority's key also signs certificates. Those begin with another byte, so neither can pass for the other.
const statementPrefix = "twinfs statement\x00"

// Sign returns a text with the authority's signature before it.
func (a *Authority) Sign(text []byte) []byte {
	return append(ed25519.Sign(a.bundle.key, append([]byte(statementPrefix), text...)), text...)
}

// SignedText returns the text that was given to Sign, if this grid's authority signed it.
func (c *Credential) SignedText(signed []byte) ([]byte, error) {
	key, ok := c.held.Load().root.PublicKey.(ed25519.PublicKey)
	if ok && len(signed) >= ed25519.SignatureSize {
		signature, text := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:]
		if ed25519.Verify(key, append([]byte(statementPrefix), text...), signature) {
			return text, nil
		}
	}
	return nil, errors.New("it is damaged, or was not signed by this grid's authority")
}
