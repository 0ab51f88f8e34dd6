package meta

import (
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// admitToCertificate needs no lease: a short-lived certificate is admitted again at each request it makes.
func (s *server) admitToCertificate(id auth.Identity) error {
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
