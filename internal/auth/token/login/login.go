// Package login finds the user's token and keeps it fresh: one that the WLCG rules
// of discovery point to, or one that `twinfs login` got by the device flow.
//
// A token is only ever sent to a grid that trusts its issuer, and a refresh token
// only to the issuer that it came from.
package login

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/twinfs/twinfs/internal/auth/token"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// ErrNoToken means that the user has no token that is meant for the grid.
var ErrNoToken = errors.New("there is no token for this grid; run `twinfs login`, or set BEARER_TOKEN_FILE")

// Dialer returns a client's way into the grid. It uses the credential file if one
// is named, or else the user's token, or else the administrator's credential.
func Dialer(ctx context.Context, grid *config.Grid, credential, site string) (*transport.Dialer, error) {
	if credential != "" {
		return transport.NewDialer(grid, credential, site)
	}
	find := func(ctx context.Context) (string, error) { return Token(ctx, grid) }
	switch _, err := find(ctx); {
	case err == nil:
		return TokenDialer(ctx, grid, site, find)
	case !errors.Is(err, ErrNoToken):
		return nil, err
	case ownsGrid(grid):
		return transport.NewDialer(grid, grid.Credential(config.Admin), site)
	case len(grid.Issuers) == 0:
		return nil, errors.New("you have no credential for this grid; work through a mount, or ask the administrator for one and give --credential")
	}
	return nil, ErrNoToken
}

// Missing reports whether Dialer would find neither a token nor a credential to try.
func Missing(ctx context.Context, grid *config.Grid) bool {
	if ownsGrid(grid) {
		return false
	}
	_, err := Token(ctx, grid)
	return errors.Is(err, ErrNoToken)
}

// ownsGrid reports whether the user can read the administrator's credential.
func ownsGrid(grid *config.Grid) bool {
	f, err := os.Open(grid.Credential(config.Admin))
	if err == nil {
		f.Close()
	}
	return err == nil
}

// TokenDialer returns a way into the grid for the user of the tokens that find
// gives. It asks for another whenever the last is about to expire.
func TokenDialer(ctx context.Context, grid *config.Grid, site string, find func(context.Context) (string, error)) (*transport.Dialer, error) {
	guest, err := transport.NewDialer(grid, grid.Credential(config.Guest), site)
	if err != nil {
		return nil, err
	}
	return certs.Dialer(ctx, guest, func(ctx context.Context) (*wire.Proof, error) {
		raw, err := find(ctx)
		return &wire.Proof{Token: raw}, err
	})
}

// Token returns the user's token for a grid. One that the environment names comes
// first, then a login, and last one that merely lies in the usual place.
func Token(ctx context.Context, grid *config.Grid) (string, error) {
	if len(grid.Issuers) == 0 {
		return "", ErrNoToken
	}
	raw, err := named()
	if raw == "" && err == nil {
		raw, err = savedToken(ctx, grid)
		if errors.Is(err, fs.ErrNotExist) {
			// It may well be for some other service.
			raw, err = lying(), nil
			if !trusted(grid, raw) {
				return "", ErrNoToken
			}
		}
	}
	if err == nil && !trusted(grid, raw) {
		return "", errors.New("the token is not from an issuer that this grid trusts; check BEARER_TOKEN and BEARER_TOKEN_FILE")
	}
	return raw, err
}

func trusted(grid *config.Grid, raw string) bool {
	claims, _ := token.Peek(raw)
	_, ok := grid.Issuer(claims.Issuer)
	return ok
}

func named() (string, error) {
	path := os.Getenv("BEARER_TOKEN_FILE")
	if raw := strings.TrimSpace(os.Getenv("BEARER_TOKEN")); raw != "" || path == "" {
		return raw, nil
	}
	text, err := human.ReadText(path)
	if err != nil {
		return "", fmt.Errorf("BEARER_TOKEN_FILE: %w; get a token, or unset it", err)
	}
	return strings.TrimSpace(string(text)), nil
}

// lying ignores a file that is someone else's: anyone can leave one in /tmp, and
// the user's results would then be saved in the other's name.
func lying() string {
	path := filepath.Join(cmp.Or(os.Getenv("XDG_RUNTIME_DIR"), "/tmp"), fmt.Sprintf("bt_u%d", os.Geteuid()))
	info, err := os.Lstat(path)
	if err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return ""
	}
	text, _ := human.ReadText(path)
	return strings.TrimSpace(string(text))
}
