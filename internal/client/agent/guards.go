package agent

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file holds a command to the rules that the mount has for the kernel's requests.

// A Process is a caller, by this machine's numbers.
type Process struct{ PID, UID, GID uint32 }

// Guards are those of the mount's rules that rest on what it knows of processes and open files.
type Guards interface {
	// BeforeChange refuses a change that rests on a lost lock, and saves what must precede it. The
	// change is to be sent with the context that it returns. For an empty request, it judges only the process.
	BeforeChange(ctx context.Context, from Process, change *wire.Request) (context.Context, error)
	// BeforeRead takes in what has been stored through a file's mappings.
	BeforeRead(ctx context.Context, from Process, ino uint64) error
	// HasStores reports whether some have been made through a file's mappings, and not saved.
	HasStores(ctx context.Context, from Process, ino uint64) bool
	// LocksOver returns the locks that a process works under.
	LocksOver(ctx context.Context, from Process) files.Guards
}

// GuardWith must be called before the mount shows the Address.
func (s *Server) GuardWith(g Guards) { s.guarded.Store(&g) }

func (s *Server) guards() Guards { return *s.guarded.Load() }

func processOf(r *http.Request) Process { return r.Context().Value(userKey{}).(localUser).Process }

// beforeChange returns the context with which to send a change, unless the mount would refuse that.
func (s *Server) beforeChange(r *http.Request, change *wire.Request) (context.Context, error) {
	if err := s.checkLosses(change); err != nil {
		return nil, err
	}
	// A command has no close that would make its changes safe.
	return s.guards().BeforeChange(leases.Strictly(r.Context()), processOf(r), change)
}

// checkLosses refuses a change that may be below a directory which has lost one of its user's. The mount knows
// the places only of what the kernel has looked up, so the way is traced by the command's own look-ups.
func (s *Server) checkLosses(change *wire.Request) error {
	keeper := s.o.Router.Leases()
	loss := keeper.CheckAllWritable(change.Caller)
	if loss == nil {
		return nil
	}
	switch change.Op.(type) {
	case *wire.Request_KeyChange:
		return nil
	case *wire.Request_Create, *wire.Request_Remove, *wire.Request_Rename, *wire.Request_Link, *wire.Request_SetAttr, *wire.Request_SetXattr:
	default: // it may reach any depth
		return loss
	}
	for _, ref := range change.Refs() {
		if ref == nil {
			continue
		}
		way, whole := s.signatures.wayUp(change.Caller, ref)
		if !whole {
			return loss
		}
		for _, ino := range way {
			if err := keeper.CheckWritable(change.Caller, ino); err != nil {
				return err
			}
		}
	}
	return nil
}

// traceWay takes a look-up's steps one at a time, so that checkLosses knows each directory on the way.
func (s *Server) traceWay(ctx context.Context, caller *wire.Caller, l *wire.Lookup) {
	dir := l.Dir
	for i := range l.Names {
		step := &wire.Lookup{Dir: dir, Names: l.Names[i : i+1]}
		reply, err := s.o.Router.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Lookup{Lookup: step}})
		if err != nil {
			return // the look-up itself will say why
		}
		s.signatures.noteGiven(caller, dir, reply)
		dir = reply.Attr.Ref()
	}
}

// dirOf returns the directory which holds what a request finds or makes, or nil if that is not known.
func dirOf(req *wire.Request) *wire.Ref {
	if l := req.GetLookup(); len(l.GetNames()) == 1 {
		return l.Dir
	}
	return cmp.Or(req.GetReadDir().GetDir(), req.GetCreate().GetDir())
}

// showUnsaved adds to a reply what has been written on this mount, as a stat there would.
func (s *Server) showUnsaved(r *http.Request, reply *wire.Reply) {
	reply.Attr = s.withUnsaved(r, reply.Attr)
	for _, e := range reply.Entries {
		e.Attr = s.withUnsaved(r, e.Attr)
	}
}

func (s *Server) withUnsaved(r *http.Request, a *wire.Attr) *wire.Attr {
	if a.GetSignature() == 0 || a.Snapshot != 0 { // without one, the caller may know only the name
		return a
	}
	a.Atime = s.o.Router.Reads().Atime(a)
	stored := s.guards().HasStores(r.Context(), processOf(r), a.Ino)
	if !stored && !s.o.Engine.HasUnsaved(a.Ino) {
		return a
	}
	shown := s.o.Engine.Overlay(a.CloneVT()).CloneVT()
	shown.Signature = a.Signature
	if stored { // nothing tells when
		now := time.Now().UnixNano()
		shown.Mtime, shown.Ctime, shown.Unsaved = now, now, true
	}
	return shown
}
