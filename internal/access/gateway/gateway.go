// Package gateway serves the grid over HTTPS and WebDAV, and to browsers.
//
// It decides no permission. Each user's token or certificate is redeemed for a
// pass, and their requests go through a client of their own that holds it.
//
// Invariants:
//   - A change is answered with success only once the client has made it safe.
//   - A response's body, ETag and digests are all of one generation.
//   - A condition on a file is checked again by the primary, in the change itself.
//   - What a COPY or MOVE replaces is deleted only once its successor is in place.
//   - Whatever a request removes or replaces can be restored.
//   - No change is sent once its client has been seen to hang up.
//   - Nothing that a user has stored is ever shown as a page.
//   - No other origin can have a browser change anything.
//   - It connects to no server that the operator has not listed.
//   - Work that can be far larger than its request is limited for each user.
//
// No lock is held while waiting, or while taking another.
//
// Why it is built this way:
//   - journal/036-webdav-only-for-xml.md
//   - journal/070-a-put-makes-a-new-file.md
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/gateway/page"
	"github.com/twinfs/twinfs/internal/access/gateway/signin"
	"github.com/twinfs/twinfs/internal/access/resolve"
	"github.com/twinfs/twinfs/internal/access/stalereads"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	maxConnections = 8192
	maxHeaderBytes = 32 << 10
	// uploadWindow is how much an HTTP/2 client may send in a round trip. It is the most that net/http allows.
	uploadWindow = 4<<20 - 1
	// stallLimit is how long a client may send or take nothing in mid-request.
	stallLimit = time.Minute
	// DiscardLimit is how long a client may go on sending a body that has been refused.
	DiscardLimit = 15 * time.Second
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
	front, err := OpenFront(o.Grid, o.Gateway)
	if err != nil {
		return err
	}
	name, dialer := o.Gateway.Name, front.Dialer
	settings := certs.Follow(dialer.Grid, o.Log)
	s := &server{
		pool: newPool(dialer, o.MaxClients, newArrivals(dialer.Cred, settings)), log: o.Log,
		name: name, settings: settings, remotes: &remotes{name: name, settings: settings}, signin: signin.New(ownPrefix, settings),
	}
	web := &http.Server{
		Handler: s, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(o.Log.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		HTTP2: &http.HTTP2Config{WriteByteTimeout: stallLimit, MaxReceiveBufferPerConnection: uploadWindow, MaxReceiveBufferPerStream: uploadWindow},
		TLSConfig: &tls.Config{
			// TLS 1.2 would show a client's certificate to anyone on the path.
			MinVersion: tls.VersionTLS13, GetCertificate: front.Certificate,
			// The handshake shows that the client has the key. The servers judge the rest.
			ClientAuth: tls.RequestClientCert, ClientCAs: dialer.Cred.Roots(),
		},
	}
	defer monitor.Watch(s.pool)()
	defer front.Announce(ctx, o.Log)()
	o.Log.Info("serving", "url", o.Gateway.URL())
	return s.serve(ctx, web, front.Listener)
}

type connKey struct{}

type server struct {
	name     string
	settings *certs.Settings
	signin   *signin.Handler
	pool     *pool
	remotes  *remotes
	log      *slog.Logger

	staleReads stalereads.Log
	cleanUps   cleanUps
	aliases    aliases
}

func (s *server) serve(ctx context.Context, web *http.Server, listener net.Listener) error {
	defer s.pool.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tasks.Go(func() { s.pool.Tidy(ctx) })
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
	*server
	*http.Request
	ctx      context.Context
	w        *response
	path     string  // absolute and clean
	subject  subject // what path names. All that a link allows goes by this
	grid     *client.Client
	tree     resolve.Tree
	scratch  *client.Dir
	account  *account
	identity auth.Identity
	proof    *wire.Proof
	link     *wire.ShareLink // nil unless that is the proof

	staleBefore uint64 // the client's count of stale answers at the start
}

var methods = map[string]func(*exchange) error{
	http.MethodGet: (*exchange).get, http.MethodHead: (*exchange).get, http.MethodPut: (*exchange).put,
	http.MethodDelete: (*exchange).remove, "MKCOL": (*exchange).mkdir, "COPY": (*exchange).copy, "MOVE": (*exchange).move,
	"PROPFIND": (*exchange).properties, "PROPPATCH": (*exchange).properties,
}

// ownPrefix is where the gateway's own addresses are. It hides whatever has that name in the grid.
const ownPrefix = "/.gateway/"

// sameOrigin refuses the changes that another site's page has a browser ask for.
var sameOrigin = http.NewCrossOriginProtection()

const allowed = "OPTIONS, GET, HEAD, PUT, DELETE, MKCOL, COPY, MOVE, PROPFIND, PROPPATCH"

