package certs

import (
	"log/slog"
	"sync"

	"github.com/twinfs/twinfs/internal/base/config"
)

// Settings follows the configuration file, so that issuers and gateways can come and go
// with no restart. It is safe for concurrent use.
type Settings struct {
	log *slog.Logger

	mu      sync.Mutex
	grid    *config.Grid
	file    config.Reloader
	failure string // the last that was logged
}

// Follow begins with a configuration that has been loaded.
func Follow(grid *config.Grid, log *slog.Logger) *Settings { return &Settings{grid: grid, log: log} }

// Current returns the newest configuration that was valid.
func (s *Settings) Current() *config.Grid {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch grid, err := s.file.Reload(s.grid); {
	case grid != nil:
		s.grid, s.failure = grid, ""
	case err != nil && err.Error() != s.failure:
		s.failure = err.Error()
		s.log.Warn("keeping the old issuers and gateways", "error", err)
	}
	return s.grid
}
