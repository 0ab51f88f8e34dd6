package status

import (
	"context"
	"fmt"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// ForceSingleSite has one site go on alone, and returns once it does.
func ForceSingleSite(ctx context.Context, grid *config.Grid, router Router, site string) (*Report, error) {
	index, err := siteIndex(grid, site)
	if err != nil {
		return nil, err
	}
	if r := Collect(ctx, grid, router); r.Mode != ReadOnly && len(r.names("store", site, Up)) < 2 {
		return nil, fmt.Errorf("%s cannot go on alone: a save would need two running stores there; see `twinfs status`", site)
	}
	return forceSingleSite(ctx, grid, router, wire.SiteSet(index), func(r *Report) bool {
		return r.OnlySite == site && r.LeaseSite == site && r.Mode == SingleSite
	})
}

// AllowBothSites lets the site that was left out rejoin. That takes as long as it needs to
// catch up and to have a store, so it is not waited for.
func AllowBothSites(ctx context.Context, grid *config.Grid, router Router) (*Report, error) {
	return forceSingleSite(ctx, grid, router, 0, func(r *Report) bool { return r.OnlySite == "" && r.Primary != "" })
}

// confine keeps asking, since a primary that fails forgets what it has not committed.
func forceSingleSite(ctx context.Context, grid *config.Grid, router Router, only wire.Sites, done func(*Report) bool) (*Report, error) {
	ctx, stop := context.WithTimeout(ctx, takeoverPatience)
	defer stop()
	request := &wire.Request{Op: &wire.Request_ForceSingleSite{ForceSingleSite: &wire.ForceSingleSite{OnlySite: uint32(only)}}}
	for {
		if _, err := router.Do(ctx, request.CloneVT()); err != nil {
			return nil, fmt.Errorf("cannot change the mode: %w; see `twinfs status`", err)
		}
		for range pollsPerRequest {
			if r := Collect(ctx, grid, router); done(r) {
				return r, nil
			}
			if !wait.Sleep(ctx, takeoverPoll) {
				return nil, fmt.Errorf("the request was accepted, but the mode has not changed yet (%w); `twinfs status` says why", ctx.Err())
			}
		}
	}
}

const pollsPerRequest = 100
