package s3

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/gofiber/fiber/v3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/gateway"
	"github.com/twinfs/twinfs/internal/access/stalereads"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The same headers as the HTTPS gateway's.
const (
	staleHeader      = "Twinfs-Stale"
	errorHeader      = "Twinfs-Error"
	generationHeader = "Twinfs-Generation"
	sitesHeader      = "Twinfs-Sites"
)

const (
	aclHeader  = "x-amz-acl"
	privateACL = "private"
	// neutralACL asks for nothing. It is the one that Amazon takes for a bucket whose rights are not set by ACLs.
	neutralACL = "bucket-owner-full-control"
)

var answered = monitor.New.NewCounterVec(prometheus.CounterOpts{
	Name: "twinfs_s3_requests_total", Help: "Requests that the S3 gateway answered.",
}, []string{"method", "status"})

// An exchange is one request whose signature is good. It lasts until its response has been sent.
type exchange struct {
	ctx  context.Context
	http *fasthttp.RequestCtx
	grid *client.Client
	root string // the directory that has the buckets
	user string
	body *rawBody

	privileged bool // its user is the superuser
	presigned  bool // so its sender may be anyone
	partlyMade bool // a step of its change has been made, so it can no longer be refused

	cleanUps []func() // run last first

	staleReads   *stalereads.Log
	refusesStale bool
	staleBefore  uint64      // the client's count of stale answers at the start
	stale        atomic.Bool // something that was read is flagged
	failure      error       // as the grid gave it, for the log

	lastBucket struct {
		name string
		dir  *client.Dir
	}
}

type exchangeKey struct{}

// Close is called by the HTTP server.
func (x *exchange) Close() error {
	for _, cleanUp := range slices.Backward(x.cleanUps) {
		cleanUp()
	}
	x.cleanUps = nil
	return nil
}

func (x *exchange) atEnd(cleanUp func()) { x.cleanUps = append(x.cleanUps, cleanUp) }

// handle comes before all of versitygw's routes.
func (s *server) handle(c fiber.Ctx, region string) error {
	body := watchBody(c)
	defer body.finish(c)
	x, err := s.begin(c, region, body)
	if err == nil {
		err = c.Next()
	} else {
		refusal, _ := translate(err)
		c.Response().Header.SetContentType(fiber.MIMEApplicationXML)
		err = c.Status(refusal.StatusCode()).Send(refusal.XMLBody(utils.EnsureRequestIDs(c)))
	}
	response := c.Response()
	// A stored page must not run as one: it would share cookies with any gateway on this host.
	response.Header.Set("Content-Security-Policy", "sandbox allow-downloads")
	response.Header.Set("X-Content-Type-Options", "nosniff")
	response.Header.SetServer("twinfs")

	level, method, user, failure := slog.LevelDebug, "other", "", err
	if x != nil {
		user, failure = x.user, x.failure
		response.Header.Set(staleHeader, map[bool]string{false: "0", true: "1"}[x.isStale()])
	}
	if slices.Contains([]string{"GET", "HEAD", "PUT", "POST", "DELETE"}, c.Method()) {
		method = strings.Clone(c.Method())
	}
	if status := response.StatusCode(); status >= 500 && status != http.StatusNotImplemented {
		level = slog.LevelWarn
	}
	answered.WithLabelValues(method, strconv.Itoa(response.StatusCode())).Inc()
	s.log.Log(s.requests, level, "request", "user", user, "method", method, "path", c.Path(), "status", response.StatusCode(), "error", failure)
	return err
}

// begin returns no exchange for a request that is not signed.
func (s *server) begin(c fiber.Ctx, region string, body *rawBody) (*exchange, error) {
	if err := cmp.Or(checkRequest(c), checkChange(c)); err != nil {
		return nil, err
	}
	signature := signatureOf(c, region)
	if signature == nil {
		return nil, nil
	}
	ctx, cancel := s.contextFor(c)
	v, err := s.pool.enter(ctx, signature)
	if err != nil {
		cancel()
		return nil, err
	}
	ctx, stop := gateway.WhileValid(ctx, v.Cred)
	x := &exchange{ctx: ctx, http: c.RequestCtx(), grid: v.Client, root: v.Terms.Root, user: v.User, body: body}
	if !x.reads() {
		x.grid.AwaitCurrent(ctx) // first, since other requests' flagged answers in a failover are not this one's
	}
	x.staleBefore = v.Client.StaleAnswers()
	x.privileged = v.Cred.Identity().Role != auth.RoleUser
	x.presigned, x.refusesStale, x.staleReads = signature.kind == presigned, refusesStale(c, v.Terms), &s.staleReads
	x.atEnd(func() {
		stop()
		cancel()
		if errors.Is(x.failure, wire.Unauthorized) {
			s.pool.Distrust(v)
		}
		s.pool.leave(v, signature.kind)
	})
	x.http.SetUserValue(exchangeKey{}, x)
	return x, x.admitDocument(c, v.Account.documents[signature.kind])
}

