// Package console is a read-only view of a grid, for a web browser.
//
// It asks the metadata servers what `twinfs status` asks, once a second, and keeps
// nothing but the last minutes' rates. So it depends on neither site, and a grid
// may have any number of consoles.
//
// Invariants:
//   - It sends the grid no request that changes anything.
//   - The page loads nothing from any other address.
//   - Without a password it answers only this machine, and only under a name that
//     no other machine can have. With one, it answers others only over TLS.
package console

import (
	"context"
	"crypto/tls"
	"embed"
	"encoding/json"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor"
)

const pollEvery = time.Second

//go:embed page
var embedded embed.FS

// Options configures a console.
type Options struct {
	Grid *config.Grid
	// Report asks the grid for its state.
	Report func(context.Context) *status.Report
	// Activity, if set, asks who is busiest.
	Activity func(context.Context) (status.Activity, error)
	Login    Login
	// Figures, if set, adds to the console's metrics.
	Figures func(monitor.Sheet)
	Log     *slog.Logger
}

type console struct {
	Options
	first chan struct{} // closed once there is a report

	mu      sync.Mutex
	latest  *status.Report
	history history

	top topCache
}

// Serve answers on the listener until ctx ends, and closes it.
func Serve(ctx context.Context, listener net.Listener, o Options) error {
	defer listener.Close()
	if err := o.Login.Check(listener.Addr().String()); err != nil {
		return err
	}
	if o.Login.Certificate != nil {
		listener = tls.NewListener(listener, &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*o.Login.Certificate}})
	}
	o.Log.Info("serving the console", "address", listener.Addr().String(), "tls", o.Login.Certificate != nil)
	monitor.Started()
	c := &console{Options: o, first: make(chan struct{})}
	var poller sync.WaitGroup
	defer poller.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poller.Go(func() { c.poll(ctx) })
	return monitor.ServeHTTP(ctx, listener, o.Login.guard(c.handler(ctx), o.Log))
}

func (c *console) poll(ctx context.Context) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	opened := sync.OnceFunc(func() { close(c.first) })
	for ctx.Err() == nil {
		report := c.Report(ctx)
		c.mu.Lock()
		c.latest = report
		c.history.add(time.Now(), report)
		c.mu.Unlock()
		opened()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (c *console) handler(ctx context.Context) http.Handler {
	page, _ := fs.Sub(embedded, "page") // the name is a valid path
	registry := prometheus.NewRegistry()
	registry.MustRegister(monitor.Collector(func(sheet monitor.Sheet) { gridFigures(sheet, c.Report(ctx)) }))
	if c.Figures != nil {
		registry.MustRegister(monitor.Collector(c.Figures))
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.Handle("GET /metrics", monitor.Metrics(registry))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("ok\n")) })
	mux.HandleFunc("GET /top.json", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, c.top.get(ctx, c.Activity)) })
	mux.HandleFunc("GET /view.json", c.serveView)
	mux.HandleFunc("GET /status.json", func(w http.ResponseWriter, r *http.Request) { writeJSON(w, c.Report(r.Context())) })
	return mux
}

// A view is all that the page shows.
type view struct {
	Sites   [2]string      `json:"sites"`
	Report  *status.Report `json:"report"`
	Samples []sample       `json:"samples"`
}

func (c *console) serveView(w http.ResponseWriter, r *http.Request) {
	select {
	case <-c.first:
	case <-r.Context().Done():
		return
	}
	c.mu.Lock()
	v := view{Sites: c.Grid.Sites, Report: c.latest, Samples: c.history.samples}
	c.mu.Unlock()
	writeJSON(w, v)
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(v) // it fails only if the browser has gone
}

// gridFigures describes the whole grid.
func gridFigures(sheet monitor.Sheet, r *status.Report) {
	for _, mode := range []status.Mode{status.TwoSite, status.SingleSite, status.ReadOnly} {
		sheet.Flag("twinfs_mode", "1 for the grid's mode.", r.Mode == mode, "mode", string(mode))
	}
	sheet.Gauge("twinfs_epoch", "The membership's epoch.", float64(r.Epoch))
	sheet.Gauge("twinfs_single_site_files", "Files that are not whole at both sites.", float64(r.SingleSiteFiles))
	sheet.Gauge("twinfs_unreachable_files", "Files with a part that no running store holds.", float64(r.UnreachableFiles))
	for _, n := range r.Nodes {
		sheet.Flag("twinfs_node_up", "1 if the node is up.", n.State == status.Up, "node", n.Name, "site", n.Site, "role", n.Role)
	}
}
