package meta

import (
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// admitToPass needs no lease: a pass is admitted again at each request it makes.
func (s *server) admitToPass(id auth.Identity) error {
	if s.standing.Load().Role == wire.Standing_NONE {
		return wire.Errorf(wire.Unreachable, "%s is catching up", s.holder.Node.Name)
	}
	view := s.database.View(metadb.Latest)
	refusal := namespace.Admit(view, id)
	if err := view.Close(); err != nil {
		return err
	}
	return refusal
}