func (s *server) ServeHTTP(inner http.ResponseWriter, r *http.Request) {
	w := newResponse(inner)
	// Browsers send certificates and passwords unasked, so a script that ran at this
	// origin could do all that its reader can.
	h := w.Header()
	h.Set("Content-Security-Policy", "sandbox allow-downloads; default-src 'none'; frame-ancestors 'none'")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("Referrer-Policy", "same-origin") // an address may be a link's secret
	h.Set("Vary", "Sec-Fetch-Mode")
	h.Set("Cache-Control", "private, no-cache")

	r.Body = w.watch(r.Body)
	who, err := s.answer(w, r)
	broken := err != nil && w.sent
	if err != nil && !broken {
		w.describeFailure(r, err)
		s.challenge(w, r)
		w.sendFailure(r, err)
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
	s.log.Log(r.Context(), level, "request", "user", who, "method", method, "path", withoutLink(r.URL.Path), "status", w.status, "error", err)
	if broken {
		panic(http.ErrAbortHandler) // so that half a response cannot pass for a whole one
	}
}

// challenge says how a request that was refused for want of a proof can bring one.
func (s *server) challenge(w *response, r *http.Request) {
	if w.status != http.StatusUnauthorized {
		return
	}
	w.Header().Add("WWW-Authenticate", `Bearer realm="twinfs"`)
	// A browser would put its own box for a password in front of the page's way to sign in.
	if r.Header.Get("Sec-Fetch-Site") == "" || len(s.signin.Issuers()) == 0 {
		w.Header().Add("WWW-Authenticate", `Basic realm="twinfs: any name, and a token as the password"`)
	}
}

func (s *server) answer(w *response, r *http.Request) (who string, err error) {
	x := &exchange{server: s, Request: r, ctx: r.Context(), w: w, path: path.Clean("/" + r.URL.Path)}
	byLink := strings.HasPrefix(x.path, linkPrefix)
	switch {
	case sameOrigin.Check(r) != nil:
		return "", refuse(http.StatusForbidden, "another site's page may not do this")
	case r.Method == http.MethodOptions:
		w.Header().Set("Allow", allowed)
		w.Header().Set("DAV", "1")
		return "", nil
	case strings.HasPrefix(x.path+"/", ownPrefix) && !byLink:
		s.signin.ServeHTTP(w, r)
		return "", nil
	case isNavigation(r):
		page.Serve(w, r)
		return "", nil
	}
	work, err := workFor(r, byLink)
	if err != nil {
		return "", err
	}
	if byLink {
		x.proof = new(wire.Proof)
		x.proof.Link, x.link, x.path, err = splitLink(x.path)
	} else {
		x.proof, err = proofOf(r)
	}
	if err != nil {
		return "", err
	}
	if conn, ok := x.ctx.Value(connKey{}).(net.Conn); ok && !reads(r) {
		var stop context.CancelFunc
		x.ctx, stop = WhileConnected(x.ctx, conn)
		defer stop()
	}
	err = s.cleanUps.guard(x, func() (err error) {
		who, err = x.admitTo(work)
		return err
	})
	return who, err
}

// workFor returns what a request asks for.
func workFor(r *http.Request, byLink bool) (func(*exchange) error, error) {
	a := action{r.Method, methods[r.Method], usersOnly}
	if name := r.URL.Query().Get("do"); name != "" {
		a = actions[name]
	} else if r.Method == http.MethodGet || r.Method == http.MethodHead {
		a.reach = linksToo
	}
	switch {
	case a.run == nil, a.method != r.Method && (a.method != http.MethodGet || r.Method != http.MethodHead):
		return nil, refuse(http.StatusMethodNotAllowed, "the method or the action is not supported")
	case byLink && a.reach != linksToo:
		return nil, refuse(http.StatusForbidden, "a link is only for reading")
	}
	return a.run, checkHeaders(r)
}

// admitTo does the work as whoever the proof stands for.
func (x *exchange) admitTo(work func(*exchange) error) (who string, err error) {
	v, err := x.pool.enter(x.ctx, x.proof)
	if x.link != nil && errors.Is(err, wire.Unauthorized) {
		return "", errLinkEnded
	} else if err != nil {
		return "", err
	}
	defer x.pool.leave(v)
	var stop context.CancelFunc
	x.ctx, stop = WhileValid(x.ctx, v.Cred)
	defer stop()
	x.grid, x.account, x.identity = v.Client, v.Account, v.Cred.Identity()
	if !reads(x.Request) {
		x.grid.AwaitCurrent(x.ctx)
	}
	x.tree, x.scratch, x.staleBefore = resolve.Tree{Grid: v.Client.Dir, Root: "/"}, v.Scratch, v.Client.StaleAnswers()
	switch err = x.ctx.Err(); {
	case err != nil:
	case x.link != nil:
		err = x.throughLink(work)
	default:
		x.subject = named{x.grid.Dir, x.path}
		err = work(x)
	}
	return v.User, x.unlessExpired(err)
}

// unlessExpired gives the true reason for a failure if the proof ran out in mid-request.
func (x *exchange) unlessExpired(err error) error {
	if _, lapsed := errors.AsType[wire.Lapse](err); lapsed && !errors.Is(err, client.ErrUnknownOutcome) {
		err = errExpired
	}
	if err = UnlessExpired(x.ctx, err); x.link != nil && errors.Is(err, errExpired) {
		return errLinkEnded
	}
	return err
}

// proofOf also takes a token as a password, for clients that know nothing else.
func proofOf(r *http.Request) (*wire.Proof, error) {
	_, password, _ := r.BasicAuth()
	switch token := cmp.Or(bearerOf(r), password, signin.Token(r)); {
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
