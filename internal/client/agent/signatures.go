package agent

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const rememberedSignatures = 1 << 14

// signatures checks the handle signatures that callers send. The servers ask for none on an inode that
// the mount's own session numbered, so without this any of the mount's users could guess the number
// of another's directory, and pass by the closed ones above it.
type signatures struct {
	mu    sync.Mutex
	known map[uint64]uint64 // by inode
}

func (s *signatures) check(ctx context.Context, router *metaclient.Router, caller *wire.Caller, refs ...*wire.Ref) error {
	for _, ref := range refs {
		if ref.GetIno() == 0 || ref.Ino == wire.RootIno || s.has(ref) {
			continue
		}
		// A look-up of no names is answered with the true signature.
		reply, err := router.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: ref}}})
		if err != nil {
			return err
		}
		if reply.Attr.GetSignature() != ref.Signature {
			return wire.Errorf(wire.Unauthorized, "inode %d was not reached by a look-up", ref.Ino)
		}
		s.remember(ref)
	}
	return nil
}

func (s *signatures) has(ref *wire.Ref) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	signature, ok := s.known[ref.Ino]
	return ok && signature == ref.Signature
}

func (s *signatures) remember(ref *wire.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil || len(s.known) == rememberedSignatures {
		s.known = map[uint64]uint64{}
	}
	s.known[ref.Ino] = ref.Signature
}
