package agent

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	userConnections = 64
	// connectionCalls has a copy, with its hundreds of files in flight, take a few of its user's connections.
	connectionCalls = 256
	maxRequest      = 192 << 10 // room for all of a new file's extended attributes
	// A stream whose upload is waiting for the stores holds its whole window. The connection's has room for others beside those.
	streamWindow, connectionWindow = 256 << 10, 4<<20 - 1
)

// Options describe the mount that an agent serves.
type Options struct {
	Dialer *transport.Dialer
	Router *metaclient.Router
	Engine *files.Engine
	IDs    *idmap.Map
	// Root is the directory of the grid that is mounted.
	Root string
	// AllowOther admits users other than the one who made the mount.
	AllowOther bool
	ReadOnly   bool
	// TrustContainers serves those with a network of their own too, whatever part of the grid they are shown.
	TrustContainers bool
	// Dir is where the mount is.
	Dir string
}

// A Server answers on one socket.
type Server struct {
	o        Options
	socket   string
	secret   string
	web      *http.Server
	serving  sync.WaitGroup
	listener listener
	called   *called

	guarded    atomic.Pointer[Guards]
	signatures signatures
	remounts   remounts
	sources    sync.Map // of *source, by number
}

// Start serves until Close.
func Start(o Options) (*Server, error) {
	s := &Server{o: o, socket: socketPrefix + rand.Text(), secret: rand.Text()}
	socket, err := net.ListenUnix("unix", &net.UnixAddr{Name: s.socket, Net: "unix"})
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+sessionPath, s.session)
	mux.HandleFunc("GET "+statusPath, s.status)
	mux.HandleFunc("POST "+requestPath, s.request)
	mux.HandleFunc("POST "+drainPath, s.drain)
	mux.HandleFunc("POST "+uploadPath, s.upload)
	mux.HandleFunc("POST "+readPath, s.read)
	mux.HandleFunc("POST "+pinPath, s.pin)
	mux.HandleFunc("GET "+idPath+"{to}/{id}", s.translate)
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	s.web = &http.Server{
		Protocols: protocols,
		HTTP2:     &http.HTTP2Config{MaxConcurrentStreams: connectionCalls, MaxReceiveBufferPerStream: streamWindow, MaxReceiveBufferPerConnection: connectionWindow},
		Handler:   s.requireSecret(mux), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 4 << 10,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, userKey{}, c.(*connection).user)
		},
	}
	places := limits.NewPool(0, func(auth.Role) limits.Limit { return limits.Limit{Person: userConnections} })
	s.listener, s.called = listener{socket, o.AllowOther, places}, newCalled()
	for _, l := range []net.Listener{s.listener, s.called} {
		s.serving.Go(func() {
			_ = s.web.Serve(l) // it ends with Close
		})
	}
	return s, nil
}

// An Address answers for the attributes by which commands find a Server. The zero value has none.
type Address struct{ server *Server }

// Address returns what the mount is to show.
func (s *Server) Address() Address { return Address{s} }

// Has reports whether an attribute is one of those.
func (a Address) Has(attribute string) bool {
	return a.server != nil && strings.HasPrefix(attribute, SocketXattr)
}

// Xattr returns its value, for the thread that the kernel says is asking, of the mount's top or of something below.
func (a Address) Xattr(ctx context.Context, from Process, ofTop bool, attribute string) ([]byte, error) {
	switch {
	case attribute == SocketXattr:
		return []byte(a.server.socket), nil
	case attribute == SecretXattr:
		return []byte(a.server.secret), nil
	case strings.HasPrefix(attribute, callBackXattr):
		return nil, a.server.callBack(ctx, from, ofTop, attribute)
	}
	return nil, wire.NoAttribute
}

