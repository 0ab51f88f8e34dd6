package attack

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX3362ARevokedClientCannotKeepItsLockByTrying(t *testing.T) {
	gridtest.Long(t)
	g := newTarget(t, "--set=session_timeout=4s")
	lock := func(s *speaker, file *wire.Ref) error {
		_, err := s.do(&wire.SetLock{File: file, Lock: &wire.Lock{Kind: wire.Lock_EXCLUSIVE, Flock: true, Owner: 1}})
		return err
	}
	mallory := g.connect(t, "mallory")
	file := mallory.must(&wire.Create{Dir: root, Name: []byte("shared"), Ino: wire.FirstIno(mallory.session) + 1, Mode: 0o100666}).Attr.Ref()
	succeed(t, lock(mallory, file))
	revoke := &wire.AccountChange_Revoke{Holder: "user/mallory"}
	g.connect(t, "admin").must(&wire.AccountChange{Op: &wire.AccountChange_Revoke_{Revoke: revoke}})

	channel := g.dial(t, "admin", g.node(t, primary))
	gridtest.Eventually(t, "the lock to be free", func() error {
		_, err := mallory.do(&wire.Save{File: file})
		refused(t, "a save after the revocation", err)
		next := speakOn(t, channel)
		return lock(next, next.lookup("shared").Ref())
	})
}
