package meta

import (
	"bytes"
	"sync"

	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// auditNames turns the numbers in a request into names and paths, for the audit log. It reads on the
// log's goroutine, since the one that answers a change also confirms everyone's saves.
type auditNames struct {
	mu       sync.RWMutex
	database *metadb.DB // nil once it is closed, which the log outlives
}

func (n *auditNames) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.database = nil
}

// A place is an inode, and the names that a request gives below it.
type place struct {
	ino   uint64
	below string
}

// of returns the look-up for a request. It keeps none of the request, which may be large.
func (n *auditNames) of(req *wire.Request) func() audit.Names {
	places, as, quota := placesIn(req), req.GetCaller().GetUid(), req.GetQuotaChange()
	kind, owner := quota.GetKind(), quota.GetId()
	if places[0].ino == 0 && as == 0 && owner == 0 {
		return nil
	}
	return func() (names audit.Names) {
		n.mu.RLock()
		defer n.mu.RUnlock()
		if n.database == nil {
			return names
		}
		view := n.database.View(metadb.Latest)
		defer view.Close()
		names.As = accounts.UserName(view, as)
		names.Path = namespace.PathOf(view, places[0].ino, places[0].below)
		names.To = namespace.PathOf(view, places[1].ino, places[1].below)
		switch kind {
		case wire.Quota_USER:
			names.User = accounts.UserName(view, owner)
		case wire.Quota_GROUP:
			names.Group = accounts.GroupName(view, owner)
		}
		return names
	}
}

// placesIn returns what a request is about and, for a link or a rename, the new name.
func placesIn(req *wire.Request) [2]place {
	at := func(ref *wire.Ref, names ...[]byte) place {
		const most = 255
		var below []byte
		for _, name := range names[:min(len(names), most)] {
			below = append(append(below, name[:min(len(name), most)]...), '/')
		}
		return place{ref.GetIno(), string(bytes.TrimSuffix(below, []byte("/")))}
	}
	switch op := req.Op.(type) {
	case *wire.Request_Lookup:
		return [2]place{at(op.Lookup.GetDir(), op.Lookup.GetNames()...)}
	case *wire.Request_Create:
		return [2]place{at(op.Create.GetDir(), op.Create.GetName())}
	case *wire.Request_Reserve:
		return [2]place{at(op.Reserve.GetDir(), op.Reserve.GetName())}
	case *wire.Request_Remove:
		return [2]place{at(op.Remove.GetDir(), op.Remove.GetName())}
	case *wire.Request_Link:
		return [2]place{at(op.Link.GetFile()), at(op.Link.GetDir(), op.Link.GetName())}
	case *wire.Request_Rename:
		return [2]place{at(op.Rename.GetFromDir(), op.Rename.GetFromName()), at(op.Rename.GetToDir(), op.Rename.GetToName())}
	case *wire.Request_TrashChange:
		if op.TrashChange.GetDiscard() {
			return [2]place{{ino: op.TrashChange.Inode()}}
		}
	case *wire.Request_QuotaChange:
		return [2]place{at(op.QuotaChange.GetDir())}
	}
	return [2]place{at(req.Refs()[0])}
}
