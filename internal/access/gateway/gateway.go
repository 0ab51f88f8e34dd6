// Package gateway serves the grid over HTTPS and WebDAV.
//
// It decides no permission. Each user's token or certificate is redeemed for a
// pass, and their requests go through a client of their own that holds it.
//
// Invariants:
//   - A change is answered with success only once the client has made it safe.
//   - A response's body, ETag and digests are all of one generation.
//   - A condition on a file is checked again by the primary, in the change itself.
//   - Nothing that a user has stored is ever shown as a page.
//   - It connects to no server that the operator has not listed.
//   - Work that can be far larger than its request is limited for each user.
//
// No lock is held while waiting, or while taking another.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/netutil"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	maxConnections = 8192
	maxHeaderBytes = 32 << 10
	// stallLimit is how long a client may send or take nothing in mid-request.
	stallLimit = time.Minute
	// drainLimit is how long requests under way have to finish when it stops.
	drainLimit = 5 * time.Second
)

var answered = monitor.New.NewCounterVec(prometheus.CounterOpts{
	Name: "twinfs_gateway_requests_total", Help: "Requests that the gateway answered.",
}, []string{"method", "status"})

var digestBytes = monitor.New.NewCounter(prometheus.CounterOpts{
	Name: "twinfs_gateway_digest_read_bytes_total", Help: "Bytes that were read for digests which the grid did not have yet.",
})

// Options say which gateway to run.
type Options struct {
	Grid    *config.Grid
	Gateway config.Gateway
	// MaxClients bounds how many tokens and certificates are in use at once, and so
	// the gateway's memory.
	MaxClients int
	Log        *slog.Logger
}

// Run serves until ctx ends.
func Run(ctx context.Context, o Options) error {
	name := o.Gateway.Name
	dialer, err := transport.NewDialer(o.Grid, o.Grid.Credential(name), o.Gateway.Site)
	if err != nil {
		return err
	}
	if id := dialer.Cred.Identity(); id.Role != auth.RoleGateway || id.Name != name {
		return fmt.Errorf("%s is for %s; make one with `twinfs credential issue gateway/%s`", o.Grid.Credential(name), id.Holder(), name)
	}
	certificate, err := openWebCertificate(o.Grid, o.Gateway)
	if err != nil {
		return err
	}
	listener, err := transport.Listen(config.Node{Name: name, Address: o.Gateway.Address, Listen: o.Gateway.Listen})
	if err != nil {
		return err
	}
	settings := certs.Follow(dialer.Grid, o.Log)
	s := &server{
		pool: newPool(dialer, o.MaxClients, newArrivals(dialer.Cred, settings)), log: o.Log,
		remotes: &remotes{name: name, settings: settings},
	}
	web := &http.Server{
		Handler: s, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(o.Log.Handler(), slog.LevelDebug),
		HTTP2:    &http.HTTP2Config{WriteByteTimeout: stallLimit},
		TLSConfig: &tls.Config{
			// TLS 1.2 would show a client's certificate to anyone on the path.
			MinVersion: tls.VersionTLS13, GetCertificate: certificate.current,
			// The handshake shows that the client has the key. The servers judge the rest.
			ClientAuth: tls.RequestClientCert, ClientCAs: dialer.Cred.Roots(),
		},
	}
	defer monitor.Watch(s.pool)()
	defer startHeartbeats(ctx, dialer, o.Log)()
	o.Log.Info("serving", "url", o.Gateway.URL())
	return s.serve(ctx, web, netutil.LimitListener(listener, maxConnections))
}

type server struct {
	pool    *pool
	remotes *remotes
	log     *slog.Logger
}

func (s *server) serve(ctx context.Context, web *http.Server, listener net.Listener) error {
	defer s.pool.close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tasks.Go(func() { s.pool.tidy(ctx) })
	tasks.Go(func() {
		<-ctx.Done()
		draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainLimit)
		defer cancel()
		if web.Shutdown(draining) != nil {
			web.Close()
		}
	})
	if err := web.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// An exchange is one request, from a user who has been admitted.
type exchange struct {
	*http.Request
	ctx     context.Context
	w       *response
	path    string // absolute and clean
	grid    *client.Client
	account *account
	remotes *remotes
	log     *slog.Logger
}

var methods = map[string]func(*exchange) error{
	http.MethodGet: (*exchange).get, http.MethodHead: (*exchange).get, http.MethodPut: (*exchange).put,
	http.MethodDelete: (*exchange).remove, "MKCOL": (*exchange).mkdir, "COPY": (*exchange).copy, "MOVE": (*exchange).move,
	"PROPFIND": (*exchange).properties, "PROPPATCH": (*exchange).properties,
}

const allowed = "OPTIONS, GET, HEAD, PUT, DELETE, MKCOL, COPY, MOVE, PROPFIND, PROPPATCH"

func (s *server) ServeHTTP(inner http.ResponseWriter, r *http.Request) {
	w := newResponse(inner)
	// Browsers send certificates and passwords unasked, so a script that ran at this
	// origin could do all that its reader can.
	h := w.Header()
	h.Set("Content-Security-Policy", "sandbox allow-downloads; default-src 'none'; frame-ancestors 'none'")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("Cache-Control", "private, no-cache")

	r.Body = w.watch(r.Body)
	who, err := s.answer(w, r)
	broken := err != nil && w.sent
	if err != nil && !broken {
		w.fail(r, err)
	}
	w.send()
	method, level := "other", slog.LevelDebug
	if methods[r.Method] != nil {
		method = r.Method
	}
	if w.status >= 500 || broken && r.Context().Err() == nil {
		level = slog.LevelWarn
	}
	answered.WithLabelValues(method, strconv.Itoa(w.status)).Inc()
	s.log.Log(r.Context(), level, "request", "user", who, "method", method, "path", r.URL.Path, "status", w.status, "error", err)
	if broken {
		panic(http.ErrAbortHandler) // so that half a response cannot pass for a whole one
	}
}

func (s *server) answer(w *response, r *http.Request) (who string, err error) {
	method := methods[r.Method]
	switch {
	case r.Method == http.MethodOptions:
		w.Header().Set("Allow", allowed)
		w.Header().Set("DAV", "1")
		return "", nil
	case method == nil:
		return "", refuse(http.StatusMethodNotAllowed, "the method is not supported")
	case r.Header.Get("If") != "":
		return "", refuse(http.StatusNotImplemented, "there are no WebDAV locks; use If-Match")
	}
	proof, err := proofOf(r)
	if err != nil {
		return "", err
	}
	v, err := s.pool.enter(r.Context(), proof)
	if err != nil {
		return "", err
	}
	defer s.pool.leave(v)
	x := &exchange{Request: r, ctx: r.Context(), w: w, path: path.Clean("/" + r.URL.Path), grid: v.client, account: v.account, remotes: s.remotes, log: s.log}
	return v.account.name, method(x)
}

// proofOf also takes a token as a password, for clients that know nothing else.
func proofOf(r *http.Request) (*wire.Proof, error) {
	_, password, _ := r.BasicAuth()
	switch token := cmp.Or(bearerOf(r), password); {
	case token != "":
		return &wire.Proof{Token: token}, nil
	case r.Header.Get("Authorization") == "" && len(r.TLS.PeerCertificates) > 0:
		return &wire.Proof{Certificate: r.TLS.PeerCertificates[0].Raw}, nil
	}
	return nil, wire.Errorf(wire.Unauthorized, "send a bearer token, or use your credential as the client certificate")
}

func bearerOf(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}
