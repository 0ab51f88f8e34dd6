package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/twinfs/twinfs/internal/base/wait"
)

const (
	maxConnections = 256
	maxScrapes     = 8
	retryEvery     = time.Second
)

// Serve answers on address until stop is called. With no address it does nothing.
func Serve(address string, log *slog.Logger) (stop func()) {
	if address == "" {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() {
		for complained := false; ctx.Err() == nil; {
			listener, err := net.Listen("tcp", address)
			if err == nil {
				err = ServeHTTP(ctx, listener, handler())
			}
			// A node that cannot start, as when it is running already, says why by itself.
			if err != nil && !complained && running() {
				complained = true
				log.Warn("not serving metrics for now", "address", address, "error", err)
			}
			wait.Sleep(ctx, retryEvery)
		}
	})
	return func() { cancel(); server.Wait() }
}

// ServeHTTP serves until ctx ends, and limits what strangers can make it hold.
func ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler: handler, ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
		MaxHeaderBytes: 16 << 10, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxConnections)); ctx.Err() == nil {
		return err
	}
	return nil
}

// Metrics serves what a registry gathers.
func Metrics(from prometheus.Gatherer) http.Handler {
	return promhttp.HandlerFor(from, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}

func handler() http.Handler {
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", Metrics(registry))
	mux.HandleFunc("/", subjectsPage)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	mux.HandleFunc("/debug/pprof/", func(w http.ResponseWriter, r *http.Request) {
		if !Local(r) || !fromOwner(r) {
			http.Error(w, "profiles are served only on loopback, to root and to the user who runs this", http.StatusForbidden)
			return
		}
		profiles.ServeHTTP(w, r)
	})
	return mux
}

// subjectsPage serves the pages of a Subject that is also an http.Handler.
func subjectsPage(w http.ResponseWriter, r *http.Request) {
	watching.RLock()
	pages, has := subject.(http.Handler)
	watching.RUnlock()
	if !has {
		pages = http.NotFoundHandler()
	}
	pages.ServeHTTP(w, r)
}

// Local reports whether a request was made on this machine and meant for it. The
// name matters too: a web page can make its own name resolve to a loopback address.
func Local(r *http.Request) bool { return Loopback(r.RemoteAddr) && Loopback(r.Host) }

// Loopback reports whether a host, with or without a port, can only be this machine.
func Loopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}
