package certs

import (
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
)

// Settings follows the configuration file, so that issuers and gateways can come and go
// with no restart. It is safe for concurrent use.
type Settings struct {
	log *slog.Logger

	mu   sync.Mutex
	grid *config.Grid
	read time.Time // when the file that grid came from was written
}

// Follow begins with a configuration that has been loaded.
func Follow(grid *config.Grid, log *slog.Logger) *Settings { return &Settings{grid: grid, log: log} }

// Current returns the newest configuration that was valid.
func (s *Settings) Current() *config.Grid {
	s.mu.Lock()
	defer s.mu.Unlock()
	info, err := os.Stat(s.grid.Path())
	if err != nil || info.ModTime().Equal(s.read) {
		return s.grid
	}
	s.read = info.ModTime()
	if grid, err := config.Load(s.grid.Path()); err != nil {
		s.log.Warn("keeping the old issuers and gateways", "error", err)
	} else if grid.ID == s.grid.ID {
		s.grid = grid
	}
	return s.grid
}
