package agent

import (
	"cmp"
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	rememberedSignatures = 1 << 15
	// maxDepth bounds a walk up the tree, which renames could have made circular here.
	maxDepth = 4096
)

// signatures checks the handle signatures that callers send. The servers ask for none on an inode that
// the mount's own session numbered, so without this any of the mount's users could guess the number
// of another's directory, and pass by the closed ones above it.
//
// A delegation's shadow gives its user one signature that is good for all of the session's inodes.
// So each user's signatures are remembered apart.
type signatures struct {
	mu            sync.Mutex
	recent, older map[signature]signature // to that of the directory in which it was last found, or zero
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
		s.noteGiven(caller, nil, reply)
	}
	return nil
}

func (s *signatures) has(caller *wire.Caller, ref *wire.Ref) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	given := signatureOf(caller, ref)
	if _, found := s.older[given]; found {
		s.remember(given, signature{})
	}
	_, found := s.recent[given]
	return found
}

func signatureOf(caller *wire.Caller, ref *wire.Ref) signature {
	if ref.GetIno() == wire.RootIno && ref.Snapshot == 0 { // which needs none
		return signature{ino: wire.RootIno}
	} else if ref == nil {
		return signature{}
	}
	return signature{caller.Uid, ref.Ino, ref.Snapshot, ref.Signature}
}

// noteGiven remembers the signatures in a reply, which spares a look-up when they come back. They were found in dir, unless that is nil.
func (s *signatures) noteGiven(caller *wire.Caller, dir *wire.Ref, reply *wire.Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	note := func(a *wire.Attr) {
		if a.GetSignature() != 0 && a.Ino != dir.GetIno() { // a directory that may not be searched is listed without them
			s.remember(signatureOf(caller, a.Ref()), signatureOf(caller, dir))
		}
	}
	note(reply.Attr)
	for _, e := range reply.Entries {
		note(e.Attr)
	}
	for _, e := range reply.History.GetEntries() {
		note(e.Attr)
		note(&wire.Attr{Ino: e.NowDir.GetIno(), Signature: e.NowDir.GetSignature()})
	}
}

func (s *signatures) remember(given, dir signature) {
	dir = cmp.Or(dir, s.dirOf(given))
	if s.recent == nil || len(s.recent) == rememberedSignatures {
		s.older, s.recent = s.recent, map[signature]signature{}
	}
	s.recent[given] = dir
}

func (s *signatures) dirOf(given signature) signature { return cmp.Or(s.recent[given], s.older[given]) }

// wayUp returns an inode and the directories through which the caller came to it, and whether that reaches the root.
func (s *signatures) wayUp(caller *wire.Caller, ref *wire.Ref) (way []uint64, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for at := signatureOf(caller, ref); at.ino != 0 && len(way) < maxDepth; at = s.dirOf(at) {
		if way = append(way, at.ino); at.ino == wire.RootIno {
			return way, true
		}
	}
	return way, false
}
