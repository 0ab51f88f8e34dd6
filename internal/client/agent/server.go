package agent

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	userConnections = 64
	maxRequest      = 64 << 10
)

// Options describe the mount that an agent serves.
type Options struct {
	Dialer *transport.Dialer
	Router *metaclient.Router
	IDs    *idmap.Map
	// Root is the directory of the grid that is mounted.
	Root string
	// AllowOther admits users other than the one who made the mount.
	AllowOther bool
	ReadOnly   bool
	// Dir is where the mount is.
	Dir string
}

// A Server answers on one socket.
type Server struct {
	o       Options
	socket  string
	web     *http.Server
	serving sync.WaitGroup

	signatures signatures
}

// Start serves until Close.
func Start(o Options) (*Server, error) {
	s := &Server{o: o, socket: socketPrefix + rand.Text()}
	socket, err := net.ListenUnix("unix", &net.UnixAddr{Name: s.socket, Net: "unix"})
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+sessionPath, s.session)
	mux.HandleFunc("GET "+statusPath, s.status)
	mux.HandleFunc("POST "+requestPath, s.request)
	mux.HandleFunc("POST "+drainPath, s.drain)
	s.web = &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 4 << 10,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, userKey{}, c.(*connection).user)
		},
	}
	places := limits.NewPool(0, func(auth.Role) limits.Limit { return limits.Limit{Person: userConnections} })
	s.serving.Go(func() { s.web.Serve(listener{socket, o.AllowOther, places}) })
	return s, nil
}

// Socket returns the value for SocketXattr.
func (s *Server) Socket() string { return s.socket }

// Close breaks off the calls in progress.
func (s *Server) Close() error {
	defer s.serving.Wait()
	return s.web.Close()
}

// A localUser is a process's identity, in this machine's numbers.
type localUser struct {
	uid, gid uint32
	groups   []uint32
}

type userKey struct{}

func (s *Server) caller(r *http.Request) *wire.Caller {
	user := r.Context().Value(userKey{}).(localUser)
	return s.o.IDs.Caller(user.uid, user.gid, user.groups)
}

// session is the first call of every command that is given a path on the mount. That may go on to list
// the trash or the quotas, which cover directories that it does not name, and so recall no delegation.
func (s *Server) session(w http.ResponseWriter, r *http.Request) {
	s.o.Router.Leases().AwaitOrdered(r.Context())
	id, caller := s.o.Dialer.Cred.Identity(), s.caller(r)
	json.NewEncoder(w).Encode(Session{
		Grid: s.o.Dialer.Grid.ID, Root: s.o.Root, UID: caller.Uid, GID: caller.Gid,
		Role: id.Role, Name: id.Name, Expires: id.Expires, Scopes: id.Scopes.List(),
	})
}

func (s *Server) status(w http.ResponseWriter, r *http.Request) {
	report := status.Collect(r.Context(), s.o.Dialer.Grid, s.o.Router)
	report.KeepLostChangesOf(s.caller(r).Uid)
	if r.URL.Query().Has(formatJSON) {
		json.NewEncoder(w).Encode(report)
	} else {
		report.WriteText(w)
	}
}

func (s *Server) request(w http.ResponseWriter, r *http.Request) {
	reply, err := s.forward(r)
	answer := &wire.Reply{Failure: wire.FailureOf(err), Stale: reply.GetStale()}
	if err == nil {
		answer = reply
	}
	if body, err := answer.MarshalVT(); err == nil {
		w.Write(body)
	} else {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func (s *Server) forward(r *http.Request) (*wire.Reply, error) {
	var sent wire.Request
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxRequest))
	if err != nil || sent.UnmarshalVT(body) != nil {
		return nil, wire.Errorf(wire.Invalid, "the request is malformed")
	}
	// What a server cannot decode ends the stream, which all the mount's users share.
	discardUnknown(sent.ProtoReflect())
	if err := s.admit(&sent); err != nil {
		return nil, err
	}
	caller, refs := s.caller(r), sent.Refs()
	if err := s.signatures.check(r.Context(), s.o.Router, caller, refs[0], refs[1], sent.Expect.GetDir()); err != nil {
		return nil, err
	}
	do := s.o.Router.Do
	if r.URL.Query().Has(beforeChange) && sent.Class() == wire.Read {
		do = s.o.Router.DoBeforeChange
	}
	reply, err := do(r.Context(), &wire.Request{Caller: caller, Expect: sent.Expect, Op: sent.Op})
	if err == nil && s.o.Dialer.Cred.Identity().Role == auth.RoleAdmin && caller.Uid != 0 {
		reply = withoutPrivilege(reply, caller)
	}
	return reply, err
}

func discardUnknown(m protoreflect.Message) {
	protorange.Range(m, func(path protopath.Values) error {
		if part, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			part.SetUnknown(nil)
		}
		return nil
	})
}

// admit leaves out all that the servers allow by the credential and not by the caller.
func (s *Server) admit(request *wire.Request) error {
	switch op := request.Op.(type) {
	case *wire.Request_Lookup, *wire.Request_GetAttr, *wire.Request_ReadLink,
		*wire.Request_QuotaQuery, *wire.Request_TrashQuery, *wire.Request_HistoryQuery:
		return nil
	case *wire.Request_KeyQuery:
		return nil
	case *wire.Request_TrashChange, *wire.Request_KeyChange,
		*wire.Request_VersionChange, *wire.Request_Rename, *wire.Request_Link, *wire.Request_Remove:
		// The kernel does not tell a mount that it has been remounted.
		if now, _ := MountedOn(s.o.Dir); s.o.ReadOnly || now.ReadOnly {
			return wire.Errorf(wire.ReadOnly, "the mount is read-only; use one that is not")
		}
		return nil
	case *wire.Request_AccountQuery:
		if table := op.AccountQuery.GetTable(); table == wire.AccountQuery_USERS || table == wire.AccountQuery_GROUPS {
			return nil
		}
	}
	return wire.Errorf(wire.Unauthorized, "a mount does not do that for its users; ask the grid's administrator")
}

// withoutPrivilege takes from a reply what only an administrator's credential is told.
func withoutPrivilege(reply *wire.Reply, caller *wire.Caller) *wire.Reply {
	reply = reply.CloneVT()
	for _, user := range reply.GetAccount().GetUsers() {
		user.Locals, user.Origin = nil, nil
	}
	for _, group := range reply.GetAccount().GetGroups() {
		group.Locals, group.Origin = nil, nil
	}
	if page := reply.GetQuotas(); page != nil {
		page.Quotas = slices.DeleteFunc(page.Quotas, func(q *wire.Quota) bool {
			id := uint32(q.Id)
			return q.Kind != wire.Quota_PROJECT && q.Id == wire.DefaultQuota ||
				q.Kind == wire.Quota_USER && id != caller.Uid ||
				q.Kind == wire.Quota_GROUP && id != caller.Gid && !slices.Contains(caller.Groups, id)
		})
	}
	return reply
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
		user, err := peerOf(c)
		who := limits.User(user.uid)
		if admitted := err == nil && (l.allowOther || int(user.uid) == os.Geteuid()); admitted {
			if l.places.TryAcquire(who, 1) {
				return &connection{c, user, sync.OnceFunc(func() { l.places.Release(who, 1) })}, nil
			}
		}
		c.Close()
	}
}

func (c *connection) Close() error {
	c.leave()
	return c.Conn.Close()
}
