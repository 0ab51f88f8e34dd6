package login

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/twinfs/twinfs/internal/auth/token"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/durable"
)

const (
	savedVersion = 1
	// refreshAhead is more than the margin at which a short-lived certificate is renewed.
	refreshAhead   = 2 * time.Minute
	requestTimeout = 20 * time.Second
)

// A Login is what an issuer gave the user.
type Login struct {
	Version  int    `json:"version"`
	Token    string `json:"token"`
	Refresh  string `json:"refresh_token,omitempty"`
	TokenURL string `json:"token_url"`
	ClientID string `json:"client_id"`
}

func withTimeouts(ctx context.Context) context.Context {
	return oidc.ClientContext(ctx, &http.Client{Timeout: requestTimeout})
}

func withOpenID(scopes []string) []string {
	scopes = slices.Concat([]string{oidc.ScopeOpenID, oidc.ScopeOfflineAccess}, scopes)
	slices.Sort(scopes)
	return slices.Compact(scopes)
}

// audienceOf names the grid as WLCG's issuers want it. Others ignore it.
func audienceOf(issuer config.Issuer) oauth2.AuthCodeOption {
	return oauth2.SetAuthURLParam("audience", issuer.Audiences[0])
}

// Device runs the device flow of RFC 8628. It calls prompt with the address that
// the user must visit and the code to give there, and waits for them.
func Device(ctx context.Context, issuer config.Issuer, scopes []string, prompt func(address, code string)) (*Login, error) {
	ctx = withTimeouts(ctx)
	provider, err := oidc.NewProvider(ctx, issuer.URL)
	if err != nil {
		return nil, fmt.Errorf("cannot reach %s: %w", issuer.URL, err)
	}
	flow := oauth2.Config{ClientID: issuer.ClientID, Endpoint: provider.Endpoint(), Scopes: withOpenID(scopes)}
	flow.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	audience := audienceOf(issuer)
	device, err := flow.DeviceAuth(ctx, audience)
	if err != nil {
		return nil, fmt.Errorf("%s would not start a login: %w", issuer.URL, err)
	}
	prompt(cmp.Or(device.VerificationURIComplete, device.VerificationURI), device.UserCode)
	granted, err := flow.DeviceAccessToken(ctx, device, audience)
	if err != nil {
		return nil, fmt.Errorf("the login was not approved: %w; run it again", err)
	}
	l := &Login{Version: savedVersion, TokenURL: flow.Endpoint.TokenURL, ClientID: issuer.ClientID}
	l.take(granted)
	return l, nil
}

// take falls back on the ID token where access tokens are opaque. The grid accepts
// that only if the operator lists the client among the audiences.
func (l *Login) take(granted *oauth2.Token) {
	l.Token, l.Refresh = granted.AccessToken, cmp.Or(granted.RefreshToken, l.Refresh)
	if _, err := token.Peek(l.Token); err != nil {
		l.Token, _ = granted.Extra("id_token").(string)
	}
}

func (l *Login) left() time.Duration {
	claims, _ := token.Peek(l.Token)
	return time.Until(time.Unix(int64(claims.Expires), 0))
}

func savedPath(grid *config.Grid) (string, error) {
	dir, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	}
	return filepath.Join(dir, "twinfs", grid.ID, "login.json"), nil
}

// Save keeps the login for the user's later commands, where only they can read it.
func (l *Login) Save(grid *config.Grid) error {
	path, err := savedPath(grid)
	if err != nil {
		return err
	}
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}

// Forget deletes the saved login, if there is one.
func Forget(grid *config.Grid) error {
	path, err := savedPath(grid)
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func load(path string) (*Login, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	l := new(Login)
	if json.Unmarshal(text, l) != nil || l.Version != savedVersion {
		return nil, fmt.Errorf("%s is damaged, or from another version; run `twinfs login` again", path)
	}
	return l, nil
}

func savedToken(ctx context.Context, grid *config.Grid) (string, error) {
	path, err := savedPath(grid)
	if err != nil {
		return "", err
	}
	l, err := load(path)
	if err != nil {
		return "", err
	}
	if l.left() < refreshAhead {
		if err := l.refresh(ctx, grid, path); err != nil && l.left() <= 0 {
			return "", fmt.Errorf("the login has expired and cannot be renewed (%v); run `twinfs login` again", err)
		}
	}
	return l.Token, nil
}

// refresh takes turns with the user's other programs. Many issuers accept a refresh
// token only once, and end the login if they see it twice.
func (l *Login) refresh(ctx context.Context, grid *config.Grid, path string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	lock, err := config.LockDir(filepath.Dir(path))
	for errors.Is(err, config.ErrInUse) && ctx.Err() == nil {
		lock, err = config.LockDir(filepath.Dir(path))
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	newest, err := load(path)
	if err != nil {
		return err
	}
	if *newest != *l {
		*l = *newest
		return nil
	}
	if err := l.renew(ctx); err != nil {
		return err
	}
	return l.Save(grid)
}

func (l *Login) renew(ctx context.Context) error {
	flow := oauth2.Config{ClientID: l.ClientID, Endpoint: oauth2.Endpoint{TokenURL: l.TokenURL, AuthStyle: oauth2.AuthStyleInParams}}
	granted, err := flow.TokenSource(withTimeouts(ctx), &oauth2.Token{RefreshToken: l.Refresh}).Token()
	if err != nil {
		return err
	}
	l.take(granted)
	return nil
}
