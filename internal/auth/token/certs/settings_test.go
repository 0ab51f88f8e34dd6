package certs

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
)

// The read fails for want of a descriptor here, and in practice also for a wrong owner or mode.
func TestX1089AnIssuerIsDroppedThoughTheFirstReadFailed(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	grid := testgrid.New(t).Grid
	trust := func(issuers ...config.Issuer) {
		check(grid.Update(func(now *config.Grid) error { now.Issuers = issuers; return nil }))
	}
	settings := Follow(grid, slog.New(slog.DiscardHandler))
	trust(config.Issuer{URL: "https://issuer.example", Audiences: []string{"grid"}, BasePath: "/", DefaultUser: "ada"})
	if len(settings.Current().Issuers) != 1 {
		t.Fatal("the issuer was not learned")
	}
	trust()
	var usual syscall.Rlimit
	check(errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max})))
	settings.Current()
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	if len(settings.Current().Issuers) != 0 {
		t.Error("it is still trusted")
	}
}