// contextFor returns a request's context. That of a change ends with its client's connection.
func (s *server) contextFor(c fiber.Ctx) (context.Context, context.CancelFunc) {
	if c.Method() == fiber.MethodGet || c.Method() == fiber.MethodHead {
		return context.WithCancel(s.requests)
	}
	return gateway.WhileConnected(s.requests, c.RequestCtx().Conn())
}

// refusesStale reports whether a read is to fail, and not be flagged. Stock tools delete on the
// strength of a listing and never see the flag, so that is the rule for listings.
func refusesStale(c fiber.Ctx, terms *wire.KeyTerms) bool {
	if asked := c.Get(staleHeader); asked == "refuse" || asked == "accept" {
		return asked == "refuse"
	}
	key, _ := keyOf(c)
	query := c.Request().URI().QueryArgs()
	// Some clients ask for a bucket's settings before they read an object.
	lists := key == "" && !query.Has("location") && !query.Has("versioning") || query.Has("uploadId")
	return c.Method() == fiber.MethodGet && lists && !terms.AcceptsStale
}

// keyOf returns "" for a request that is about no object.
func keyOf(c fiber.Ctx) (string, error) {
	decoded, err := url.PathUnescape(c.Path())
	_, key, _ := strings.Cut(strings.TrimLeft(decoded, "/"), "/")
	return strings.Trim(key, "/"), err
}

// isStale errs on the safe side: the count is of all the key's requests.
func (x *exchange) isStale() bool { return x.stale.Load() || x.grid.StaleAnswers() != x.staleBefore }

func (x *exchange) note(info *client.Info) {
	if info.Stale() {
		x.stale.Store(true)
	}
}

// describe adds what S3 has no headers for.
func (x *exchange) describe(info *client.Info) {
	x.http.Response.Header.Set(generationHeader, strconv.FormatUint(info.Generation(), 10))
	x.http.Response.Header.Set(sitesHeader, strings.Join(info.Sites(), ","))
}

// asksPrivate reports whether what the request makes is to be its user's alone.
func (x *exchange) asksPrivate() bool { return x.askedACL() == privateACL }

// askedACL returns the request's ACL, or "". If it has several, a private one counts.
func (x *exchange) askedACL() (acl string) {
	for name, value := range x.http.Request.Header.All() {
		if strings.EqualFold(string(name), aclHeader) && acl != privateACL {
			acl = string(value)
		}
	}
	return acl
}

func (x *exchange) reads() bool { return x.http.IsGet() || x.http.IsHead() }

// errCutOff stands in for the refusal of a change, if that may rest on something stale.
var errCutOff = wire.Errorf(wire.ReadOnly, "this site cannot reach the lease holder; try again, or at the other site")

// answer runs one of the backend's methods for the request that ctx stands for, and makes an S3 error of its failure.
func answer[T any](ctx context.Context, do func(*exchange) (T, error)) (result T, _ error) {
	x, _ := ctx.Value(exchangeKey{}).(*exchange)
	if x == nil {
		return result, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	var done T
	if x.grid != nil && !x.reads() {
		x.grid.AwaitCurrent(x.ctx)
	}
	err := x.ctx.Err()
	if err == nil {
		done, err = do(x)
	}
	if err = gateway.UnlessExpired(x.ctx, err); errors.Is(err, client.ErrStale) {
		x.stale.Store(true)
	}
	switch stale := x.isStale(); {
	case stale && x.reads() && x.refusesStale:
		err = wire.Errorf(wire.StaleRefused, "the answer may be older than the last change")
	case err == nil:
		return done, nil
	case x.partlyMade:
		err = wire.Errorf(wire.Unknown, "some of the change has been made, but perhaps not all: %v", err)
	case stale && !x.reads() && !errors.Is(err, client.ErrUnknownOutcome):
		err = errCutOff
	}
	x.failure = err
	refusal, word := translate(err)
	if word != "" {
		x.http.Response.Header.Set(errorHeader, word)
	}
	return result, refusal
}

// act is answer for a method with no result.
func act(ctx context.Context, do func(*exchange) error) error {
	_, err := answer(ctx, func(x *exchange) (struct{}, error) { return struct{}{}, do(x) })
	return err
}