// requireSecret keeps out those whom the directories above the mount do. A drain gives no access, and has its own rule.
func (s *Server) requireSecret(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != drainPath && subtle.ConstantTimeCompare([]byte(r.Header.Get(secretHeader)), []byte(s.secret)) != 1 {
			http.Error(w, "only one who can reach the mount may ask", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Close breaks off the calls in progress.
func (s *Server) Close() error {
	defer s.serving.Wait()
	return s.web.Close()
}

// A localUser is a process's identity, in this machine's numbers.
type localUser struct {
	Process
	groups []uint32
}

type userKey struct{}

func (s *Server) caller(r *http.Request) *wire.Caller {
	user := r.Context().Value(userKey{}).(localUser)
	return s.o.IDs.Caller(user.UID, user.GID, user.groups)
}

// session is the first call of every command that is given a path on the mount. That may go on to list
// the trash or the quotas, which cover directories that it does not name, and so recall no delegation.
func (s *Server) session(w http.ResponseWriter, r *http.Request) {
	s.o.Router.Leases().AwaitOrdered(r.Context())
	id, caller := s.o.Dialer.Cred.Identity(), s.caller(r)
	var refusal string
	if _, err := s.beforeChange(r, &wire.Request{Caller: caller}); err != nil {
		refusal = err.Error()
	}
	json.NewEncoder(w).Encode(Session{
		Grid: s.o.Dialer.Grid.ID, Root: s.o.Root, UID: caller.Uid, GID: caller.Gid, Sites: s.o.Dialer.Grid.Sites[:],
		Role: id.Role, Name: id.Name, Expires: id.Expires, Scopes: id.Scopes.List(), Refusal: refusal, Numbering: numberingOf(processOf(r).PID),
	})
}

func (s *Server) status(w http.ResponseWriter, r *http.Request) {
	report := status.Inspect(r.Context(), s.o.Dialer.Grid, s.o.Router)
	report.KeepLostChangesOf(s.caller(r).Uid)
	if r.URL.Query().Has(formatJSON) {
		json.NewEncoder(w).Encode(report)
	} else {
		report.WriteText(w)
	}
}

func (s *Server) request(w http.ResponseWriter, r *http.Request) {
	reply, err := s.forward(r)
	writeReply(w, reply, err)
}

func writeReply(w http.ResponseWriter, reply *wire.Reply, err error) {
	if err != nil {
		reply = &wire.Reply{Failure: wire.FailureOf(err), Stale: reply.GetStale()}
	}
	if body, err := reply.MarshalVT(); err == nil {
		w.Write(body)
	} else {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func (s *Server) forward(r *http.Request) (*wire.Reply, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxRequest))
	if err != nil {
		return nil, errMalformed
	}
	req, err := s.accept(r, body)
	if err != nil {
		return nil, err
	}
	ctx, do, shown := r.Context(), s.o.Router.Do, false
	switch {
	case req.Class() == wire.Change:
		if ctx, err = s.beforeChange(r, req); err != nil {
			return nil, err
		}
	case r.URL.Query().Has(beforeChange) && req.Class() == wire.Read:
		do = s.o.Router.DoBeforeChange
	case r.URL.Query().Has(afresh) && req.Class() == wire.Read:
		do, shown = s.o.Router.DoAfresh, true
	default:
		shown = true
	}
	if l := req.GetLookup(); len(l.GetNames()) > 1 && s.o.Router.Leases().CheckAllWritable(req.Caller) != nil {
		s.traceWay(ctx, req.Caller, l)
	}
	reply, err := do(ctx, req)
	if err != nil {
		return reply, err
	}
	s.signatures.noteGiven(req.Caller, dirOf(req), reply)
	if reply = s.forCaller(reply, req.Caller); shown {
		s.showUnsaved(r, reply)
	}
	return reply, nil
}

// listener passes on the connections of those users who may have another.
type listener struct {
	*net.UnixListener
	allowOther bool
	places     *limits.Pool
}

type connection struct {
	net.Conn
	user  localUser
	leave func()
}

func (l listener) Accept() (net.Conn, error) {
	for {
		c, err := l.AcceptUnix()
		if err != nil {
			return nil, err
		}
		if user, err := peerOf(c); err == nil && l.admits(user.UID) {
			return l.admitted(c, user), nil
		}
		c.Close()
	}
}

// admits takes one of a user's places, if the user may have it.
func (l listener) admits(uid uint32) bool {
	return (l.allowOther || int(uid) == os.Geteuid()) && l.places.TryAcquire(limits.User(uid), 1)
}

// admitted returns a connection that gives the place back when it is closed.
func (l listener) admitted(c net.Conn, user localUser) net.Conn {
	return &connection{c, user, sync.OnceFunc(func() { l.places.Release(limits.User(user.UID), 1) })}
}

func (c *connection) Close() error {
	c.leave()
	return c.Conn.Close()
}
