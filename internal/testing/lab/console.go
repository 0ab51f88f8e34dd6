package lab

import (
	"context"
	"log/slog"
	"net"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/admin/status/console"
	"github.com/twinfs/twinfs/internal/base/monitor"
)

func (l *lab) serveConsole(ctx context.Context, listener net.Listener) {
	err := console.Serve(ctx, listener, console.Options{
		Grid: l.grid, Figures: l.figures, Log: slog.New(slog.DiscardHandler),
		Report: func(ctx context.Context) *status.Report { return status.Collect(ctx, l.grid, l.router) },
		Activity: func(ctx context.Context) (status.Activity, error) {
			return status.CollectActivity(ctx, l.grid, l.router)
		},
	})
	if err != nil {
		l.printf("running without the console: %v", err)
	}
}

func (l *lab) figures(sheet monitor.Sheet) {
	for _, p := range l.link.Paths() {
		sheet.Counter("twinfs_lab_link_bytes_total", "Bytes that the emulated link delivered.", float64(p.Bytes), "from", p.From, "to", p.To)
	}
}
