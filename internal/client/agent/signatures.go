package agent

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const rememberedSignatures = 1 << 15

// signatures checks the handle signatures that callers send. The servers ask for none on an inode that
// the mount's own session numbered, so without this any of the mount's users could guess the number
// of another's directory, and pass by the closed ones above it.
//
// A delegation's shadow gives its user one signature that is good for all of the session's inodes.
// So each user's signatures are remembered apart.
type signatures struct {
	mu            sync.Mutex
	recent, older map[signature]struct{}
}

type signature struct {
	uid                  uint32
	ino, snapshot, value uint64
}

func (s *signatures) check(ctx context.Context, router *metaclient.Router, caller *wire.Caller, refs ...*wire.Ref) error {
	for _, ref := range refs {
		if ref.GetIno() == 0 || ref.Ino == wire.RootIno || s.has(caller, ref) {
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
		s.noteGiven(caller, reply)
	}
	return nil
}

func (s *signatures) has(caller *wire.Caller, ref *wire.Ref) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	given := signature{caller.Uid, ref.Ino, ref.Snapshot, ref.Signature}
	if _, found := s.older[given]; found {
		s.remember(given)
	}
	_, found := s.recent[given]
	return found
}

// noteGiven remembers the signatures in a reply, which spares a look-up when they come back.
func (s *signatures) noteGiven(caller *wire.Caller, reply *wire.Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	note := func(a *wire.Attr) {
		if a.GetSignature() != 0 { // a directory that may not be searched is listed without them
			s.remember(signature{caller.Uid, a.Ino, a.Snapshot, a.Signature})
		}
	}
	note(reply.Attr)
	for _, e := range reply.Entries {
		note(e.Attr)
	}
}

func (s *signatures) remember(given signature) {
	if s.recent == nil || len(s.recent) == rememberedSignatures {
		s.older, s.recent = s.recent, map[signature]struct{}{}
	}
	s.recent[given] = struct{}{}
}
