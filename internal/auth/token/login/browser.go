package login

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/twinfs/twinfs/internal/auth/token"
	"github.com/twinfs/twinfs/internal/base/config"
)

// A Provider is an issuer whose endpoints are known. Its methods are the authorization
// code flow with PKCE, for a browser's login at a gateway.
type Provider struct {
	issuer   config.Issuer
	endpoint oauth2.Endpoint
	features struct {
		RevocationURL string `json:"revocation_endpoint"`
		NamesItself   bool   `json:"authorization_response_iss_parameter_supported"`
	}
}

// Discover asks an issuer for its endpoints.
func Discover(ctx context.Context, issuer config.Issuer) (*Provider, error) {
	found, err := oidc.NewProvider(withTimeouts(ctx), issuer.URL)
	if err != nil {
		return nil, fmt.Errorf("cannot reach %s: %w", issuer.URL, err)
	}
	p := &Provider{issuer: issuer, endpoint: found.Endpoint()}
	p.endpoint.AuthStyle = oauth2.AuthStyleInParams
	return p, found.Claims(&p.features)
}

func (p *Provider) flow(redirectURL string) *oauth2.Config {
	return &oauth2.Config{ClientID: p.issuer.ClientID, Endpoint: p.endpoint, Scopes: withOpenID(p.issuer.Scopes), RedirectURL: redirectURL}
}

// An Attempt is a login that has begun. Only the browser that began it may know it.
type Attempt struct{ State, Verifier, RedirectURL string }

// nonce is for the issuers that demand one, though PKCE already ties the code to the attempt.
func (a Attempt) nonce() string { return a.State }

// Begin returns the address at which the user logs in. The issuer then sends them to redirectURL.
func (p *Provider) Begin(redirectURL string) (address string, a Attempt) {
	a = Attempt{State: rand.Text(), Verifier: oauth2.GenerateVerifier(), RedirectURL: redirectURL}
	return p.flow(redirectURL).AuthCodeURL(a.State, oauth2.S256ChallengeOption(a.Verifier), oidc.Nonce(a.nonce()), audienceOf(p.issuer)), a
}

// Finish takes the query with which the user has come back.
func (p *Provider) Finish(ctx context.Context, a Attempt, answer url.Values) (*Login, error) {
	switch {
	case a.State == "" || answer.Get("state") != a.State:
		return nil, errors.New("this login was not begun in this browser, or a later one was")
	// RFC 9207: one issuer must not be sent the code that another gave.
	case (answer.Has("iss") || p.features.NamesItself) && answer.Get("iss") != p.issuer.URL:
		return nil, errors.New("the answer is from another issuer than the one that was asked")
	case answer.Has("error"):
		return nil, fmt.Errorf("the issuer refused: %.100s %.200s", answer.Get("error"), answer.Get("error_description"))
	}
	granted, err := p.flow(a.RedirectURL).Exchange(withTimeouts(ctx), answer.Get("code"), oauth2.VerifierOption(a.Verifier), audienceOf(p.issuer))
	if err != nil {
		return nil, err
	}
	idToken, _ := granted.Extra("id_token").(string)
	if claims, err := token.Peek(idToken); err == nil && claims.Nonce != "" && claims.Nonce != a.nonce() {
		return nil, errors.New("the issuer's token is for another login")
	}
	l := new(Login)
	return l, l.take(granted)
}

// Renew exchanges a refresh token for a new login.
func (p *Provider) Renew(ctx context.Context, refresh string) (*Login, error) {
	l := &Login{Refresh: refresh, TokenURL: p.endpoint.TokenURL, ClientID: p.issuer.ClientID}
	return l, l.renew(ctx)
}

// Revoke ends a refresh token, if the issuer has a way to.
func (p *Provider) Revoke(ctx context.Context, refresh string) error {
	if p.features.RevocationURL == "" {
		return nil
	}
	form := url.Values{"token": {refresh}, "token_type_hint": {"refresh_token"}, "client_id": {p.issuer.ClientID}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.features.RevocationURL, strings.NewReader(form.Encode()))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := (&http.Client{Timeout: requestTimeout}).Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
