package agent

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file decides what of a caller's request is passed on, and what of the reply is passed back.

// accept decodes a request, and returns the one that the mount may make for its sender.
func (s *Server) accept(r *http.Request, body []byte) (*wire.Request, error) {
	var sent wire.Request
	if sent.UnmarshalVT(body) != nil {
		return nil, errMalformed
	}
	// What a server cannot decode ends the stream, which all the mount's users share.
	discardUnknown(sent.ProtoReflect())
	req := &wire.Request{Caller: s.caller(r), Expect: sent.Expect, Op: sent.Op}
	if !narrow(req) {
		return nil, wire.Errorf(wire.Unauthorized, "a mount does not do that for its users; ask the grid's administrator")
	}
	if req.Class() == wire.Change && (s.o.ReadOnly || s.remounts.isReadOnly(s.o.Dir)) {
		return nil, wire.Errorf(wire.ReadOnly, "the mount is read-only; use one that is not")
	}
	refs := req.Refs()
	return req, s.signatures.check(r.Context(), s.o.Router, req.Caller, refs[0], refs[1], req.Expect.GetDir())
}

func discardUnknown(m protoreflect.Message) {
	_ = protorange.Range(m, func(path protopath.Values) error { // it fails only if this function does
		if part, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			part.SetUnknown(nil)
		}
		return nil
	})
}

// narrow takes from a request all that the servers allow by the credential or the session, and not by the
// caller: leases, grants, receipts and inode numbers. It reports false if the whole request is of that kind.
func narrow(req *wire.Request) bool {
	switch op := req.Op.(type) {
	case *wire.Request_Lookup, *wire.Request_GetAttr, *wire.Request_ReadLink, *wire.Request_Access, *wire.Request_GetXattr, *wire.Request_ListXattr,
		*wire.Request_QuotaQuery, *wire.Request_TrashQuery, *wire.Request_HistoryQuery, *wire.Request_KeyQuery:
	case *wire.Request_TrashChange, *wire.Request_KeyChange, *wire.Request_VersionChange,
		*wire.Request_Rename, *wire.Request_Link, *wire.Request_Remove:
	case *wire.Request_SnapshotQuery, *wire.Request_SnapshotDiff, *wire.Request_SnapshotChange:
	case *wire.Request_FreezeChange, *wire.Request_FreezeSurvey, *wire.Request_FreezeQuery, *wire.Request_AgeSurvey:
	case *wire.Request_SnapshotRestore:
		op.SnapshotRestore.Inos = nil
	case *wire.Request_AccountQuery:
		table := op.AccountQuery.GetTable()
		return table == wire.AccountQuery_USERS || table == wire.AccountQuery_GROUPS
	case *wire.Request_ReadDir:
		o := op.ReadDir
		op.ReadDir = &wire.ReadDir{Dir: o.GetDir(), After: o.GetAfter(), Limit: o.GetLimit(), Attrs: o.GetAttrs()}
	case *wire.Request_Open:
		op.Open = &wire.Open{File: op.Open.GetFile(), Read: true}
	case *wire.Request_Save: // only to ask whether the file is safe
		return op.Save.EqualVT(&wire.Save{File: op.Save.GetFile(), Brief: true, Restores: true})
	case *wire.Request_SetAttr:
		op.SetAttr = &wire.SetAttr{File: op.SetAttr.GetFile(), Change: op.SetAttr.GetChange(), ByName: op.SetAttr.GetByName(), WasMode: op.SetAttr.WasMode}
	case *wire.Request_SetXattr:
		o := op.SetXattr
		op.SetXattr = &wire.SetXattr{File: o.GetFile(), Name: o.GetName(), Value: o.GetValue(), Remove: o.GetRemove(), ByName: o.GetByName(), Was: o.Was}
	case *wire.Request_Create:
		o := op.Create
		op.Create = &wire.Create{
			Dir: o.GetDir(), Name: o.GetName(), Mode: o.GetMode(), Umask: o.GetUmask(), Target: o.GetTarget(), Rdev: o.GetRdev(),
			Exclusive: true, Replace: o.GetReplace(), Change: o.GetChange(), Xattrs: o.GetXattrs(), Recoverable: o.GetRecoverable(), Restores: o.GetRestores(),
		}
	default:
		return false
	}
	return true
}

// forCaller returns what a caller may see of a reply, which the mount's cache may share.
func (s *Server) forCaller(reply *wire.Reply, caller *wire.Caller) *wire.Reply {
	reply = reply.CloneVT()
	reply.Grant, reply.Dependencies, reply.NarrowDependencies, reply.Layout = nil, nil, nil, &wire.Layout{Sites: reply.Layout.GetSites()}
	for i, e := range reply.Entries {
		reply.Entries[i] = &wire.Entry{Name: e.Name, Attr: e.Attr}
	}
	if s.o.Dialer.Cred.Identity().Role == auth.RoleAdmin && caller.Uid != 0 {
		removePrivileged(reply, caller)
	}
	return reply
}

// removePrivileged takes from a reply what only an administrator's credential is told.
func removePrivileged(reply *wire.Reply, caller *wire.Caller) {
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
}

// remounts finds out whether the mount has been made read-only, which the kernel does not tell it.
// Hundreds of changes may ask at once, and share one reading of the table of mounts that began after they all asked.
type remounts struct {
	mu   sync.Mutex
	next *tableReading // that has not begun

	turn   sync.Mutex // held by the one who is to make it
	rested time.Time  // when it may begin
}

type tableReading struct {
	done     chan struct{}
	readOnly bool
}

// restFactor keeps the readings to about a quarter of a core. With no rest they took a whole one.
const restFactor = 3

func (r *remounts) isReadOnly(dir string) bool {
	r.mu.Lock()
	reading, isFirst := r.next, r.next == nil
	if isFirst {
		reading = &tableReading{done: make(chan struct{})}
		r.next = reading
	}
	r.mu.Unlock()
	if isFirst {
		r.read(dir, reading)
	}
	<-reading.done
	return reading.readOnly
}

func (r *remounts) read(dir string, reading *tableReading) {
	const longestRest = 5 * time.Millisecond
	defer close(reading.done)
	r.turn.Lock()
	defer r.turn.Unlock()
	time.Sleep(time.Until(r.rested))
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()
	began := time.Now()
	m, _ := MountedOn(dir)
	reading.readOnly, r.rested = m.allReadOnly, time.Now().Add(min(restFactor*time.Since(began), longestRest))
}
