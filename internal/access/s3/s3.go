// Package s3 serves the grid's tree as S3. A bucket is a directory, and a key is a path below it.
// The protocol is versitygw's work: this is its backend, on the Go client. See docs/s3.md.
//
// It decides no permission, and knows no secret. A signed request is redeemed for a short-lived
// certificate, and its key's requests go through a client of their own that holds it.
//
// Invariants:
//   - A change is answered with success only once the client has made it safe.
//   - An object appears whole, with its ETag and metadata, or not at all.
//   - A response's body, ETag and checksum are all of one generation.
//   - A condition on a change is checked again by the primary, in the change itself.
//   - An answer that rests on anything possibly stale is flagged, and no change is refused on one.
//     Such a listing is given only to those who ask for it.
//   - It keeps nothing of its own, so any gateway can carry on what another began.
package s3

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"reflect"
	"sync"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/twinfs/twinfs/internal/access/gateway"
	"github.com/twinfs/twinfs/internal/access/stalereads"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor"
)

// Requests must be signed for one of two regions.
const (
	// Region is the one that users are given. For defaultRegion, boto3 presigns links with the old
	// Signature Version 2, which could not be checked without the secret.
	Region = "twinfs"
	// defaultRegion is what clients assume if they are given none.
	defaultRegion = "us-east-1"
)

// S3's own limits.
const (
	maxKeyLength = 1024
	maxPutSize   = 5 << 30
	maxParts     = 10_000
	minPartSize  = 5 << 20
	maxListed    = 1000
)

const (
	maxRequests    = 8192
	maxHeaderBytes = 16 << 10
	// attempts is how often a change is begun, if what it rests on keeps changing: by a late
	// part, say, or a directory that is pruned as it is made.
	attempts = 4
	// maxDocument bounds the body of any request but an upload, since that is held in memory.
	maxDocument = 4 << 20
	// stallLimit is how long a client may send or take nothing.
	stallLimit = time.Minute
	// drainLimit is how long requests under way have to finish when it stops.
	drainLimit = 5 * time.Second
)

// Options say which S3 gateway to run.
type Options struct {
	Grid    *config.Grid
	Gateway config.Gateway
	// MaxClients bounds how many keys are in use at once, and so the gateway's memory.
	MaxClients int
	Log        *slog.Logger
}

// Run serves until ctx ends.
func Run(ctx context.Context, o Options) error {
	front, err := gateway.OpenFront(o.Grid, o.Gateway)
	if err != nil {
		return err
	}
	defer front.Listener.Close()
	// Requests outlast ctx by drainLimit.
	requests, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	s := &server{requests: requests, pool: newPool(front.Dialer, o.MaxClients), log: o.Log}
	defer s.pool.Close()
	web, err := s.webServer()
	if err != nil {
		return err
	}
	defer monitor.Watch(s.pool)()
	defer front.Announce(ctx, o.Log)()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tasks.Go(func() { s.pool.Tidy(ctx) })
	tasks.Go(func() {
		<-ctx.Done()
		defer abandon()
		draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainLimit)
		defer cancel()
		web.ShutdownWithContext(draining)
		front.Listener.Close() // in case Serve had not begun
	})
	o.Log.Info("serving", "url", o.Gateway.URL())
	secure := &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: front.Certificate}
	if err := web.Serve(tls.NewListener(impatientListener{front.Listener}, secure)); ctx.Err() == nil {
		return err
	}
	return nil
}

type server struct {
	requests context.Context // each request's is derived from it
	pool     *pool
	log      *slog.Logger

	staleReads stalereads.Log
}

func (s *server) webServer() (*fasthttp.Server, error) {
	utils.SetBucketNameValidationStrict(false) // any directory that exists can be a bucket
	ours, oursErr := s.routes(Region)
	usual, err := s.routes(defaultRegion)
	if err := errors.Join(oursErr, err); err != nil {
		return nil, err
	}
	inOurRegion, inAnyOther := ours.Handler(), usual.Handler()
	web := usual.Server()
	web.Handler = func(request *fasthttp.RequestCtx) {
		if isSignedFor(request, Region) {
			inOurRegion(request)
		} else {
			inAnyOther(request)
		}
	}
	explain := web.ErrorHandler
	web.ErrorHandler = func(request *fasthttp.RequestCtx, err error) {
		if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, fasthttp.ErrTimeout) {
			request.SetStatusCode(fasthttp.StatusRequestTimeout) // a client knows then that nothing was done
			return
		}
		explain(request, err)
	}
	web.Name, web.Logger = "twinfs", debugLog{s.log}
	web.ReadBufferSize, web.WriteBufferSize = maxHeaderBytes, 32<<10
	// Bodies are streamed, but for their first bytes. A form must not be spooled before its sender is known.
	web.MaxRequestBodySize, web.DisablePreParseMultipartForm = 64<<10, true
	return web, nil
}

// routes returns versitygw's, which are for one region.
func (s *server) routes(region string) (*fiber.App, error) {
	// It insists on a root account. Nobody knows this one, and the backend would refuse it.
	root := middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}
	first := func(c fiber.Ctx) error { return s.handle(c, region) }
	api, err := s3api.New(backend{}, root, region, signingKeys{pool: s.pool}, nil, nil, nil, nil,
		s3api.WithQuiet(), s3api.WithKeepAlive(), s3api.WithDisableACL(), s3api.WithMpMaxParts(maxParts),
		s3api.WithConcurrencyLimiter(maxRequests, maxRequests), s3api.WithMiddleware("/", first))
	if err != nil {
		return nil, err
	}
	// It would serve only listeners of its own, which have no time limits and cannot renew a
	// certificate. So we serve its routes ourselves, and it does not export them.
	field := reflect.ValueOf(api).Elem().FieldByName("app")
	if !field.IsValid() || field.Type() != reflect.TypeFor[*fiber.App]() {
		return nil, errors.New("this version of versitygw keeps its routes elsewhere")
	}
	return (*fiber.App)(field.UnsafePointer()), nil
}

type debugLog struct{ log *slog.Logger }

func (l debugLog) Printf(format string, args ...any) { l.log.Debug(fmt.Sprintf(format, args...)) }

// An impatientListener's connections fail once their peer has stalled for stallLimit.
type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &impatientConn{Conn: conn}, nil
}

// An impatientConn is read by one goroutine, which also sets its deadline for reading.
type impatientConn struct {
	net.Conn
	readBy time.Time // if not zero, it replaces the limit
}

func (c *impatientConn) NetConn() net.Conn { return c.Conn }

func (c *impatientConn) SetReadDeadline(t time.Time) error {
	c.readBy = t
	return c.Conn.SetReadDeadline(t)
}

func (c *impatientConn) Read(p []byte) (int, error) {
	if c.readBy.IsZero() {
		c.Conn.SetReadDeadline(time.Now().Add(stallLimit))
	}
	return c.Conn.Read(p)
}

func (c *impatientConn) Write(p []byte) (int, error) {
	c.Conn.SetWriteDeadline(time.Now().Add(stallLimit))
	return c.Conn.Write(p)
}
