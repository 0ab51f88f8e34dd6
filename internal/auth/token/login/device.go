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
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/twinfs/twinfs/internal/auth/token"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/wait"
)

const (
	savedVersion = 1
	// refreshAhead is more than the margin at which a short-lived certificate is renewed.
	refreshAhead   = 2 * time.Minute
	requestTimeout = 20 * time.Second
	turnTimeout    = requestTimeout + 5*time.Second
	retryAfter     = 30 * time.Second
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
	return l, l.take(granted)
}

var errOpaque = errors.New("the issuer gave no token that the grid could check")

// take falls back on the ID token where access tokens are opaque. The grid accepts
// that only if the operator lists the client among the audiences. A renewal need not bring one.
func (l *Login) take(granted *oauth2.Token) error {
	l.Refresh = cmp.Or(granted.RefreshToken, l.Refresh)
	idToken, _ := granted.Extra("id_token").(string)
	for _, raw := range []string{granted.AccessToken, idToken} {
		if _, err := token.Peek(raw); err == nil {
			l.Token = raw
			return nil
		}
	}
	return errOpaque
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
	return inTurn(context.Background(), path, func() error { return durable.WriteFile(path, text, 0o600) })
}

// Forget deletes the saved login, if there is one.
func Forget(grid *config.Grid) error {
	path, err := savedPath(grid)
	if err == nil {
		_, err = os.Lstat(path)
	}
	if err == nil {
		err = inTurn(context.Background(), path, func() error { return cmp.Or(os.Remove(path), durable.SyncDir(filepath.Dir(path))) })
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// inTurn changes a saved login while none of the user's other programs does. Many issuers accept
// a refresh token only once, and end the login if they see it twice.
func inTurn(ctx context.Context, path string, change func() error) error {
	ctx, cancel := context.WithTimeout(ctx, turnTimeout)
	defer cancel()
	lock, err := config.LockDir(filepath.Dir(path))
	for errors.Is(err, config.ErrInUse) && ctx.Err() == nil {
		lock, err = config.LockDir(filepath.Dir(path))
	}
	if errors.Is(err, config.ErrInUse) {
		return errRenewing
	} else if err != nil {
		return err
	}
	defer lock.Close()
	for {
		if unlock, busy := lockLogin(path); !busy {
			defer unlock()
			return change()
		} else if !wait.Sleep(ctx, 100*time.Millisecond) {
			return errRenewing
		}
	}
}

var errRenewing = errors.New("another of your programs is still renewing the login; try again")

// lockLogin is for a home that machines share, where a directory's lock holds on only one. It does without
// a lock if there is no login, or the home gives none, as when it is read-only.
func lockLogin(path string) (unlock func(), busy bool) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return func() {}, false
	}
	busy = errors.Is(syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
	locked, _ := f.Stat()
	if named, err := os.Stat(path); busy || err == nil && !os.SameFile(locked, named) { // its last holder has replaced it
		f.Close()
		return nil, true
	}
	return func() { f.Close() }, false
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
	if last := lastFailure.Load(); l.left() >= refreshAhead || last != nil && last.token == l.Token && l.left() > 0 && time.Since(last.at) < retryAfter {
		return l.Token, nil
	}
	if err := inTurn(ctx, path, func() error { return l.refresh(ctx, path) }); errors.Is(err, fs.ErrNotExist) {
		return "", err // the user has logged out meanwhile
	} else if err != nil && l.left() <= 0 {
		return "", fmt.Errorf("the login has expired and cannot be renewed (%v); run `twinfs login` again", err)
	} else if err != nil {
		lastFailure.Store(&failure{l.Token, time.Now()})
	}
	return l.Token, nil
}

// lastFailure spares a program a second wait for a silent issuer, while its token is good.
var lastFailure atomic.Pointer[failure]

type failure struct {
	token string
	at    time.Time
}

// refresh spends the refresh token only once there is room for the next, and then waits for that even if ctx ends.
func (l *Login) refresh(ctx context.Context, path string) error {
	newest, err := load(path)
	if err != nil {
		return err
	}
	renewed := newest.Token != l.Token
	if *l = *newest; renewed || ctx.Err() != nil {
		return ctx.Err()
	}
	defer holdHangUp()()
	const spare = 4096
	var refusal error
	err = durable.WriteLater(path, 2*(len(l.Token)+len(l.Refresh))+spare, 0o600, func() ([]byte, error) {
		if refusal = l.renew(context.WithoutCancel(ctx)); refusal != nil && !errors.Is(refusal, errOpaque) {
			return nil, refusal
		}
		return json.Marshal(l)
	})
	return cmp.Or(err, refusal)
}

func (l *Login) renew(ctx context.Context) error {
	flow := oauth2.Config{ClientID: l.ClientID, Endpoint: oauth2.Endpoint{TokenURL: l.TokenURL, AuthStyle: oauth2.AuthStyleInParams}}
	granted, err := flow.TokenSource(withTimeouts(ctx), &oauth2.Token{RefreshToken: l.Refresh}).Token()
	if err != nil {
		return err
	}
	return l.take(granted)
}
